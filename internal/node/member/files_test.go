package member

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeakedConnectionsLeaveAMemberFilesToOpen(t *testing.T) {
	t.Parallel()
	const limit = reservedFiles + 50
	c := newCluster(t)
	p := c.form(1)[0]
	p.kill()
	plain := p.command()
	limited := exec.Command("sh", append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}, plain.Args...)...)
	limited.Env, limited.SysProcAttr = plain.Env, plain.SysProcAttr
	p.launch(limited).await(hasBooted)
	serve(time.Hour, p)
	client := p.client()
	c.put(client, "k", "before")

	for range limit {
		conn, err := net.Dial("tcp", p.Address.Client)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
	}
	for range 20 {
		time.Sleep(25 * time.Millisecond)
		files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.cmd.Process.Pid))
		require.NoError(t, err)
		require.Less(t, len(files), limit-reservedFiles/3)
	}
	c.put(client, "k", "after")
}
