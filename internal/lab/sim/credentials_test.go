package sim_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/sim"
	"requorum/internal/wire/pki"
)

func TestAMachinesHostInALayoutHasNoAdminsCredentials(t *testing.T) {
	out := t.TempDir()
	l := must(sim.Spread(out, []string{"h0", "h1", "h2", "h3", "h4", "h5", "h6"}, 0, sim.Options{File: small()}))
	for i, h := range l.Hosts {
		require.DirExists(t, filepath.Join(out, h.Host, "access", string(pki.Viewer)))
		_, err := os.Stat(filepath.Join(out, h.Host, "access", string(pki.Admin)))
		require.Equal(t, i == 0, err == nil, h.Host)
	}
}
