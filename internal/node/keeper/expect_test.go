package keeper

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

func expecting(t *testing.T, later mirror.Standing, ahead func() (mirror.Standing, error)) *Keeper {
	k := open(t, t.TempDir(), &later)
	require.NoError(t, k.Expect(t.Context(), ref, func(context.Context, mirror.Ref) (mirror.Standing, error) {
		if k.find(ref.ID) == nil {
			t.Error("it asked before it had made the mirror")
		}
		return ahead()
	}))
	return k
}

func isLive() (mirror.Standing, error) { return mirror.Standing{Live: true}, nil }

func TestAnExpectedMirrorNeedsNoSecondAnswerAndStillTakesASeal(t *testing.T) {
	_, err := connect(t, expecting(t, mirror.Standing{}, isLive))
	require.NoError(t, err)

	k := expecting(t, mirror.Standing{}, isLive)
	k.Testify(ref.ID, true)
	_, err = connect(t, k)
	require.Equal(t, fleet.Sealed, fleet.ReasonOf(err))
}

func TestAKeeperAsksAgainIfItsEarlyQuestionFailsOrHangs(t *testing.T) {
	for _, ahead := range []func() (mirror.Standing, error){
		func() (mirror.Standing, error) { return mirror.Standing{Live: true}, errors.New("no quorum") },
		func() (mirror.Standing, error) { <-t.Context().Done(); return isLive() },
	} {
		_, err := connect(t, expecting(t, mirror.Standing{}, ahead))
		require.Equal(t, fleet.Denied, fleet.ReasonOf(err))
		_, err = connect(t, expecting(t, mirror.Standing{Live: true}, ahead))
		require.NoError(t, err)
	}
}

func TestAMirrorWhoseDecisionWasLostIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := expecting(t, mirror.Standing{}, func() (mirror.Standing, error) { return mirror.Standing{}, nil })
		require.NoError(t, k.Review(t.Context()))
		require.Len(t, k.List(), 1)
		time.Sleep(2 * expectFor)
		require.NoError(t, k.Review(t.Context()))
		require.Empty(t, k.List())
	})
}
