package member

import (
	"bufio"
	"context"
	"encoding/json"
	"hash/crc32"
	"net/http"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// listKeys goes past the gate, since it is how a person chooses among copies that are all barred.
func (m *member) listKeys(ctx context.Context, id fleet.Identity, w http.ResponseWriter) error {
	if err := m.expectBarred(id); err != nil {
		return err
	}
	out := bufio.NewWriter(w)
	lines := json.NewEncoder(out)
	err := m.node.eachKey(ctx, m.node.KV().Rev(), func(kv *mvccpb.KeyValue, encoded []byte) error {
		return lines.Encode(api.KeySum{Key: kv.Key, Sum: crc32.ChecksumIEEE(encoded)})
	})
	if err != nil || out.Flush() != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (m *member) showKey(ctx context.Context, req api.KeyRequest) (*api.KeyValue, error) {
	if err := m.expectBarred(req.Identity); err != nil {
		return nil, err
	}
	found, err := m.node.KV().Range(ctx, req.Key, nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 {
		return nil, err
	}
	return etcddir.KeyValue(found.KVs[0]), nil
}

// noteDispute is for a copy that the alarm can't reach, as when the others' logs have left it behind.
func (m *member) noteDispute(_ context.Context, id fleet.Identity) (none rpc.None, _ error) {
	if err := m.expectBooted(id); err != nil {
		return none, err
	}
	m.node.disputed.Store(uint64(id.Generation()))
	return none, nil
}

// expectBarred keeps every other member's keys behind its gate, and so behind its fence.
func (m *member) expectBarred(id fleet.Identity) error {
	if err := m.expectBooted(id); err != nil {
		return err
	}
	if !m.node.Barred() && m.node.disputed.Load() != uint64(id.Generation()) {
		return fleet.Refuse(fleet.Mismatch, "member %s is not barred, so its keys are read as a client reads them", id.Member)
	}
	return nil
}
