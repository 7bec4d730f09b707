package agent_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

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

func TestAnAgentRemembersTheLossUntilItsMembersHavePermits(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	seals := filepath.Join(c.Machine.State(), "seals.json")
	c.killAgent()
	require.NoError(t, os.WriteFile(seals, []byte(`{"version":2,"ow`), 0o600))
	c.restartAgent("")
	c.write(1)
	c.killAgent()
	c.restartAgent("")
	c.write(1)
	c.signal(syscall.SIGKILL)
	c.eventually("the member is left for a permit, or restarted", func() bool { return !c.look().Running || c.look().Starts > 1 })
	time.Sleep(time.Second) // a restart would come at once
	require.EqualValues(t, 1, c.look().Starts)
	must(c.machine, api.Run, c.permit())
	c.verify()
	c.eventually("the loss is forgotten", func() bool { _, err := os.Stat(seals + ".lost"); return os.IsNotExist(err) })
}
