package adopter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// These questions are put to the copy itself, since only its database is sure to know whether it follows.

// currentWithin is how long a person's backup waits for the copy to catch up.
const currentWithin = 30 * time.Second

// levelEvery is long, since each check adds an entry to the old log, and only a cutover can name a key that differs.
const levelEvery = 10 * time.Minute

var errOpened = fleet.Refuse(fleet.Mismatch, "the copy of that name's last adoption has been cut over after all, and may have writes of its own")

// stateOf asks the copy's leader.
func (a *Adopter) stateOf(ctx context.Context, r adoption.Record) (api.CopyState, error) {
	return (&attempt{Adopter: a, name: r.Spec.Name, claimed: r}).send(ctx, nil)
}

// wordOf needs no quorum. It prefers a member that has opened, and then one that knows where the old cluster is.
func (a *Adopter) wordOf(ctx context.Context, c fleet.Cluster) (best api.CopyWord, answered bool) {
	for _, m := range c.Members {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		word, err := api.AskCopy.Call(call, a.Members, m.Address.Control, c.Identity(m))
		cancel()
		if err == nil && !word.Follows {
			return word, true
		} else if err != nil {
			continue
		}
		if best.Follows, answered = true, true; best.Source.Endpoints == nil {
			best.Source, best.OldID = word.Source, word.OldID
		}
		if best.Dismissed.Peers == nil {
			best.Dismissed = word.Dismissed
		}
	}
	return best, answered
}

// discardCopy deletes the copy of an aborted adoption. It does without the copy's word only for a record that no rebuild has left.
func (a *Adopter) discardCopy(ctx context.Context, r adoption.Record) error {
	switch state, err := a.stateOf(ctx, r); {
	case err == nil && state.Copy == nil:
		return errOpened
	case err != nil && r.Rebuilt():
		return fmt.Errorf("the copy is kept until it says that it was not cut over, or `requorum delete` deletes it: %w", err)
	}
	return a.DiscardAdoptee(ctx, r.Spec.Name, r.UID)
}

// AwaitCurrent returns once a cluster has every write that its address has acknowledged. Only a copy can lack one.
func (a *Adopter) AwaitCurrent(ctx context.Context, name fleet.ClusterName) error {
	if err := a.refresh(ctx); err != nil {
		return err
	}
	const elsewhere = "%s passes its clients' calls to another etcd, and no longer gets that one's writes: back that etcd up instead"
	switch r, c := a.cached(name).Record, a.cluster(name); {
	case r.UID == c.UID && r.Stage.Undecided():
		if err := a.awaitFed(ctx, r); err != nil {
			return fleet.Refuse(fleet.Behind, "%s is being adopted, and may lack writes that the old cluster has acknowledged: %v", name, err)
		}
	case r.UID == c.UID && r.Stage.GivenUp():
		return fleet.Refuse(fleet.Behind, elsewhere, name)
	case a.mayBeForgotten(c):
		if word, _ := a.wordOf(ctx, c); word.Follows { // members that are silent give no backup either
			return fleet.Refuse(fleet.Behind, elsewhere, name)
		}
	}
	return nil
}

func (a *Adopter) awaitFed(ctx context.Context, r adoption.Record) (err error) {
	ctx, cancel := context.WithTimeout(ctx, currentWithin)
	defer cancel()
	old := a.oldClusterOf(r)
	defer old.close()
	var goal adoption.Reach
	var leader oldMember
	var doubted bool
	for again := true; again; again = pace.Sleep(ctx, retryAfter) {
		state, failure := a.stateOf(ctx, r)
		if failure == nil && state.Copy == nil {
			return nil
		} else if failure == nil && goal.Index == 0 {
			goal, leader, failure = old.goesOnFrom(ctx, state)
		}
		if failure == nil && reachOf(state).Index >= goal.Index && !reachOf(state).Covers(goal) {
			failure = differs(state, goal)
		} else if failure == nil && reachOf(state).Covers(goal) {
			if failure = a.checkAlike(ctx, r, leader, goal, state.Revision); failure != nil && !errors.As(failure, new(fatal)) {
				goal, doubted = adoption.Reach{}, false // the old cluster may be idle by now, with that revision compacted
			}
		}
		switch ends := errors.As(failure, new(fatal)); {
		case ends && doubted:
			return failure
		case ends: // the copy notes an entry before it applies it, and has applied it by its next answer
			doubted, err = true, errors.New(failure.Error())
		case failure != nil:
			err = failure
		case reachOf(state).Covers(goal):
			return nil
		default:
			err = errors.New("it has yet to catch up")
		}
	}
	return err
}

func reachOf(state api.CopyState) adoption.Reach {
	return adoption.Reach{Index: state.Copy.At.Index, Revision: state.Revision}
}

func differs(state api.CopyState, old adoption.Reach) fatal {
	return fatal{fleet.Refuse(fleet.Mismatch, "the copy has revision %d at entry %d, and the old cluster %d at %d: one of them has been restored, or they have applied a write differently",
		state.Revision, state.Copy.At.Index, old.Revision, old.Index)}
}

// goesOnFrom returns how far the old cluster has come, if that can be from where its copy was just before, and the leader that said so.
func (o *oldCluster) goesOnFrom(ctx context.Context, state api.CopyState) (none adoption.Reach, leader oldMember, _ error) {
	listed, err := o.members(ctx)
	if err == nil {
		leader, err = o.leader(ctx, listed)
	}
	if err != nil {
		return none, leader, err
	}
	now, err := leader.committed(ctx)
	if err != nil {
		return none, leader, err
	} else if !reachOf(state).LeadsTo(now) {
		return none, leader, differs(state, now)
	}
	return now, leader, nil
}

// checkHistory is due once a seat has been added, since a restore of the old cluster ends the earlier ones, and after an override of the copy.
func (t *attempt) checkHistory(ctx context.Context) error {
	history := t.cluster(t.name).History
	if t.checked != nil && *t.checked == history {
		return nil
	}
	state, err := t.send(ctx, nil)
	if err == nil && state.Copy != nil {
		_, _, err = t.old.goesOnFrom(ctx, state)
	}
	if err == nil {
		t.checked = &history
	}
	return err
}

// checkLevel finds a copy that has refused a write which the old cluster took. Its routine backups lack that write for good.
func (t *attempt) checkLevel(ctx context.Context, r adoption.Record) (err error) {
	if !t.levelAt.IsZero() {
		if r.Cutover || time.Since(t.levelAt) < levelEvery {
			return nil
		}
		err = t.awaitFed(ctx, r)
	}
	if err == nil {
		t.levelAt = time.Now()
	}
	return err
}

// RefuseCopy fails for a cluster that passes its clients' calls to another etcd.
func (a *Adopter) RefuseCopy(c fleet.Cluster) error {
	if r := a.cached(c.Spec.Name); r.UID == c.UID && !r.Stage.Decided() || a.Forgotten(c) {
		return fleet.Refuse(fleet.Mismatch, "%s has not been cut over, so its clients would go on with the old cluster's keys: cut it over first, or restore with --as", c.Spec.Name)
	}
	return nil
}
