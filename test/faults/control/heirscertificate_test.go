package control_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// The heir's agent dies with its answer, so the certificate is left only in the generation's logs (promise 7).
func TestAnHeirThatOpensAndFailsUnrecordedIsAuditedAndReported(t *testing.T) {
	play(t, twoZones(threeVoters), func(s *stage) {
		var served fleet.Generation
		s.atEachStep([]string{"will: opened"}, willFault{strike: func(s *stage, w *fleet.Will) {
			served = w.Heir.Generation()
			s.hit(syscall.SIGKILL, w.HeirsMachine(), drill.AgentProcess, drill.MemberProcess)
		}})
		var h api.History
		s.eventually(func() (err error) {
			h, err = access.Read(s.ctx, s.Admin, api.GetHistory, "a")
			return err
		})
		require.Greater(s, h.Record.Opened, served)
		require.Contains(s, review.Audit(h), review.Finding{Cluster: "a", Generation: served, Kind: "recovery"})
		require.True(s, slices.ContainsFunc(review.Outages(h), func(o review.Outage) bool { return o.To == served && o.From < served }))
	})
}
