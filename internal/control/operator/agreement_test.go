package operator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestAFollowerComparesTheStoreForALeaderThatIsTooNew(t *testing.T) {
	t.Parallel()
	for _, agrees := range []bool{true, false} {
		o := takeOver(t)
		api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (message.MemberState, error) { return takenLeader, nil })
		api.FlushArchive.Handle(o.mux, func(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
			if id.Volume == "a.1" {
				return none, fleet.Refuse(fleet.RolledBack, "it is too new to compare")
			} else if agrees && id.Volume == "a.3" {
				return none, o.backups.NoteSameHistory(ctx, takenCluster)
			}
			return none, nil
		})
		require.NoError(t, o.compareOneWithStore(t.Context(), "a"))
		require.Equal(t, !agrees, o.bed.Record("a").BehindStore())
	}
}
