package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
)

func TestAVolumeJoinsItsOwnGenerationAgainOnlyUnderAHigherID(t *testing.T) {
	away, data := volume.Manifest{Identity: memberOf(2, 4), Starts: 1}, Contents{HasData: true}
	as := func(kind fleet.RewriteKind, serial uint32) message.RewriteRequest {
		return message.RewriteRequest{Kind: kind, From: away.Identity.Member, To: memberOf(2, serial)}
	}
	refusal := func(m volume.Manifest, req message.RewriteRequest) fleet.Reason {
		_, r := MayRewrite(m, data, req)
		return reason(r)
	}
	require.Empty(t, refusal(away, as(fleet.AsWarm, 7)))
	require.Equal(t, fleet.Mismatch, refusal(away, as(fleet.AsWarm, 1)))
	require.Equal(t, fleet.Mismatch, refusal(away, as(fleet.AsSource, 7)))
	require.Equal(t, fleet.Sealed, refusal(away.Seal(2), as(fleet.AsWarm, 7)))

	back := volume.Manifest{Identity: memberOf(2, 7), Starts: 2}
	require.Equal(t, fleet.Mismatch, reason(MayRun(back, message.Permit{Identity: away.Identity, Starts: 1})), "a late permit is no fault of the volume")
}
