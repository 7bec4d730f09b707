package host

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/store"
	"requorum/internal/wire/pki"
)

const (
	superviseEvery = 100 * time.Millisecond
	restartAfter   = time.Second
	// headStart bounds how long the operators wait for this host's agents to listen.
	headStart = 30 * time.Second
)

// A part is a process that the host keeps running.
type part struct {
	proc.Process
	args []string
	// listens is an address that it answers on once it is ready for the operators.
	listens string
	due     time.Time
}

// logName is the name of a process's log file.
func logName(p proc.Process) string {
	if strings.HasPrefix(p.Name, p.Role) {
		return p.Name
	}
	return p.Role + "-" + p.Name
}

// parts lists what this host runs, with the operators last.
func (h *host) parts() []*part {
	var all []*part
	own := func(role, name, host, listens string) {
		if host == h.Self {
			all = append(all, &part{Process: proc.Process{Role: role, Name: name}, args: h.simArgs(role, name), listens: listens})
		}
	}
	own(proc.Keeper, proc.Keeper, h.Self, "")
	own(proc.Scheduler, proc.Scheduler, h.Scheduler.Host, h.Scheduler.Addr())
	own(proc.Store, proc.Store, h.Store.Host, h.Store.Addr())
	for i, g := range h.Gateways {
		if g.Host == h.Self {
			all = append(all, &part{Process: proc.Process{Role: proc.Gateway, Name: fmt.Sprint(proc.Gateway, i)}, args: []string{
				proc.Gateway, "--credentials", string(h.Dir.Credentials("platform")), "--scheduler", h.Scheduler.Addr(),
				"--index", fmt.Sprint(i), fmt.Sprint("--passive=", h.File.World.PassiveGateway), fmt.Sprint("--zone=", h.File.World.GatewayZone),
			}})
		}
	}
	if h.Bare {
		return all
	}
	onNode := func(role, name, listens string, args ...string) {
		if h.nodes[name] != nil {
			backups := cmp.Or(h.File.Backups.URL, store.URL(h.Store.Addr(), h.Dir.Credentials(name)))
			common := []string{role, "--credentials", string(h.Dir.Credentials(name)), "--backup-url", backups}
			all = append(all, &part{Process: proc.Process{Role: role, Name: name, Machine: name}, args: append(common, args...), listens: listens})
		}
	}
	for _, m := range h.Machines {
		var relays []string
		for i := range h.Operators {
			relays = append(relays, m.Relay(i))
		}
		onNode(proc.Agent, string(m.ID), m.Addr(), append([]string{
			"--machine-dir", string(h.Dir.Machine(m.ID)), "--listen", m.Addr(),
			"--operators", strings.Join(h.OperatorAddrs(), ","), "--report-to", strings.Join(relays, ","),
		}, h.AgentFlags...)...)
	}
	var peers, zones []string
	for _, o := range h.Operators {
		peers, zones = append(peers, string(o.ID)+"="+o.Addr()), append(zones, string(o.ID)+"="+o.Zone)
	}
	for _, o := range h.Operators {
		onNode(proc.Operator, string(o.ID), "", slices.Concat([]string{
			"--state", h.Dir.Operator(o.ID), "--authority", h.Dir.Authority(), "--peers", strings.Join(peers, ","),
			"--peer-zones", strings.Join(zones, ","), "--scheduler", h.Scheduler.Addr(), "--lease", h.File.Lease.String(), "--clocks", string(h.File.SimulatedClocks()),
		}, h.backupFlags(), h.OperatorFlags)...)
	}
	return all
}

func (h *host) simArgs(role, name string) []string {
	return []string{"sim", role, "--dir", string(h.Dir), "--name", name}
}

func (h *host) backupFlags() []string {
	var flags []string
	if installation, _ := h.Installation(); installation != "" { // Settle has read it
		flags = append(flags, "--installation", installation)
	}
	if every := h.File.Backups.Every; every != 0 {
		flags = append(flags, "--backup-every", every.String())
	}
	if keep := h.File.Backups.Keep; keep != 0 {
		flags = append(flags, "--backup-keep", fmt.Sprint(keep))
	}
	return flags
}

// supervise starts the parts, and restarts each that exits while its machine is up.
func (h *host) supervise(ctx context.Context) error {
	// Members outlive their agents. As their subreaper the host stays their ancestor, which is what
	// lets it take their sockets.
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	running, err := proc.List(h.Site)
	if err != nil {
		return err
	}
	parts, began := h.parts(), time.Now()
	for _, p := range parts {
		if i := slices.IndexFunc(running, func(r proc.Process) bool { return r.Role == p.Role && r.Name == p.Name }); i >= 0 {
			p.Process = running[i]
		}
	}
	exited, tick := make(chan os.Signal, 1), time.Tick(superviseEvery)
	signal.Notify(exited, unix.SIGCHLD)
	awaited := slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return p.listens == "" })
	for {
		for len(awaited) > 0 && (time.Since(began) > headStart || h.ready(awaited[0])) {
			awaited = awaited[1:]
		}
		for _, p := range parts {
			if p.Role != proc.Operator || len(awaited) == 0 {
				h.tend(p)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		case <-exited:
			for pid := 1; pid > 0; {
				pid, _ = unix.Wait4(-1, nil, unix.WNOHANG, nil)
			}
		}
	}
}

// ready reports whether there is no more point in waiting for a part.
func (h *host) ready(p *part) bool {
	if n := h.nodes[p.Machine]; n != nil && h.condition(n).Silent() {
		return true
	}
	server := pki.Platform
	if p.Role == proc.Agent {
		server = pki.Agent
	}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: restartAfter}, "tcp", p.listens, h.creds.Client(server))
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

func (h *host) tend(p *part) {
	if n := h.nodes[p.Machine]; n != nil {
		if !n.still.TryLock() {
			return
		}
		defer n.still.Unlock()
		if c := h.condition(n); c.Silent() {
			if c.Dead {
				p.PID = 0
			}
			return
		}
	}
	if p.PID != 0 && !p.Alive() {
		h.noteExit(p, "see its log")
	}
	if p.PID != 0 || time.Now().Before(p.due) {
		return
	}
	if pid, err := h.spawn(logName(p.Process), p.args); err != nil {
		h.noteExit(p, err.Error())
	} else {
		p.Process = proc.Track(p.Process, pid)
		if p.Role == proc.Agent && JoinLimit(h.Dir, p.Machine, pid) != nil {
			h.unlimited.Add(1)
		}
	}
}

func (h *host) noteExit(p *part, why string) {
	slog.Warn("a process has ended, and will be restarted", "role", p.Role, "name", p.Name, "why", why)
	p.PID, p.due = 0, time.Now().Add(restartAfter)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.exits[logName(p.Process)]++
}

// spawn starts this binary in a session of its own, with the extra descriptors open. It goes round
// os/exec, which would wait for the child itself and switch shared sockets to blocking mode.
func (h *host) spawn(name string, args []string, extra ...int) (int, error) {
	log, err := openLog(h.Dir, name)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	null, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer null.Close()
	files := []uintptr{null.Fd(), log.Fd(), log.Fd()}
	for _, fd := range extra {
		files = append(files, uintptr(fd))
	}
	return syscall.ForkExec(h.binary, append([]string{h.binary}, args...), &syscall.ProcAttr{
		Dir: string(h.Dir), Env: os.Environ(), Files: files, Sys: &syscall.SysProcAttr{Setsid: true},
	})
}
