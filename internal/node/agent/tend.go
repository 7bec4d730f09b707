package agent

import (
	"context"
	"log/slog"
	"os"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// A fault is checked again after recheckShare times as long as a read takes, within these bounds.
	minRecheck, maxRecheck = 3 * time.Second, 30 * time.Second
	recheckShare           = 20
	// warmFor is how long a volume that was read ahead is taken to be in the page cache.
	warmFor = time.Minute
)

// tend looks after one volume. It is the only periodic work that touches the volume, so a disk that
// hangs stops this loop and nothing else.
func (a *agent) tend(ctx context.Context, s *slot) {
	var known os.FileInfo
	var swept, tidied time.Time
	var opened fleet.Generation
	for s.check.wait(ctx) {
		var p *process
		var was fleet.Identity
		var leased bool
		a.locked(func() {
			p, was, s.glancing = s.proc, s.identity(), time.Now()
			leased = p != nil && p.state.Leased
		})
		v := a.glance(s)
		if v.dir != nil && !os.SameFile(known, v.dir) {
			if known == nil {
				go a.keepCertified(ctx, s.id)
			}
			if p == nil && v.manifest.Identity != (fleet.Identity{}) {
				go prefetchRecent(s)
			}
			known = v.dir
		}
		if p != nil {
			a.guard(s, p, a.catchUp(s, p, was, v), v)
		}
		a.locked(func() { s.glancing = time.Time{} })
		a.recheck(ctx, s)
		// A lease shows the opening even on a volume that is too full for a copy of the record.
		if leased && was.Generation() != opened {
			opened = was.Generation()
			go dropAside(s, opened)
		}
		if p != nil && time.Since(swept) > supersededEvery {
			swept = time.Now()
			go sweepVolume(s)
		}
		if p != nil {
			tidied = time.Time{}
		} else if v.manifest.Identity != (fleet.Identity{}) && time.Since(tidied) > supersededEvery {
			tidied = time.Now()
			go a.dropHalfCopies(ctx, s)
		}
	}
}

// prefetch warms a volume's cache while the scheduler places its member.
func prefetch(s *slot) {
	s.prefetched.Store(int64(api.Now()))
	if err := etcddir.Prefetch(volume.DataDir(s.dir)); err != nil {
		slog.Debug("can't prefetch", "volume", s.id, "err", err)
	}
}

// prefetchRecent warms only what a seal reads, since a volume that arrives may be wanted only for its log.
func prefetchRecent(s *slot) {
	if err := etcddir.PrefetchRecent(volume.DataDir(s.dir)); err != nil {
		slog.Debug("can't prefetch", "volume", s.id, "err", err)
	}
}

// guard kills a member that is no longer writing to its volume: etcd would go on acknowledging
// writes to files that nobody will ever read.
func (a *agent) guard(s *slot, p *process, id fleet.Identity, v view) {
	why := astray(p, id, v, a.seals.through(refOf(id)))
	if why == "" {
		why = p.files.lost(p)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if why == "" {
		if time.Since(p.since) > steadyAfter && p.state.Booted && s.proc == p {
			s.crashes = 0
		}
		return
	}
	if s.proc == p {
		slog.Warn("killing the member", "volume", s.id, "why", why)
		p.kill()
		if v.dir == nil {
			s.watch = nil // if the volume comes back, it may have run elsewhere
		}
	}
}

// astray says why a member may not go on running, judging by a view taken after it became id.
func astray(p *process, id fleet.Identity, v view, sealed fleet.Generation) string {
	if v.dir != nil {
		p.dir.CompareAndSwap(nil, &v.dir) // it was adopted; its open files show whether it is really in there
	}
	switch {
	case v.unreadable != nil && v.unreadable.Reason == fleet.Unchecked:
		return ""
	case v.dir == nil:
		return "its volume has left the machine"
	case !os.SameFile(*p.dir.Load(), v.dir):
		return "its volume's directory was replaced"
	case v.placementErr == nil && v.address != p.Address:
		return "it is no longer placed at its address"
	case v.unreadable != nil:
		return v.unreadable.Detail
	}
	if refusal := MayGoOn(id, p.Starts, v.manifest, sealed); refusal != nil {
		return refusal.Detail
	}
	return ""
}

// recheck makes the checks of a refused start again, and clears the fault if they pass.
func (a *agent) recheck(ctx context.Context, s *slot) {
	var f *fault
	a.locked(func() {
		if s.fault != nil && time.Since(s.fault.at) > min(max(recheckShare*s.readTook, minRecheck), maxRecheck) {
			f = s.fault
		}
	})
	if f == nil {
		return
	}
	// A check that hangs leaves the fault standing, which is all that its error would say.
	_, _ = inTurn(ctx, a, s, false, func() (rpc.None, error) {
		var current bool
		a.locked(func() { current = s.fault == f })
		if !current {
			return rpc.None{}, nil
		}
		lock, m, err := a.vet(s, f.permit)
		if err == nil {
			err = lock.Write(m) // as a start would: a full volume passes every check that only reads
			lock.Release()
		} else if reason := fleet.ReasonOf(err); reason == fleet.Sealed || reason == fleet.Mismatch {
			err = nil // the start that was refused is no longer in question
		}
		a.noteFault(s, f.permit, err)
		return rpc.None{}, nil
	})
}
