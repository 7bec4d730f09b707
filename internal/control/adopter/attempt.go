package adopter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

const (
	retryAfter = 200 * time.Millisecond
	// lookEvery is how often the old cluster's members are listed while there is nothing to do.
	lookEvery = 2 * time.Second
)

var (
	errSuperseded = fleet.Refuse(fleet.Sealed, "another attempt has taken the adoption over")
	errWaiting    = errors.New("it is not ready")
	errAfresh     = errors.New("it begins afresh")
)

// fatal is a cause to give the adoption up.
type fatal struct{ *fleet.Refusal }

// attempt is one operator's work on one adoption, from its claim on.
type attempt struct {
	*Adopter
	name    fleet.ClusterName
	claimed adoption.Record
	dir     string
	old     *oldCluster
	tap     *tap
	seats   *seats
	copy    copyOf
	// comparing is set from a comparison of the keys on.
	comparing *comparison
	dismissal dismissal
	// checked is the copy's History when the old cluster was last seen to go on from it.
	checked *fleet.Revision
	// levelAt is when the copy was last seen to reach the old cluster's revision, or began to follow.
	levelAt time.Time
	// paused is when clients' calls were first held for the fence that stands.
	paused time.Time
	// heldUp is the time that has gone on waits and failures since the last step forward.
	heldUp time.Duration

	wantsTurn, hasTurn atomic.Bool
	doing              atomic.Pointer[api.Adopting]
	// unstopped has the peer URLs of the old members for which the opening waits, once they are overdue.
	unstopped atomic.Pointer[[]string]
}

func (t *attempt) record() adoption.Record { return t.cached(t.name).Record }

// change writes the record, unless another attempt has claimed it.
func (t *attempt) change(ctx context.Context, change func(*adoption.Record) *fleet.Refusal) error {
	_, err := t.update(ctx, t.name, fleet.Event{}, func(r *adoption.Record) error {
		if !r.HeldBy(t.claimed) {
			return errSuperseded
		}
		return asError(change(r))
	})
	return err
}

// note is change for what can't be refused.
func (t *attempt) note(ctx context.Context, change func(*adoption.Record)) error {
	return t.change(ctx, func(r *adoption.Record) *fleet.Refusal {
		change(r)
		return nil
	})
}

// confirm fails unless the attempt is still the latest.
func (t *attempt) confirm(ctx context.Context) error { return t.note(ctx, func(*adoption.Record) {}) }

func (t *attempt) progress() (p api.Adopting) {
	if doing := t.doing.Load(); doing != nil {
		p = *doing
		p.Relaying = t.copy.inUse.Load()
	}
	if unstopped := t.unstopped.Load(); unstopped != nil {
		p.Unstopped = *unstopped
	}
	if state := t.copy.state.Load(); state != nil && state.Copy != nil {
		_, _, p.Lag = t.tap.standing(state.Copy.At.Index)
	}
	return p
}

// run returns when no work is left, or another attempt must do it.
func (t *attempt) run(ctx context.Context) error {
	seen := t.record()
	source, recalled := t.recallSource(ctx, seen)
	claimed, err := t.update(ctx, t.name, fleet.Event{}, func(r *adoption.Record) error {
		if !r.HeldBy(seen) {
			return errSuperseded
		}
		if r.Claim(t.Self); recalled && r.Source.Bare() {
			r.Source = source
		}
		return nil
	})
	if err != nil {
		return err
	}
	slog.Info("taking up an adoption", "cluster", t.name, "stage", claimed.Stage, "attempt", claimed.Attempt)
	t.claimed, t.dir, t.tap = claimed.Record, filepath.Join(t.Scratch, string(t.name)), newTap(t.hasTurn.Load)
	if err := os.MkdirAll(t.dir, 0o700); err != nil {
		return err
	}
	t.copy.use.Ever = claimed.Stage != adoption.Copying
	t.old = t.oldClusterOf(claimed.Record)
	ctx, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer func() {
		stop()
		if t.seats != nil {
			t.seats.close()
		}
		beside.Wait()
		t.comparing.stop()
		t.old.close()
		t.dismissal.close()
		_ = os.RemoveAll(t.dir) // or at the operator's next start
	}()
	beside.Go(func() {
		failure := t.feed(ctx)
		for t.giveUpIf(ctx, failure) != nil && pace.Sleep(ctx, retryAfter) {
		}
	})
	beside.Go(func() {
		for claimed.Stage != adoption.Adopted && pace.Sleep(ctx, pointEvery) {
			t.point(ctx, 0)
		}
	})
	for err == nil && ctx.Err() == nil && t.record().Owner != "" {
		err = t.pass(ctx)
	}
	return err
}

// giveUpIf aborts the adoption if the failure is fatal.
func (t *attempt) giveUpIf(ctx context.Context, failure error) error {
	cause, ends := errors.AsType[fatal](failure)
	if !ends {
		return nil
	}
	slog.Warn("giving up an adoption", "cluster", t.name, "why", forTheLog(cause.Refusal))
	return t.change(ctx, func(r *adoption.Record) *fleet.Refusal { return r.Abort(cause.Refusal) })
}

// forTheLog leaves out what differs, since that names a tenant's keys and users.
func forTheLog(cause *fleet.Refusal) string {
	if cause.Reason == fleet.Diverged {
		return "the copy can't be made the same as the old cluster, and `requorum adopt status` tells an admin why"
	}
	return cause.Detail
}

// pass looks, and takes one step. It fails only if the attempt must end.
func (t *attempt) pass(ctx context.Context) error {
	r, began := t.record(), time.Now()
	if !r.HeldBy(t.claimed) {
		return errSuperseded
	} else if !reflect.DeepEqual(r.Source, t.claimed.Source) {
		return errAfresh
	}
	working, done := t.whileWanted(ctx, r)
	defer done()
	seen, unseen := t.look(working, r)
	step := adoption.Next(r, seen)
	if !t.inTurn(step.Action) {
		step.Action = adoption.AwaitTurn
	}
	if doing := t.doing.Load(); doing == nil || doing.Doing != step.Action {
		slog.Info("adopting", "cluster", t.name, "step", cmp.Or(step.Action, "following"))
		t.doing.Store(&api.Adopting{Doing: step.Action})
	}
	err := t.take(ctx, working, r, r.Split(seen.Old), step)
	if step.Action == adoption.AwaitOld || step.Action == adoption.AwaitCopy || step.Action == adoption.CatchUp {
		err = cmp.Or(unseen, errWaiting)
	}
	switch {
	case errors.Is(err, errSuperseded), errors.Is(err, errAfresh):
		return err
	case err == nil:
		t.doing.Store(&api.Adopting{Doing: step.Action})
		if step.Action != adoption.Compare && step.Action != adoption.NameSeat { // either may be all that ever succeeds
			t.heldUp = 0
		}
		return nil
	case !errors.Is(err, errWaiting) && !errors.As(err, new(fatal)): // which becomes the record's cause
		if t.doing.Load().Problem != err.Error() {
			slog.Info("a step of an adoption failed", "cluster", t.name, "step", step.Action, "error", err)
		}
		t.doing.Store(&api.Adopting{Doing: step.Action, Problem: err.Error()})
	}
	pace.Sleep(working, retryAfter)
	t.heldUp += time.Since(began)
	_ = t.giveUpIf(ctx, err) // or after the next try
	if err := t.resort(ctx, r, step.Action, err); errors.Is(err, errAfresh) {
		return err
	}
	return nil
}

func (t *attempt) resort(ctx context.Context, r adoption.Record, action adoption.Action, failure error) error {
	// No other operator has a better login, and each change of hands would stop the old cluster.
	if action == adoption.AwaitOld && isDenial(failure) && (r.Cutover || r.Voting) {
		if !r.Cutover {
			return nil
		}
		return t.note(ctx, func(r *adoption.Record) {
			r.PutOff(fleet.Refuse(fleet.Denied, "the old cluster refuses the fleet's login, so repeat `requorum adopt start` with one that it takes: %v", failure))
		})
	}
	cause := fleet.Refuse(fleet.Slow, "it was held up for %s while %s: %v", adoption.Patience, action, failure)
	switch adoption.HeldUp(r, action, t.heldUp) {
	case adoption.PassOn:
		if living := slices.Sorted(slices.Values(t.Living())); len(living) > 1 {
			next := living[(slices.Index(living, t.Self)+1)%len(living)]
			return cmp.Or(t.note(ctx, func(r *adoption.Record) { r.Owner = next }), errAfresh)
		}
	case adoption.Postpone:
		return t.putOff(ctx, cause)
	case adoption.Abandon:
		return t.giveUpIf(ctx, fatal{cause})
	case adoption.Strand:
		return t.note(ctx, func(r *adoption.Record) {
			r.Stranded = true
			r.Finish(0)
		})
	}
	return nil
}

// putOff ends the attempt, so that the next one removes its votes.
func (t *attempt) putOff(ctx context.Context, cause *fleet.Refusal) error {
	slog.Warn("putting a cutover off", "cluster", t.name, "why", forTheLog(cause))
	return cmp.Or(t.note(ctx, func(r *adoption.Record) { r.PutOff(cause) }), errAfresh)
}

// whileWanted returns a context that ends when the record has another stage or attempt, or a cutover has been ordered.
func (t *attempt) whileWanted(ctx context.Context, was adoption.Record) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for pace.Sleep(ctx, reviewEvery) {
			if r := t.record(); !r.HeldBy(was) || r.Stage != was.Stage || r.Stage == adoption.Following && r.Cutover != was.Cutover {
				return
			}
		}
	}()
	return ctx, cancel
}

// inTurn reports whether an action may begin. A turn lasts until the adoption only follows again.
func (t *attempt) inTurn(action adoption.Action) bool {
	t.wantsTurn.Store(action.NeedsTurn())
	if action == adoption.Follow || t.record().Stage.GivenUp() || !action.NeedsTurn() && t.heldUp > adoption.Patience {
		t.hasTurn.Store(false)
	}
	return !action.NeedsTurn() || t.hasTurn.Load()
}

// look also takes the seats that the old cluster lists. It returns why either cluster has not answered.
func (t *attempt) look(ctx context.Context, r adoption.Record) (seen adoption.Seen, err error) {
	if !r.Stage.Seated() {
		return seen, nil
	}
	if state := t.copy.state.Load(); state != nil && state.Copy == nil {
		return adoption.Seen{Copy: adoption.Opened}, nil
	}
	c := t.cluster(t.name)
	if c.UID != r.UID || r.Stage == adoption.Aborting {
		t.tap.begin(fleet.Position{})
	} else if c.Opened == 0 && c.Spec.Seed != nil {
		t.tap.begin(c.Spec.Seed.Applied)
	}
	seen.Old, err = t.listOld(ctx, r)
	seen.Compared = t.comparing.holds()
	seen.Tapped, _, _ = t.tap.standing(0)
	c, state := t.cluster(t.name), t.copy.state.Load()
	switch {
	case c.UID != r.UID || c.Deleting:
		if found, err := t.Store.Get(ctx, t.name); fleet.ReasonOf(err) == fleet.NotFound || err == nil && (found.UID != r.UID || found.Deleting) {
			seen.Copy = adoption.Missing
		}
	case state == nil || state.Copy == nil:
		if failure := t.copy.failure.Load(); failure != nil && c.Opened != 0 {
			err = cmp.Or(err, *failure)
		}
	default:
		_, gap, lag := t.tap.standing(state.Copy.At.Index)
		seen.Copy = adoption.ProgressOf(c, *state.Copy, gap, lag)
	}
	return seen, err
}

func (t *attempt) listOld(ctx context.Context, r adoption.Record) (_ []adoption.Member, err error) {
	if r.Doubted {
		return t.old.members(ctx)
	}
	if t.seats == nil {
		seats, err := newSeats(ctx, r, t.tap, t.dir)
		if err != nil {
			return nil, err
		}
		t.seats = seats
	}
	// The old cluster may have no quorum until its seats answer.
	if last := t.doing.Load(); last == nil || last.Doing == adoption.AwaitOld {
		if view := t.seats.widestView(ctx, r); len(view.Real) > 0 && len(view.Seats)+len(r.Forgotten(view.Real)) >= len(t.seats.taken) {
			err = t.sit(ctx, r, view)
		}
	}
	if err != nil {
		return nil, err
	}
	listed, err := t.old.members(ctx)
	if err != nil {
		return nil, err
	}
	old := r.Split(listed)
	if len(old.Real) == 0 { // the record must keep a peer URL
		return nil, errOddReply
	}
	if err := t.sit(ctx, r, old); err != nil {
		return nil, err
	}
	if peers := peersOf(old.Real); !slices.Equal(peers, r.OldPeers) {
		err = t.note(ctx, func(r *adoption.Record) { r.OldPeers = peers })
	}
	return listed, err
}

func (t *attempt) sit(ctx context.Context, r adoption.Record, old adoption.Membership) error {
	if len(r.Forgotten(old.Real)) > 0 {
		return cmp.Or(t.note(ctx, func(r *adoption.Record) { r.Recall(old.Real) }), errWaiting)
	}
	return t.seats.sit(old, r.Attempt)
}

// take carries out a step. ctx ends when that is no longer wanted, and life only with the attempt.
func (t *attempt) take(life, ctx context.Context, r adoption.Record, old adoption.Membership, step adoption.Step) error {
	switch step.Action {
	case adoption.Follow:
		if err := t.checkHistory(ctx); errors.As(err, new(fatal)) { // or at the next look
			return err
		} else if err := t.checkLevel(ctx, r); errors.As(err, new(fatal)) {
			return err
		} else if err := t.old.checkPatches(ctx, t.old.states(ctx, old.Real)); errors.As(err, new(fatal)) {
			return err
		}
		pace.Sleep(ctx, lookEvery)
	case adoption.AwaitTurn:
		for end := time.Now().Add(lookEvery); !t.hasTurn.Load() && time.Now().Before(end) && pace.Sleep(ctx, reviewEvery); {
		}
	case adoption.Reserve:
		url, err := t.seats.openPort()
		if err != nil {
			return err
		}
		return t.note(ctx, func(now *adoption.Record) {
			if len(now.OwnSeats()) == len(r.OwnSeats()) { // or a write that seemed to fail has reserved it
				now.Reserve(url)
			}
		})
	case adoption.NameSeat:
		pace.Sleep(ctx, reviewEvery)
		return t.seats.taken[step.Seat.ID].publish(r.SeatName(step.Seat.Rank))
	case adoption.AddSeat, adoption.Promote, adoption.RemoveSeat:
		if step.Action == adoption.AddSeat {
			t.checked = nil
		}
		return t.changeSeat(ctx, old, step)
	case adoption.MakeCopy:
		return t.makeCopy(ctx, r, old)
	case adoption.FillGap:
		return t.fillGap(ctx, r, old)
	case adoption.CaughtUp:
		if err := t.checkHistory(ctx); err != nil {
			return err
		}
		t.point(ctx, 0)
		return t.note(ctx, (*adoption.Record).CatchUp)
	case adoption.Compare:
		return t.compare(life, ctx, old)
	case adoption.PutUpFence:
		return t.fence(life, ctx, r, old)
	case adoption.Open:
		return t.open(ctx)
	case adoption.PutOff:
		return t.putOff(ctx, step.Cause)
	case adoption.GiveUp:
		return fatal{step.Cause}
	case adoption.Finish:
		return t.note(ctx, func(r *adoption.Record) { r.Finish(0) })
	case adoption.Discard:
		return t.discard(ctx)
	case adoption.Inquire:
		return t.inquire(ctx)
	case adoption.Concede:
		return t.note(ctx, (*adoption.Record).Concede)
	case adoption.StandDown: // the next attempt removes the votes
		return errAfresh
	case adoption.Resume:
		return t.note(ctx, func(r *adoption.Record) { r.Resolve(false) })
	}
	return nil
}

// changeSeat asks the leader, since a follower passes a promotion on without the certificate that logs its caller in.
func (t *attempt) changeSeat(ctx context.Context, old adoption.Membership, step adoption.Step) error {
	if step.Action == adoption.Promote && old.Votes() == 0 {
		t.noteOld(ctx)
	}
	leader, err := t.old.leader(ctx, old.Real)
	if err == nil && step.Action != adoption.RemoveSeat { // nobody would remove the seat of an attempt that has missed an abort
		err = t.note(ctx, func(r *adoption.Record) { r.Voting = r.Voting || step.Action == adoption.Promote })
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	switch client, id := leader.client, uint64(step.Seat.ID); step.Action {
	case adoption.Promote:
		_, err = client.MemberPromote(ctx, id)
	case adoption.RemoveSeat:
		_, err = client.MemberRemove(ctx, id)
	default:
		_, err = client.MemberAddAsLearner(ctx, []string{step.Seat.URL})
	}
	if err != nil && step.Action == adoption.AddSeat {
		return fmt.Errorf("%w (etcd takes a member once it has reached all others for 5 s, and the seats listen on %s)", err, t.seats.host)
	}
	return err
}

// open ends the copy's following, and then the adoption.
func (t *attempt) open(ctx context.Context) error {
	if err := t.syncIfLacking(ctx); err != nil {
		return err
	}
	was, c := t.record(), t.cluster(t.name)
	if t.claimed.Has(c) && (was.Stage == adoption.Opening || was.MayBeShut(c)) {
		if err := t.removeNote(ctx); err != nil {
			return err
		}
		t.dismissOnce(ctx) // if the copy had opened already
	}
	var pause time.Duration
	if !t.paused.IsZero() {
		pause = time.Since(t.paused)
	}
	if was.Stage == adoption.Opening {
		slog.Info("adopted", "cluster", t.name, "revision", was.Revision, "pause", pause)
	} else if t.claimed.Has(c) && was.Stranded {
		t.dismissAgain(ctx, was)
	}
	left := t.dismissal.left
	goesOn := len(left) > 0 && t.claimed.Has(c) && !t.dismissal.overdue()
	if goesOn && was.Stage == adoption.Adopted && !was.MayBeShut(c) && slices.Equal(left, was.OldPeers) {
		return nil
	}
	err := t.note(ctx, func(r *adoption.Record) {
		r.Pause = cmp.Or(r.Pause, pause)
		if r.OldPeers, r.Stranded = left, goesOn; goesOn {
			r.Stage, r.History = adoption.Adopted, c.History
		} else {
			r.Finish(c.History)
		}
	})
	if err == nil && goesOn && was.Stage == adoption.Opening {
		return errAfresh // which gives up its turn and its seats
	}
	return err
}

// removeNote names a link that it learnt before its last write to the ledger, and so before any rebuild of that.
// The decision must also outlast any old copy of the ledger, whose attempt would lift the fence.
func (t *attempt) removeNote(ctx context.Context) error {
	state, err := t.send(ctx, nil)
	if err != nil || state.Copy == nil {
		return err
	}
	if state, err = t.clearCheckpoints(ctx, state); err != nil {
		return err
	}
	if err := t.confirm(ctx); err != nil {
		return err
	}
	if err := t.Store.AwaitHeld(ctx, t.cached(t.name).At); err != nil {
		return err
	}
	if err := t.awaitStop(ctx); err != nil {
		return err
	}
	state, err = t.sendMark(ctx, state.Copy.Link, adoption.Mark{Opens: true})
	if err == nil && state.Copy != nil {
		return errWaiting
	}
	return err
}

// syncIfLacking makes sure that the cache lacks the cluster only if the ledger does.
func (t *attempt) syncIfLacking(ctx context.Context) error {
	if t.cluster(t.name).UID == t.claimed.UID {
		return nil
	}
	return t.Store.Sync(ctx)
}

// discard deletes the copy of an adoption that was given up, once no client reaches the old cluster through it.
func (t *attempt) discard(ctx context.Context) error {
	t.comparing.stop()
	if err := t.syncIfLacking(ctx); err != nil {
		return err
	}
	if c := t.cluster(t.name); t.claimed.Has(c) {
		t.point(ctx, 0)
		if t.copy.inUse.Load() {
			pace.Sleep(ctx, lookEvery)
			return nil
		}
		if err := t.discardCopy(ctx, t.claimed); errors.Is(err, errOpened) {
			return t.note(ctx, (*adoption.Record).Concede)
		} else if err != nil {
			return err
		}
	}
	return t.note(ctx, (*adoption.Record).Forget)
}
