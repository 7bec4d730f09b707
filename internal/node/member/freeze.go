package member

import (
	"context"
	"net/http"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// freeze seals the member without ending its process (rule 13), and returns what it has synced.
func (m *member) freeze(ctx context.Context, req api.FreezeRequest) (fleet.Disk, error) {
	if err := m.expectBooted(m.node.identity()); err != nil {
		return fleet.Disk{}, err
	}
	go addCarryCores()
	lastTerm := (req.Through + 1).FirstTerm() - 1
	id, err := m.stopVoting(req, lastTerm)
	if err != nil {
		return fleet.Disk{}, err
	}
	// Entries that Raft had taken are saved no later than the term is.
	log := m.log.Load()
	if err := log.await(ctx, func(term fleet.Term, _ fleet.Position) bool { return term >= lastTerm }); err != nil {
		return fleet.Disk{}, err
	}
	// In this order: the revision comes from entries up to the commit index.
	applied, revision, bytes := fleet.Index(m.node.AppliedIndex()), fleet.Revision(m.node.KV().Rev()), m.node.Backend().Size()
	state := log.set.State()
	if err := m.expectLog(); err != nil {
		return fleet.Disk{}, err
	} else if !m.manifest.Load().Sealed() || m.node.identity() != id {
		return fleet.Disk{}, fleet.Refuse(fleet.Mismatch, "the member has since been carried into generation %d", m.node.identity().Generation())
	} else if !state.Log.Holds(state.Config.At) {
		return fleet.Disk{}, fleet.Refuse(fleet.Behind, "the database is at %v, ahead of the log", state.Config.At)
	}
	disk := asOf(state, applied).Disk(id)
	disk.Revision, disk.Bytes = revision, bytes
	return *disk, nil
}

// stopVoting takes the steps of a freeze whose order matters. A leader counts itself once its save
// returns, and that passes no filter, so its term must be over before it stops waiting for its mirrors.
func (m *member) stopVoting(req api.FreezeRequest, lastTerm fleet.Term) (fleet.Identity, error) {
	m.changing.Lock()
	defer m.changing.Unlock()
	id := m.node.identity()
	// The request may name it as it was before a carry that the agent has yet to hear of.
	if err := m.expect(req.Identity.In(id.Generation(), id.LineageOf())); err != nil {
		return id, err
	}
	if _, err := m.updateManifest(func(was volume.Manifest) (volume.Manifest, *fleet.Refusal) { return was.Freeze(id, req.Through) }); err != nil {
		return id, err
	}
	m.node.port.freeze(req.Through)
	m.gate.Freeze()
	if m.carrying != nil {
		m.carrying.cancel()
	}
	if err := m.node.inject(req.Through+1, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(uint64(lastTerm))}); err != nil {
		return id, err
	}
	if term := fleet.Term(raftStatus().GetTerm()); term < lastTerm {
		return id, fleet.Refuse(fleet.Mismatch, "Raft stayed in term %d", term)
	}
	m.log.Load().set.Enter(fleet.Identity{})
	// A stream to a dead peer can block for seconds, and applying that peer's removal would wait for it.
	m.peerConns.closeAll()
	go m.others.Client.CloseIdleConnections() // a peer's own freeze would fail the next call on one
	return id, nil
}

// updateManifest is called with changing held.
func (m *member) updateManifest(change func(volume.Manifest) (volume.Manifest, *fleet.Refusal)) (volume.Manifest, error) {
	next, err := m.lock.Update(change)
	if err == nil {
		m.manifest.Store(&next)
	}
	return next, err
}

// asOf returns the state with its membership brought forward to an entry that has been applied.
func asOf(s mirror.State, applied fleet.Index) mirror.State {
	at, known := s.Log.At(max(applied, s.Log.Base.Index))
	if !known || at.Index <= s.Config.At.Index {
		return s
	}
	config := mirror.Config{At: at, Membership: s.Config.Membership, Removed: slices.Clone(s.Config.Removed)}
	for ; len(s.Changes) > 0 && s.Changes[0].Index <= at.Index; s.Changes = s.Changes[1:] {
		change := s.Changes[0].Change
		if next, ok := evidence.Apply(config.Membership, change); ok && !slices.Contains(config.Removed, change.Member) {
			config.Membership = next
			if change.Kind == fleet.Remove {
				config.Removed = append(config.Removed, change.Member)
			}
		}
	}
	slices.Sort(config.Removed)
	s.Config = &config
	return s
}

func (m *member) readTail(_ context.Context, req api.TailRequest, w http.ResponseWriter) error {
	if req.UID != m.Identity.UID || req.Stretch.Volume != m.Identity.Volume {
		return fleet.Refuse(fleet.Mismatch, "this is volume %s of cluster %s, not %s of %s", m.Identity.Volume, m.Identity.UID, req.Stretch.Volume, req.UID)
	} else if !m.isBooted() || !m.manifest.Load().Sealed() {
		return fleet.Refuse(fleet.Unsealed, "member %s is not frozen", m.node.id())
	}
	err := m.log.Load().set.ReadTail(req.Stretch.After, req.Stretch.Last, w)
	if err != nil && fleet.ReasonOf(err) == "" {
		panic(http.ErrAbortHandler)
	}
	return err
}
