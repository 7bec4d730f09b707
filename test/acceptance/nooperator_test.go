package acceptance

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNoClusterIsCalledRecoveringWhileNoOperatorWorks(t *testing.T) {
	t.Parallel()
	u := up(t, shopFleet)
	u.run("sim", "kill", "z0", "--volumes", "lose")
	u.run("sim", "kill", "z1", "--volumes", "lose")
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("status") // it fails, since no operator is working
		require.Contains(t, out, "INCIDENT")
		require.Regexp(t, `(?s)Recovering +0\n.*Unknown +1\n.*zone z0, zone z1`, out)
	})
}
