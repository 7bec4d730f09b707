package cli

import (
	"fmt"
	"io"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
)

// writePlanFile writes the plans with none approved, so that the file does nothing until it is read.
func (g *globals) writePlanFile(w io.Writer, plans []shownPlan, revoke *time.Duration) {
	flag := revokeArgument(revoke)
	fmt.Fprintf(w, "# The plans of %s. Set approve to true for each loss that you accept, and then run:\n#   %s\n",
		counted(len(plans), "blocked cluster"), oneLine(g.command("override -f THIS_FILE --accept-data-loss%s --reason 'WHY'", flag)))
	fmt.Fprintln(w, "# Set confirmStopped only if you know that the missing members are off, and not just paused.\nplans:")
	for _, p := range plans {
		fmt.Fprintf(w, "\n  # %s: %s\n", p.Cluster, oneLine(p.Conclusion))
		if !p.overridable() {
			fmt.Fprintln(w, "  # An override has nothing to go on from.")
			continue
		}
		for _, o := range p.Options {
			if o.Override {
				fmt.Fprintf(w, "  # An override uses the %s (%s). It keeps %s, and loses %s.\n", o.Name, o.From, o.Keeps, o.Loses)
			}
		}
		if p.Leases != nil {
			fmt.Fprintf(w, "  # %s\n", p.Leases.Caution)
		}
		if p.NeedsConfirmStopped {
			fmt.Fprintf(w, "  # It is refused without confirmStopped: %s.\n", oneLine(p.Fence))
		}
		fmt.Fprintf(w, "  - cluster: %q\n    plan: %q\n    approve: false\n    confirmStopped: false\n", p.Cluster, p.ID)
	}
}

// readPlanFile returns the approved plans. One mistake refuses the whole file.
func readPlanFile(path string) ([]message.OverrideRequest, error) {
	text, err := fleetfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var approved []message.OverrideRequest
	seen := map[fleet.ClusterName]bool{}
	entry := func(v fleetfile.Value) {
		var req message.OverrideRequest
		var approve bool
		v.Mapping(fleetfile.Fields{
			"cluster":        func(v fleetfile.Value) { req.Cluster = fleet.ClusterName(v.Word()) },
			"plan":           func(v fleetfile.Value) { req.Plan = v.Text() },
			"approve":        func(v fleetfile.Value) { approve = v.Boolean() },
			"confirmStopped": func(v fleetfile.Value) { req.ConfirmedStopped = v.Boolean() },
		})
		switch {
		case api.CheckName(req.Cluster) != nil:
			v.Fail("each plan needs one cluster's name, with no wildcard, and %q is not one", req.Cluster)
		case req.Plan == "":
			v.Fail("%s has no plan", req.Cluster)
		case seen[req.Cluster]:
			v.Fail("%s is listed twice", req.Cluster)
		case approve:
			approved = append(approved, req)
		}
		seen[req.Cluster] = true
	}
	err = fleetfile.Decode(path, text, func(root fleetfile.Value) {
		root.Mapping(fleetfile.Fields{"plans": func(v fleetfile.Value) { v.List(entry) }})
	})
	if err == nil && len(approved) == 0 {
		err = fleet.Refuse(fleet.Invalid, "%s approves no plan: set approve to true for each loss that you accept", path)
	}
	return approved, err
}
