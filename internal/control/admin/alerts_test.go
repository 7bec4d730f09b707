//go:build external

package admin_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertRulesWithPromtool(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "../../../deploy/alerts_test.yaml").CombinedOutput()
	require.NoError(t, err, string(out))
}
