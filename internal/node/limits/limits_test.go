package limits

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/room"
)

const meminfo = "MemTotal:  64 kB\nMemAvailable:  40 kB\nSwapFree: 0 kB\n"

func standIn(t *testing.T, files map[string]string) Kernel {
	k := Kernel(t.TempDir())
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(k.path(name)), 0o700))
		require.NoError(t, os.WriteFile(k.path(name), []byte(text), 0o600))
	}
	return k
}

func TestMemoryIsThatOfTheTightestGroup(t *testing.T) {
	for name, c := range map[string]struct {
		files map[string]string
		want  room.Memory
	}{
		"no limit": {map[string]string{"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max"}, room.Memory{Size: 64 << 10, Free: 40 << 10}},
		"a pod around a container": {map[string]string{
			"proc/self/cgroup": "0::/pod/box\n", "sys/fs/cgroup/pod/box/memory.max": "max", "sys/fs/cgroup/pod/memory.max": "1000",
			"sys/fs/cgroup/pod/memory.current": "990", "sys/fs/cgroup/pod/memory.stat": "anon 690\nactive_file 100\ninactive_file 200\n",
		}, room.Memory{Size: 1000, Free: 310}},
		"version 1, mounted as the root": {map[string]string{
			"proc/self/cgroup": "4:memory:/pod/box\n0::/\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "1000",
			"sys/fs/cgroup/memory/memory.usage_in_bytes": "900", "sys/fs/cgroup/memory/memory.stat": "inactive_file 1\ntotal_inactive_file 50\n",
		}, room.Memory{Size: 1000, Free: 150}},
	} {
		c.files["proc/meminfo"] = meminfo
		require.Equal(t, c.want, standIn(t, c.files).Memory(), name)
	}
	require.Zero(t, standIn(t, nil).Memory())
	require.Positive(t, Host.Memory().Free)
	require.Positive(t, Host.Own(os.Getpid()))
}

func TestMembersGetGroupsOnlyWhereThoseAreDelegated(t *testing.T) {
	const unit = "sys/fs/cgroup/unit/"
	files := map[string]string{"proc/self/cgroup": "0::/unit/other\n", unit + "cgroup.controllers": "cpuset cpu memory pids"}
	for _, made := range []string{"cgroup.subtree_control", AgentGroup + "/cpu.weight", "member-shop.1/memory.max", "member-shop.1/cgroup.procs"} {
		files[unit+made] = ""
	}
	k := standIn(t, files)
	g, err := k.Delegated()
	require.NoError(t, err)
	require.NoError(t, g.Confine("shop.1", 7, 100))
	require.Empty(t, k.read(unit, "cgroup.subtree_control")+k.read(unit, "member-shop.1/cgroup.procs"))

	files["proc/self/cgroup"] = "0::/unit/" + AgentGroup
	k = standIn(t, files)
	g, err = k.Delegated()
	require.NoError(t, err)
	require.NoError(t, g.Confine("shop.1", 7, 100))
	for file, want := range map[string]string{
		"cgroup.subtree_control": "+cpu +memory", AgentGroup + "/cpu.weight": agentWeight, "member-shop.1/memory.max": "100", "member-shop.1/cgroup.procs": "7",
	} {
		require.Equal(t, want, k.read(unit, file))
	}

	for _, group := range []string{"member-left.1", "member-stopped.1", "anothers"} {
		require.NoError(t, os.Mkdir(k.path(unit, group), 0o700))
	}
	g.Tidy(func(name string) bool { return name == "stopped.1" })
	require.NoDirExists(t, k.path(unit, "member-left.1"))
	require.DirExists(t, k.path(unit, "member-stopped.1"))
	require.DirExists(t, k.path(unit, "anothers"))
}

func TestRepliesTakeTurnsOnceTheBudgetIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, begun := NewBudget(100), make(chan *Share, 3)
		huge, err := b.Take(t.Context(), 5000)
		require.NoError(t, err)
		impatient, leave := context.WithCancel(t.Context())
		for _, ctx := range []context.Context{impatient, t.Context(), t.Context()} {
			go func() {
				if share, err := b.Take(ctx, 60); err == nil {
					begun <- share
				}
			}()
			synctest.Wait()
		}
		leave()
		synctest.Wait()
		require.Empty(t, begun)
		require.True(t, huge.Wanted())

		huge.Resize(50)
		synctest.Wait()
		require.Len(t, begun, 1)
		huge.Release()
		huge.Resize(5000)
		synctest.Wait()
		require.Len(t, begun, 2)
		require.EqualValues(t, 120, b.held)
		require.False(t, huge.Wanted())
	})
}
