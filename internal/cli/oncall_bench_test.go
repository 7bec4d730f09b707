package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// BenchmarkCommands times whole commands, TLS handshake included, against a real ledger of 4,000
// clusters, of which 600 are blocked. The operator's view is modelled.
func BenchmarkCommands(b *testing.B) {
	bed := admintest.Start(b)
	bed.See(func(view *api.Overview) { view.Machines = admintest.Machines(14, 24) })
	var adding errgroup.Group
	adding.SetLimit(32)
	for i := range 4000 {
		adding.Go(func() error {
			look := admintest.Healthy(fleet.ClusterName(fmt.Sprint("c", i)), "z0r0m0", "z1r0m0", "z2r0m0")
			if i < 600 {
				look = admintest.Blocked(look.Summary.Name, fleet.OutOfReach, fleet.MachineID(fmt.Sprintf("z0r%dm%d", i%14, i%24)), "z0r1m0", "z1r0m0")
			}
			bed.Add(look, fleet.Certificate{Generation: 1, Case: fleet.Case{UID: look.Record.UID}})
			return nil
		})
	}
	require.NoError(b, adding.Wait())
	for _, command := range []string{"status", "list", "plan --blocked", "report", "audit"} {
		b.Run(command, func(b *testing.B) {
			for b.Loop() {
				require.Zero(b, execute(b.Context(), append(strings.Fields(command), "--dir", bed.Dir), io.Discard, io.Discard))
			}
		})
	}
}
