package sim_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/cli"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/world"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/tcp"
)

// TestMain lets the test binary be requorum, and a stand-in for a member.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-"):
		m.Run()
	case os.Getenv(scribbleVariable) != "":
		scribble(os.Getenv(scribbleVariable))
	case os.Args[1] == "stand-in":
		runStandIn()
	default:
		os.Exit(cli.Main())
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// runStandIn holds a volume as a member does, and obeys lines sent to its client port.
func runStandIn() {
	flags := flag.NewFlagSet("stand-in", flag.ExitOnError)
	text := func(name string) *string { return flags.String(name, "", "") }
	dir, client, peer, control, credentials := text("volume"), text("client"), text("peer"), text("control"), text("credentials")
	_ = flags.Parse(os.Args[2:]) // exits on an error
	defer must(volume.TryLock(*dir)).Release()
	log := must(os.OpenFile(filepath.Join(*dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	snap := filepath.Join(*dir, "etcd", "member", "snap")
	must(0, os.MkdirAll(snap, 0o700))
	var readiness atomic.Value
	readiness.Store(api.IsReady)
	obey := func(verb, arg string) (err error) {
		switch verb {
		case "write":
			if _, err = log.WriteString(arg + "\n"); err == nil {
				err = log.Sync()
			}
		case "create":
			err = os.WriteFile(filepath.Join(*dir, arg), nil, 0o600)
		case "be":
			readiness.Store(api.Readiness(arg[0]))
		case "send", "rush":
			conn := must(net.Dial("tcp", arg))
			defer conn.Close()
			// However slow the host is to notice the two copies, only a rush's head start passes before then.
			// It looks for the rate meanwhile, since the other copy may end before a slow head start does.
			var headStart sync.WaitGroup
			size := snapshotBytes
			if verb == "rush" {
				headStart.Go(func() { size = 2*snapshotBytes - must(conn.Write(make([]byte, snapshotBytes/2))) })
			}
			for rate := 0; rate <= 0 || rate > 125e6/2; time.Sleep(time.Millisecond) {
				must(0, must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
					rate = must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE))
				}))
			}
			headStart.Wait()
			if _, err = conn.Write(make([]byte, size)); err == nil {
				must(0, conn.(*net.TCPConn).CloseWrite())
				_, err = io.ReadAll(conn)
			}
		}
		return err
	}
	ctx := context.Background()
	go tcp.Serve(ctx, must(net.Listen("tcp", *peer)), func(conn net.Conn) {
		defer conn.Close()
		file := must(os.CreateTemp(snap, "tmp"))
		must(io.Copy(file, conn))
		must(0, os.Rename(file.Name(), filepath.Join(snap, "1.snap.db")))
	})
	mux := http.NewServeMux()
	api.HandleReadiness(mux, func(context.Context, api.ReadyRequest) (api.Readiness, error) {
		return readiness.Load().(api.Readiness), nil
	})
	go func() {
		must(0, rpc.Serve(ctx, must(net.Listen("tcp", *control)), must(pki.Load(pki.Dir(*credentials))), mux))
	}()
	tcp.Serve(ctx, must(net.Listen("tcp", *client)), func(conn net.Conn) {
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			verb, arg, _ := strings.Cut(lines.Text(), " ")
			if err := obey(verb, arg); err != nil {
				fmt.Fprintln(conn, err)
			} else {
				fmt.Fprintln(conn, filepath.Base(*dir))
			}
		}
	})
}

const (
	patience, glance = 90 * time.Second, 20 * time.Millisecond
	snapshotBytes    = 125_000_000
)

// A bench is a bare fleet, with stand-ins for members.
type bench struct {
	*sim.Fleet
	t testing.TB
}

func upBare(t testing.TB, dir, preset string) bench {
	file := fleetfile.Default()
	file.World.Preset, file.Topology.MachinesPerRack, file.Topology.VolumesPerMachine = preset, 2, 2
	return bench{up(t, dir, sim.Options{File: &file, Bare: true}), t}
}

func up(t testing.TB, dir string, o sim.Options) *sim.Fleet {
	t.Cleanup(func() { _ = sim.Down(context.Background(), dir) })
	f, err := sim.Up(t.Context(), dir, o)
	require.NoError(t, err)
	return f
}

func (b bench) do(verb scheduling.Verb, v fleet.VolumeID, m fleet.MachineID) scheduling.Volume {
	b.t.Helper()
	record, err := world.Regardless(b.t.Context(), b.Scheduler(), scheduling.Call{Verb: verb, Volume: v, Machine: m}, nil)
	require.NoError(b.t, err)
	return record
}

func (b bench) place(v fleet.VolumeID, m fleet.MachineID) fleet.Address {
	b.do(scheduling.Create, v, m)
	b.do(scheduling.Attach, v, m)
	return b.do(scheduling.Start, v, m).Address
}

// standIn places and starts a stand-in, and returns a connection to it.
func (b bench) standIn(v fleet.VolumeID, m fleet.MachineID) (*line, fleet.Address) {
	a, credentials := b.place(v, m), pki.Dir(b.t.TempDir())
	host, _, _ := net.SplitHostPort(a.Control)
	require.NoError(b.t, must(b.Authority()).Issue(credentials, pki.Identity{Role: pki.Member, Name: string(v.Cluster())}, host))
	cmd := exec.Command(must(os.Executable()), "stand-in", "--volume", b.MachineDir(m).Volume(v),
		"--client", a.Client, "--peer", a.Peer, "--control", a.Control, "--credentials", string(credentials))
	cmd.Stderr = os.Stderr
	require.NoError(b.t, cmd.Start())
	go func() { _ = cmd.Wait() }()
	return dial(b.t, a.Client), a
}

// A line is a connection to a stand-in, which answers with its volume's name or an error.
type line struct {
	net.Conn
	replies *bufio.Reader
}

func dial(t testing.TB, addr string) *line {
	var conn net.Conn
	require.Eventually(t, func() bool { conn, _ = net.Dial("tcp", addr); return conn != nil }, patience, glance)
	t.Cleanup(func() { _ = conn.Close() })
	return &line{conn, bufio.NewReader(conn)}
}

func (l *line) within(d time.Duration, order string) (string, error) {
	_ = l.SetDeadline(time.Now().Add(d))
	if _, err := fmt.Fprintln(l, order); err != nil {
		return "", err
	}
	reply, err := l.replies.ReadString('\n')
	return strings.TrimSpace(reply), err
}

func (l *line) say(order string) string { return must(l.within(patience, order)) }

// find returns the processes with a role and, unless it is empty, a name.
func find(t testing.TB, f *sim.Fleet, role, name string) (found []sim.Process) {
	for _, p := range must(f.Ps(t.Context())) {
		if p.Role == role && (name == "" || p.Name == name) {
			found = append(found, p)
		}
	}
	return found
}
