package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamesakesShareNoVolume(t *testing.T) {
	short := NewVolumeID("shop-12", 3)
	first, second := short.Of("first"), short.Of("second")
	require.EqualValues(t, "shop-12.3-a7937b64", first)
	require.NotEqual(t, first, second)
	for _, v := range []VolumeID{short, first, second} {
		require.Equal(t, []any{short, ClusterName("shop-12"), uint32(3)}, []any{v.Short(), v.Cluster(), v.Serial()})
	}

	c := Cluster{UID: "second", State: State{Members: []Member{{Volume: "shop-12.1"}, {Volume: second}}}}
	for typed, meant := range map[VolumeID]VolumeID{short: second, second: second, first: first, "shop-12.1": "shop-12.1", "shop-12.9": "shop-12.9"} {
		require.Equal(t, meant, c.Resolve(typed))
	}
}
