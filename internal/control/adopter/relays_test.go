package adopter

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/adoption"
	"requorum/internal/wire/api"
)

func TestMembersLearnThatTheLoginsHaveChanged(t *testing.T) {
	t.Parallel()
	s := startShop(t, adoption.Record{Stage: adoption.Following, Version: "3.7.0", OldID: 7}, api.CopyState{Copy: new(adoption.Copy)})
	var last atomic.Pointer[api.RelayRequest]
	api.RelayTo.Handle(s.members, func(_ context.Context, req api.RelayRequest) (none api.RelayReply, _ error) {
		last.Store(&req)
		return none, nil
	})
	tells := func(login string, want adoption.LoginsSum) {
		a := s.attempt()
		a.claimed.Source.Logins = []string{login}
		require.Eventually(t, func() bool { // a member that is slow is told the next time
			a.point(t.Context(), 0)
			told := last.Load()
			return told != nil && told.LoginsSum == want && told.HasLogins && told.OldID == 7 && told.Source.Logins == nil
		}, adoption.Patience, reviewEvery)
	}
	first, renewed := adoption.Source{Logins: []string{"first"}}.LoginsSum(), adoption.Source{Logins: []string{"renewed"}}.LoginsSum()
	require.NotEqual(t, first, renewed)
	tells("first", first)
	tells("renewed", renewed)
}
