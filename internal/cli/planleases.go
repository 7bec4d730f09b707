package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
)

const revokeFlag = "revoke-leases"

// revokeValue is --revoke-leases, which is nil unless it is given.
type revokeValue struct{ ordered **time.Duration }

func addRevokeFlag(cmd *cobra.Command, ordered **time.Duration) {
	cmd.Flags().Var(revokeValue{ordered}, revokeFlag, "wait out the tenant's leases only up to this `TTL`, and then end them all; 0s ends none, and does not wait")
}

func (v revokeValue) Type() string { return "duration" }

func (v revokeValue) String() string {
	if *v.ordered == nil {
		return ""
	}
	return (*v.ordered).String()
}

func (v revokeValue) Set(text string) error {
	ttl, err := time.ParseDuration(text)
	*v.ordered = &ttl
	return err
}

// revokeArgument repeats the flag, if it was given.
func revokeArgument(ordered *time.Duration) string {
	if ordered == nil {
		return ""
	}
	return fmt.Sprintf(" --%s %s", revokeFlag, *ordered)
}

// planLeases is what an override would do to the tenant's leases. Its times are in seconds.
type planLeases struct {
	// Bound is left out if it is not known.
	Bound int64 `json:"bound,omitempty"`
	// RevokeUpTo is the TTL that is waited out, and Wait is how long that takes.
	RevokeUpTo int64 `json:"revokeUpTo"`
	Wait       int64 `json:"wait"`
	// NeedsRevokeLeases is set if the override is refused without that flag.
	NeedsRevokeLeases bool   `json:"needsRevokeLeases,omitempty"`
	Caution           string `json:"caution"`

	ordered *time.Duration
}

func leasesOf(bound fleet.LeaseBound, ordered *time.Duration) *planLeases {
	leases := &planLeases{ordered: ordered}
	if bound.Known {
		leases.Bound = int64(bound.Longest / time.Second)
	}
	var o fleet.Override
	if refusal := o.AwaitLeases(bound, ordered); refusal != nil {
		leases.NeedsRevokeLeases, leases.Caution = true, fmt.Sprintf("An override is refused as it is: %s.", refusal.Detail)
		return leases
	}
	leases.RevokeUpTo, leases.Wait = int64(o.RevokeLeases/time.Second), int64(fleet.LeaseWait(o.RevokeLeases)/time.Second)
	leases.Caution = describeLeaseWait(o)
	if !o.ShortensWait {
		leases.Caution += fmt.Sprintf(" --%s shortens that wait.", revokeFlag)
	}
	return leases
}

// describeLeaseWait says what an override does to the tenant's leases.
func describeLeaseWait(o fleet.Override) string {
	if o.RevokeLeases == 0 {
		return "The override ends no lease, so a lock that was released may be held again, and one may have two holders."
	}
	text := fmt.Sprintf("The override ends every lease, with its keys. Leases, locks and leased puts are refused for %s after the cluster opens, and all else is served at once.",
		fleet.LeaseWait(o.RevokeLeases))
	if o.ShortensWait {
		text += fmt.Sprintf(" A lock under a lease of over %s may then have two holders.", o.RevokeLeases)
	}
	return text
}
