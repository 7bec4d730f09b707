package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// This file is the path of a recovery under a will (rule 23). Package heir makes every decision, and the agent makes the calls:
//
//	hearWord     waits a moment for the member's alarm, and then declines the will or begins
//	gather       freezes the survivors and seals the mirrors, all at once, until their testimony proves an origin
//	fetchTail    copies the entries that the heir lacks from the logs that have them
//	carry        makes the heir the only voter of its generation, with the standbys as its mirrors
//	open         hands it the machine's lease, once both standbys have its log
//	bringBack    makes the other survivor a learner, if there is one and its clients are waiting
//
// No operator and no ledger is on that path. After any failure the heir only stops, and an operator contests the will.

const (
	// heirRetry is how soon a call that got no answer is made again.
	heirRetry = 50 * time.Millisecond
	// heirCheck is how often a recovery that has outlasted heir.Patience is checked for progress, and is said to go on.
	heirCheck = heir.Patience / 4
)

// heirRun makes the calls of one recovery. agent.mu guards the Recovery.
type heirRun struct {
	*heir.Recovery
	a    *agent
	s    *slot
	word message.Word
	will *fleet.Will
	// ended is closed once the reply is final.
	ended chan struct{}
	// heard is when the word came, and ends has how long after that each stage ended.
	heard time.Time
	ends  map[fleet.Stage]time.Duration
	// moved is when it last got further, and carrying is set once the member has taken over.
	moved    time.Time
	carrying bool
}

// useHeir returns the slot of the heir that a word names.
func (a *agent) useHeir(word message.Word) (s *slot, release func(), _ error) {
	if word.Record.Will == nil {
		return nil, nil, fleet.Refuse(fleet.Invalid, "the record of %s has no will", word.Record.Spec.Name)
	}
	return a.use(word.Record.Will.Heir.Volume)
}

// hearWord answers once the heir has opened, or never will. After heir.Patience it answers that the heir is still at work.
func (a *agent) hearWord(ctx context.Context, word message.Word) (reply message.HeirReply, _ error) {
	heard := time.Now()
	hurry()
	s, release, err := a.useHeir(word)
	if err != nil {
		return reply, err
	}
	defer release()
	alarm := a.awaitAlarm(s, word)
	var r *heir.Recovery
	var run *heirRun
	a.locked(func() {
		var begun bool
		if r, begun = s.wills.Hear(word, alarm); begun {
			s.inheriting = &heirRun{Recovery: r, a: a, s: s, word: word, will: word.Record.Will, ended: make(chan struct{}), heard: heard, moved: time.Now()}
			s.users++
			go s.inheriting.run()
		}
		if s.inheriting != nil && s.inheriting.Recovery == r {
			run = s.inheriting
		}
	})
	var ends map[fleet.Stage]time.Duration
	if run != nil {
		select {
		case <-run.ended:
			ends = run.ends
		case <-time.After(max(time.Until(run.heard.Add(heir.Patience)), heirCheck)):
		case <-ctx.Done():
			return reply, ctx.Err()
		}
	}
	a.locked(func() { reply = r.Reply() })
	reply.Ends = ends
	return reply, nil
}

// run does not depend on whoever brought the word.
func (r *heirRun) run() {
	a := r.a
	ctx, cancel := context.WithTimeout(a.life, heir.Longest)
	defer cancel()
	go func() {
		for wait := heir.Patience; sleep(ctx, wait) && r.advances(); {
			wait = heirCheck
		}
		cancel()
	}()
	err := r.recover(ctx)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("it took too long: %w", err)
	}
	a.locked(func() {
		if err != nil {
			r.Fail(err.Error())
		}
		r.s.users--
	})
	close(r.ended)
	if err != nil {
		slog.Warn("the heir has stopped", "volume", r.s.id, "will", r.will.ID, "why", err)
	} else {
		slog.Info("opened under the will", "volume", r.s.id, "generation", r.will.Heir.Generation(), "took", r.ends[fleet.StageServing])
	}
}

// advances reports whether the recovery has got further within heir.Patience, or its member is at work on it.
func (r *heirRun) advances() bool {
	r.a.mu.Lock()
	defer r.a.mu.Unlock()
	p := r.s.proc
	return time.Since(r.moved) < heir.Patience || r.carrying && p != nil && time.Since(p.heard) < heir.Patience && heir.AtWork(p.state)
}

// Write counts the bytes of a tail as progress.
func (r *heirRun) Write(tail []byte) (int, error) {
	r.a.locked(func() { r.moved = time.Now() })
	return len(tail), nil
}

func (r *heirRun) recover(ctx context.Context) error {
	r.ends = map[fleet.Stage]time.Duration{fleet.StageAlarmed: time.Since(r.heard)}
	r.a.reached("will: heard")
	carry, err := r.gather(ctx)
	if err != nil {
		return err
	}
	r.ends[fleet.StageSealed] = time.Since(r.heard)
	r.a.locked(func() { r.moved = time.Now() })
	r.a.reached("will: decided")
	if len(carry.Origin.Tail) > 0 {
		if err := insist(ctx, func() error { return r.fetchTail(ctx, carry.Origin.Tail) }); err != nil {
			return err
		}
	}
	if err := r.stopped(); err != nil {
		return err
	}
	r.a.locked(func() { r.carrying = true })
	state, err := inTurn(ctx, r.a, r.s, false, func() (message.MemberState, error) { return r.a.carryInTurn(r.s, *carry, r.a.notes.keepLater) })
	if err != nil {
		return err
	}
	r.ends[fleet.StageStarted] = time.Since(r.heard)
	r.a.reached("will: carried")
	for !r.open(state) {
		if err := r.stopped(); err != nil {
			return err
		}
		// The member holds its answer until both standbys are aligned. A commit that its process has proved stays proved.
		later, err := r.a.noteMirrors(ctx, message.MirrorsRequest{Identity: carry.To, Notes: carry.Mirrors})
		if err != nil {
			return fmt.Errorf("waiting for the standbys: %w", err)
		} else if later == nil {
			return errors.New("its process has ended")
		}
		later.Proved = state.Proved
		state = *later
	}
	r.ends[fleet.StageServing] = time.Since(r.heard)
	r.a.reached("will: opened")
	tried := make(chan struct{})
	go func() {
		defer close(tried)
		if err := r.bringBack(); err != nil {
			slog.Info("the other survivor is left to an operator", "volume", r.s.id, "why", err)
		}
	}()
	select { // the reply tells the operator that the survivor is back, but it does not wait for a slow disk
	case <-tried:
	case <-time.After(heirCheck):
	}
	return nil
}

// bringBack makes each call once, since an operator does the same when it records the recovery. Each call names the state
// that it changes, so whichever of the two comes second changes nothing.
func (r *heirRun) bringBack() error {
	var rejoin *heir.Rejoin
	r.a.locked(func() { rejoin = r.Rejoin() })
	if rejoin == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.a.life, rejoinPatience+heir.Patience)
	defer cancel()
	rejoined, err := api.RejoinForHeir.Call(ctx, r.a.sharer.client, r.word.Agents[rejoin.Machine], rejoin.Rewrite)
	if err != nil || !rejoined {
		return err
	}
	r.a.reached("will: rejoined")
	p, err := r.a.processOf(r.will.Heir)
	if err != nil {
		return err
	}
	if _, err := api.Propose.Call(ctx, r.a.members, p.Address.Control, rejoin.Add); err != nil {
		return err
	}
	r.a.locked(func() { r.Added(rejoin.Add.Proposal) })
	return nil
}

// stopped returns why the recovery has ended, as it does with its tenure, or nil.
func (r *heirRun) stopped() (err error) {
	r.a.locked(func() {
		if !r.Acting() {
			err = errors.New(r.Reply().Why)
		}
	})
	return err
}

// insist repeats a call until it is answered. A refusal is an answer.
func insist(ctx context.Context, call func() error) error {
	for {
		if err := call(); err == nil || fleet.ReasonOf(err) != "" || !sleep(ctx, heirRetry) {
			return err
		}
	}
}

// gather returns the carry as soon as the evidence proves an origin. Seals that have yet to be answered then go on.
func (r *heirRun) gather(ctx context.Context) (*message.CarryRequest, error) {
	type outcome struct {
		carry *message.CarryRequest
		err   error
	}
	seals := r.Seals()
	outcomes := make(chan outcome, len(seals))
	for _, seal := range seals {
		go func() {
			var carry *message.CarryRequest
			err := insist(ctx, func() (err error) {
				carry, err = r.seal(ctx, seal)
				return err
			})
			outcomes <- outcome{carry, err}
		}()
	}
	failures := errors.New("its evidence proves no origin")
	for range seals {
		select {
		case o := <-outcomes:
			if o.carry != nil {
				return o.carry, nil
			} else if o.err != nil {
				failures = fmt.Errorf("%w; %w", failures, o.err)
			}
		case <-ctx.Done():
			return nil, failures
		}
	}
	return nil, failures
}

// seal gets one log's testimony, and returns the carry if that was the last one needed.
func (r *heirRun) seal(ctx context.Context, seal heir.Seal) (carry *message.CarryRequest, err error) {
	a, address := r.a, r.word.Agents[seal.Machine]
	if seal.Mirror != nil {
		t, err := api.SealMirrorForHeir.Call(ctx, a.sharer.client, address, seal.Mirror.ID)
		if err == nil {
			a.locked(func() { carry = r.MirrorTestified(t, time.Now()) })
		}
		return carry, err
	}
	var t fleet.Testimony
	if seal.Machine == a.machine {
		t, err = a.freezeForHeir(ctx, *seal.Volume)
	} else {
		t, err = api.FreezeForHeir.Call(ctx, a.sharer.client, address, *seal.Volume)
	}
	if err == nil {
		a.locked(func() { carry = r.Testified(t, time.Now()) })
	}
	return carry, err
}

// fetchTail stores the tail on the heir's volume, as an operator's PutTail does (rule 14).
func (r *heirRun) fetchTail(ctx context.Context, tail []fleet.Stretch) error {
	var parts []io.Reader
	for _, at := range tail {
		req := api.HeirsTailRequest{UID: r.will.Heir.UID, Stretch: at, Tenure: r.will.Voter(at.Volume).Tenure}
		entries, err := api.ReadTailForHeir.Open(ctx, r.a.sharer.client, r.word.Agents[at.Machine], req)
		if err != nil {
			return fmt.Errorf("reading the entries after %v on %s: %w", at.After, at.Machine, err)
		}
		defer entries.Close()
		parts = append(parts, entries)
	}
	return r.a.storeTail(ctx, api.PutTailRequest{To: r.will.Heir, After: tail[0].After, Last: tail[len(tail)-1].Last}, io.TeeReader(io.MultiReader(parts...), r))
}

// open opens the heir's gate if it may. The volume has no copy of a record that shows its generation yet: the operator
// that records the recovery brings that.
func (r *heirRun) open(state message.MemberState) (opens bool) {
	r.a.locked(func() {
		if opens = r.Leads(&state); opens {
			r.s.opened = r.will.Heir
		}
	})
	if opens {
		r.a.spreadLease(r.will.Heir)
	}
	return opens
}
