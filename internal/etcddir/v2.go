package etcddir

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/fleet"
)

// UsesV2 reports whether clients wrote to a directory, whose log is l, through the v2 API of etcd
// 3.5. Those keys are not in the database, and no rewrite keeps them.
func UsesV2(dataDir string, l fleet.Log) (bool, error) {
	m := locate(dataDir)
	db, err := readDatabase(m.db())
	if err != nil || db.version != nil && !db.version.LessThan(version.V3_6) {
		return false, err
	}
	err = m.entries(l, func(e entry, _ []byte) error {
		if e.kind == raftpb.EntryNormal && isV2Write(e.payload) {
			return errV2
		}
		return nil
	})
	if err != nil {
		return errors.Is(err, errV2), ignore(err, errV2)
	}
	files, err := os.ReadDir(m.snap())
	for _, f := range slices.Backward(files) {
		if filepath.Ext(f.Name()) != ".snap" {
			continue
		}
		type node struct{ Children map[string]node }
		var store struct{ Root node }
		// etcd too falls back on an older one.
		if s, err := snap.Read(zap.NewNop(), filepath.Join(m.snap(), f.Name())); err == nil && json.Unmarshal(s.Data, &store) == nil {
			return len(store.Root.Children["1"].Children) > 0, nil
		}
	}
	return false, err
}

var errV2 = errors.New("a v2 write")

// isV2Write matches {id, method, path} with a client's path. etcd keeps its own keys under /0.
func isV2Write(payload []byte) bool {
	var texts [2][]byte
	_, _, n := protowire.ConsumeField(payload)
	for i := range texts {
		if n < 0 || n >= len(payload) || uint64(payload[n]) != protowire.EncodeTag(protowire.Number(2+i), protowire.BytesType) {
			return false
		}
		payload = payload[n+1:]
		texts[i], n = protowire.ConsumeBytes(payload)
	}
	return slices.Contains([]string{"PUT", "POST"}, string(texts[0])) && bytes.HasPrefix(texts[1], []byte("/1"))
}
