package standbys

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/control/adopter"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/standby"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// followEvery and the source's 7 s between uploads keep a standby within 10 s.
const followEvery, retryAfter = 1500 * time.Millisecond, time.Second

// follower carries one standby through one stage.
type follower struct {
	*Steward
	ctx  context.Context
	stop func()
	// r is the record that it began with, and loads tells the ledger from a rebuilt one.
	r     standby.Record
	loads int64

	feeder *adopter.Feeder
	// noted is the fate in this fleet's store, which was first seen at notedAt.
	noted   fleet.StandbyFate
	notedAt time.Time
	// opened is the last generation that was seen to take clients.
	opened fleet.Generation
	following
}

// newFollower needs mu.
func (s *Steward) newFollower(ctx context.Context, r standby.Record) *follower {
	f := &follower{Steward: s, r: r, loads: s.readAt.loads, feeder: s.NewFeeder()}
	f.ctx, f.stop = context.WithCancel(ctx)
	return f
}

func (f *follower) run() {
	name, id := f.r.Spec.Name, f.r.ID
	var logged string
	for wait := time.Duration(0); pace.Sleep(f.ctx, wait); {
		r := f.record(name)
		if r.ID != id || r.Stage != f.r.Stage {
			return
		}
		action, err := f.step(f.ctx, r)
		if f.ctx.Err() != nil {
			return
		}
		f.report(id, func(p *progress) {
			_, p.Declined = errors.AsType[declined](err)
			if p.Problem = ""; err != nil {
				p.Problem = err.Error()
			}
		})
		if err != nil && err.Error() != logged {
			logged = err.Error()
			slog.Warn("a standby is held up", "cluster", name, "in", action, "why", err)
		}
		switch wait = reviewEvery / 2; {
		case err != nil, action == standby.Rest, r.Stage == standby.Promoted:
			wait = retryAfter
		case action == standby.Follow:
			wait = followEvery
		}
	}
}

func (f *follower) step(ctx context.Context, r standby.Record) (action standby.Action, err error) {
	if f.notedAt.IsZero() {
		if f.noted, err = f.Backups.FateOf(ctx, r.ID); err != nil {
			return "", err
		}
		f.notedAt = time.Now()
	}
	cached, _ := f.Store.Peek(r.Spec.Name)
	c := cached.Cluster
	action = standby.Next(r, standby.Facts{Noted: f.noted, NotedFor: time.Since(f.notedAt), Cluster: c})
	f.report(r.ID, func(p *progress) { p.Doing = action })
	switch action {
	case standby.NoteFollows:
		err = f.note(ctx, r, fleet.StandbyFollows)
	case standby.NotePromoted:
		err = f.note(ctx, r, fleet.StandbyPromoted)
	case standby.NoteRemoved:
		err = f.note(ctx, r, fleet.StandbyRemoved)
	case standby.Seed:
		err = f.seedFirst(ctx, r)
	case standby.Create:
		err = f.create(ctx, r, c)
	case standby.Discard:
		err = f.DiscardAdoptee(ctx, r.Spec.Name, c.UID)
	case standby.Follow:
		err = f.follow(ctx, r, c)
	case standby.Outwait:
		rest, cancel := context.WithDeadline(ctx, f.notedAt.Add(standby.PromotionWait))
		defer cancel()
		_ = f.follow(rest, r, c) // the source's store may be gone too
	case standby.Override:
		err = f.override(ctx, r, c)
	case standby.Open:
		err = f.open(ctx, r, c)
	case standby.GiveUp:
		err = f.giveUp(ctx, r)
	case standby.AwaitCluster, standby.AwaitOrder:
	}
	return action, err
}

// note has the fate read back, and any wait runs from then.
func (f *follower) note(ctx context.Context, r standby.Record, fate fleet.StandbyFate) error {
	f.notedAt = time.Time{}
	return f.Backups.NoteFate(ctx, r.ID, fate, r)
}

// update changes the record, unless another standby has taken its name.
func (f *follower) update(ctx context.Context, change func(*standby.Record) *fleet.Refusal) (standby.Record, error) {
	r, err := f.Store.UpdateStandby(ctx, f.r.Spec.Name, func(r *standby.Record) error {
		if r.ID != f.r.ID || r.Stage != f.r.Stage {
			return fleet.Refuse(fleet.Busy, "the standby has changed meanwhile")
		} else if refusal := change(r); refusal != nil {
			return refusal
		}
		return nil
	})
	if err != nil {
		return r, err
	}
	return r, f.refresh(ctx)
}

func (f *follower) create(ctx context.Context, r standby.Record, c fleet.Cluster) error {
	if c.UID != "" && c.UID != r.Copy {
		return fmt.Errorf("another cluster has the name %s", r.Spec.Name)
	}
	// A rebuilt ledger finds the copy by this note.
	if err := f.Backups.NoteFate(ctx, r.ID, fleet.StandbyFollows, r); err != nil {
		return err
	}
	if c.UID == "" {
		if err := f.CreateAdoptee(ctx, r.Copy, r.Spec); err != nil {
			return err
		}
	}
	if made, err := f.Store.Get(ctx, r.Spec.Name); err != nil || made.UID != r.Copy {
		return err
	}
	_, err := f.update(ctx, func(now *standby.Record) *fleet.Refusal {
		now.Made = now.Made || now.Copy == r.Copy
		return nil
	})
	return err
}

// giveUp asks the ledger itself, since the cache of clusters may be behind the standby's record.
func (f *follower) giveUp(ctx context.Context, r standby.Record) error {
	c, err := f.Store.Get(ctx, r.Spec.Name)
	switch {
	case err != nil && fleet.ReasonOf(err) != fleet.NotFound:
		return err
	case err == nil && c.UID == r.Copy && !c.Deleting && f.noted != fleet.StandbyRemoved:
		return nil
	case err == nil && c.UID != r.Copy && f.noted.Binds(): // a rebuilt ledger may name an earlier copy
		if err := f.recall(ctx, r.ID); err != nil {
			return err
		}
	}
	_, err = f.update(ctx, func(now *standby.Record) *fleet.Refusal {
		if now.Copy == r.Copy {
			now.Stage = standby.Removed
		}
		return nil
	})
	return err
}

// override goes on from the leader's volume, as a choice among copies does.
func (f *follower) override(ctx context.Context, r standby.Record, c fleet.Cluster) error {
	state, err := f.feeder.State(ctx, c)
	if err != nil {
		return err
	} else if state.Copy == nil { // it was opened, and the ledger has forgotten that
		return f.open(ctx, r, c)
	}
	look, err := f.Inspector.Assess(ctx, r.Spec.Name)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(look.Volumes, func(line message.VolumeLine) bool { return line.Leads })
	if i < 0 || look.Record.Generation != c.Generation {
		return errors.New("the copy has no leader")
	}
	leader := c.Member(look.Volumes[i].Volume)
	if leader == nil {
		return errors.New("the copy's members have changed")
	}
	seen, err := api.LookMember.Call(ctx, f.Members, leader.Address.Control, api.LookRequest{Identity: c.Identity(*leader)})
	if err != nil {
		return err
	} else if seen.Floor.Commit.Index < state.Copy.Entry || seen.Floor.Revision < state.Revision {
		return nil // its floor is about to cover all that it was fed
	}
	if r, err = f.update(ctx, func(r *standby.Record) *fleet.Refusal { return r.Settle(c, state.Revision) }); err != nil {
		return err
	}
	return f.UpdateForStandby(ctx, r.Spec.Name, "began the override of a standby's promotion", func(now *fleet.Cluster) (bool, error) {
		if now.Generation != c.Generation {
			return false, nil
		} else if refusal := r.Override(now, leader.Volume, seen.Floor); refusal != nil {
			return false, refusal
		}
		return true, nil
	})
}

func (f *follower) open(ctx context.Context, r standby.Record, c fleet.Cluster) error {
	if f.opened != c.Generation {
		if err := f.feeder.Open(ctx, c); err != nil {
			return err
		}
		f.opened = c.Generation
	}
	if r.Stage == standby.Promoted {
		return nil
	}
	_, err := f.update(ctx, func(r *standby.Record) *fleet.Refusal { r.Stage = standby.Promoted; return nil })
	return err
}
