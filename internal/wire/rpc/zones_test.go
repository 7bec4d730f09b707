package rpc

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAMovesZoneIsLearntAfterItsHost(t *testing.T) {
	addresses, first := map[fleet.OperatorID]string{"op0": "h0:1", "op1": "h1:1"}, fleet.OperatorZones{"op0": "a", "op1": "b"}
	moved, known := Moves{"h0:1": {Host: "h9", Zone: "d", At: 5}}, Moves{}
	request, err := json.Marshal(moved.WithoutZones())
	require.NoError(t, err)
	require.JSONEq(t, `{"h0:1": {"host": "h9", "at": 5}}`, string(request), "release 0.1 refuses any other field")

	require.True(t, known.Add(moved.WithoutZones()))
	require.Equal(t, first, known.Zones(addresses, first))
	require.True(t, known.Add(moved))
	require.False(t, known.Add(moved.WithoutZones()))
	require.Equal(t, fleet.OperatorZones{"op0": "d", "op1": "b"}, known.Zones(addresses, first))
}
