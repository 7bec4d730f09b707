package agent

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/member"
	"requorum/internal/node/threads"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
)

// process is a member's process. It is known by a pidfd, which works the same for a child and for
// one inherited from an earlier agent, and never names a later process with the same ID.
type process struct {
	member.Config
	// needsPermit is set if the agent has lost what a restart is checked against. A permit brings the ledger's word.
	needsPermit bool
	// identity is Config's, until the member is carried into another generation.
	identity atomic.Pointer[fleet.Identity]
	pid      int
	fd       *os.File
	child    *exec.Cmd // nil if inherited
	since    time.Time
	// build is what it runs, and foreign is set if that is not the machine's own program.
	build   fleet.Build
	foreign bool
	// booted and ended are closed when etcd runs, and when no thread of the process is left.
	booted, ended chan struct{}

	// dir is the directory that it started in, and files are those that it writes. Once it is
	// supervised, only its slot's tend loop uses the files.
	dir   atomic.Pointer[fs.FileInfo]
	files openFiles

	archive archive
	// raising is set while the operators are asked for a higher bound on its tenant's leases.
	raising atomic.Bool

	// Guarded by agent.mu.
	state message.MemberState
	heard time.Time
	// stateChanged, if anybody waits for the next state, is closed when that comes.
	stateChanged chan struct{}
	// unheard fires when its next state is overdue, and effort then has what the kernel shows of it.
	unheard *time.Timer
	effort  detect.Effort
	// late is how far behind its time the last state came.
	late   time.Duration
	pushed api.Uptime
	// watch is the slot's, unless that has been ended.
	watch *message.Permit
	// frozen is set once it has said so, and entering is the generation of a carry that is under way.
	frozen    bool
	entering  fleet.Generation
	retelling bool
	// down is what it was last told is down, at toldDown, while it had the identity toldAs.
	down     message.Down
	toldDown time.Time
	toldAs   fleet.Identity
}

// Identity is what the member is now.
func (p *process) Identity() fleet.Identity { return *p.identity.Load() }

func newProcess(pid int, c member.Config) (*process, error) {
	fd, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	p := &process{
		Config: c, pid: pid, fd: os.NewFile(uintptr(fd), "pidfd"), since: time.Now(),
		booted: make(chan struct{}), ended: make(chan struct{}),
	}
	p.identity.Store(&c.Identity)
	return p, nil
}

// spawn starts a member in a session of its own, writing to a file, so that it outlives the agent.
func spawn(binary string, c member.Config, logPath string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	withholdInherited()
	cmd := exec.Command(binary, c.Args()...)
	cmd.Env = append(os.Environ(), c.Env()...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := threads.Start(cmd); err != nil {
		return nil, err
	}
	p, err := newProcess(cmd.Process.Pid, c)
	if err != nil {
		return nil, errors.Join(err, cmd.Process.Kill(), cmd.Wait())
	}
	p.child = cmd
	return p, nil
}

// kill sends SIGKILL, which ends a paused process too.
func (p *process) kill() { p.signal(unix.SIGKILL) }

func (p *process) signal(s unix.Signal) {
	if conn, err := p.fd.SyscallConn(); err == nil {
		// Each of these fails only if the process has ended.
		_ = conn.Control(func(fd uintptr) { _ = unix.PidfdSendSignal(int(fd), s, nil, 0) })
	}
}

// wait returns when the process has ended, without holding a thread until then.
func (p *process) wait() error {
	defer p.fd.Close()
	conn, err := p.fd.SyscallConn()
	if err != nil {
		return err
	}
	err = conn.Read(func(fd uintptr) bool {
		for {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			if !errors.Is(err, unix.EINTR) {
				return n > 0
			}
		}
	})
	if p.child != nil {
		return p.child.Wait()
	}
	return err
}

// adopt puts the members that an earlier agent left running under this one's watch. Their command
// lines say all that there is to know, even if their volumes are gone.
func (a *agent) adopt() error {
	members, err := runningOn(a.Machine)
	for _, p := range members {
		a.adoptOne(p)
	}
	return err
}

// runningOn returns the members on a machine's volumes. Its path must be absolute, as theirs are.
func runningOn(machine orchestrator.MachineDir) (members []*process, _ error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		c, ok := memberOn(machine, pid)
		if !ok {
			continue
		}
		p, err := newProcess(pid, c)
		if errors.Is(err, unix.ESRCH) {
			continue
		} else if err != nil {
			return members, err
		}
		if again, _ := memberOn(machine, pid); again != c { // it ended, and its ID may be another's now
			_ = p.fd.Close() // never written to
			continue
		}
		members = append(members, p)
	}
	return members, nil
}

func (a *agent) adoptOne(p *process) {
	s, release, err := a.use(p.Identity().Volume)
	if err != nil {
		return
	}
	defer release()
	var other *process
	a.locked(func() { other = s.proc })
	if other != nil {
		// A volume has one member. Two processes mean that its directory was replaced under one.
		if other.Starts > p.Starts {
			p.kill()
			_ = p.wait() // it has no exit status to give
			return
		}
		a.locked(func() { s.watch = nil })
		other.kill()
		<-other.ended
	}
	// One that a seal covers lives on only if its own manifest shows that it was frozen or carried.
	spared := false
	if was := p.Identity(); a.seals.through(refOf(was)) >= was.Generation() {
		v := a.glanceBriefly(a.life, s)
		spared = a.catchUp(s, p, was, v) == v.manifest.Identity && v.unreadable == nil && v.manifest.Sealed()
	}
	a.noteProgram(p)
	slog.Info("adopted", "volume", s.id, "member", p.Identity().Member, "pid", p.pid)
	p.needsPermit = a.seals.lost || a.notes.lost || a.floors.file.lost
	a.locked(func() { s.service.adopt() })
	a.supervise(s, p, spared)
}

// getOverLosses forgets that files were damaged, once every member has been started with a permit since.
func (a *agent) getOverLosses() {
	unchecked := false
	a.locked(func() {
		for _, s := range a.slots {
			unchecked = unchecked || s.proc != nil && s.proc.needsPermit
		}
	})
	if !unchecked {
		a.seals.getOver()
		a.notes.getOver()
		a.floors.file.getOver()
		a.wardens.getOver()
	}
}

// memberOn returns a process's configuration, if it is this user's member on one of a machine's volumes.
func memberOn(machine orchestrator.MachineDir, pid int) (member.Config, bool) {
	var c member.Config
	var owner unix.Stat_t
	proc := filepath.Join("/proc", strconv.Itoa(pid))
	if unix.Stat(proc, &owner) != nil || int(owner.Uid) != os.Geteuid() {
		return c, false
	}
	text, err := os.ReadFile(filepath.Join(proc, "cmdline"))
	args := strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
	if err != nil || len(args) < 2 || args[1] != "member" {
		return c, false
	}
	flags := pflag.NewFlagSet("member", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.ParseErrorsAllowlist.UnknownFlags = true // it may be another release's
	c.Bind(flags)
	err = flags.Parse(args[2:])
	return c, err == nil && validID(c.Identity.Volume) && c.Volume == machine.Volume(c.Identity.Volume)
}
