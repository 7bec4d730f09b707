// Package proc finds a fleet's processes in /proc, by the directories that their command lines name.
// It keeps no list of its own, so it also finds those that lost their parent.
package proc

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
)

// The roles. The simulation's own parts are named for their commands.
const (
	Member    = "member"
	Agent     = "agent"
	Operator  = "operator"
	Host      = "host"
	Scheduler = "scheduler"
	Gateway   = "gateway"
	Store     = "store"
	// Keeper restarts the host.
	Keeper = "keeper"
	// Holder keeps a dead machine's sockets open.
	Holder = "holder"
)

// Process is a live or paused process.
type Process struct {
	Role string `json:"role"`
	Name string `json:"name"`
	PID  int    `json:"pid"`
	// Machine is empty for the simulation's own parts. An operator's has the operator's name.
	Machine   string `json:"machine"`
	Host      string `json:"host"`
	Paused    bool   `json:"paused,omitempty"`
	Cluster   string `json:"cluster,omitempty"`
	ClientURL string `json:"clientURL,omitempty"`
	Volume    string `json:"volume,omitempty"`
	DataDir   string `json:"dataDir,omitempty"`
	// Detached is set for a member whose volume was taken from it.
	Detached bool `json:"detached,omitempty"`

	born string // tells it from a later process with its PID
}

// Scan returns the processes of the fleet in dir, but for the caller's own.
func Scan(dir layout.Dir) ([]Process, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	var found []Process
	inside := []byte(dir)
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || pid == os.Getpid() {
			continue
		}
		line, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline") // it may have just ended
		if !bytes.Contains(line, inside) {
			continue
		}
		if p := identify(dir, strings.Split(string(line), "\x00")[1:]); p.Role != "" {
			p = Track(p, pid)
			if p.born != "" {
				found = append(found, p)
			}
		}
	}
	return found, nil
}

// Track returns p as the process that now has the PID.
func Track(p Process, pid int) Process {
	state, born := stat(pid)
	p.PID, p.born, p.Paused = pid, born, state == "T"
	return p
}

// identify says which part of the fleet a command line is, if any.
func identify(dir layout.Dir, args []string) Process {
	if len(args) < 2 {
		return Process{}
	}
	flag := func(name string) string {
		for i, arg := range args {
			if value, ok := strings.CutPrefix(arg, name+"="); ok {
				return value
			} else if arg == name && i+1 < len(args) {
				return args[i+1]
			}
		}
		return ""
	}
	under := func(folder, path string) []string {
		if rest, ok := strings.CutPrefix(path, dir.Path(folder)+"/"); ok {
			return strings.Split(rest, "/")
		}
		return nil
	}
	if at := under("machines", flag("--machine-dir")); args[0] == Agent && len(at) == 1 {
		return Process{Role: Agent, Name: at[0], Machine: at[0]}
	}
	if at := under("operators", flag("--state")); args[0] == Operator && len(at) == 1 {
		return Process{Role: Operator, Name: at[0], Machine: at[0]}
	}
	if at := under("machines", cmp.Or(flag("--volume"), flag("--data-dir"))); len(at) >= 3 && at[1] == "volumes" {
		id := fleet.VolumeID(at[2])
		volume := dir.Machine(fleet.MachineID(at[0])).Volume(id)
		p := Process{Role: Member, Name: at[2], Machine: at[0], Cluster: string(id.Cluster()), Volume: volume, DataDir: filepath.Join(volume, "etcd")}
		if client := flag("--client"); client != "" {
			p.ClientURL = fleet.Address{Client: client}.ClientURL()
		}
		return p
	}
	if args[0] == Gateway && len(under("credentials", flag("--credentials"))) == 1 {
		return Process{Role: Gateway, Name: Gateway + flag("--index")}
	}
	if args[0] == "sim" && flag("--dir") == string(dir) && slices.Contains([]string{Host, Scheduler, Gateway, Store, Keeper, Holder}, args[1]) {
		return Process{Role: args[1], Name: cmp.Or(flag("--name"), args[1])}
	}
	return Process{}
}

// List is Scan with all that `sim ps` shows, in a stable order.
func List(site layout.Site) ([]Process, error) {
	all, err := Scan(site.Dir)
	for i := range all {
		p := &all[i]
		p.Host = site.Self
		if p.Role != Member {
			continue
		}
		var address fleet.Address
		text, _ := os.ReadFile(site.Dir.Machine(fleet.MachineID(p.Machine)).Placement(fleet.VolumeID(p.Name)))
		p.Detached = json.Unmarshal(text, &address) != nil
		if !p.Detached {
			p.ClientURL = address.ClientURL()
		}
	}
	// A child that is between fork and exec still has its parent's command line.
	all = slices.DeleteFunc(all, func(p Process) bool { return p.Role != Member && forked(p.PID) })
	Sort(all)
	return all, err
}

// Sort orders processes by role and name, with a volume's present member before a detached one.
func Sort(all []Process) {
	key := func(p Process) string { return fmt.Sprint(p.Role, " ", p.Name, " ", p.Detached, p.Host) }
	slices.SortFunc(all, func(a, b Process) int { return cmp.Compare(key(a), key(b)) })
}

// statFields returns the fields of /proc/PID/stat from the state on.
func statFields(pid int) []string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
}

const stateField, flagsField, threadsField, startField = 0, 6, 17, 19

// stat returns a process's state and start time, or nothing once its last thread has ended.
func stat(pid int) (state, born string) {
	f := statFields(pid)
	if len(f) <= startField || f[stateField] == "Z" && f[threadsField] == "1" {
		return "", ""
	}
	return f[stateField], f[startField]
}

func forked(pid int) bool {
	const forkNoExec = 0x40 // PF_FORKNOEXEC
	f := statFields(pid)
	if len(f) <= flagsField {
		return false
	}
	flags, _ := strconv.ParseUint(f[flagsField], 10, 64)
	return flags&forkNoExec != 0
}

// Alive reports whether the process has yet to end and release its files.
func (p Process) Alive() bool {
	_, born := stat(p.PID)
	return born != "" && born == p.born
}

// Files returns what each of the process's descriptors refers to.
func (p Process) Files() map[int]string {
	dir, files := fmt.Sprintf("/proc/%d/fd/", p.PID), map[int]string{}
	entries, _ := os.ReadDir(dir) // it may have ended
	for _, entry := range entries {
		if target, err := os.Readlink(dir + entry.Name()); err == nil {
			fd, _ := strconv.Atoi(entry.Name())
			files[fd] = target
		}
	}
	return files
}
