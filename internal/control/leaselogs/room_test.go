package leaselogs

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// A source that is told of the release, and not of the move, deletes the key with its old lease.
func TestAnOverrideKeepsAKeyThatLeftALeaseAfterManyLostPuts(t *testing.T) {
	const many = maxBytes / eventBytes
	moved := []byte("moved\xff")
	others := func(n int, kind fleet.LeaseEventKind) (events []fleet.LeaseEvent) {
		for i := range n {
			events = append(events, fleet.LeaseEvent{Kind: kind, Key: fmt.Appendf(nil, "other/%d", i)})
		}
		return events
	}
	put := func(n int, key []byte, lease int64) []fleet.LeaseEvent {
		return slices.Repeat([]fleet.LeaseEvent{{Kind: fleet.KeyReplaced, Key: key, Lease: lease}}, n)
	}
	for name, trial := range map[string]struct {
		before, after []fleet.LeaseEvent
		asks          int
	}{
		"all fit":                     {before: others(20_000, fleet.KeyReplaced)},
		"other keys":                  {before: others(many, fleet.KeyReplaced), asks: 1},
		"the key, under its lease":    {before: put(2*many, moved, 1), asks: 1},
		"another move, over and over": {before: put(2*many, []byte("busy"), 0), asks: 1},
		"the log's beginning is cut":  {after: others(many, fleet.KeyAttached), asks: 1},
	} {
		log := fleet.LeaseLog{Events: slices.Concat(trial.before, put(1, moved, 0), trial.after, []fleet.LeaseEvent{{Kind: fleet.LeaseRevoked, Lease: 1}})}
		for i := range log.Events {
			log.Last.Index++
			log.Events[i].At = log.Last
		}
		room, asks := maxBytes, 0
		logs := []fleet.LeaseLog{newest(log, &room)}
		fitKeys(logs, &room, func() []fleet.TenantLease {
			asks++
			return []fleet.TenantLease{{ID: 1, Keys: []string{`moved\xff`, "busy"}}}
		})
		events := logs[0].Events
		require.True(t, slices.ContainsFunc(events, func(e fleet.LeaseEvent) bool { return slices.Equal(e.Key, moved) && e.Lease == 0 }), name)
		require.Equal(t, fleet.LeaseRevoked, events[len(events)-1].Kind, name)
		require.Less(t, len(events), many, name)
		require.Equal(t, trial.asks, asks, name)
	}
}

func TestAnOverrideKeepsAMovedKeyThatItsSourceDidNotList(t *testing.T) {
	log := fleet.LeaseLog{Events: []fleet.LeaseEvent{{Kind: fleet.KeyReplaced, Key: []byte("moved")}, {Kind: fleet.LeaseRevoked, Lease: 1}}}
	room := eventBytes
	logs := []fleet.LeaseLog{newest(log, &room)}
	fitKeys(logs, &room, func() []fleet.TenantLease { return nil })
	var outcome error
	if events := logs[0].Events; len(events) == 1 && events[0].Kind == fleet.LeaseRevoked {
		outcome = errors.New("the release is passed on without the move")
	}
	known.Bug{Name: "a-move-was-crowded-out", Symptom: "without the move"}.Always(t, outcome)
}
