package cli

import (
	"fmt"
	"io"

	"requorum/internal/wire/api"
)

// warnOfWardens says what clusters can count on with no ledger, if that is now or is less than it should be.
func warnOfWardens(w io.Writer, s api.Status) {
	switch ws := s.Wardens; {
	case ws.Named == 0:
	case !ws.CanMint():
		fmt.Fprintf(w, "TOO FEW WARDENS: %d of %d are ready, and a lease takes %d. With no ledger, clusters that are short of a voter shut within one lease.\n", len(ws.Ready), ws.Named, ws.Quorum)
	case len(s.Operators) == 0:
		fmt.Fprintf(w, "Clusters with a quorum serve on: %d of %d wardens are ready, and a lease takes %d. Restart no agent: it is mute until the ledger is back.\n", len(ws.Ready), ws.Named, ws.Quorum)
	}
	if s.Wardens.Named > 0 && !s.Wardens.CanFence {
		fmt.Fprintln(w, "Wardens that are out of reach could be minting leases, so an override needs a sealed majority or --confirm-stopped.")
	}
}
