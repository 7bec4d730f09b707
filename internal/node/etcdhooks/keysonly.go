package etcdhooks

import (
	"context"
	"slices"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// rowsAtOnce bounds the values that a read of keys alone has in memory.
const rowsAtOnce = 64

func (kv installKV) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	txn := kv.WatchableKV.Read(mode, trace)
	if mode == mvcc.SharedBufReadTxMode { // as for the comparisons of a transaction that writes
		txn = countedRead{txn, &kv.i.operations}
	}
	return leasedRead{txn}
}

func (kv installKV) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	return leasedWrite{countedWrite{kv.WatchableKV.Write(trace), &kv.i.operations}}
}

type leasedRead struct{ mvcc.TxnRead }

func (t leasedRead) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return rangeWithLeases(ctx, t.TxnRead, key, end, o)
}

type leasedWrite struct{ mvcc.TxnWrite }

func (t leasedWrite) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return rangeWithLeases(ctx, t.TxnWrite, key, end, o)
}

// rangeWithLeases completes a read of keys alone, which etcd answers from an index that has no leases.
func rangeWithLeases(ctx context.Context, txn mvcc.TxnRead, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	found, err := txn.Range(ctx, key, end, o)
	if err != nil || !o.FastKeysOnly {
		return found, err
	}
	for keys := range slices.Chunk(found.KVs, rowsAtOnce) {
		rows, err := txn.Range(ctx, keys[0].Key, slices.Concat(keys[len(keys)-1].Key, []byte{0}), mvcc.RangeOptions{Rev: o.Rev})
		if err != nil {
			return nil, err
		}
		if len(rows.KVs) != len(keys) { // a compaction has trimmed the index since
			return nil, mvcc.ErrCompacted
		}
		for i, row := range rows.KVs {
			keys[i].Lease = row.Lease
		}
	}
	return found, nil
}
