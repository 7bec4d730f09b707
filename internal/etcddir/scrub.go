package etcddir

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// DatabasePath is where a data directory keeps its database.
func DatabasePath(dataDir string) string { return locate(dataDir).db() }

// Scrub reads every page of the database, and finds the damage that Read passes over and that etcd
// would crash on. It is refused as Damaged only for a definite finding. Pages have no checksums, so
// it can't see a changed byte inside a value: only a comparison of the members' hashes does.
func Scrub(dataDir string) error {
	return viewBolt(DatabasePath(dataDir), func(b *bolt) error {
		buckets, err := b.buckets()
		if err != nil {
			return err
		}
		b.from = []byte{} // ascend, which is roughly the order on disk
		for name, header := range buckets {
			var before []byte
			err := b.walk(header, func(key, value []byte) error {
				if bytes.Compare(key, before) <= 0 {
					return damaged("the database's %q bucket is out of order", name)
				}
				if before = slices.Clone(key); name != schema.Key.String() {
					return nil
				}
				_, _, err := parseKey(key, value)
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// parseKey reads an element of the key bucket. It returns no kv for the empty one with which
// `etcdutl snapshot restore --bump-revision` moves the revision.
func parseKey(key, value []byte) (kv *mvccpb.KeyValue, deleted bool, err error) {
	revision, deleted, err := parseRevision(key)
	if err != nil || len(value) == 0 {
		return nil, false, err
	}
	kv = &mvccpb.KeyValue{}
	if proto.Unmarshal(value, kv) != nil || len(kv.Key) == 0 || !deleted && kv.ModRevision != int64(revision) {
		return nil, false, damaged("the database has a malformed key at revision %d", revision)
	}
	return kv, deleted, nil
}
