package fleet

import (
	"cmp"
	"slices"
	"time"
)

// A whole rack or zone is taken for dead after DefaultSuspectAfter of silence. That is half as long again as the stalls
// which a fleet is to ride out. A fleet file may choose any time within the bounds.
const DefaultSuspectAfter, LeastSuspectAfter, MostSuspectAfter = 150 * time.Millisecond, 50 * time.Millisecond, time.Minute

// Policy is the part of the settings that fleet files choose.
type Policy struct {
	Rebalance bool         `json:"rebalance"`
	Mirror    MirrorPolicy `json:"mirror,omitempty"`
	// SuspectAfter is zero for the default.
	SuspectAfter time.Duration `json:"suspectAfter,omitzero"`
}

// SuspectsAfter is how long a whole rack or zone must be silent to be taken for dead.
func (p Policy) SuspectsAfter() time.Duration { return cmp.Or(p.SuspectAfter, DefaultSuspectAfter) }

// Policy returns what is in force. Rebalancing is on by default.
func (s Settings) Policy() Policy {
	return Policy{s.Rebalance == nil || *s.Rebalance, s.Mirror, s.SuspectAfter}
}

// Adopt puts a policy in force.
func (s *Settings) Adopt(p Policy) {
	s.Rebalance, s.Mirror, s.SuspectAfter = &p.Rebalance, p.Mirror, p.SuspectAfter
}

// PolicyCopy is the policy as the ledger had it at a revision. Every agent keeps one, for a rebuild of the ledger.
type PolicyCopy struct {
	Policy
	Revision int64 `json:"revision"`
	// FleetVersion is the highest that the agent has been told, whatever the revision.
	FleetVersion Version `json:"fleetVersion,omitzero"`
}

// NewestPolicy returns the newest policy that two machines have kept, or the only one that has any, so that no agent
// can take the fleet's mirrors away alone. It is the zero value if there is none.
func NewestPolicy(copies []PolicyCopy) PolicyCopy {
	copies = slices.DeleteFunc(slices.Clone(copies), func(c PolicyCopy) bool { return c.Revision == 0 })
	slices.SortFunc(copies, func(a, b PolicyCopy) int { return cmp.Compare(b.Revision, a.Revision) })
	for i, c := range copies {
		if len(copies) == 1 || slices.ContainsFunc(copies[:i], func(newer PolicyCopy) bool { return newer.Policy == c.Policy }) {
			return c
		}
	}
	return PolicyCopy{}
}
