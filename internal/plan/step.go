package plan

import (
	"fmt"
	"time"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// Verdict is a decision in one word.
type Verdict string

// The verdicts.
const (
	None    Verdict = "none"
	Repair  Verdict = "repair"
	Recover Verdict = "recover"
	Blocked Verdict = "blocked"
)

// Decision is what to do about an observation.
type Decision struct {
	// Record, if set, replaces the observed record by compare-and-swap, together with Certificate.
	// Forget deletes it instead. The steps may be taken only if that succeeds.
	Record      *fleet.Cluster
	Certificate *fleet.Certificate
	Forget      bool
	// Steps are all that is wanted now. They may run at once, in any order, late or twice.
	Steps []Step
	// Memory goes into the next call.
	Memory Memory
	// Due, unless zero, is when the first grace that is running ends.
	Due time.Time

	// The rest is for people.
	Verdict    Verdict
	Conclusion string
	Block      *fleet.Block
	Problems   map[fleet.VolumeID]*fleet.Refusal
}

// Step is one call. Exactly one of the fields after HeadStart is set.
type Step struct {
	Volume fleet.VolumeID
	// Machine is the agent to call, or the one that the scheduler call names.
	Machine fleet.MachineID
	// Member is where a call to the volume's member goes: where the look asked it.
	Member fleet.Address
	Class  admission.Class
	// HeadStart is for admission, as the class is.
	HeadStart time.Duration

	Schedule orchestrator.Verb
	Testify  *api.TestifyRequest
	Rewrite  *api.RewriteRequest
	Run      *api.Permit
	Restart  *api.Permit
	Rule     *api.RuleRequest
	Renew    bool
	Compare  *CompareRequest
	// Propose and HandOver go to the member on Volume, which leads.
	Propose  *api.ProposeRequest
	HandOver *api.HandOverRequest
}

// Call is the scheduler call of a step with Schedule set.
func (s Step) Call() orchestrator.Call {
	return orchestrator.Call{Verb: s.Schedule, Volume: s.Volume, Machine: s.Machine}
}

// Kind names the step in one word.
func (s Step) Kind() string {
	switch {
	case s.Schedule != "":
		return string(s.Schedule)
	case s.Testify != nil && s.Testify.Seal != 0:
		return "seal"
	case s.Testify != nil:
		return "read"
	case s.Rewrite != nil:
		return "rewrite"
	case s.Run != nil:
		return "run"
	case s.Restart != nil:
		return "restart"
	case s.Rule != nil && s.Rule.Ruling.Bars():
		return "bar"
	case s.Rule != nil:
		return "clear"
	case s.Compare != nil:
		return "compare"
	case s.Renew:
		return "renew"
	case s.Propose != nil:
		return "propose"
	}
	return "hand-over"
}

func (s Step) String() string {
	switch {
	case s.Propose != nil:
		return fmt.Sprintf("propose %s %v through %s", s.Propose.Proposal.Kind, s.Propose.Proposal.Member, s.Volume)
	case s.Rewrite != nil:
		return fmt.Sprintf("rewrite %s as %s on %s", s.Volume, s.Rewrite.Kind, s.Machine)
	case s.Machine == "":
		return fmt.Sprintf("%s %s", s.Kind(), s.Volume)
	}
	return fmt.Sprintf("%s %s on %s", s.Kind(), s.Volume, s.Machine)
}
