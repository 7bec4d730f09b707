package etcddir

import (
	"bytes"

	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// Reached returns a revision that the committed log of a directory, as Read found it, is sure to reach.
// The database is committed only every few seconds, so its own revision leaves out writes that are safe.
// Only plain puts are counted, and only while nothing could have refused them.
func Reached(dataDir string, d fleet.Disk) (fleet.Revision, error) {
	dir, reached, mayRefuse := walfile.Locate(dataDir), d.Revision, false
	db := etcddb.Database{Revision: 1}
	err := boltfile.View(dir.DB(), func(b *boltfile.File) error {
		buckets, err := b.Buckets()
		if err != nil {
			return err
		}
		if err := b.Descend(buckets[schema.Meta.String()], db.ReadMetaKey); err != nil {
			return err
		}
		if err := b.Descend(buckets[schema.Alarm.String()], func(_, _ []byte) error { mayRefuse = true; return nil }); err != nil {
			return err
		}
		guarded, err := authEnabled(b, buckets)
		mayRefuse = mayRefuse || guarded
		return err
	})
	if err != nil || mayRefuse || db.Applied.Index != d.Applied.Index {
		return reached, err
	}
	committed := walfile.After(d.Log, d.Applied)
	committed.Last = d.Commit
	err = dir.Entries(committed, func(e walfile.Entry, _ []byte) error {
		switch r := etcddb.Request(e); {
		case r.GetAlarm() != nil, r.GetAuthEnable() != nil:
			return walfile.ErrEnough
		case r.GetPut() != nil && r.Put.Lease == 0 && !r.Put.IgnoreLease && !r.Put.IgnoreValue:
			reached++
		}
		return nil
	})
	return reached, err
}

func authEnabled(b *boltfile.File, buckets map[string]boltfile.Bucket) (enabled bool, err error) {
	err = b.Descend(buckets[schema.Auth.String()], func(key, value []byte) error {
		enabled = enabled || bytes.Equal(key, schema.AuthEnabledKeyName) && !bytes.Equal(value, []byte{0})
		return nil
	})
	return enabled, err
}
