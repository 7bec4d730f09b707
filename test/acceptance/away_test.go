package acceptance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStatusNamesEachPartThatIsAway(t *testing.T) {
	t.Parallel()
	const allClear = "Every cluster is writable and at full size."
	u := up(t, "{rebalance: false, clusters: [{name: shop, layout: [z0r0m0, z1r0m0, z2r0m0]}]}")
	says := func(want ...string) {
		u.eventually(func(t *assert.CollectT) {
			out, err := u.try("status")
			require.NoError(t, err)
			for _, line := range want {
				require.Contains(t, out, line)
			}
			require.Equal(t, want[0] == allClear, strings.Contains(out, allClear), out)
		})
	}
	says(allClear)
	u.run("sim", "kill", "op2")
	says("AWAY: operator op2: ", "If one more operator fails")
	u.run("sim", "revive", "op2")
	u.run("sim", "pause", "z1r0m2")
	says("AWAY: machine z1r0m2: it is silent")
	u.run("sim", "resume", "z1r0m2")
	says(allClear)
}
