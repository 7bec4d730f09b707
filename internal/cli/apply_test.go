package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestApplyIgnoresNothingSilently(t *testing.T) {
	bubble.Run(t, testApplyIgnoresNothingSilently)
}

func testApplyIgnoresNothingSilently(t *testing.T) {
	o := newOnCall(t)
	apply := func(code int, text string, flags ...string) string {
		return o.run(code, append([]string{"apply", "-f", o.file(text)}, flags...)...)
	}
	refusal := apply(2, "Lease: 5s\nbackups: {every: 5m, keep: 24}\ntopology: {operators: 5}\nclusters: [{name: billing, members: 5}]")
	require.Contains(t, refusal, `backups.every is "1h0m0s", not "5m0s"; lease is "1m0s", not "5s"; topology.operators is "1", not "5"`)
	require.Equal(t, 3, o.Record("billing").Spec.Members)

	require.Contains(t, apply(0, "lease: 60s\nseed: 4\nclusters: [{name: billing, quota: 1GiB}]"), "from this directory: seed.")
	preview := apply(0, "clusters: [{name: billing, layout: [z0, z1, z2]}]", "--dry-run")
	require.Regexp(t, `quota +1.0 GiB +the default +billing`, preview)
	require.Regexp(t, `layout ignored.* 1 +billing`, preview)

	require.Regexp(t, `(?s)mirror +the fleet's +all +billing.*mirror +exposed +none +the fleet`, apply(0, "mirror: none\nclusters: [{name: billing, mirror: all}]"))
	require.NoError(t, o.Store.Sync(t.Context()))
	require.EqualValues(t, "none, all", o.Store.CachedSettings().Mirror+", "+o.Record("billing").Spec.Mirror)
}

func TestASettingThatAFileLeavesOutStaysAsItIs(t *testing.T) {
	bubble.Run(t, testASettingThatAFileLeavesOutStaysAsItIs)
}

func testASettingThatAFileLeavesOutStaysAsItIs(t *testing.T) {
	o := newOnCall(t)
	const clusters = "clusters: [{name: billing}]"
	policy := func(text string) fleet.Policy {
		o.run(0, "apply", "-f", o.file(text))
		require.NoError(t, o.Store.Sync(t.Context()))
		return o.Store.CachedSettings().Policy()
	}
	require.Equal(t, fleet.Policy{Rebalance: true}, policy(clusters))
	require.Equal(t, fleet.Policy{Mirror: fleet.MirrorAll}, policy("{rebalance: false, mirror: all}"))
	require.Equal(t, fleet.Policy{Mirror: fleet.MirrorAll}, policy(clusters))
	require.Equal(t, fleet.Policy{Mirror: fleet.MirrorExposed}, policy("mirror: exposed"))
	on, change := o.file("rebalance: true"), `rebalance +false +true +the fleet`
	require.Regexp(t, change, o.run(0, "apply", "-f", on, "--dry-run"))
	require.Regexp(t, change, o.run(0, "apply", "-f", on))
	require.NotContains(t, o.run(0, "apply", "-f", on), "rebalance")

	require.Equal(t, time.Second, policy("suspectAfter: 1s").SuspectsAfter())
	require.Equal(t, time.Second, policy(clusters).SuspectsAfter())
	require.Zero(t, policy("suspectAfter: 150ms").SuspectAfter, "the default is stored as none")
}
