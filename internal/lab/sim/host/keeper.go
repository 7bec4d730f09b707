package host

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
)

// Args are the arguments by which the host in a directory is recognised.
func Args(dir layout.Dir) []string { return []string{"sim", proc.Host, "--dir", string(dir)} }

// Start returns the directory's host, and first starts it in the background if it is not running.
// The binary is this process's own by default.
func Start(dir layout.Dir, binary string) (proc.Process, error) {
	running, err := proc.Select(dir, func(p proc.Process) bool { return p.Role == proc.Host })
	if len(running) > 0 {
		return running[0], nil
	}
	if binary == "" && err == nil {
		binary, err = os.Executable()
	}
	if err != nil {
		return proc.Process{}, err
	}
	log, err := openLog(dir, proc.Host)
	if err != nil {
		return proc.Process{}, err
	}
	defer log.Close()
	cmd := exec.Command(binary, Args(dir)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return proc.Process{}, err
	}
	started := proc.Track(proc.Process{Role: proc.Host, Name: proc.Host}, cmd.Process.Pid)
	go func() { _ = cmd.Wait() }() // its log says why it ended
	return started, nil
}

func openLog(dir layout.Dir, name string) (*os.File, error) {
	if err := os.Mkdir(dir.Path("logs"), 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return os.OpenFile(dir.Log(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// Keep restarts the site's host whenever it crashes or is killed. The host does the same for its
// keeper, and ends it when it stops on purpose.
func Keep(ctx context.Context, site layout.Site) error {
	var kept proc.Process
	for tick := time.Tick(restartAfter); ; {
		if !kept.Alive() {
			var err error
			if kept, err = Start(site.Dir, ""); err != nil {
				slog.Error("the host did not start", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
	}
}
