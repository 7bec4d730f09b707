package sums

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable/budget"
	"requorum/internal/node/boltfile"
)

// A database that another etcd has run on has no digest, or an old one, and is adopted as it is.
// But a flipped bit in the digest's name, or in the consistent index, looks the same. So a file
// beside the database says that no other has. Every etcd deletes the files whose names begin with
// "tmp" when it boots, and only this program puts that one back.
const requiredName, databaseName = "tmp.summed", "db"

func requiredPath(path string) string { return filepath.Join(filepath.Dir(path), requiredName) }

func demandOf(path string) demand {
	switch name := filepath.Base(path); {
	case !fileutil.Exist(requiredPath(path)):
	case name == databaseName:
		return required
	case strings.HasSuffix(name, ".snap.db"):
		return ifPresent // its sender may have no sums, but one that has keeps them current
	}
	return ifCurrent
}

// Require notes that a database must have a digest from now on, if it has one. The note need not be
// durable: without it, a database that has a digest is still checked.
func Require(path string) error {
	var summed bool
	err := boltfile.View(path, func(f *boltfile.File) error {
		buckets, err := f.Buckets()
		if err != nil {
			return err
		}
		s := scan{file: f, buckets: buckets, table: newTable()}
		if err := s.read(metaName); err != nil {
			return err
		}
		d, err := readDigest(f, buckets, s.table.digest.Applied, ifCurrent)
		summed = d != nil
		return err
	})
	if !summed || err != nil {
		return err
	}
	return writeRequired(path)
}

func writeRequired(path string) error {
	return os.WriteFile(requiredPath(path), nil, fileutil.PrivateFileMode)
}

// Open proves a database that is not in use, or adopts it, and returns its table.
func Open(path string) (*Table, error) {
	p, err := prove(path, demandOf(path), "")
	return p.table, err
}

// Resum takes a database's rows for right, whatever its digest says. Its tree must be well formed.
func Resum(path string) error {
	_, err := prove(path, ignored, "")
	return err
}

// proof is the table of a file that has not been written to since.
type proof struct {
	file  os.FileInfo
	table *Table
}

// prove makes an index too, unless indexDir is empty.
func prove(path string, want demand, indexDir string) (p proof, _ error) {
	file, finish, err := open(path, want, indexDir)
	if err == nil {
		p.file = file
		p.table, err = finish()
	}
	return p, err
}

// open does the part of Open that must come before etcd opens the file. finish does the rest, and
// reads only the key bucket, which etcd does not change while it boots.
func open(path string, want demand, indexDir string) (file os.FileInfo, finish func() (*Table, error), _ error) {
	f, err := boltfile.Open(path)
	if err != nil {
		return nil, nil, err
	}
	f.OnRead = budget.Read(diskshare.Urgent).Pass
	s, err := beginScan(f, want)
	if err == nil {
		file, err = f.Stat()
	}
	if err != nil {
		f.Close()
		return nil, nil, err
	}
	finish = func() (*Table, error) {
		defer f.Close()
		return s.finishIndexed(indexDir)
	}
	if s.stored != nil {
		return file, finish, nil
	}
	t, err := finish()
	if err == nil {
		err = adopt(path, t)
	}
	return file, func() (*Table, error) { return t, nil }, err
}

// adopt writes a digest. With it go the changes that etcd would otherwise make while it boots,
// before it can be watched.
func adopt(path string, t *Table) error {
	HideFreePages(path)
	db, err := bbolt.Open(path, fileutil.PrivateFileMode, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bbolt.Tx) (err error) {
		get := func(bucket backend.Bucket, key []byte) []byte {
			if b := tx.Bucket(bucket.Name()); b != nil {
				return b.Get(key)
			}
			return nil
		}
		put := func(bucket backend.Bucket, key, value []byte) {
			b, failed := tx.CreateBucketIfNotExists(bucket.Name())
			if failed == nil {
				failed = b.Put(key, value)
			}
			if err = errors.Join(err, failed); bucket.String() != ownName {
				t.put(bucket.String(), key, value)
			}
		}
		if !slices.ContainsFunc(get(schema.Auth, schema.AuthRevisionKeyName), func(b byte) bool { return b != 0 }) {
			put(schema.Auth, schema.AuthRevisionKeyName, binary.BigEndian.AppendUint64(nil, 1))
		}
		t.digest.Swept = place(get(schema.Meta, schema.FinishedCompactKeyName)).revision
		if t.digest.Swept < t.compacted {
			put(schema.Meta, schema.FinishedCompactKeyName, revisionBytes(t.compacted))
		}
		put(ownBucket{}, digestKey, t.digest.encode())
		return err
	})
	clear(t.earlier)
	return errors.Join(err, db.Close())
}

func revisionBytes(r fleet.Revision) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: int64(r)}, mvcc.NewRevBytes())
}
