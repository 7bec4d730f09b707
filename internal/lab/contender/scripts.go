package contender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/rpc"
)

type script func(context.Context) error

// plan gives every dead member a move, and returns the cluster's script. Reattach moves the volumes
// that were kept. The others make new ones, except that Force needs one to force.
func (c *cluster) plan() (script, error) {
	var survivors, dead, abandoned []*member
	c.mu.Lock()
	kept := maps.Clone(c.kept)
	for _, m := range c.members {
		if c.dead[m.machine] {
			dead = append(dead, m)
		} else {
			survivors = append(survivors, m)
		}
	}
	c.mu.Unlock()
	c.count(-len(dead))
	down := len(survivors) <= c.spec.Members/2
	if down && c.kind == Reattach {
		c.need = c.spec.Members/2 + 1 - len(survivors)
	} else if down {
		c.need = max(2-len(survivors), 0) // a second voter is part of the race
	}
	c.members = slices.Clone(survivors)
	moved := 0
	for _, m := range dead {
		var err error
		if kept[m.machine] && (c.kind == Reattach || c.kind == Force && len(survivors)+moved == 0) {
			moved++
			m.from, m.helps = m.machine, true
			m.machine, err = c.place("")
		} else {
			abandoned = append(abandoned, m)
			if m, err = c.newMember(""); err == nil {
				m.helps = c.kind != Reattach
			}
		}
		if err != nil {
			return nil, err
		}
		c.members, c.moves = append(c.members, m), append(c.moves, &move{cluster: c, member: m, turn: make(chan struct{}, 1)})
	}
	switch {
	case down && c.kind == Reattach && moved < c.need, down && c.kind == Force && len(survivors)+moved == 0:
		return nil, fmt.Errorf("%s has too few volumes left for %s", c.spec.Name, c.kind)
	case down && c.kind != Reattach:
		return func(ctx context.Context) error { return c.rebuild(ctx, survivors, abandoned) }, nil
	}
	return func(ctx context.Context) error { return c.mend(ctx, survivors, abandoned) }, nil
}

// arrive carries a move out. When the cluster has all that it needs, its other moves are repairs.
func (c *cluster) arrive(ctx context.Context, mv *move) error {
	if err := c.queue.carry(ctx, mv); err != nil {
		return err
	}
	m := mv.member
	c.queue.change(func() {
		if m.helps && c.need > 0 {
			c.need, m.helps = c.need-1, false
		}
	})
	if m.follow != nil {
		m.follow(m.address.Peer)
	} else {
		m.peerURL = m.address.PeerURL()
	}
	return nil
}

// mend restarts each volume that moves as it was, and replaces the others one at a time.
func (c *cluster) mend(ctx context.Context, survivors, abandoned []*member) error {
	var mu sync.Mutex
	var through *member
	running := make(chan *member, len(c.members))
	for _, m := range survivors {
		running <- m
	}
	return all(ctx, c.moves, func(ctx context.Context, mv *move) error {
		m := mv.member
		if err := c.arrive(ctx, mv); err != nil {
			return err
		}
		if m.from != "" {
			defer func() { running <- m }()
			return c.serve(ctx, m, settings{})
		}
		mu.Lock()
		defer mu.Unlock()
		// A dead member would keep a new one from checking the cluster, so they all go first.
		if through == nil {
			through = <-running
			for _, gone := range abandoned {
				if err := c.remove(ctx, through, gone); err != nil {
					return err
				}
			}
		}
		return c.join(ctx, through, m)
	})
}

// rebuild makes a cluster of one, by Force or Restore, and adds the others to it empty.
func (c *cluster) rebuild(ctx context.Context, survivors, abandoned []*member) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The one to force is the one with the highest commit index, which is all that a person can see.
	indexes := map[*member]uint64{}
	for _, m := range survivors {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		if status, err := m.client.Status(attempt, m.address.ClientURL()); err == nil {
			indexes[m] = status.RaftIndex
		}
		cancel()
	}
	slices.SortStableFunc(survivors, func(a, b *member) int { return cmp.Compare(indexes[b], indexes[a]) })
	c.count(-len(survivors))
	ready := make(chan *member, len(c.members))
	for i, m := range survivors {
		if i == 0 && c.kind == Force {
			m.kill()
		} else if err := c.wipe(m); err != nil {
			return err
		}
		ready <- m
	}
	// With no survivor, Force must wait for the one volume that it moves.
	first, moves := make(chan struct{}), c.moves
	if i := slices.IndexFunc(moves, func(mv *move) bool { return mv.member.from != "" }); i < 0 {
		close(first)
	}
	for _, mv := range moves {
		c.work.Go(func() {
			if err := c.arrive(ctx, mv); err != nil {
				cancel(err)
				return
			}
			if mv.member.from != "" {
				defer close(first)
			} else {
				select {
				case <-first:
				case <-ctx.Done():
				}
			}
			ready <- mv.member
		})
	}
	c.work.Go(func() { c.discard(ctx, abandoned) })
	var base *member
	for n := range c.spec.Members {
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case m := <-ready:
			if n > 0 {
				err = c.join(ctx, base, m)
			} else if base = m; c.kind == Force {
				err = c.force(ctx, m)
			} else if err = c.restore(ctx, m); err == nil {
				err = c.serve(ctx, m, settings{})
			}
		}
		if err != nil {
			return err
		}
		if n == 1 {
			c.mu.Lock()
			c.twoVoters = time.Now()
			c.mu.Unlock()
		}
	}
	return nil
}

// force restarts a member as a cluster of one. If its volume has moved, it still has its old peer URL.
func (c *cluster) force(ctx context.Context, m *member) error {
	if err := c.serve(ctx, m, settings{Force: true}); err != nil {
		return err
	}
	return until(ctx, func(ctx context.Context) error {
		peers, found, err := membership(ctx, m, m)
		if err == nil && found == nil {
			_, err = m.client.MemberUpdate(ctx, peers[0].ID, []string{m.peerURL})
		}
		return err
	})
}

// discard deletes dead members' volumes, which at real sizes the disk has no room to keep.
func (c *cluster) discard(ctx context.Context, members []*member) {
	for _, m := range members {
		if _, err := do(ctx, c.queue.scheduler, scheduling.Call{Verb: scheduling.Delete, Volume: m.volume}, func() {}); ctx.Err() == nil {
			c.fail(err)
		}
	}
}

// membership is read afresh for each try, since a change that timed out may have happened.
func membership(ctx context.Context, through *member, m *member) (peers []*etcdserverpb.Member, found *etcdserverpb.Member, err error) {
	list, err := through.client.MemberList(ctx)
	if err != nil {
		return nil, nil, cmp.Or(through.alive(), err)
	}
	for _, peer := range list.Members {
		if slices.Contains(peer.PeerURLs, m.peerURL) {
			found = peer
		}
	}
	return list.Members, found, nil
}

func (c *cluster) remove(ctx context.Context, through, gone *member) error {
	c.work.Go(func() { c.discard(c.life, []*member{gone}) })
	return until(ctx, func(ctx context.Context) error {
		_, found, err := membership(ctx, through, gone)
		if found != nil {
			_, err = through.client.MemberRemove(ctx, found.ID)
		}
		return err
	})
}

// join adds an empty member as a learner, and promotes it as soon as it has applied what the leader
// had. etcd would allow it sooner, and writes would then stall until it had.
func (c *cluster) join(ctx context.Context, through, m *member) error {
	var peers []*etcdserverpb.Member
	err := until(ctx, func(ctx context.Context) error {
		known, found, err := membership(ctx, through, m)
		peers = known
		if err != nil || found != nil {
			return err
		}
		added, err := through.client.MemberAddAsLearner(ctx, []string{m.peerURL})
		if err == nil {
			peers = added.Members
		}
		return err
	})
	if err != nil {
		return err
	}
	named := make([]*member, len(peers))
	for i, peer := range peers {
		named[i] = m
		if peer.PeerURLs[0] != m.peerURL {
			named[i] = &member{volume: fleet.VolumeID(fmt.Sprint("peer", i)), peerURL: peer.PeerURLs[0]}
		}
	}
	err = until(ctx, func(ctx context.Context) error {
		// It exits if the peer that it asks has yet to apply its addition.
		if m.exited == nil || m.alive() != nil {
			if err := c.launch(m, settings{Peers: initialCluster(named), Join: true}); err != nil {
				return err
			}
		}
		has, err := applied.Call(ctx, c.control, m.address.Control, rpc.None{})
		if err != nil || has == 0 {
			return cmp.Or(err, errBehind)
		}
		status, err := through.client.Status(ctx, through.address.ClientURL())
		if err != nil {
			return cmp.Or(through.alive(), err)
		}
		if uint64(has)+closeEnough < status.RaftIndex {
			return errBehind
		}
		_, found, err := membership(ctx, through, m)
		if found != nil && found.IsLearner {
			_, err = through.client.MemberPromote(ctx, found.ID)
		}
		return err
	})
	if err == nil {
		c.count(+1)
	}
	return err
}

// closeEnough is how many entries a learner may have left to apply when it is promoted.
const closeEnough = 50

var errBehind = errors.New("the learner has not caught up")
