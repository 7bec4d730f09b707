package agent_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/cli"
	"requorum/internal/core/fleet"
	"requorum/internal/node/agent"
	"requorum/internal/node/threads"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const patience, poll = time.Minute, 20 * time.Millisecond

// launch is what a test's agent process is started with.
type launch struct {
	agent.Config
	Listen, DieAt string
}

// TestMain lets the test binary stand in for requorum, so that agents and members are real processes.
func TestMain(m *testing.M) {
	if pid, err := strconv.Atoi(os.Getenv("AGENT_TEST_PID")); err == nil {
		go exitWith(pid)
	} else if err := os.Setenv("AGENT_TEST_PID", strconv.Itoa(os.Getpid())); err != nil {
		panic(err)
	}
	switch {
	case len(os.Args) > 2 && os.Args[1] == "mortal-agent":
		fmt.Println(mortalAgent(os.Args[2]))
		os.Exit(1)
	case len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-"):
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

// exitWith ends this process when the tests' own has, even by a panic or a time-out.
func exitWith(pid int) {
	for syscall.Kill(pid, 0) == nil {
		time.Sleep(5 * time.Second)
	}
	os.Exit(1)
}

func mortalAgent(arg string) error {
	var c launch
	if err := json.Unmarshal([]byte(arg), &c); err != nil {
		return err
	}
	threads.Restart(threads.OftenBlocks)
	l, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	agent.AfterStep = func(step string) {
		if step == c.DieAt {
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}
		if "dawdle at "+step == c.DieAt {
			time.Sleep(time.Second)
		}
		if "wait at "+step == c.DieAt {
			_, _ = os.ReadFile(c.turnstile()) // there is none until the test makes it
		}
		if "hang at "+step == c.DieAt {
			select {}
		}
	}
	return agent.Serve(context.Background(), l, c.Config)
}

// turnstile is a named pipe, at which an agent waits until the test has opened and closed it.
func (l launch) turnstile() string { return filepath.Join(string(l.Machine), "turnstile") }

// world is one test's authority, operators and machines, on a loopback address of its own.
type world struct {
	t         testing.TB
	dir, host string
	port      int
	authority *pki.Authority
	operators []*operator
	machines  int
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	return newSerialWorld(t)
}

func newSerialWorld(t testing.TB) *world {
	w := &world{t: t, dir: t.TempDir(), host: fmt.Sprintf("127.%d.%d.%d", 200+rand.N(50), rand.N(256), 1+rand.N(254)), port: 17000}
	var err error
	w.authority, err = pki.CreateAuthority(filepath.Join(w.dir, "ca"))
	require.NoError(t, err)
	for range 3 {
		w.operators = append(w.operators, w.newOperator())
	}
	return w
}

func (w *world) address() string {
	w.port++
	return net.JoinHostPort(w.host, strconv.Itoa(w.port))
}

func (w *world) credentials(id pki.Identity) *pki.Credentials {
	dir := pki.Dir(filepath.Join(w.dir, "pki", id.String()))
	require.NoError(w.t, w.authority.Issue(dir, id, w.host))
	creds, err := pki.Load(dir)
	require.NoError(w.t, err)
	return creds
}

func (w *world) eachOperator(f func(*operator)) {
	for _, o := range w.operators {
		o.set(func() { f(o) })
	}
}

func (w *world) eventually(what string, f func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(patience); !f(); time.Sleep(poll) {
		require.True(w.t, time.Now().Before(deadline), "timed out waiting until "+what)
	}
}

type machine struct {
	*world
	launch
	name  fleet.MachineID
	agent *exec.Cmd
}

func (w *world) newMachine() *machine {
	w.machines++
	name := fmt.Sprintf("m%d", w.machines)
	binary, err := os.Executable()
	require.NoError(w.t, err)
	m := &machine{world: w, name: fleet.MachineID(name), launch: launch{Listen: w.address(), Config: agent.Config{
		Machine: orchestrator.MachineDir(filepath.Join(w.dir, name)), Binary: binary, BackupURL: filepath.Join(w.dir, "backups"),
		Credentials: w.credentials(pki.Identity{Role: pki.Agent, Name: name}).Dir,
	}}}
	for _, o := range w.operators {
		m.Operators = append(m.Operators, o.addr)
	}
	m.ReportTo = m.Operators
	require.NoError(w.t, os.MkdirAll(m.Machine.Volumes(), 0o700))
	require.NoError(w.t, os.MkdirAll(filepath.Dir(m.Machine.Placement("x")), 0o700))
	w.t.Cleanup(m.shutDown)
	m.restartAgent("")
	return m
}

// restartAgent kills the agent, if there is one, and starts one that will die after the named step.
func (m *machine) restartAgent(dieAt string) {
	m.killAgent()
	m.DieAt = dieAt
	arg, err := json.Marshal(m.launch)
	require.NoError(m.t, err)
	log, err := os.OpenFile(m.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(m.t, err)
	defer log.Close()
	m.agent = exec.Command(m.Binary, "mortal-agent", string(arg))
	m.agent.Stdout, m.agent.Stderr = log, log
	require.NoError(m.t, m.agent.Start())
	m.eventually("the agent answers", func() bool {
		_, err := call(m, api.AskReport, rpc.None{})
		return err == nil
	})
}

func (m *machine) logPath() string { return filepath.Join(string(m.Machine), "agent.log") }

func (m *machine) killAgent() {
	if m.agent != nil {
		_ = m.agent.Process.Kill()
		_ = m.agent.Wait()
		m.agent = nil
	}
}

func (m *machine) shutDown() {
	m.killAgent()
	m.eventually("the members are dead", func() bool {
		pids := pidsIn(m.Machine.Volumes() + "/")
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		return len(pids) == 0
	})
	text, _ := os.ReadFile(m.logPath())
	if m.t.Failed() {
		m.t.Logf("%s:\n%s", m.logPath(), text)
	}
	require.NotContains(m.t, string(text), "DATA RACE")
}

// pidsIn finds the members whose volume's path begins with prefix, without asking an agent.
func pidsIn(prefix string) []int {
	var pids []int
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if text, _ := os.ReadFile(path); strings.Contains(string(text), "\x00member\x00--volume\x00"+prefix) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}

func call[Req, Reply any](m *machine, method rpc.Method[Req, Reply], req Req) (Reply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return method.Call(ctx, m.operators[0].agents, m.Listen, req)
}

func must[Req, Reply any](m *machine, method rpc.Method[Req, Reply], req Req) Reply {
	m.t.Helper()
	reply, err := call(m, method, req)
	require.NoError(m.t, err)
	return reply
}

func identity(cluster fleet.ClusterName, serial uint32, g fleet.Generation) fleet.Identity {
	return fleet.Identity{UID: fleet.ClusterUID("uid-" + cluster), Volume: fleet.NewVolumeID(cluster, serial), Member: fleet.NewMemberID(g, serial)}
}

// limitWrites makes the agent's writes fail past an offset in any file, as on a full disk.
func (m *machine) limitWrites(offset uint64) {
	require.NoError(m.t, unix.Prlimit(m.agent.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: offset, Max: unix.RLIM_INFINITY}, nil))
}
