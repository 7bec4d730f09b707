package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/headroom"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(whatIfCommand) }

func whatIfCommand(g *globals) *cobra.Command {
	var req api.WhatIfRequest
	cmd := &cobra.Command{
		Use: "whatif --lose PLACE", Short: "Show what losing a zone, rack or machine would do",
		Long: "Show which clusters would lose quorum, which would be blocked, and the room that the other machines\n" +
			"would need. Machines and operators that are silent now count as lost too. Nothing changes.",
		Example: "  requorum whatif --lose z0\n  requorum whatif --lose z0r1,z2r0 --with-volumes -o json",
		Args:    cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			f, err := access.Read(cmd.Context(), client, api.WhatIf, req)
			if err != nil {
				return err
			}
			return g.print(cmd, f, func(w io.Writer) {
				fmt.Fprintf(w, "Losing %s (%s):\n\n", firstFew(req.Lose, len(req.Lose)), counted(f.Machines, "machine"))
				switch lost := firstFew(f.OperatorsLost, len(f.OperatorsLost)); {
				case f.LedgerTakenOver:
					fmt.Fprintf(w, "The ledger loses its quorum with %s, and another operator takes it over in about a second.\n\n", lost)
				case f.LedgerLost:
					fmt.Fprintf(w, "THE LEDGER LOSES ITS QUORUM with %s. Nothing is recovered until it is back, rescued or rebuilt.\n\n", lost)
				}
				if len(f.LedgerLacks) > 0 {
					fmt.Fprintf(w, "THE LEDGER WAITS FOR PLACES. Nothing is recovered without one of: %s.\n\n", firstFew(f.LedgerLacks, len(f.LedgerLacks)))
				}
				if f.LedgerFragile {
					fmt.Fprint(w, "If the other machines and operators restart as well, as after a power cut, the ledger waits until this is back.\n\n")
				}
				if f.LedgerLost {
					if f.WardensLost {
						fmt.Fprint(w, "TOO FEW AGENTS ARE LEFT to stand in for the ledger, so only clusters with all their voters serve on.\n\n")
					} else {
						fmt.Fprint(w, "Enough agents are left to stand in for the ledger, so clusters with a quorum serve on.\n\n")
					}
				}
				table := newColumns(w)
				outcome := func(label string, names []fleet.ClusterName) {
					table.row(label, len(names), firstFew(names, 2*namesShown))
				}
				outcome("lose quorum, and are blocked", f.Blocked)
				outcome("lose quorum, and recover by themselves", f.Recover)
				if len(f.Hot) > 0 {
					outcome("  of which at once, with no volume moved", f.Hot)
				}
				if len(f.ByWill) > 0 {
					outcome("  of which soonest, by their wills", f.ByWill)
				}
				if f.LedgerLost || len(f.Shut) > 0 {
					outcome("lose members or mirrors, and soon stop serving", f.Shut)
				}
				if len(f.Stall) > 0 {
					outcome("lose a mirror, and stall for a few seconds", f.Stall)
				}
				outcome("lose members, and stay writable", f.Degraded)
				table.row("lose nothing", f.Unaffected)
				table.flush()
				fmt.Fprintf(w, "\n%s would need another machine, and there is room for %d", counted(f.RoomNeeded, "member"), f.Room)
				if f.RoomNeeded > f.Room {
					fmt.Fprintf(w, ": %d too few", f.RoomNeeded-f.Room)
				}
				fmt.Fprintln(w, ".")
				showNeed(w, "disk", f.BytesNeeded.Disk, f.Bytes.Disk)
				showNeed(w, "memory", f.BytesNeeded.Memory, f.Bytes.Memory)
				showLoad(w, f.Load)
				if len(f.OperatorsUnplaced) > 0 {
					fmt.Fprintf(w, "This takes it that %s survive: start the operators with --peer-zones.\n", firstFew(f.OperatorsUnplaced, namesShown))
				}
				warnOfConcentration(w, f.Concentration)
			})
		}),
	}
	cmd.Flags().StringSliceVar(&req.Lose, "lose", nil, "the zones, racks, machines or operators that die, as `PLACE`,PLACE,... The backup store is \"store\"")
	cmd.Flags().BoolVar(&req.WithVolumes, "with-volumes", false, "their volumes are destroyed too")
	_ = cmd.MarkFlagRequired("lose")
	return cmd
}

func showLoad(w io.Writer, l *api.LoadForecast) {
	if l == nil {
		return
	}
	fmt.Fprintf(w, "At today's traffic, the machines that are left would use about %d%% of their CPU (now %d%%), and their disks would be busy with syncs and other work for %d%% of the time (now %d%%).\n",
		l.CPU, l.CPUNow, l.Disk, l.DiskNow)
	if max(l.CPU, l.Disk) >= headroom.Full {
		fmt.Fprintln(w, "That leaves little headroom, so clients may wait longer, and clusters may stay on two voters until the traffic falls.")
	}
}

func warnOfConcentration(w io.Writer, c *fleet.Concentration) {
	if c != nil {
		fmt.Fprintf(w, "Zone %s holds %d of %s. If it dies, another operator can take the ledger over only while the backup store and the other zones are in reach.\n"+
			"Spread three operators over three zones: in a new fleet's file, topology: {operators: 3, operatorZones: 3}.\n", c.Zone, c.Operators, counted(c.Of, "operator"))
	}
}
