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
		fmt.Fprintf(w, "TOO FEW AGENTS CAN STAND IN FOR THE LEDGER: %d of %d are ready, and it takes %d. With no ledger, clusters that are short of a voter soon stop serving.\n", len(ws.Ready), ws.Named, ws.Quorum)
	case len(s.Operators) == 0:
		fmt.Fprintf(w, "Clusters with a quorum serve on: %d of %d agents stand in for the ledger, and it takes %d. Restart no agent: it could not help again until the ledger is back.\n", len(ws.Ready), ws.Named, ws.Quorum)
	}
	if s.Wardens.Named > 0 && !s.Wardens.CanFence {
		fmt.Fprintln(w, "Agents that are out of reach could be keeping members serving, so an override needs a sealed majority or --confirm-stopped.")
	}
}
