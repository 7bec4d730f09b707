package hosts_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

func TestAVolumeThatItsMachineLeftOutIsListedAgainWhenItReturns(t *testing.T) {
	b := newBed(t)
	v := b.create("shop.1", "m1")
	census, err := b.drivers[0].Census(t.Context())
	require.NoError(t, err)
	listed := census.RowOf(v)
	row := func(t require.TestingT) orchestrator.Row {
		rows, _, err := b.store.Rows(b.Context(), 0)
		require.NoError(t, err)
		return rows[slices.IndexFunc(rows, func(r orchestrator.Row) bool { return r.Key == listed.Key })]
	}
	v.Status = scheduling.Gone
	ended := census.RowOf(v)
	ended.Version = row(t).Version
	_, err = b.store.PutRow(t.Context(), ended)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(c *assert.CollectT) { require.JSONEq(c, string(listed.Value), string(row(c).Value)) }, patience, poll)
}
