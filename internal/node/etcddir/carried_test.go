package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestATailThatAHotRecoveryLeftMayHaveBeenKept(t *testing.T) {
	kept, past := fleet.Position{Term: 2, Index: 7}, fleet.Position{Term: 2, Index: 8}
	for _, hot := range []bool{false, true} {
		s := newSifter(fleet.Loss{Opened: 1, Override: 2, Kept: fleet.LogAt(kept), Carried: hot}, kept, nil)
		require.Equal(t, hot, s.unlisted(past, false))
		require.False(t, s.unlisted(past, true), "one that was committed is not proposed again")
	}
}
