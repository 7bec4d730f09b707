package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestAHeldMemberIsNotRestartedOnceItsOwnReleaseIsPutBack(t *testing.T) {
	a := &agent{Config: Config{Binary: filepath.Join(t.TempDir(), "requorum")}}
	require.NoError(t, os.WriteFile(a.Binary, nil, 0o600)) // another file than the one that the member runs
	var err error
	a.programs.own, err = buildOf("/proc/self/exe")
	require.NoError(t, err)
	adopted := func() *process {
		p := &process{pid: os.Getpid()}
		a.noteProgram(p)
		return p
	}
	require.True(t, adopted().foreign, "with no rollout, any new file is an upgrade")

	last := fleet.Staging{From: []fleet.Program{fleet.ProgramOf(fleet.NewestVersion, a.programs.own)}}
	a.programs.current.Store(&api.Programs{Staging: fleet.StagingCopy{Staging: last}})
	require.False(t, adopted().foreign)
	a.programs.own = "another"
	require.True(t, adopted().foreign)
}

func TestAProgramsReleaseIsReadFromItsVersion(t *testing.T) {
	for said, want := range map[string]fleet.Version{
		"requorum version (devel) (etcd 3.7.4, go1.26.8)\n":                            fleet.Version01,
		"requorum version v0.0.0-20270101000000-35b5c1e1aaaa (etcd 3.7.4, go1.26.8)\n": fleet.Version01,
		"requorum version 0.2 (etcd 3.7.4, go1.26.8)\n":                                fleet.Version02,
		"requorum version 0.2+1a2b3c4d (etcd 3.7.4, go1.26.8)\n":                       fleet.Version02,
	} {
		require.Equal(t, want, releaseIn(said), said)
	}
}
