package adopter

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// feedTimeout spans the wait for a higher bound on the leases.
const feedTimeout = 8 * time.Second

// copyOf is what an attempt knows of the new cluster.
type copyOf struct {
	// state is nil while the last call has failed.
	state   atomic.Pointer[api.CopyState]
	failure atomic.Pointer[error]

	// hearing guards use, whose last verdict is inUse.
	hearing sync.Mutex
	use     adoption.Use
	inUse   atomic.Bool

	// calling is held for a call, so that states are noted in order. It guards leader, the volume that answered last.
	calling sync.Mutex
	leader  fleet.VolumeID
}

// batch is marked requests, each of which follows the one before.
type batch struct {
	last     adoption.Link
	requests [][]byte
	bytes    int
}

// add takes nil for a request that changes nothing.
func (b *batch) add(r *pb.InternalRaftRequest, mark adoption.Mark) error {
	mark.After, mark.Link = b.last, adoption.Link(rand.Uint64())
	data, err := etcddb.Marked(cmp.Or(r, &pb.InternalRaftRequest{Alarm: &pb.AlarmRequest{}}), mark)
	b.last, b.requests, b.bytes = mark.Link, append(b.requests, data), b.bytes+len(data)
	return err
}

// send gives requests to the copy's leader, and notes how the copy stands after them.
func (t *attempt) send(ctx context.Context, requests [][]byte) (api.CopyState, error) {
	t.copy.calling.Lock()
	defer t.copy.calling.Unlock()
	return t.sendTo(ctx, t.cluster(t.name), requests)
}

// sendTo reaches only the generation that a record names.
func (t *attempt) sendTo(ctx context.Context, c fleet.Cluster, requests [][]byte) (state api.CopyState, err error) {
	voters := slices.DeleteFunc(slices.Clone(c.Members), func(m fleet.Member) bool { return m.Role != fleet.Voter || c.UID != t.claimed.UID })
	first := max(0, slices.IndexFunc(voters, func(m fleet.Member) bool { return m.Volume == t.copy.leader }))
	err = errors.New("the new cluster has no voter yet")
	for i, m := range slices.Concat(voters[first:], voters[:first]) {
		call, cancel := context.WithTimeout(ctx, feedTimeout)
		state, err = api.FeedCopy.Call(call, t.Members, m.Address.Control, api.FeedCopyRequest{Identity: c.Identity(m), Requests: requests})
		cancel()
		if err == nil {
			t.copy.leader = m.Volume
			t.copy.state.Store(&state)
			return state, nil
		} else if i == 0 { // so that a dead one does not hold up every round
			t.copy.leader = voters[(first+1)%len(voters)].Volume
		}
	}
	t.copy.state.Store(nil)
	t.copy.failure.Store(&err)
	return state, err
}

// sendWhole fails unless the copy has taken all of a batch.
func (t *attempt) sendWhole(ctx context.Context, b batch) (api.CopyState, error) {
	state, err := t.send(ctx, b.requests)
	if err == nil && (state.Copy == nil || state.Copy.Link != b.last) {
		err = errors.New("the copy did not take all that it was sent")
	}
	return state, err
}

// sendMark feeds the copy a request that changes nothing but its note.
func (t *attempt) sendMark(ctx context.Context, after adoption.Link, mark adoption.Mark) (api.CopyState, error) {
	b := batch{last: after}
	if err := b.add(nil, mark); err != nil {
		return api.CopyState{}, err
	}
	return t.send(ctx, b.requests)
}

// feed keeps the copy up with the tap. It returns only what ends the adoption.
func (t *attempt) feed(ctx context.Context) error {
	for ctx.Err() == nil && t.record().Stage.Undecided() {
		var b batch
		state := t.copy.state.Load()
		switch {
		case state == nil:
		case state.Copy == nil:
			return nil // a later attempt has opened it
		case state.Full:
			return fatal{fleet.Refuse(fleet.Busy, "the copy has run out of room, in its quota or on a disk")}
		default:
			t.tap.begin(state.Copy.At)
			err := t.gather(ctx, &b, *state.Copy)
			if _, ends := errors.AsType[fatal](err); ends {
				return err
			} else if err != nil {
				pace.Sleep(ctx, retryAfter)
				continue
			}
		}
		if state != nil && len(b.requests) == 0 {
			select {
			case <-t.tap.news:
			case <-ctx.Done():
			}
		} else if _, err := t.send(ctx, b.requests); err != nil {
			pace.Sleep(ctx, reviewEvery)
		}
	}
	return nil
}

// gather adds the tap's next entries to a batch.
func (t *attempt) gather(ctx context.Context, b *batch, c adoption.Copy) error {
	if c.At.Term == 0 {
		return nil
	}
	b.last = c.Link
	entries := t.tap.next(c.At.Index)
	for i, e := range entries {
		r, refusal := translate(e.Data)
		if refusal != nil {
			return fatal{refusal}
		}
		if err := t.old.roundUp(ctx, r.GetLeaseGrant()); err != nil {
			return err
		}
		if r.GetAuthEnable() != nil {
			if err := t.old.checkPatchesForAuth(ctx); err != nil {
				return err
			}
		}
		if r != nil || i == len(entries)-1 {
			if err := b.add(r, adoption.Mark{At: e.Position}); err != nil {
				return err
			}
		}
	}
	return nil
}

// translate returns the request in an old entry, or nil if it changes nothing that the copy keeps.
func translate(data []byte) (*pb.InternalRaftRequest, *fleet.Refusal) {
	if key, writes := etcddir.V2Write(data); writes {
		return nil, hasV2(key)
	}
	switch r := requestIn(data); {
	case r == nil:
	case r.GetAlarm().GetAction() == pb.AlarmRequest_ACTIVATE:
		return nil, fleet.Refuse(fleet.Mismatch, "the old cluster has raised its %s alarm", r.Alarm.Alarm)
	case r.Put != nil, r.DeleteRange != nil, r.Txn != nil, r.Compaction != nil, r.LeaseGrant != nil, r.LeaseRevoke != nil, changesUsers(r):
		return r, nil
	}
	return nil, nil
}

// awaitCopy returns once the copy has an entry of the old log.
func (t *attempt) awaitCopy(ctx context.Context, entry fleet.Index) (api.CopyState, error) {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	for {
		if state := t.copy.state.Load(); state != nil && state.Copy != nil && state.Copy.At.Index >= entry {
			return *state, nil
		} else if !pace.Sleep(ctx, time.Millisecond) {
			return api.CopyState{}, fleet.Refuse(fleet.Behind, "the copy has yet to take the old cluster's entry %d", entry)
		}
	}
}
