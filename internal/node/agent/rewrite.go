package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/rpc"
)

// restoreName is where a backup is downloaded to, on the volume that is sized for it.
const restoreName = ".restore"

func (a *agent) rewrite(ctx context.Context, req message.RewriteRequest) (rpc.None, error) {
	s, release, err := a.use(req.To.Volume)
	if err != nil {
		return rpc.None{}, err
	}
	defer release()
	defer s.askers.join()()
	a.grant.expire() // a cluster that is made after a backup key was added must store nothing without it
	// A restore takes as long as it takes, so only the caller can judge when to stop waiting.
	return inTurn(ctx, a, s, false, func() (rpc.None, error) {
		defer a.glance(s)
		return rpc.None{}, a.rewriteInTurn(s, req)
	})
}

// rewriteInTurn records the intent, swaps the data and records the result. After a crash between
// those, the IDs in the log say which member the volume is.
func (a *agent) rewriteInTurn(s *slot, req message.RewriteRequest) error {
	began := time.Now()
	// Decide before killing anything, so that a late or wrong request stops no member.
	v := a.glance(s)
	if v.unreadable != nil {
		return v.unreadable
	} else if v.dir == nil {
		return fleet.Refuse(fleet.OutOfReach, "volume %s is not mounted on %s", s.id, a.machine)
	}
	if v.manifest.Becoming == (fleet.Identity{}) {
		if done, err := a.mayRewrite(s, v.manifest, req); done || err != nil {
			return err
		}
		rejoined := a.rejoin(s, req)
		if rejoined {
			return nil
		}
		if err := a.stop(s, refOf(req.To), req.To.Generation()-1); err != nil {
			return err
		}
		if err := a.endMember(s, func(p message.Permit) bool { return Readmits(req, p.Identity) }, (*process).kill); err != nil {
			return err
		}
	} else if err := a.endMember(s, func(p message.Permit) bool { return p.Identity == v.manifest.Identity }, (*process).kill); err != nil {
		return err // an earlier agent may have left one half rejoined
	}
	lock, m, err := a.lockSettled(s)
	if err != nil {
		return err
	}
	defer lock.Release()
	if done, err := a.mayRewrite(s, m, req); done || err != nil {
		return err
	}
	if !fromNothing(req) {
		go prefetch(s) // its start comes next
	}
	m = Intend(m, req.To)
	if err := lock.Write(m); err != nil {
		return err
	}
	a.reached("rewrite: intended")
	if err := a.rewriteData(s, lock, m, req); err != nil {
		if detached := lock.Attached(); detached != nil {
			return detached // whatever the rewrite found, it was not looking at the volume
		}
		a.doubt(s)
		if _, unsettled := settleDurably(s.dir, lock); unsettled != nil {
			slog.Warn("a failed rewrite is left to be settled later", "volume", s.id, "err", unsettled)
		}
		return err
	}
	// Before the manifest names the new member, or a look would charge it with the old one's faults.
	a.locked(func() { s.fault, s.crashes = nil, 0 })
	a.reached("rewrite: swapped")
	if err := lock.Write(m.Settle(req.To.Member)); err != nil {
		return err
	}
	a.reached("rewrite: finished")
	dropTail(s)
	slog.Info("rewritten", "volume", s.id, "as", req.Kind, "member", req.To.Member, "took", time.Since(began))
	return nil
}

// mayRewrite gathers the facts for MayRewrite, and checks that the data to keep is the manifest's.
func (a *agent) mayRewrite(s *slot, m volume.Manifest, req message.RewriteRequest) (done bool, _ error) {
	contents := Contents{TargetRan: a.floors.member(req.To).Starts > 0}
	if m.Identity != req.To {
		var err error
		if contents.HasData, err = hasData(s.dir); err != nil {
			return false, err
		}
	}
	done, refusal := MayRewrite(m.Seal(a.seals.through(refOf(req.To))), contents, req)
	if refusal == nil && contents.HasData {
		// If the log's metadata can't be read, the rewrite itself says what that means.
		if owner, err := walfile.Owner(volume.DataDir(s.dir)); err == nil {
			refusal = sameOwner(m.Identity, owner)
		}
	}
	if refusal != nil {
		return false, refusal
	}
	return done, nil
}

func (a *agent) rewriteData(s *slot, lock *volume.Lock, m volume.Manifest, req message.RewriteRequest) error {
	note, err := noteForAside(s.dir, m, req)
	if err != nil {
		return err
	}
	target := etcddir.Target{
		Kind: req.Kind, IDs: walfile.IDsOf(req.To), Generation: req.To.Generation(), UID: req.To.UID,
		Name: string(s.id), PeerURL: req.PeerURL, Origin: req.Origin, KeepFrom: req.KeepFrom, Shared: req.Shared, Tail: volume.TailPath(s.dir),
		SetAside: note, Before: func(d fleet.Disk) error { return a.keepTailAtRest(s, m.Identity, d, req) },
	}
	if req.Kind == fleet.AsSource && req.Origin.Backup != nil {
		scratch := filepath.Join(s.dir, restoreName)
		defer os.RemoveAll(scratch)
		err := s.askers.whileWanted(a.life, func(ctx context.Context) error { return a.fetchOrigin(ctx, req.To, scratch, &target) })
		if target.Replay != nil {
			defer target.Replay.Close()
		}
		if err != nil {
			return err
		}
		if err := lock.Attached(); err != nil {
			return err
		}
	}
	return etcddir.Rewrite(volume.DataDir(s.dir), target)
}
