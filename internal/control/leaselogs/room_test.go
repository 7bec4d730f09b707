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
	after := func(puts int) error {
		var log fleet.LeaseLog
		add := func(e fleet.LeaseEvent) {
			log.Last.Index++
			e.At = log.Last
			log.Events = append(log.Events, e)
		}
		for i := range puts {
			add(fleet.LeaseEvent{Kind: fleet.KeyReplaced, Key: fmt.Appendf(nil, "other/%d", i)})
		}
		add(fleet.LeaseEvent{Kind: fleet.KeyReplaced, Key: []byte("moved")})
		add(fleet.LeaseEvent{Kind: fleet.LeaseRevoked, Lease: 1})
		room := maxBytes
		logs := []fleet.LeaseLog{newest(log, &room)}
		fitKeys(logs, &room)
		moved := slices.ContainsFunc(logs[0].Events, func(e fleet.LeaseEvent) bool { return string(e.Key) == "moved" })
		released := slices.ContainsFunc(logs[0].Events, func(e fleet.LeaseEvent) bool { return e.Kind == fleet.LeaseRevoked })
		if released && !moved {
			return errors.New("the release is passed on without the move")
		}
		return nil
	}
	require.NoError(t, after(20_000))
	known.Bug{Name: "an-override-deleted-a-key-that-had-moved", Symptom: "without the move"}.Always(t, after(maxBytes/eventBytes))
}
