package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/maintenance"
	"requorum/internal/node/pace"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(maintenanceCommand) }

const maintenancePoll = 250 * time.Millisecond

// lagWait is short, since a lag may have nothing to do with the place.
const lagWait = 10 * time.Second

func maintenanceCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use: "maintenance", Short: "Turn a machine, rack or zone off for a while, and copy nothing",
		Example: "  requorum maintenance begin z0r1 --for 30m\n  requorum maintenance end z0r1",
	}
	cmd.AddCommand(maintenanceBeginCommand(g), maintenanceEndCommand(g))
	return cmd
}

func maintenanceBeginCommand(g *globals) *cobra.Command {
	var lasting, wait time.Duration
	cmd := &cobra.Command{
		Use: "begin PLACE --for DURATION", Short: "Move leaders, mirrors and clients off a place, and return when it can be turned off",
		Long: "Move the leaders, mirrors and clients off a machine, rack or zone. Its members are not replaced while it is off,\n" +
			"until the time is up. It exits 3 if a cluster or the ledger can't do without it, or another place is in maintenance.",
		Example: "  requorum maintenance begin z0r1 --for 30m", Args: cobra.ExactArgs(1),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			ctx, place := cmd.Context(), args[0]
			begun, err := access.Change(ctx, client, api.Maintain, api.MaintainRequest{Place: place, For: lasting})
			if err != nil {
				return err
			} else if begun == nil || begun.Place != place {
				return fleet.Refuse(fleet.Mismatch, "somebody has ended the maintenance of %s already", place)
			}
			if err := clearPlace(ctx, client, place, wait); err != nil {
				return errors.Join(err, callMaintenanceOff(ctx, client, place))
			}
			return g.print(cmd, begun, func(w io.Writer) {
				fmt.Fprintf(w, "%s (%s) can be turned off until %s. When it is back: %s\n",
					place, counted(len(begun.Machines), "machine"), timestamp(begun.Until), g.command("maintenance end %s", place))
			})
		}),
	}
	cmd.Flags().DurationVar(&lasting, "for", 30*time.Minute, "how long its members are waited for, up to 24h")
	cmd.Flags().DurationVar(&wait, "wait", 2*time.Minute, "how long to wait for the leaders and mirrors to leave")
	return cmd
}

// callMaintenanceOff leaves one in force whose place is off already, and was only to be given more time.
func callMaintenanceOff(ctx context.Context, client *access.Client, place string) error {
	s, err := access.Read(ctx, client, api.SurveyPlace, place)
	if err == nil && len(s.Absent) == 0 {
		_, err = access.Change(ctx, client, api.Maintain, api.MaintainRequest{Place: place, End: true})
	}
	return err
}

// clearPlace looks again once the clients have left, since the place is turned off on its word.
func clearPlace(ctx context.Context, client *access.Client, place string, wait time.Duration) error {
	awaitReady := func() error {
		s, err := awaitPlace(ctx, client, place, wait, func(s maintenance.Standing) bool { return s.Unsafe == nil && len(s.Busy) == 0 })
		switch {
		case err != nil:
			return err
		case s.Unsafe != nil:
			return s.Unsafe
		case len(s.Busy) > 0:
			return fleet.Refuse(fleet.Busy, "%s still has a leader or a mirror of %s", place, firstFew(s.Busy, namesShown))
		}
		return nil
	}
	if err := awaitReady(); err != nil {
		return err
	}
	if _, err := access.Change(ctx, client, api.ClearPlace, place); err != nil {
		return err
	}
	return awaitReady()
}

// awaitPlace returns the place's standing once that is as wanted, or the time is up.
func awaitPlace(ctx context.Context, client *access.Client, place string, wait time.Duration, wanted func(maintenance.Standing) bool) (maintenance.Standing, error) {
	for end := time.Now().Add(wait); ; pace.Sleep(ctx, maintenancePoll) {
		if s, err := access.Read(ctx, client, api.SurveyPlace, place); err != nil || wanted(s) || time.Now().After(end) {
			return s, err
		}
	}
}

func maintenanceEndCommand(g *globals) *cobra.Command {
	var wait time.Duration
	cmd := &cobra.Command{
		Use: "end PLACE", Short: "Wait for a place's members to serve again, and end its maintenance",
		Example: "  requorum maintenance end z0r1", Args: cobra.ExactArgs(1),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			ctx, place := cmd.Context(), args[0]
			s, err := awaitPlace(ctx, client, place, wait, func(s maintenance.Standing) bool { return len(s.Absent) == 0 })
			if err == nil && len(s.Absent) == 0 { // or a begin that follows at once would be refused
				_, err = awaitPlace(ctx, client, place, min(wait, lagWait), func(s maintenance.Standing) bool { return !s.Lagging })
			}
			if err != nil && fleet.ReasonOf(err) != fleet.NotFound {
				return err
			}
			if _, err := access.Change(ctx, client, api.Maintain, api.MaintainRequest{Place: place, End: true}); err != nil {
				return err
			}
			return g.print(cmd, map[string]any{"place": place, "absent": append([]fleet.ClusterName{}, s.Absent...)}, func(w io.Writer) {
				fmt.Fprintf(w, "%s is not in maintenance.\n", place)
				if len(s.Absent) > 0 {
					fmt.Fprintf(w, "Members of %s have not returned, and are now replaced.\n", firstFew(s.Absent, namesShown))
				}
			})
		}),
	}
	cmd.Flags().DurationVar(&wait, "wait", time.Minute, "how long to wait for its members first")
	return cmd
}
