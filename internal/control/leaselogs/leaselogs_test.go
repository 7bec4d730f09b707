package leaselogs

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// A request that is too large would fail the override for good.
func TestALogIsCutToItsRoomAndShowsTheGap(t *testing.T) {
	at := func(i int) fleet.Position { return fleet.Position{Term: 1 << 40, Index: 1<<40 + fleet.Index(i)} }
	log := fleet.LeaseLog{After: at(0), Last: at(20)}
	for i := range 40 { // two keys an entry
		log.Events = append(log.Events, fleet.LeaseEvent{At: at(1 + i/2), Kind: fleet.KeyAttached, Lease: 1 << 62, Key: bytes.Repeat([]byte{0xff}, 100)})
	}
	const allowed = 2100
	log = newest(log, new(allowed))
	require.Equal(t, at(18), log.After)
	require.Len(t, log.Events, 4)
	text, err := json.Marshal(log)
	require.NoError(t, err)
	require.Less(t, len(text), allowed)
}

func TestPutsCrowdOutNoRelease(t *testing.T) {
	log := fleet.LeaseLog{Last: fleet.Position{Index: 10}, Events: []fleet.LeaseEvent{{At: fleet.Position{Index: 1}, Kind: fleet.LeaseRevoked}}}
	for i := range fleet.Index(9) {
		log.Events = append(log.Events, fleet.LeaseEvent{At: fleet.Position{Index: 2 + i}, Kind: fleet.KeyReplaced})
	}
	want, room := slices.Clone(log.Events[:3]), 3*eventBytes
	log.Events = slices.Insert(log.Events, 1, fleet.LeaseEvent{Kind: fleet.KeysDeleted}, fleet.LeaseEvent{Kind: fleet.KeyCreated})
	logs := []fleet.LeaseLog{newest(log, &room)}
	fitKeys(logs, &room, nil)
	require.Equal(t, want, logs[0].Events)
}
