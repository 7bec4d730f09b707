package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
)

const (
	// callTimeout bounds a call whose own context is more patient.
	callTimeout = 15 * time.Second
	// attemptTimeout covers a message that was lost while the leader stayed the same.
	attemptTimeout = 2 * time.Second
	retryPause     = 10 * time.Millisecond
)

var errUnopened = errors.New("its replica has yet to hear from a quorum, and from the places that can show it to be current")

func isFull(err error) bool { return errors.Is(err, etcderrors.ErrNoSpace) }

// asking makes a request of etcd, and returns the last revision that the answer shows.
type asking func(context.Context, *etcdserver.EtcdServer) (revision int64, _ error)

// call runs a read on the replica until it is answered.
func (s *Store) call(ctx context.Context, request asking) error {
	return s.callOn(ctx, &s.replica.open, reading, request)
}

// access says whether a request writes. The holders are asked about a read while Raft is, and about a write once it is committed.
type access bool

const reading, writing access = false, true

// callOn runs an idempotent request on the run of etcd that the gate names, until its answer may be shown (rule 19).
func (s *Store) callOn(ctx context.Context, gate *atomic.Pointer[etcdserver.EtcdServer], kind access, request asking) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		server, err := s.replica.serving()
		if err == nil && gate.Load() != server {
			err = errUnopened
		} else if err == nil {
			err = s.answer(ctx, server, gate == &s.replica.open || s.replica.open.Load() == server && !s.lacksPlaces(), kind, request)
		}
		switch {
		case err == nil, fleet.ReasonOf(err) != "", errors.Is(err, errClosed), errors.Is(err, mvcc.ErrCompacted), isFull(err):
			return err
		case errors.Is(err, etcderrors.ErrRequestTooLarge):
			return fleet.Refuse(fleet.Invalid, "a write to the ledger is limited to %d bytes", maxRequestBytes)
		case errors.Is(err, etcderrors.ErrLeaderChanged) && ctx.Err() == nil: // recoveries have waited for that election
		case !pause(ctx, retryPause):
			return fmt.Errorf("%w (%v)", s.unanswered(ctx), err) //nolint:errorlint // only the caller's context is for callers to test
		}
	}
}

// answer makes one attempt. If settled is set, it then waits for the holders' word.
func (s *Store) answer(ctx context.Context, server *etcdserver.EtcdServer, settled bool, kind access, request asking) error {
	if kind == writing && s.onRecord.Load() != server {
		if len(overQuota(server)) > 0 {
			return etcderrors.ErrNoSpace
		}
		return errUnopened
	}
	t := s.held.draw()
	if settled && kind == reading {
		_, _, _ = s.held.want(server, progress{stands: t}) // the wait fails too
	}
	var revision int64
	err := attempt(ctx, server, func(ctx context.Context, server *etcdserver.EtcdServer) (err error) {
		revision, err = request(ctx, server)
		return err
	})
	if err != nil || !settled {
		return err
	}
	return s.held.awaitAnswer(ctx, server, revision, t)
}

func (s *Store) unanswered(ctx context.Context) error {
	if wait := s.Waits(); wait != nil {
		return fmt.Errorf("the ledger %s: %w", wait, ctx.Err())
	}
	return fmt.Errorf("the ledger did not answer, and may have no quorum: %w", ctx.Err())
}

// attempt gives up as soon as there is a new leader. etcd would wait out its own time-out, over
// five seconds, for a proposal that it forwarded to the dead one.
func attempt(ctx context.Context, server *etcdserver.EtcdServer, request func(context.Context, *etcdserver.EtcdServer) error) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	elected := server.LeaderChangedNotify()
	go func() {
		select {
		case <-elected:
			cancel()
		case <-ctx.Done():
		}
	}()
	err := request(ctx, server)
	select {
	case <-elected:
		if errors.Is(err, context.Canceled) || errors.Is(err, etcderrors.ErrCanceled) {
			return etcderrors.ErrLeaderChanged
		}
	default:
	}
	return err
}

func (s *Store) read(ctx context.Context, keys *pb.RangeRequest) ([]*mvccpb.KeyValue, error) {
	return s.readOn(ctx, &s.replica.open, keys)
}

func (s *Store) readOn(ctx context.Context, gate *atomic.Pointer[etcdserver.EtcdServer], keys *pb.RangeRequest) (kvs []*mvccpb.KeyValue, err error) {
	err = s.callOn(ctx, gate, reading, func(ctx context.Context, server *etcdserver.EtcdServer) (int64, error) {
		reply, err := server.Range(ctx, keys)
		kvs = reply.GetKvs()
		return reply.GetHeader().GetRevision(), err
	})
	return kvs, err
}

// write commits a transaction. After more than one attempt, an earlier one may have committed too.
func (s *Store) write(ctx context.Context, txn *pb.TxnRequest) (reply *pb.TxnResponse, attempts int, err error) {
	return s.writeAnd(ctx, txn, func() {})
}

// writeAnd is write, and calls committed before each wait for the holders.
func (s *Store) writeAnd(ctx context.Context, txn *pb.TxnRequest, committed func()) (reply *pb.TxnResponse, attempts int, err error) {
	kind := access(slices.ContainsFunc(txn.Success, func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }))
	err = s.callOn(ctx, &s.replica.open, kind, func(ctx context.Context, server *etcdserver.EtcdServer) (_ int64, err error) {
		attempts++
		reply, err = server.Txn(ctx, txn)
		if err == nil {
			committed()
		}
		return reply.GetHeader().GetRevision(), err
	})
	return reply, attempts, err
}

// pause waits, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
