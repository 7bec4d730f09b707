package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"strings"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/member"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// The first restart is immediate. Later ones wait twice as long each, between these bounds.
	minBackOff, maxBackOff = 250 * time.Millisecond, 10 * time.Second
	// steadyAfter is how long a member must run for its crashes to be forgotten.
	steadyAfter = 30 * time.Second
)

func (a *agent) run(ctx context.Context, permit message.Permit) (none rpc.None, _ error) {
	s, release, err := a.use(permit.Identity.Volume)
	if err != nil {
		return none, err
	}
	defer release()
	a.hearPromise(s, permit.Promised)
	p, err := inTurn(ctx, a, s, true, func() (*process, error) {
		var p *process
		a.locked(func() { p = s.proc })
		if p == nil {
			return a.start(s, permit)
		} else if p.Identity() != permit.Identity {
			return nil, fleet.Refuse(fleet.Mismatch, "member %s of cluster %s runs on volume %s", p.Identity().Member, p.Identity().UID, s.id)
		}
		return p, nil
	})
	if err != nil {
		return none, err
	}
	select {
	case <-p.booted:
		return none, nil
	case <-p.ended:
		return none, fmt.Errorf("member %s ended before it had booted: %s", s.id, lastLine(a.logPath(s.id)))
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// start spends a permit: it checks the volume, bumps its counter and only then starts the process.
// The caller has the volume's turn.
func (a *agent) start(s *slot, permit message.Permit) (*process, error) {
	began := time.Now()
	v := a.glance(s)
	if v.placementErr != nil {
		return nil, v.placementErr
	} else if v.address == (fleet.Address{}) {
		return nil, fleet.Refuse(fleet.NotPlaced, "the orchestrator has not started %s on %s", s.id, a.machine)
	}
	a.dropLongScrub(s)
	lock, m, err := a.vet(s, permit)
	a.noteFault(s, permit, err)
	if err != nil {
		return nil, err
	}
	noted, err := a.notes.keep(permit.Identity, m.Mirrors.Merge(permit.Mirrors))
	if err != nil {
		slog.Warn("can't note a member's mirrors", "volume", s.id, "err", err) // the manifest still gets them
		noted = a.notes.of(permit.Identity)
	}
	m = Started(m, permit, noted)
	config := member.Config{
		Volume: s.dir, Identity: permit.Identity, Starts: m.Starts, Address: v.address, Stable: v.stable,
		Machine: a.machine, Tuning: permit.Tuning.Fresh(), Limits: permit.Limits, ClientCA: permit.ClientCA, Promises: a.promisePath(s.id),
		Mirrored: permit.Floor.Merge(a.floors.member(permit.Identity)).Commit.Index, Revoked: strings.Join(a.unsavedRevoked(), "\n"),
	}
	if config.Credentials, err = a.memberCredentials(a.life, s.id, false); err == nil {
		if err = errors.Join(volume.NoteStandby(s.dir, permit.Standby), etcddir.Flush(volume.DataDir(s.dir))); err == nil {
			err = lock.Write(m)
		}
		a.noteFault(s, permit, err)
	}
	lock.Release()
	if err != nil {
		return nil, err
	}
	a.reached("start: counted")
	a.floors.raise(permit.Identity, permit.Floor.Merge(fleet.Floor{Starts: m.Starts}))
	if api.Now().Sub(api.Uptime(s.prefetched.Load())) > warmFor {
		go prefetch(s)
	}
	p, err := spawn(a.binaryFor(s.id), config, a.logPath(s.id))
	if err != nil {
		return nil, err
	}
	a.confine(s, p)
	a.noteProgram(p)
	a.reached("start: spawned")
	p.dir.Store(&v.dir)
	a.supervise(s, p, false)
	if !permit.Unopened {
		a.leases.Soon(permit.Identity)
	}
	slog.Info("started", "volume", s.id, "member", config.Identity.Member, "starts", config.Starts, "pid", p.pid, "took", time.Since(began))
	return p, nil
}

// vet makes the checks of rules 1 and 7, and returns the volume locked, with what room can be made, if it passes them.
func (a *agent) vet(s *slot, permit message.Permit) (*volume.Lock, volume.Manifest, error) {
	id := permit.Identity
	sealed := a.seals.through(refOf(id))
	if sealed >= id.Generation() {
		a.finishSeal(s, id)
		return nil, volume.Manifest{}, fleet.Refuse(fleet.Sealed, "volume %s is sealed through generation %d", s.id, sealed)
	}
	// Another volume's directory may be here by mistake, and its lock is not ours to wait for.
	if v := a.glance(s); v.unreadable != nil || !Owns(v.manifest, refOf(id)) {
		return nil, volume.Manifest{}, a.unowned(s, refOf(id), v, 0).Fault
	}
	lock, m, err := a.lockSettled(s)
	if err != nil {
		return nil, m, err
	}
	refusal := MayRun(m, permit)
	if refusal == nil {
		t, err := a.readLocked(s, lock, m, a.readerFor(s, false, etcddir.ReadToStart))
		refusal = finding(err)
		if refusal == nil {
			refusal = evidence.Sound(t, id, permit.Floor.Merge(a.floors.member(id)))
		}
		if refusal == nil {
			refusal = MayResume(id, *t.Disk)
		}
		if refusal == nil {
			a.makeRoom(s, id, *t.Disk)
		}
	}
	if refusal != nil {
		lock.Release()
		return nil, m, refusal
	}
	return lock, m, nil
}

// Unmarked reports whether a manifest would let the member run.
func Unmarked(m volume.Manifest, id fleet.Identity) bool { return m.Admits(id) == nil }

// finishSeal marks a volume that only this agent knows to be sealed. A ledger that has lost the order
// would ask for its start for ever, since it sees only the mark. After a failure the next start tries again.
func (a *agent) finishSeal(s *slot, id fleet.Identity) {
	if v := a.glance(s); v.unreadable == nil && Unmarked(v.manifest, id) {
		if _, err := a.sealAndRead(s, message.TestifyRequest{VolumeRef: refOf(id), Seal: id.Generation()}); err != nil {
			slog.Warn("can't mark a sealed volume", "volume", s.id, "err", err)
		}
	}
}

// noteFault records what a check says about the volume, or clears the last fault.
func (a *agent) noteFault(s *slot, permit message.Permit, err error) {
	var found *fault
	if refusal := finding(err); refusal != nil && refusal.Reason != fleet.Sealed && refusal.Reason != fleet.Mismatch {
		found = &fault{refusal: refusal, permit: permit, at: time.Now()}
	} else if refusal != nil {
		return // the permit is at fault, not the volume
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if found != nil && (s.fault == nil || s.fault.refusal.Reason != found.refusal.Reason) {
		slog.Warn("the member may not start", "volume", s.id, "why", found.refusal)
		a.announce()
	}
	s.fault = found
}

// supervise puts a process under the agent's watch. A seal that came while it was being started kills
// it, unless it is spared.
func (a *agent) supervise(s *slot, p *process, spared bool) {
	id := p.Identity()
	a.locked(func() {
		p.watch = &message.Permit{Identity: id, Starts: p.Starts, Tuning: p.Tuning, Limits: p.Limits, ClientCA: p.ClientCA}
		s.proc, s.watch = p, p.watch
		s.renewTenure()
	})
	if sealed := a.seals.through(refOf(id)); sealed >= id.Generation() && spared {
		a.forbid(s, refOf(id), sealed)
	} else if sealed >= id.Generation() {
		a.fence(s, refOf(id), sealed)
	}
	a.announce()
	ctx, cancel := context.WithCancel(a.life)
	go a.follow(ctx, s, p)
	go func() {
		exit := p.wait()
		cancel()
		// It would only end again, and each restart would read its whole database twice.
		removed := wasRemoved(exit)
		var crashes int
		var watch *message.Permit
		a.locked(func() {
			s.proc, watch = nil, p.watch
			s.renewTenure()
			if s.watch == watch {
				s.crashes++
				crashes, s.doubted = s.crashes, s.doubted || gaveUp(exit) && !removed
				if p.needsPermit || removed {
					s.watch = nil
				}
			}
		})
		close(p.ended)
		a.announce()
		if crashes > 0 && a.life.Err() == nil {
			slog.Warn("the member ended", "volume", s.id, "exit", exit, "crashes", crashes, "last", lastLine(a.logPath(s.id)))
			a.restart(s, watch, backOff(crashes))
		}
	}()
}

// wasRemoved reports whether a member ended because it had learnt of its own removal.
func wasRemoved(exit error) bool {
	status, ok := errors.AsType[*exec.ExitError](exit)
	return ok && status.ExitCode() == member.ExitRemoved
}

func backOff(crashes int) time.Duration {
	if crashes < 2 {
		return 0
	}
	const maxDoublings = 16
	return min(minBackOff<<min(crashes-2, maxDoublings), maxBackOff)
}

// restart starts a member that crashed under this agent's watch, unless the watch has ended since.
// A restart that is refused ends the watch, so that the next start needs a permit (rule 7).
func (a *agent) restart(s *slot, watch *message.Permit, after time.Duration) {
	if !sleep(a.life, after) {
		return
	}
	_, err := inTurn(a.life, a, s, true, func() (*process, error) {
		var wanted bool
		a.locked(func() { wanted = s.watch == watch })
		if !wanted {
			return nil, nil
		}
		return a.start(s, *watch)
	})
	if err == nil {
		return
	}
	slog.Warn("the member was not restarted", "volume", s.id, "why", err)
	if fleet.ReasonOf(err) == fleet.Unchecked {
		a.noteFault(s, *watch, err) // a check that hangs can't record that itself
	}
	a.locked(func() {
		if s.watch == watch {
			s.watch = nil
		}
	})
	a.announce()
}

// processOf returns the member's process, if it runs on this machine.
func (a *agent) processOf(id fleet.Identity) (*process, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.slots[id.Volume]; s != nil && s.proc != nil && s.proc.Identity() == id {
		return s.proc, nil
	}
	return nil, fleet.Refuse(fleet.Mismatch, "member %s of %s does not run on %s", id.Member, id.Volume, a.machine)
}

// restartNow ends a member, and returns when it is dead. It is then restarted like one that crashed.
func (a *agent) restartNow(ctx context.Context, permit message.Permit) (none rpc.None, _ error) {
	id := permit.Identity
	p, err := a.processOf(id)
	if err != nil {
		return none, err
	} else if p.Starts != permit.Starts {
		return none, fleet.Refuse(fleet.Mismatch, "member %s is at start %d, not %d", id.Member, p.Starts, permit.Starts)
	}
	var tuning fleet.Tuning
	a.locked(func() {
		tuning = a.tuningOf(p)
		if s := a.slots[id.Volume]; s != nil && s.proc == p && s.watch != nil && (s.watch.Tuning != permit.Tuning || tuning.Outdated) {
			s.watch.Tuning, s.crashes = permit.Tuning, 0 // a row of new specs is no crash loop
		}
	})
	if tuning != permit.Tuning { // nothing is wrong with it, so it can move its clients off first
		slog.Info("stopping the member for new settings", "volume", id.Volume)
		p.askToEnd()
	} else {
		slog.Warn("killing the member", "volume", id.Volume, "why", rpc.Caller(ctx).String()+" asked for a restart")
		p.kill()
	}
	select {
	case <-p.ended:
		return none, nil
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
