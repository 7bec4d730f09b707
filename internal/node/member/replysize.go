package member

import (
	"cmp"
	"context"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/livegate"
)

// replyBytes bounds the rows that a request loads. The index gives a quick bound, which one large value makes far
// too high. So before a request is made to wait for that, its rows are measured.
func (m *member) replyBytes(ctx context.Context, req any) (most int64) {
	loads := loadsOf(req, livegate.Changes(req))
	for _, load := range loads {
		most += m.mostBytes(ctx, load)
	}
	if budget := m.replies.budgetFor(most); budget == nil || !budget.Spent() {
		return most
	}
	var measured, helps int64 = 0, smallReply
	if most <= smallReply {
		helps = freeReply
	}
	for _, load := range loads {
		if measured += m.measure(ctx, load, helps-measured); measured > helps {
			return most
		}
	}
	return measured
}

// loadsOf returns the ranges whose rows a request may load, each with a limit only if etcd stops there.
// Writes are applied one at a time, so only the rows that they return count.
func loadsOf(req any, write bool) (loads []*pb.RangeRequest) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		if r == nil || r.CountOnly {
			return nil
		}
		load := &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd, Revision: r.Revision, KeysOnly: r.KeysOnly && r.SortTarget != pb.RangeRequest_VALUE}
		if stopsEarly := write || txn.IsDefaultOrdering(r.SortTarget, r.SortOrder) && !txn.HasRevisionFilters(r); stopsEarly && r.Limit < math.MaxInt16 {
			load.Limit = max(r.Limit, 0)
		}
		return append(loads, load)
	case *pb.DeleteRangeRequest:
		if r.GetPrevKv() {
			return append(loads, &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd})
		}
	case *pb.TxnRequest:
		for _, c := range r.GetCompare() {
			if !write {
				loads = append(loads, &pb.RangeRequest{Key: c.Key, RangeEnd: c.RangeEnd})
			}
		}
		for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
			for _, part := range []any{op.GetRequestRange(), op.GetRequestDeleteRange(), op.GetRequestTxn()} {
				loads = append(loads, loadsOf(part, write)...)
			}
		}
	}
	return loads
}

// mostBytes reads only the index, and takes each row to be as large as the largest in the database.
func (m *member) mostBytes(ctx context.Context, load *pb.RangeRequest) int64 {
	each := m.node.sums.Backend().LargestRow()
	if load.KeysOnly {
		each = min(each, keyBytes)
	}
	if len(load.RangeEnd) == 0 {
		return each
	} else if load.Limit > 0 {
		return each * load.Limit
	}
	keys, _ := txn.Count(ctx, m.node.Logger(), m.node.KV(), load.Key, load.RangeEnd, load.Revision) // the request then fails in the same way
	return each * keys
}

// measure copies no row, and stops once it has found over enough bytes.
func (m *member) measure(ctx context.Context, load *pb.RangeRequest, enough int64) (bytes int64) {
	if load.KeysOnly {
		return m.mostBytes(ctx, load)
	}
	survey := m.node.store.Survey()
	defer survey.End()
	tx := survey.Database().ConcurrentReadTx()
	tx.RLock()
	defer tx.RUnlock()
	end, left := load.RangeEnd, load.Limit
	if len(end) == 0 {
		end = nil
	} else if string(end) == "\x00" {
		end = []byte{} // the store's form of a range with no end
	}
	for e := range survey.Keys(load.Key, end, cmp.Or(fleet.Revision(max(load.Revision, 0)), survey.Revision())) {
		_, values := tx.UnsafeRange(schema.Key, index.Name(e.Place, false), nil, 0)
		if len(values) == 0 { // the request is for a revision that is being swept, or has yet to come
			return enough + 1
		}
		bytes, left = bytes+int64(len(values[0])), left-1
		if bytes > enough || left == 0 {
			break
		}
	}
	return bytes
}
