package etcddb

import (
	"errors"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/node/sums"
)

// Rewind takes a private copy of a database back to a revision. Only keys have a history, so it is
// for a database with no leases or users.
func Rewind(path string, to fleet.Revision) error {
	if err := sums.Scrub(path); err != nil { // the new sums would take any damage for right
		return err
	}
	db, err := bbolt.Open(path, fileutil.PrivateFileMode, nil)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		if err := checkUncompacted(tx, to); err != nil {
			return err
		}
		return dropAfter(tx.Bucket(schema.Key.Name()), to)
	})
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	return sums.Resum(path)
}

func checkUncompacted(tx *bbolt.Tx, at fleet.Revision) error {
	scheduled := tx.Bucket(schema.Meta.Name()).Get(schema.ScheduledCompactKeyName)
	if scheduled == nil {
		return nil
	}
	compacted, _, err := sums.ParseRevision(scheduled)
	if err == nil && compacted > at {
		return fleet.Refuse(fleet.Mismatch, "it can't go back to revision %d, since it is compacted to %d", at, compacted)
	}
	return err
}

func dropAfter(keys *bbolt.Bucket, last fleet.Revision) error {
	var later [][]byte // a cursor may skip a row after a deletion
	err := keys.ForEach(func(key, _ []byte) error {
		revision, _, err := sums.ParseRevision(key)
		if revision > last {
			later = append(later, key)
		}
		return err
	})
	for _, key := range later {
		err = errors.Join(err, keys.Delete(key))
	}
	return err
}
