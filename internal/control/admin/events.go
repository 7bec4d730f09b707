package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

type deedKey struct{}

// doing says what the orders that are given with the context do, for the list of events.
func doing(ctx context.Context, format string, args ...any) context.Context {
	const maxRunes = 400
	return context.WithValue(ctx, deedKey{}, fmt.Sprintf("%.*s", maxRunes, fmt.Sprintf(format, args...)))
}

// eventOf returns what is listed if the call changes anything. It is zero unless doing was called.
func eventOf(ctx context.Context) fleet.Event {
	what, said := ctx.Value(deedKey{}).(string)
	if !said {
		return fleet.Event{}
	}
	return fleet.Event{At: time.Now().UTC().Truncate(time.Millisecond), By: rpc.Caller(ctx).String(), What: what}
}

// appliedMeanwhile is what an apply did if it had nothing to change until another order came between.
const appliedMeanwhile = "applied a file over another change"

func did(ctx context.Context, o fleet.Order, what string) fleet.Order {
	o.Event = eventOf(doing(ctx, "%s", cmp.Or(what, appliedMeanwhile)))
	return o
}

// describeChanges has a sentence for each cluster, and under no name one for the fleet.
func describeChanges(fields []api.FieldChange) map[fleet.ClusterName]string {
	deeds := map[fleet.ClusterName]string{}
	for _, f := range fields {
		lead := "changed "
		if deeds[f.Cluster] != "" {
			lead = "; "
		}
		deeds[f.Cluster] += fmt.Sprintf("%s%s from %s to %s", lead, f.Field, f.From, f.To)
	}
	return deeds
}

func (s *Server) listEvents(ctx context.Context, name fleet.ClusterName) ([]fleet.Event, error) {
	if err := api.CheckName(name); name != "" && err != nil {
		return nil, err
	}
	events, err := s.Store.Events(ctx, name)
	return append([]fleet.Event{}, events...), err
}
