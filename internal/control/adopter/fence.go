package adopter

import (
	"context"
	"errors"
	"time"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
)

const (
	// fenceFor is the longest that the old cluster is stopped for a comparison. It then has restFor before the next try.
	fenceFor, restFor = 3 * time.Second, 5 * time.Second
	// holdWait is how long the fence waits for the new members to hold their clients' calls.
	holdWait = 250 * time.Millisecond
)

// fence stops the old cluster, compares it with the copy, and decides for the copy. If anything fails first, the old cluster goes on.
func (t *attempt) fence(life, ctx context.Context, r adoption.Record, old adoption.Membership) error {
	f, leader, err := t.settle(ctx, r, old)
	if err != nil {
		return err
	}
	t.paused = time.Now()
	t.hold(ctx, fenceFor+holdWait)
	f.Seal = t.tap.seal()
	err = t.witness(ctx, &f, leader)
	if err == nil {
		// A write that timed out may yet be made, so only a refusal lifts the fence.
		for again := true; again; again = err != nil && fleet.ReasonOf(err) == "" && pace.Sleep(life, reviewEvery) {
			err = t.change(life, func(r *adoption.Record) *fleet.Refusal { return r.Decide(f) })
		}
		if now := t.record(); fleet.ReasonOf(err) == "" || !now.HeldBy(r) || !now.Stage.GivenUp() {
			return afreshIf(err)
		}
	}
	t.tap.unseal()
	t.paused = time.Time{}
	t.hold(life, time.Nanosecond)
	if _, ends := errors.AsType[fatal](err); !ends {
		pace.Sleep(ctx, restFor)
	}
	return err
}

// afreshIf ends the attempt with its tap sealed. The next one's claim settles whether the decision was written.
func afreshIf(err error) error {
	if err != nil {
		return errors.Join(errAfresh, err)
	}
	return nil
}

func (t *attempt) hold(ctx context.Context, d time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, holdWait)
	defer cancel()
	t.point(ctx, d) // a call that is not held only fails
}

// settle gathers the part of a fence that comes before the seal, and compares the users, which only a quorum can show.
func (t *attempt) settle(ctx context.Context, r adoption.Record, old adoption.Membership) (f adoption.Fence, leader oldMember, err error) {
	if leader, err = t.old.leader(ctx, old.Real); err != nil {
		return f, leader, err
	}
	if leader, err = leader.barrier(ctx); err != nil {
		return f, leader, err
	}
	listed, err := t.old.members(ctx)
	if err != nil {
		return f, leader, err
	}
	f = adoption.Fence{Attempt: r.Attempt, Barrier: leader.applied(), Old: r.Split(listed), Applied: map[fleet.MemberID]fleet.Index{}}
	if err := t.compareLasting(ctx, leader, usersOf); err != nil {
		return f, leader, err
	}
	for id, state := range t.old.states(ctx, f.Old.Voters()) {
		f.Applied[id] = state.applied()
	}
	if laggard, lags := f.Laggard(); lags {
		return f, leader, fleet.Refuse(fleet.OutOfReach, "the old member %s is behind or does not answer, and every one must know of the fence", laggard.Name)
	}
	leader, err = t.catchUp(ctx, leader)
	f.Proof = leader.applied()
	return f, leader, err
}

// witness completes a fence: it brings the copy to the end of the sealed log, and compares it with the old leader.
func (t *attempt) witness(ctx context.Context, f *adoption.Fence, leader oldMember) (err error) {
	ctx, cancel := context.WithTimeout(ctx, fenceFor)
	defer cancel()
	for reached := false; !reached; { // a status may have its revision from before its index, so one more follows
		reached = leader.applied() >= f.Seal.Last.Index
		if leader, err = leader.again(ctx); err != nil {
			return err
		} else if leader.applied() < f.Seal.Last.Index {
			pace.Sleep(ctx, time.Millisecond)
		}
	}
	f.Witnessed, f.Revision = leader.applied(), fleet.Revision(leader.Header.Revision)
	if refusal := f.Stands(); refusal != nil {
		return refusal
	}
	t.tap.learn(f.Witnessed)
	state, err := t.awaitCopy(ctx, f.Seal.Last.Index)
	if err != nil {
		return err
	}
	f.Copied = state.Copy.At
	return t.comparing.finish(ctx, leader, state.Revision)
}
