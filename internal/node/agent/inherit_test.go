package agent_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestAMemberInheritsNoFileThatItsAgentWasStartedWith(t *testing.T) {
	m := newWorld(t).newMachine()
	lock, err := os.Create(filepath.Join(m.dir, "lock"))
	require.NoError(t, err)
	defer lock.Close()
	arg, err := json.Marshal(m.launch)
	require.NoError(t, err)
	m.killAgent()
	m.agent = exec.Command(m.Binary, "mortal-agent", string(arg))
	m.agent.ExtraFiles = append(make([]*os.File, 6), lock) // as after `exec 9>lock`
	require.NoError(t, m.agent.Start())
	m.eventually("the agent answers", func() bool {
		_, err := call(m, api.AskReport, rpc.None{})
		return err == nil
	})
	holds := func(pid int) bool {
		file, err := os.Stat(fmt.Sprintf("/proc/%d/fd/9", pid))
		inherited, _ := lock.Stat()
		return err == nil && os.SameFile(file, inherited)
	}
	require.True(t, holds(m.agent.Process.Pid))

	c := m.create("shop")
	pids := c.pids()
	c.write(1)
	require.False(t, holds(pids[0]))
	c.outliveChecks()
	require.Equal(t, pids, c.pids())
}
