package cli

import (
	"fmt"
	"io"

	"requorum/internal/core/fleet"
)

// showWill says what a cluster's will provides for, or how far it has come. It prints nothing for a cluster with none.
func showWill(w io.Writer, c fleet.Cluster) {
	will := c.Will
	if will == nil {
		return
	}
	var keepers []fleet.MachineID
	for _, s := range will.Standbys {
		keepers = append(keepers, s.Site.Machine)
	}
	heir := fmt.Sprintf("%s on %s", will.Heir.Volume, will.HeirsMachine())
	standbys, generation := firstFew(keepers, len(keepers)), will.Heir.Generation()
	switch {
	case will.At(fleet.WillInEffect):
		fmt.Fprintf(w, "Will: in effect. %s may be opening generation %d, with mirrors on %s.\n\n", heir, generation, standbys)
	case will.At(fleet.WillContested):
		fmt.Fprintf(w, "Will: contested. %s gave no account of generation %d, so it and its mirrors on %s are being sealed and read.\n\n", heir, generation, standbys)
	case will.At(fleet.WillVoid):
		fmt.Fprintf(w, "Will: void. %s never opened generation %d.\n\n", heir, generation)
	case !c.WillStands():
		fmt.Fprint(w, "Will: out of date, since the cluster has changed. It is made anew once the cluster is healthy.\n\n")
	case will.At(fleet.WillDrafted):
		fmt.Fprintf(w, "Will: being made for %s. It waits for empty mirrors on %s.\n\n", heir, standbys)
	default:
		fmt.Fprintf(w, "Will: if %s is lost, %s recovers the cluster by itself, with empty mirrors ready on %s.\n\n", coveredPlace(will), heir, standbys)
	}
}

// coveredPlace names the widest place whose loss the will covers.
func coveredPlace(will *fleet.Will) string {
	for _, voter := range will.Voters {
		for _, place := range voter.Site.Places() {
			if will.Covers(func(s fleet.Site) bool { return s.Within(place) }) {
				return fmt.Sprintf("%s %s", place.Level(), place.Name())
			}
		}
	}
	return "the majority"
}
