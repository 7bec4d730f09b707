// Package fence says what keeps the members of a closed generation from answering clients (rule 11).
// It is pure. An override and a deletion both give up members that may be alive, so both ask it.
package fence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Kind is what a fence still needs.
type Kind string

// The kinds. The zero value is no fence.
const (
	// NeedsWord: no wait is long enough. It takes more seals, or a person's word that the members are off.
	NeedsWord Kind = ""
	// AfterLease: no member can renew its lease, and the fence holds once the longest has run out.
	AfterLease Kind = "after-lease"
	// Holds: no call that arrives from now on is answered.
	Holds Kind = "holds"
)

// Fence is a kind, and a clause that says why.
type Fence struct {
	Kind Kind   `json:"kind"`
	Why  string `json:"why"`
	// Wardens is set if the wait begins only once the wardens hold the fence.
	Wardens bool `json:"wardens,omitempty"`
}

// Case is all that a fence is judged from.
type Case struct {
	// Cluster's generation must be closed, so that no operator changes its membership.
	Cluster fleet.Cluster
	// Sealed are the volumes whose seals stopped the member itself, and not just a copy of it.
	Sealed []fleet.VolumeID
	// Mirrored are those whose members can promise nothing more, since a mirror that they wait for is
	// sealed. That stops no process, so it counts only toward a majority.
	Mirrored []fleet.VolumeID
	Clocks   fleet.Clocks
	// Rebuilt is set if a rebuild of the ledger could not prove the record, which may then lack
	// members, or whole generations. So may a record that is held for an heir.
	Rebuilt bool
	// Confirmed is a person's word that every member which is not sealed is off, and not just paused.
	Confirmed bool
	// Wardens is set if enough of them hold the fence, or are in reach to take it.
	Wardens bool
}

// Judge returns the strongest fence that the case supports.
func Judge(c Case) Fence {
	clocksRun := c.Clocks == fleet.ClocksRun
	switch {
	case !c.Rebuilt && c.fencedBefore():
		return Fence{Kind: Holds, Why: "no generation has opened since the last fence"}
	case !c.Rebuilt && c.majoritySealed():
		return Fence{Kind: Holds, Why: "a majority is sealed, so the others can answer nothing"}
	case c.Confirmed && clocksRun:
		return Fence{Kind: Holds, Why: "the missing members are confirmed to be stopped"}
	case c.Confirmed:
		return Fence{Kind: AfterLease, Why: "the missing members are confirmed to be off, and where clocks may stop their permission to serve is waited out too"}
	case c.Cluster.Hold.Kind() == fleet.HeldForHeir:
		return Fence{Kind: NeedsWord, Why: "the heir of its will can't be reached, and may have recovered the cluster by itself and be serving"}
	case c.Rebuilt:
		return Fence{Kind: NeedsWord, Why: "the ledger was rebuilt without reading every volume, so members that it does not know may be serving"}
	case !clocksRun:
		return Fence{Kind: NeedsWord, Why: "no majority can be sealed, and this fleet's clocks may stop, so a paused member would wake and go on serving"}
	case !c.anchorSealed():
		return Fence{Kind: NeedsWord, Why: "no voter can be sealed, so the missing members could go on renewing each other's permission to serve"}
	}
	return ByWardens(c.Wardens)
}

// ByWardens is the fence of members that can't renew each other's leases, on machines whose clocks run.
func ByWardens(inReach bool) Fence {
	if !inReach {
		return Fence{Kind: NeedsWord, Why: "too few agents are in reach, so the others could keep the missing members serving"}
	}
	return Fence{Kind: AfterLease, Why: "a voter is sealed and enough agents are in reach, so the missing members can't renew their permission to serve", Wardens: true}
}

// fencedBefore reports whether the cluster never opened, or a certificate has fenced the generation
// that last did. The gates of a generation that never opened were never open.
func (c Case) fencedBefore() bool {
	r := c.Cluster
	certified := len(r.Origin.Memberships) > 0 || r.Origin.Kind() == fleet.NewHistory
	return r.Opened == 0 || r.Unopened() && certified
}

// majoritySealed reports whether no membership that may be in force can commit.
func (c Case) majoritySealed() bool {
	return !slices.ContainsFunc(c.memberships(), func(voters []fleet.VolumeID) bool {
		sealed := 0
		for _, v := range voters {
			if slices.Contains(c.Sealed, v) || slices.Contains(c.Mirrored, v) {
				sealed++
			}
		}
		return sealed < fleet.Majority(len(voters))
	})
}

// memberships returns the voters on record, and those that a change in flight may have made of them.
// It asks the record and not the logs, since the freshest log may be among the missing. A proposal can
// have replaced another that was applied after all (rule 9), so any promotion or removal may be the one.
func (c Case) memberships() [][]fleet.VolumeID {
	var voters []fleet.VolumeID
	for _, m := range c.Cluster.Members {
		if m.Role == fleet.Voter {
			voters = append(voters, m.Volume)
		}
	}
	all, proposal := [][]fleet.VolumeID{voters}, c.Cluster.Proposal
	for _, m := range c.Cluster.Members {
		switch {
		case proposal == nil:
		case m.Role == fleet.Learner:
			all = append(all, append(slices.Clone(voters), m.Volume))
		case m.Role == fleet.Voter && c.leaving(m) && len(voters) > 1: // the last voter is never removed
			all = append(all, slices.DeleteFunc(slices.Clone(voters), func(v fleet.VolumeID) bool { return v == m.Volume }))
		}
	}
	return all
}

// anchorSealed reports whether a voter is sealed without which no member renews its lease by challenge.
// One that is not leaving is in every membership that may be in force.
func (c Case) anchorSealed() bool {
	return slices.ContainsFunc(c.Cluster.Members, func(m fleet.Member) bool {
		return m.Role == fleet.Voter && !c.leaving(m) && slices.Contains(c.Sealed, m.Volume)
	})
}

// leaving reports whether a member's removal may have committed. It is marked for eviction before that is
// proposed. Release 2d3517c could take the mark back while the proposal stood.
func (c Case) leaving(m fleet.Member) bool {
	proposal := c.Cluster.Proposal
	return m.Evict != nil || proposal != nil && proposal.Kind == fleet.Remove && proposal.Member == m.ID
}
