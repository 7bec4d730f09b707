package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/wire/api"
)

// lastName is the copy of the last release, which the agent keeps in its own directory during a rollout.
const lastName = "requorum-last"

// versionTimeout bounds a program's run for its number.
const versionTimeout = 30 * time.Second

// programs chooses between the machine's own program and the last release, as the rollout says.
type programs struct {
	// own is the agent's build.
	own fleet.Build
	// current is replaced, never changed. Only keepStaging does so once the agent runs, and only it uses file and named.
	current atomic.Pointer[api.Programs]
	file    stateFile[fleet.StagingCopy]
	named   map[fleet.Build]fleet.Program
	// granted is the revision of the rollout in the last grant, and news says that one has come.
	granted atomic.Int64
	news    signal
	// settled is set once the operators have said whether there is a rollout. Until then no member is outdated.
	settled atomic.Bool
}

// noPrograms is what an agent has until it has read its state.
var noPrograms api.Programs

func (ps *programs) now() *api.Programs { return cmp.Or(ps.current.Load(), &noPrograms) }

// buildOf reads a few hundred bytes. The linker has put a hash of the program there.
func buildOf(path string) (fleet.Build, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return "", err
	}
	program, err := elf.NewFile(f)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	var note []byte
	if section := program.Section(".note.go.buildid"); section != nil {
		note, err = section.Data()
	}
	return fleet.Build(fmt.Sprintf("%.4x", sha256.Sum256(strconv.AppendInt(note, info.Size(), 10)))), err
}

func (p *process) exe() string { return filepath.Join("/proc", strconv.Itoa(p.pid), "exe") }

// program is empty until the member has said which release it is. It needs agent.mu.
func (p *process) program() fleet.Program {
	if p.heard.IsZero() || p.build == "" {
		return ""
	}
	return fleet.ProgramOf(p.state.Release, p.build)
}

func (a *agent) lastPath() string { return filepath.Join(a.Machine.State(), lastName) }

// loadPrograms comes before any member is started, so that a machine which reboots into a new release starts the held ones on the last.
func (a *agent) loadPrograms() {
	ps := &a.programs
	var err error
	if ps.own, err = buildOf(a.Binary); err != nil {
		slog.Warn("the agent can't tell which build it is, and so can take no part in a rollout", "err", err)
	}
	if err := ps.file.load(filepath.Join(a.Machine.State(), "rollout.json"), a.machine); err != nil {
		slog.Warn("the agent knows of no rollout until an operator names one", "err", err)
	}
	ps.named = map[fleet.Build]fleet.Program{ps.own: fleet.ProgramOf(fleet.NewestVersion, ps.own)}
	a.obey(ps.file.value)
}

// obey puts a staging in force.
func (a *agent) obey(s fleet.StagingCopy) {
	a.programs.current.Store(&api.Programs{Installed: fleet.ProgramOf(fleet.NewestVersion, a.programs.own), KeepsLast: a.isLast(s, a.lastPath()), Staging: s})
}

// isLast reports whether a file is the release that a rollout comes from.
func (a *agent) isLast(s fleet.StagingCopy, path string) bool {
	if !s.Active() {
		return false
	}
	build, err := buildOf(path)
	if err != nil {
		return false // there is none, or its process has ended
	}
	if a.programs.named[build] == "" {
		ctx, cancel := context.WithTimeout(a.life, versionTimeout)
		defer cancel()
		said, err := exec.CommandContext(ctx, path, "--version").Output()
		if err != nil {
			slog.Warn("a program does not say which release it is", "path", path, "err", err)
			return false
		}
		a.programs.named[build] = fleet.ProgramOf(releaseIn(string(said)), build)
	}
	return s.IsLast(a.programs.named[build])
}

// releaseIn reads "requorum version 0.2+1a2b3c4d (etcd ...)". Release 0.1 has the version of its Go module there.
func releaseIn(said string) fleet.Version {
	rest := strings.TrimPrefix(said, "requorum version ")
	number, _, _ := strings.Cut(strings.Replace(rest, "+", " ", 1), " ")
	return fleet.Program(number).Release()
}

// keepStaging follows the rollout that the grants name.
func (a *agent) keepStaging() {
	for a.programs.news.wait(a.life) {
		if err := a.restage(); err != nil && a.life.Err() == nil {
			slog.Warn("the agent can't follow the rollout", "err", err)
		}
	}
}

// restage keeps its staging if the ledger has none, since a rebuild takes it from the agents.
func (a *agent) restage() error {
	ps := &a.programs
	s := ps.file.value
	if granted := ps.granted.Load(); granted != 0 && granted != s.Revision {
		read, err := a.operators.ReadStaging(a.life)
		if err != nil {
			return err
		} else if read.Revision != 0 {
			s, ps.file.value, ps.file.dirty = read, read, true
		}
	}
	var failed error
	if s.Revision != 0 {
		failed = errors.Join(ps.file.save(), a.keepLast(s))
	}
	a.obey(s)
	ps.settled.Store(true)
	return failed
}

// keepLast has a copy of the last release for as long as the rollout lasts. An agent that has been upgraded already takes it from a member.
func (a *agent) keepLast(s fleet.StagingCopy) error {
	if !s.Active() {
		if err := os.Remove(a.lastPath()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	} else if a.isLast(s, a.lastPath()) {
		return nil
	}
	sources := []string{"/proc/self/exe"}
	a.locked(func() {
		for _, slot := range a.slots {
			if slot.proc != nil {
				sources = append(sources, slot.proc.exe())
			}
		}
	})
	for _, source := range sources {
		if a.isLast(s, source) {
			slog.Info("keeping the last release for the rollout", "path", a.lastPath())
			return copyProgram(source, a.lastPath())
		}
	}
	return nil
}

func copyProgram(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	next := to + ".next"
	defer os.Remove(next) // which is left only by a failure
	out, err := os.OpenFile(next, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o700)
	if err != nil {
		return err
	}
	_, err = io.Copy(durable.NewTrickle(out, diskshare.Awaited), in)
	if err = errors.Join(err, out.Sync(), out.Close()); err == nil {
		err = os.Rename(next, to)
	}
	return errors.Join(err, durable.Sync(filepath.Dir(to)))
}

// binaryFor returns the program that a member is to be started with. None is older than the fleet's version.
func (a *agent) binaryFor(v fleet.VolumeID) string {
	now := a.programs.now()
	if now.KeepsLast && now.Staging.Holds(v.Cluster()) && now.Staging.From[0].Release() >= a.policy.fleetVersion() {
		return a.lastPath()
	}
	return a.Binary
}

// noteProgram finds out what a process runs, before it is supervised.
func (a *agent) noteProgram(p *process) {
	p.build, _ = buildOf(p.exe()) // it may have ended
	// During a rollout only the build counts, so that held members go on running if the last release is put back.
	if path, _ := os.Readlink(p.exe()); strings.HasPrefix(filepath.Base(path), lastName) || p.child == nil && a.programs.now().Staging.Active() {
		p.foreign = p.build != a.programs.own
	} else if p.child == nil {
		p.foreign = !sameProgram(p.exe(), a.Binary)
	}
}

// sameProgram is true unless two files are known to differ. An upgrade puts a new file in the old one's place.
func sameProgram(a, b string) bool {
	first, err := os.Stat(a)
	second, other := os.Stat(b)
	return err != nil || other != nil || os.SameFile(first, second)
}

// tuningOf returns what a member was started with, and whether a restart would give it another program. It needs agent.mu.
func (a *agent) tuningOf(p *process) fleet.Tuning {
	t, now, program := p.Tuning, a.programs.now(), p.program()
	switch volume := p.Identity().Volume; {
	case !a.programs.settled.Load():
	case !now.Staging.Active():
		t.Outdated = p.foreign
	case program == "":
	case a.binaryFor(volume) != a.Binary:
		t.Outdated = !now.Staging.IsLast(program)
	case now.Staging.IsLast(program) && !now.KeepsLast: // it may be the only way back that the machine has
	default:
		t.Outdated = p.foreign
	}
	return t
}

// describeProgram needs agent.mu.
func (a *agent) describeProgram(p *process, h *api.VolumeHint) {
	h.Tuning = a.tuningOf(p)
	if p.state.Booted {
		h.Program = p.program()
	}
	if now := a.programs.now(); now.Staging.Active() {
		h.Installed, h.KeepsLast = now.Installed, now.KeepsLast
	}
}
