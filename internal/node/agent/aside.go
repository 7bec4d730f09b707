package agent

import (
	"log/slog"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
)

// An override's source keeps its old member directory until the new generation opens. If the override lapses
// first, that is put back, and the volume testifies as the member that it was (rule 10). The rewrite has always
// worked on a copy of the database, so this needs the same room, for longer.

// SetsAside reports whether a rewrite keeps the volume's present member. kept is the one that it has set aside
// already, or zero. A second try at an override must keep that one, and not the first try.
func SetsAside(kept fleet.Identity, req message.RewriteRequest) bool {
	return req.Kind == fleet.AsSource && req.Origin.MinRevision != 0 && !fromNothing(req) && kept.Generation() < max(req.Origin.After, 1)
}

// MayPutBack reports whether a seal brings back the member that was set aside. opened is the last generation that the
// volume knows to have opened. What clients have seen is never undone, whatever the ledger says.
func MayPutBack(held, kept fleet.Identity, opened fleet.Generation, req message.TestifyRequest) bool {
	return req.PutBack != 0 && kept.Member == req.PutBack && opened < held.Generation() && held.Generation() <= req.Seal
}

// findAside returns what a volume has set aside, and the manifest that it had then. Both are zero if there is nothing
// that can be put back.
func findAside(dir string) (*etcddir.Aside, volume.Manifest, error) {
	aside, err := etcddir.FindAside(volume.DataDir(dir))
	if aside == nil {
		return nil, volume.Manifest{}, err
	}
	was, _ := volume.Parse(aside.Note) // a damaged note names no member
	return aside, was, nil
}

// noteForAside returns a target's SetAside, after making room by dropping one that is out of date.
func noteForAside(dir string, m volume.Manifest, req message.RewriteRequest) ([]byte, error) {
	aside, was, err := findAside(dir)
	if err != nil || !SetsAside(was.Identity, req) {
		return nil, err
	}
	if aside != nil {
		err = aside.Drop()
	}
	return m.Settle(0).Encode(), err
}

// putBack is a rewrite to the member that was set aside, and is settled like one after a crash. It returns the manifest.
func (a *agent) putBack(s *slot, lock *volume.Lock, m volume.Manifest, req message.TestifyRequest) (volume.Manifest, error) {
	if req.PutBack == 0 {
		return m, nil
	}
	aside, was, err := findAside(s.dir)
	if err != nil || !MayPutBack(m.Identity, was.Identity, a.glance(s).copy.of(req.UID).opened, req) {
		return m, err
	}
	// The starts of the override's member must not hide that the old one was rolled back.
	m.Becoming, m.Starts = was.Identity, was.Starts
	if err := lock.Write(m); err != nil {
		return m, err
	}
	a.reached("put back: intended")
	if err := aside.PutBack(); err != nil {
		return m, err
	}
	a.locked(func() { s.fault, s.crashes = nil, 0 })
	a.reached("put back: swapped")
	m = m.Settle(was.Identity.Member)
	slog.Info("put back", "volume", s.id, "member", m.Identity.Member)
	return m, lock.Write(m)
}

// dropAside frees what was set aside before a generation that has opened.
func dropAside(s *slot, opened fleet.Generation) {
	aside, was, err := findAside(s.dir)
	if aside != nil && was.Identity.Generation() < opened {
		err = aside.Drop()
	}
	if err != nil {
		slog.Warn("can't remove the data from before an override", "volume", s.id, "err", err)
	}
}
