package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

type deedKey struct{}

// doing says what the orders that are given with the context do, for the list of events.
func doing(ctx context.Context, format string, args ...any) context.Context {
	return context.WithValue(ctx, deedKey{}, fmt.Sprintf(format, args...))
}

// eventOf returns what is listed if the call changes anything. It is zero unless doing was called.
func eventOf(ctx context.Context) fleet.Event {
	what, said := ctx.Value(deedKey{}).(string)
	if !said {
		return fleet.Event{}
	}
	return ledger.EventOf(ctx, what)
}

// Deed is the event of a call that another part of the operator serves.
func Deed(ctx context.Context, what string) fleet.Event { return eventOf(doing(ctx, "%s", what)) }

// appliedMeanwhile is what an apply did if it had nothing to change until another order came between.
const appliedMeanwhile = "applied a file over another change"

func did(ctx context.Context, o fleet.Order, what string) fleet.Order {
	o.Event = eventOf(doing(ctx, "%s", cmp.Or(what, appliedMeanwhile)))
	return o
}

func describeCreation(spec fleet.Spec) string {
	if spec.Seed != nil {
		return fmt.Sprintf("created with %d members, from a snapshot of revision %d", spec.Members, spec.Seed.Revision)
	}
	return fmt.Sprintf("created with %d members", spec.Members)
}

// describeChanges has a sentence for each cluster, and under no name one for the fleet.
func describeChanges(fields []api.FieldChange) map[fleet.ClusterName]string {
	deeds := map[fleet.ClusterName]string{}
	for _, f := range fields {
		lead := "changed "
		if deeds[f.Cluster] != "" {
			lead = "; "
		}
		if f.Field == labelsField {
			f.From, f.To = labelsOnlyIn(f.From, f.To), labelsOnlyIn(f.To, f.From)
		}
		deeds[f.Cluster] += fmt.Sprintf("%s%s from %.260s to %.260s", lead, f.Field, f.From, f.To) // so that no field crowds another out
	}
	return deeds
}

// labelsOnlyIn leaves out the labels that both lists have.
func labelsOnlyIn(one, other string) string {
	common := strings.Split(other, ",")
	own := slices.DeleteFunc(strings.Split(one, ","), func(label string) bool { return slices.Contains(common, label) })
	return cmp.Or(strings.Join(own, ","), "none")
}

func (s *Server) listEvents(ctx context.Context, name fleet.ClusterName) ([]fleet.Event, error) {
	if err := api.CheckName(name); name != "" && err != nil {
		return nil, err
	}
	events, err := s.Store.Events(ctx, name)
	return append([]fleet.Event{}, events...), err
}

func (s *Server) noteExport(ctx context.Context, name fleet.ClusterName) (none rpc.None, _ error) {
	if err := api.CheckName(name); err != nil {
		return none, err
	}
	s.Store.ListChange(ctx, name, "began an export of the whole database")
	return none, nil
}
