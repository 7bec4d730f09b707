package reconcile

import (
	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

// What one operator may have under way at once.
const (
	// LooksAtOnce bounds the looks, since more only time out. Those at clusters that take writes begin only
	// while fewer than RoutineLooks are under way.
	LooksAtOnce, RoutineLooks = 64, 16

	bootsPerMachine  = 4
	copiesPerMachine = 2
	restoresAtOnce   = 5
	comparesAtOnce   = 2
	feedsAtOnce      = 32
	// attachesAtOnce bounds the new mirrors that are being aligned. Each call ends when one is, or after api.AlignWait.
	attachesAtOnce = 16
	// standbysAtOnce bounds the calls that make standbys. Their keepers share a read of the ledger ten times a second.
	standbysAtOnce = 64
)

// Resource is something that an operator's clusters take turns at.
type Resource struct {
	Name string
	// Machine is set for a machine's own resource. The others are the whole fleet's.
	Machine fleet.MachineID
	// Limit is how many turns one operator may give at once; zero for a queue of the scheduler's,
	// whose limit is learned.
	Limit int
	// Reserve is how much of the limit is kept for clusters that are down.
	Reserve int
}

var (
	// Looking is the operator's own time.
	Looking = Resource{Name: "look", Limit: LooksAtOnce, Reserve: LooksAtOnce - RoutineLooks}
	// restoring is the resource of the rewrites that read the backup store.
	restoring = Resource{Name: "restore", Limit: restoresAtOnce}
	// noResource is for the steps that wait for no turn.
	noResource Resource
)

func resourceOf(s *plan.Step, c *fleet.Cluster) Resource {
	switch {
	case s.Schedule == scheduling.Delete:
		return Resource{Name: string(scheduling.Detach)} // it is one, to the scheduler's limits
	case s.Schedule != "":
		return Resource{Name: string(s.Schedule)}
	case s.Run != nil:
		return Resource{Name: "boot", Machine: s.Machine, Limit: bootsPerMachine}
	case s.Rewrite != nil && s.Rewrite.Kind == fleet.AsSource && s.Rewrite.Origin.Backup != nil:
		return restoring
	case s.NoteMirrors != nil && s.Class != admission.Down:
		return Resource{Name: "mirror", Limit: attachesAtOnce}
	case s.Standby != nil:
		return Resource{Name: "standby", Limit: standbysAtOnce}
	case s.Fill != nil:
		return Resource{Name: kindOfFill(s.Fill), Machine: s.Machine, Limit: copiesPerMachine}
	case s.Feed != nil:
		return Resource{Name: "feed", Limit: feedsAtOnce}
	case s.Compare != nil, s.CompareOld != nil:
		return Resource{Name: "compare", Limit: comparesAtOnce}
	}
	if m := copyTarget(s, c); m != nil {
		return Resource{Name: "copy", Machine: m.Machine, Limit: copiesPerMachine}
	}
	return noResource
}

// kindOfFill keeps apart the copies that don't wait for each other at their machine.
func kindOfFill(f *message.FillRequest) string {
	kind := "fill"
	if f.Small {
		kind = "small " + kind
	}
	if f.Urgent {
		kind = "urgent " + kind
	}
	return kind
}

// copyTarget returns the member that a step sets off a full copy to, or nil.
func copyTarget(s *plan.Step, c *fleet.Cluster) *fleet.Member {
	if s.Propose == nil || s.Propose.Proposal.Kind != fleet.AddLearner {
		return nil
	}
	for i, m := range c.Members {
		if m.ID == s.Propose.Proposal.Member && m.Former == 0 {
			return &c.Members[i]
		}
	}
	return nil
}
