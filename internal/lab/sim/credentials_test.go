package sim_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/pki"
)

func TestAMachinesHostInALayoutHasNoAdminsCredentials(t *testing.T) {
	out := t.TempDir()
	l := must(sim.Spread(out, []string{"h0", "h1", "h2", "h3", "h4", "h5", "h6"}, 0, sim.Options{File: small()}))
	var result error
	if _, err := os.Stat(filepath.Join(out, l.Machines[0].Host, "access", string(pki.Admin))); err == nil {
		result = errors.New("a machine's host has an admin's credentials")
	} else {
		require.ErrorIs(t, err, os.ErrNotExist)
	}
	known.Bug{Name: "access-5", Symptom: "has an admin's credentials"}.Always(t, result)
}
