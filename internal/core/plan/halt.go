package plan

import (
	"fmt"

	"requorum/internal/core/fleet"
)

// Halt stands in for Next when that has failed. It takes no step. A cluster that does not serve is
// recorded as blocked, so that a person is called. The first decision that succeeds takes that back.
func Halt(o Observation, cause error) Decision {
	why := fmt.Sprintf("a bug in Requorum has stopped all work on it (%v); the operator's log has the stack", cause)
	d := Decision{Verdict: Blocked, Conclusion: "The cluster needs a person: " + why + "."}
	if o.Finding != nil || o.Paused { // no look has asked whether it serves, or none of that is acted on
		d.Refusal = fleet.Refuse(fleet.Halted, "%s", why)
		return d
	}
	serves := false
	for _, s := range o.Volumes {
		serves = serves || o.Cluster.Phase == fleet.Open && s.Member != nil && s.Member.Proved
	}
	next := o.Cluster.Clone()
	switch {
	case !serves && next.Blocked == nil:
		next.Blocked, d.Record = &fleet.Block{Cause: fleet.Halted, Why: why}, &next
	case serves && next.Blocked != nil:
		next.Blocked, d.Record = nil, &next
	}
	return d
}
