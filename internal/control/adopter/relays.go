package adopter

import (
	"context"
	"sync"
	"time"

	"github.com/coreos/go-semver/semver"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// pointEvery is how long a new member may take to learn where the old cluster is.
const pointEvery = time.Second

// trueProgressFrom is the first etcd that never reports a watch's progress ahead of its events.
var trueProgressFrom = semver.Version{Major: 3, Minor: 5, Patch: 13}

// point tells the new members where the old cluster is. With hold they keep new calls waiting.
func (t *attempt) point(ctx context.Context, hold time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, pointEvery)
	defer cancel()
	c := t.cluster(t.name)
	if c.UID != t.claimed.UID {
		return
	}
	source, trueProgress := t.claimed.Source, !semver.New(t.claimed.Version).LessThan(trueProgressFrom)
	logins, peers := source.LoginsSum(), t.peersNow(t.claimed)
	source.Peer, source.Logins = adoption.Keys{}, nil // which may be an authority's, and no member needs
	var calls sync.WaitGroup
	var mu sync.Mutex
	round := map[fleet.VolumeID]adoption.Usage{}
	for _, m := range c.Members {
		if m.Role != fleet.Voter {
			continue
		}
		calls.Go(func() {
			req := api.RelayRequest{Identity: c.Identity(m), Source: source, OldID: t.claimed.OldID, OldPeers: peers, Hold: hold, TrueProgress: trueProgress, HasLogins: logins != "", LoginsSum: logins}
			reply, err := api.RelayTo.Call(ctx, t.Members, m.Address.Control, req)
			mu.Lock()
			round[m.Volume] = adoption.Usage{Answered: err == nil, InUse: reply.InUse, Fresh: reply.Fresh}
			mu.Unlock()
			if req.HasLogins && len(reply.Wants) > 0 && hold == 0 {
				req.Logins = loginsFor(t.claimed.Source, reply.Wants)
				_, _ = api.RelayTo.Call(ctx, t.Members, m.Address.Control, req) // or the next time
			}
		})
	}
	calls.Wait()
	t.copy.hearing.Lock()
	defer t.copy.hearing.Unlock()
	t.copy.inUse.Store(t.copy.use.Hear(round, time.Now()))
}

// partWithin is for the watches that the new members relay, which ask the old cluster for their progress as they end.
const partWithin = time.Second

// part has the new members end what they are passing on, and keep new calls waiting for so long.
func (t *attempt) part(ctx context.Context, hold time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, partWithin)
	defer cancel()
	r, c := t.record(), t.cluster(t.name)
	var calls sync.WaitGroup
	for _, m := range c.Members {
		calls.Go(func() { // the clients of one that does not hear lose their streams when the old members stop
			_, _ = api.PartRelay.Call(ctx, t.Members, m.Address.Control, api.PartRequest{Identity: c.Identity(m), Hold: hold, Old: wayTo(r)})
		})
	}
	calls.Wait()
}

func wayTo(r adoption.Record) api.Dismissed {
	return api.Dismissed{ID: r.OldID, Peers: r.OldPeers, Version: r.Version}
}

// noteOld has the new members keep the way to the old cluster's peer ports. Once the seats have votes, an old member that
// restarts answers nowhere else until they do, and the ledger may be lost just then.
func (t *attempt) noteOld(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, c := t.record(), t.cluster(t.name)
	var calls sync.WaitGroup
	for _, m := range c.Members {
		calls.Go(func() { // any one's note will do
			_, _ = api.NoteOld.Call(ctx, t.Members, m.Address.Control, api.NoteOldRequest{Identity: c.Identity(m), Old: wayTo(r)})
		})
	}
	calls.Wait()
}
