package agent

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// A joiner's log may go on past the history that its recovery chose, and its new leader will cut that tail. The
// tail may alone have a write that another disk undid (rule 7), so it first goes to this machine's keeper (rule 18).

// mayLoseTail reports whether a rewrite takes a member out of the generation that the recovery ended, with its log.
func mayLoseTail(held fleet.Identity, req message.RewriteRequest) bool {
	return req.Kind == fleet.AsWarm && held.Generation() == req.Origin.After
}

// keepTail does nothing for a log that has none. read writes the entries that follow the commit.
func (a *agent) keepTail(held fleet.Identity, d fleet.Disk, req message.RewriteRequest, read func(io.Writer) error) error {
	if d.Log.Last.Compare(req.Origin.Log.Last) <= 0 || req.Admits(d.Commit) != nil {
		return nil
	}
	tail := piped(read)
	defer tail.Close()
	if err := a.keeper.SetAside(held, d, tail); err != nil {
		// It is not wrapped, since a refusal would pass for a finding about the volume.
		return fmt.Errorf("the entries after %s can't be set aside: %s", d.Commit, err.Error())
	}
	slog.Info("set a tail aside", "volume", held.Volume, "after", d.Commit, "last", d.Log.Last)
	return nil
}

func (a *agent) keepTailAtRest(s *slot, held fleet.Identity, d fleet.Disk, req message.RewriteRequest) error {
	if !mayLoseTail(held, req) {
		return nil
	}
	return a.keepTail(held, d, req, func(w io.Writer) error { return etcddir.ReadTail(volume.DataDir(s.dir), d.Commit, d.Log.Last, w) })
}

func (a *agent) keepTailOfRunning(ctx context.Context, p *process, req message.RewriteRequest) error {
	held := p.Identity()
	if !mayLoseTail(held, req) {
		return nil
	}
	d, err := api.Freeze.Call(ctx, a.members, p.Address.Control, api.FreezeRequest{Identity: held, Through: req.To.Generation() - 1})
	if err != nil {
		return err
	}
	return a.keepTail(held, d, req, func(w io.Writer) error {
		stretch := fleet.Stretch{Volume: held.Volume, After: d.Commit, Last: d.Log.Last}
		tail, err := api.ReadMemberTail.Open(ctx, a.snapshots, p.Address.Control, api.TailRequest{UID: held.UID, Stretch: stretch})
		if err != nil {
			return err
		}
		defer tail.Close()
		_, err = io.Copy(w, tail)
		return err
	})
}
