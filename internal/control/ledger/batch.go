package ledger

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// The bounds of batching. With several writers, a swap that just missed one batch does not wait for its sync.
const batchWriters, swapsPerBatch, bytesPerBatch = 4, 128, 1 << 20

// batcher commits whatever swaps are waiting in one transaction, each with its own outcome. It has no
// timer: a swap that finds a writer free goes at once, and alone.
type batcher struct {
	mu      sync.Mutex
	waiting []*pendingSwap
	writers int
}

// pendingSwap is a transaction that changes one key, and others only that no other key's swap does.
type pendingSwap struct {
	ctx   context.Context
	key   string
	txn   *pb.TxnRequest
	bytes int
	done  chan swapped
}

type swapped struct {
	succeeded bool
	revision  int64
	attempts  int
	err       error
}

// commit returns when the swap has been judged, or ctx ends.
func (s *Store) commit(ctx context.Context, key string, txn *pb.TxnRequest) swapped {
	b, swap := &s.batcher, &pendingSwap{ctx, key, txn, proto.Size(txn), make(chan swapped, 1)}
	b.mu.Lock()
	b.waiting = append(b.waiting, swap)
	if b.writers < batchWriters {
		b.writers++
		go func() {
			for batch := b.take(); batch != nil; batch = b.take() {
				var committing sync.WaitGroup
				committing.Add(1)
				go s.writeBatch(batch, sync.OnceFunc(committing.Done))
				committing.Wait()
			}
		}()
	}
	b.mu.Unlock()
	select {
	case outcome := <-swap.done:
		return outcome
	case <-ctx.Done():
		return swapped{err: s.unanswered(ctx)}
	}
}

// take returns the next batch, or nil if the writer is to end. etcd judges every comparison of a
// transaction before it writes, so two swaps of one key must never share one: both would succeed.
func (b *batcher) take() (batch []*pendingSwap) {
	b.mu.Lock()
	defer b.mu.Unlock()
	keys, bytes := map[string]bool{}, 0
	b.waiting = slices.DeleteFunc(b.waiting, func(swap *pendingSwap) bool {
		switch {
		case swap.ctx.Err() != nil:
			return true
		case keys[swap.key], len(batch) == swapsPerBatch, len(batch) > 0 && bytes+swap.bytes > bytesPerBatch:
			return false
		}
		batch, keys[swap.key], bytes = append(batch, swap), true, bytes+swap.bytes
		return true
	})
	if batch == nil {
		b.writers--
	}
	return batch
}

// writeBatch tries for as long as any of the callers waits. It calls next when Raft has answered, so that the
// next batch is committed while this one goes to the holders.
func (s *Store) writeBatch(batch []*pendingSwap, next func()) {
	defer next()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var gone atomic.Int64
	all := new(pb.TxnRequest)
	for _, swap := range batch {
		defer context.AfterFunc(swap.ctx, func() {
			if gone.Add(1) == int64(len(batch)) {
				cancel()
			}
		})()
		all.Success = append(all.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: swap.txn}})
	}
	reply, attempts, err := s.writeAnd(ctx, all, next)
	for i, swap := range batch {
		switch {
		case err != nil && swap.ctx.Err() != nil:
			swap.done <- swapped{err: s.unanswered(swap.ctx)}
		case err != nil:
			swap.done <- swapped{err: err}
		default:
			swap.done <- swapped{reply.Responses[i].GetResponseTxn().Succeeded, reply.Header.Revision, attempts, nil}
		}
	}
}
