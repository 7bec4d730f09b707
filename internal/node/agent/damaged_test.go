package agent_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
)

func TestAnAgentWhoseSealsAreLostRestartsNoMemberWithoutAPermit(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.killAgent()
	require.NoError(t, os.WriteFile(filepath.Join(c.Machine.State(), "seals.json"), []byte(`{"version":2,"ow`), 0o600))
	c.restartAgent("")
	c.write(1)
	c.signal(syscall.SIGKILL)
	c.eventually("the member is left for a permit", func() bool { return !c.look().Running })
	require.EqualValues(t, 1, c.look().Starts)
	must(c.machine, api.Run, c.permit())
	c.verify()
}
