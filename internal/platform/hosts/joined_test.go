package hosts_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
)

type askedKey struct{}

// unpolled is a ledger that answers none of a driver's own readings.
type unpolled struct{ orchestrator.Table }

func (u unpolled) Rows(ctx context.Context, after int64) ([]orchestrator.Row, int64, error) {
	if ctx.Value(askedKey{}) == nil {
		return nil, 0, context.DeadlineExceeded
	}
	return u.Table.Rows(ctx, after)
}

func TestAMachineThatHasJustJoinedAtAnotherOperatorIsCounted(t *testing.T) {
	b, asked := newBed(t), context.WithValue(t.Context(), askedKey{}, true)
	behind, err := hosts.NewDriver(hosts.Config{State: t.TempDir(), Credentials: b.credentials(pki.Operator, "op2"), Authority: b.authority, Operators: b.operators})
	require.NoError(t, err)
	b.background(func(ctx context.Context) { behind.Run(ctx, unpolled{b.store}) })
	require.Eventually(t, func() bool { return behind.CatchUp(asked) == nil }, patience, poll)

	require.NoError(t, hosts.Site(t.TempDir()).Join(t.Context(), b.token(time.Hour), machine("m3", newPort()), false))
	machines, err := orchestrator.JoinedMachines(asked, behind)
	require.NoError(t, err)
	require.Len(t, machines, 3)
}
