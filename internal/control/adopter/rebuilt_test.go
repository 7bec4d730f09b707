package adopter

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/adoption"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

// No member is left to say that it opened. A database from before the cutover would then stay shut.
func TestALostCutoverIsRecalledThoughEveryMemberIsLost(t *testing.T) {
	recalled := func(word api.CopyWord) error {
		s := startShop(t, adoption.Record{}, api.CopyState{})
		s.word.Store(&word)
		require.NoError(t, s.RecallCutover(t.Context(), "shop"))
		if s.cached("shop").Stage != adoption.Adopted {
			return errors.New("the cutover is on no record")
		}
		return nil
	}
	require.NoError(t, recalled(api.CopyWord{Opened: true}))
	known.Bug{Name: "only-members-know-of-a-lost-cutover", Symptom: "on no record"}.Always(t, recalled(api.CopyWord{}))
}
