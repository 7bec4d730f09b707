package plan

import (
	"time"

	"requorum/internal/core/fleet"
)

// Finding is something that an operator has learned of a cluster with no look, as from the backup store or from an
// agent's call. The operator never writes it to the record itself. It gives it to Next, which decides from the finding,
// the record and the pause alone, and sets Decision.Refusal if the finding does not apply to that record.
type Finding interface {
	decide(*planner) *fleet.Refusal
}

// Why a finding about the backup store does not hold a cluster, or does not free it.
var (
	ErrNotServing = fleet.Refuse(fleet.Busy, "it is being recovered, or waits for a person")
	ErrPaused     = fleet.Refuse(fleet.Busy, "it lacks writes that the store has, and serves until its pause ends")
)

func nextFromFinding(o Observation) Decision {
	p := &planner{Observation: o, next: o.Cluster.Clone(), out: Decision{Memory: Memory{}, Verdict: None}}
	if refusal := o.Finding.decide(p); refusal != nil {
		return Decision{Verdict: None, Refusal: refusal}
	}
	return p.decision()
}

// LacksStoresEnd says that the leader of a generation does not go on from the store's last entry (rule 16).
type LacksStoresEnd struct {
	UID        fleet.ClusterUID
	Generation fleet.Generation
	End        fleet.Position
}

func (f LacksStoresEnd) decide(p *planner) *fleet.Refusal {
	switch c := &p.Cluster; {
	case c.BehindStore():
	case c.UID != f.UID || c.Generation != f.Generation || !c.ServesOwnHistory():
		return ErrNotServing
	case p.Paused:
		return ErrPaused
	default:
		p.holdBehindStore(f.End)
	}
	return nil
}

// MayLackClaimedEnd says that a person has claimed the store, and the cluster is not known to have its last entry.
// A claim is an order, so it holds a paused cluster too, and one that is in the midst of a recovery.
type MayLackClaimedEnd struct {
	UID fleet.ClusterUID
	End fleet.Position
}

func (f MayLackClaimedEnd) decide(p *planner) *fleet.Refusal {
	switch c := &p.Cluster; {
	case c.BehindStore():
	case c.UID != f.UID || !c.MayBlockBehindStore():
		return ErrNotServing
	default:
		p.holdBehindStore(f.End)
	}
	return nil
}

func (p *planner) holdBehindStore(end fleet.Position) {
	p.next.BlockBehindStore(end)
	p.conclude("The cluster is blocked, since it is not known to have entry %v, which the backup store has.", end)
}

// ClaimWaits says that a person's claim of the store waits for a cluster that is held behind it to stop. A hold stops
// no member until its agent hears of it, so the decision's steps seal every member that has run.
type ClaimWaits struct{}

func (ClaimWaits) decide(p *planner) *fleet.Refusal {
	if c := &p.Cluster; c.BehindStore() && c.Override == nil {
		p.sealBehindStore(func(m fleet.Member) bool { return m.Machine != "" })
	}
	return nil
}

// HasStoresEnd says that a cluster which is held behind the store has all that the store still shows. It is true only
// of the record that it was found from.
type HasStoresEnd struct{}

// MayLiftHold reports whether that would free the cluster. Once a person has chosen a history, the choice stands.
func MayLiftHold(c *fleet.Cluster, paused bool) bool {
	return c.BehindStore() && c.Override == nil && !paused
}

func (HasStoresEnd) decide(p *planner) *fleet.Refusal {
	if !MayLiftHold(&p.Cluster, p.Paused) {
		return ErrNotServing
	}
	p.next.Hold, p.next.Blocked = nil, nil
	p.conclude("The cluster has all that the backup store has, and is recovered.")
	return nil
}

// LongerLease says that a member is about to grant a tenant's lease of this TTL (rule 10).
type LongerLease struct {
	By  fleet.Identity
	TTL time.Duration
}

func (f LongerLease) decide(p *planner) *fleet.Refusal { return p.next.RaiseLeaseBound(f.By, f.TTL) }

// UnlistedMirror is a keeper's testimony of a mirror that the record may lack (rule 18).
type UnlistedMirror fleet.MirrorTestimony

func (f UnlistedMirror) decide(p *planner) *fleet.Refusal {
	p.next.ListFound(fleet.MirrorTestimony(f))
	return nil
}

// BaseStored says that the backup store has the snapshot that a record wanted. The cluster may since have come to want another.
type BaseStored struct {
	UID      fleet.ClusterUID
	Baseless fleet.Generation
}

func (f BaseStored) decide(p *planner) *fleet.Refusal {
	if p.Cluster.UID == f.UID && p.Cluster.Baseless == f.Baseless {
		p.next.Baseless = 0
	}
	return nil
}

// LastWritesStored says that the backup store has the writes that a cluster's deletion waited for.
type LastWritesStored struct{ UID fleet.ClusterUID }

func (f LastWritesStored) decide(p *planner) *fleet.Refusal {
	if p.Cluster.UID == f.UID && p.Cluster.OwesLastWrites() {
		p.next.SettleLastWrites()
	}
	return nil
}

// CopyUploaded says that the backup store has a kept copy, which was read in a generation. Override is as in fleet.Loss.
type CopyUploaded struct {
	UID                  fleet.ClusterUID
	Generation, Override fleet.Generation
	Copy                 fleet.Copy
}

func (f CopyUploaded) decide(p *planner) *fleet.Refusal {
	if c := &p.Cluster; c.UID != f.UID || c.Generation != f.Generation || c.Phase != fleet.Open {
		return fleet.Refuse(fleet.Busy, "%s is being recovered, and may need it", c.Spec.Name)
	}
	p.next.NoteUploaded(f.Copy, f.Override)
	return nil
}
