package ledger

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/usage"
	"requorum/internal/lab/bubble"
)

func TestHoursAddUpToDaysAndOnlyTheLatestAreKept(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s, ctx, start := running(t, 1).stores[0], t.Context(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		closeHour := func(from time.Time, meanwhile func()) error {
			return s.UpdateUsage(ctx, 3, func(b *usage.Book) (*usage.Period, bool, error) {
				meanwhile()
				b.Through = from.Add(time.Hour)
				return &usage.Period{From: from, Rows: map[fleet.ClusterUID]usage.Row{"u": {ByteSeconds: 1}}}, true, nil
			})
		}
		const days = usage.KeptDays + 5
		for i := range 2 * days {
			from := start.Add(time.Duration(i) * usage.Day / 2)
			err := closeHour(from, func() { require.NoError(t, closeHour(from, func() {})) })
			require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err), "another operator got there first")
		}
		hours, err := s.Usage(ctx, 3, time.Hour, start)
		require.NoError(t, err)
		require.Len(t, hours.Periods, usage.KeptHours+1)
		kept, err := s.Usage(ctx, 3, usage.Day, start)
		require.NoError(t, err)
		require.Len(t, kept.Periods, usage.KeptDays)
		require.Equal(t, kept.Periods[0].From, kept.Oldest)
		for _, day := range kept.Periods {
			require.EqualValues(t, 2, day.Rows["u"].ByteSeconds)
		}
		last, err := s.Usage(ctx, 3, usage.Day, start.Add((days-1)*usage.Day))
		require.NoError(t, err)
		require.Len(t, last.Periods, 1)
	})
}

func TestNoEventLeavesTheLedgerBeforeTheStoreHasIt(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s, ctx := running(t, 1).stores[0], t.Context()
		require.NoError(t, s.UpdateSettings(ctx, func(s *fleet.Settings) { s.Version = fleet.Version02 }))
		require.NoError(t, s.Sync(ctx))
		var want, stored []string
		for i := range 50 {
			want = append(want, fmt.Sprint("change ", i))
			s.ListChange(ctx, "shop", want[i])
		}
		listed := func(name fleet.ClusterName) (all []string) {
			events, err := s.Events(ctx, name)
			require.NoError(t, err)
			for _, e := range events {
				all = append(all, e.What)
			}
			return all
		}
		require.Error(t, s.storeEvents(ctx, func(context.Context, []fleet.StoredEvent) error { return errors.New("the store is down") }, 10))
		require.Equal(t, want, listed("shop"))
		require.Empty(t, listed("sho"))
		for range 2 {
			require.NoError(t, s.storeEvents(ctx, func(_ context.Context, events []fleet.StoredEvent) error {
				for _, e := range events {
					stored = append(stored, e.What)
				}
				return nil
			}, 10))
		}
		require.ElementsMatch(t, want, stored)
		require.Equal(t, want[40:], listed(""))
	})
}
