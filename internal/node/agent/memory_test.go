package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/node/agent"
	"requorum/internal/node/limits"
)

func (m *machine) kernelFile(name string) string {
	return filepath.Join(string(m.Machine), agent.StandInKernel, name)
}

func (m *machine) kernelSays(name, text string) {
	require.NoError(m.t, os.MkdirAll(filepath.Dir(m.kernelFile(name)), 0o700))
	require.NoError(m.t, os.WriteFile(m.kernelFile(name), []byte(text), 0o600))
}

func TestTheLargestMemberAloneIsEndedWhenMemoryRunsOutAndComesBackInItsOwnGroup(t *testing.T) {
	m := newWorld(t).newMachine()
	greedy, modest := m.create("greedy"), m.create("modest")
	greedy.write(1)
	modest.write(1)
	large, small, group := greedy.pids()[0], modest.pids()[0], "sys/fs/cgroup/unit/member-"+string(greedy.id.Volume)
	for name, text := range map[string]string{
		fmt.Sprintf("proc/%d/status", large): "RssAnon: 9000000 kB\n", fmt.Sprintf("proc/%d/status", small): "RssAnon: 6000000 kB\n",
		"proc/self/cgroup": "0::/unit/" + limits.AgentGroup, "sys/fs/cgroup/unit/cgroup.controllers": "memory",
		"sys/fs/cgroup/unit/cgroup.subtree_control": "", group + "/cgroup.procs": "", group + "/memory.max": "",
	} {
		m.kernelSays(name, text)
	}
	// The shortage lasts exactly as long as the large process does.
	m.kernelSays("short", "MemTotal: 16000000 kB\nMemAvailable: 500000 kB\n")
	require.NoError(t, os.Symlink(fmt.Sprintf("/proc/%d/root%s", large, m.kernelFile("short")), m.kernelFile("proc/meminfo")))
	m.restartAgent("")

	m.eventually("it runs again", func() bool {
		confined, _ := os.ReadFile(m.kernelFile(group + "/cgroup.procs"))
		pids := greedy.pids()
		return len(pids) == 1 && pids[0] != large && string(confined) == fmt.Sprint(pids[0])
	})
	greedy.write(1)
	greedy.verify()
	require.Equal(t, []int{small}, modest.pids())
}
