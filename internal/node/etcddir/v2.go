package etcddir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// v2Keys maps each path that clients may have in the v2 store to when it expires, in Unix nanoseconds.
type v2Keys map[string]int64

const (
	// v2Root is where clients' keys are. etcd keeps its own under /0.
	v2Root = "/1"
	never  = math.MaxInt64
)

// V2Keys returns the keys that clients may still have in the v2 store of etcd 3.5. They are not in
// the database, and no rewrite keeps them.
func (c *Copy) V2Keys(now time.Time) ([]string, error) {
	if c.db != nil && c.db.Version != nil && !c.db.Version.LessThan(version.V3_6) {
		return nil, nil
	}
	m, keys := walfile.Locate(c.view), v2Keys{}
	saved, err := keys.load(m)
	if err != nil {
		return nil, err
	}
	log, certain := c.Disk.Log, c.Disk.Log.Last.Index
	if c.AheadOfLog() { // what was written is then no part of Disk.Log, and its end may have been overwritten elsewhere
		log, certain = c.history.Log, c.history.Commit
	}
	err = m.Entries(log, func(e walfile.Entry, _ []byte) error {
		if e.Kind == raftpb.EntryNormal && e.Index > saved {
			r := parseV2(e.Payload)
			r.conditional = r.conditional || e.Index > certain && e.Term != c.Disk.Applied.Term
			keys.apply(r)
		}
		return nil
	})
	maps.DeleteFunc(keys, func(_ string, expires int64) bool { return expires < now.UnixNano() })
	var names []string
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		names = append(names, strings.TrimPrefix(key, v2Root))
	}
	return names, err
}

type v2Node struct {
	Path       string
	ExpireTime time.Time
	// Children is nil for a key.
	Children map[string]v2Node
}

// load reads the newest .snap file that is sound, as etcd does, and returns its index.
func (k v2Keys) load(m walfile.Dir) (fleet.Index, error) {
	files, err := os.ReadDir(m.Snap())
	for _, f := range slices.Backward(files) {
		if filepath.Ext(f.Name()) != ".snap" {
			continue
		}
		var store struct{ Root v2Node }
		if s, err := snap.Read(zap.NewNop(), filepath.Join(m.Snap(), f.Name())); err == nil && json.Unmarshal(s.Data, &store) == nil {
			for _, node := range store.Root.Children[v2Root[1:]].Children {
				k.add(node)
			}
			return fleet.Index(s.GetMetadata().GetIndex()), nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return 0, err
}

func (k v2Keys) add(n v2Node) {
	if n.Children == nil {
		k[n.Path] = never
		if n.ExpireTime.Unix() > 0 {
			k[n.Path] = n.ExpireTime.UnixNano()
		}
	}
	for _, child := range n.Children {
		k.add(child)
	}
}

// apply errs toward keeping a key: a conditional write may have happened, and a conditional deletion may not.
func (k v2Keys) apply(r v2Request) {
	if !strings.HasPrefix(r.path, v2Root+"/") {
		return
	}
	switch key := path.Clean(r.path); {
	case r.method == "DELETE" && !r.conditional:
		delete(k, key)
		if r.recursive {
			maps.DeleteFunc(k, func(other string, _ int64) bool { return strings.HasPrefix(other, key+"/") })
		}
	case r.method != "PUT" && r.method != "POST", r.dir:
	case r.conditional, r.method == "POST":
		k[key] = max(k[key], r.expires)
	default:
		k[key] = r.expires
	}
}

type v2Request struct {
	method, path                string
	expires                     int64
	dir, conditional, recursive bool
}

// parseV2 reads etcd 3.5's Request. A request of the v3 API has no such method and path.
func parseV2(b []byte) v2Request {
	const method, path, dir, prevValue, prevIndex, prevExist, expiration, recursive = 2, 3, 5, 6, 7, 8, 9, 12
	r := v2Request{expires: never}
	for len(b) > 0 {
		field, kind, n := protowire.ConsumeField(b)
		if n < 0 {
			return v2Request{}
		}
		_, _, tag := protowire.ConsumeTag(b)
		var text []byte
		var number uint64
		if kind == protowire.BytesType {
			text, _ = protowire.ConsumeBytes(b[tag:])
		} else {
			number, _ = protowire.ConsumeVarint(b[tag:])
		}
		switch b = b[n:]; {
		case field == method:
			r.method = string(text)
		case r.method == "":
		case field == path:
			r.path = string(text)
		case field == dir:
			r.dir = number != 0
		case field == prevValue, field == prevIndex, field == prevExist:
			r.conditional = r.conditional || field == prevExist || len(text) > 0 || number != 0
		case field == expiration && number != 0:
			r.expires = int64(number)
		case field == recursive:
			r.recursive = number != 0
		}
	}
	return r
}
