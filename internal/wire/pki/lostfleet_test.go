package pki

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALostFleetThatThisOneKeptIsRecalled(t *testing.T) {
	own, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	other, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	lost, err := other.Vouch(own.Anchors())
	require.NoError(t, err)
	for keeper, accepted := range map[*Authority]bool{own: true, other: false} {
		text, err := keeper.Keep(lost)
		require.NoError(t, err)
		_, err = own.Recall(text)
		require.Equal(t, accepted, err == nil, err)
	}
}
