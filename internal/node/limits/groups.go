package limits

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// AgentGroup is the name of the control group that an agent must be started in, as by systemd's DelegateSubgroup, for
// its members to get groups beside it. Nothing else shows that a group's owner has given it away.
const AgentGroup = "requorum-agent"

const (
	memberPrefix = "member-"
	// Members have the kernel's default weight of 100. Other machines' writes wait for the agent's mirrors.
	agentWeight = "1000"
)

// Groups is a control group of version 2 that has been delegated to the agent. With "" there is none, and nothing is done.
//
// In a group of its own, a member gets an equal share of a busy CPU or disk, however many threads it has, and all of an idle one.
type Groups string

// Delegated finds the agent's, and turns on the controllers that it was given.
func (k Kernel) Delegated() (Groups, error) {
	own := k.group(version2)
	if path.Base(own) != AgentGroup {
		return "", nil
	}
	g := Groups(k.path(version2.mount, path.Dir(own)))
	given := strings.Fields(k.read(version2.mount, path.Dir(own), "cgroup.controllers"))
	given = slices.DeleteFunc(given, func(name string) bool { return name != "cpu" && name != "io" && name != "memory" })
	if len(given) == 0 {
		return "", errors.New("none of the controllers cpu, io and memory is delegated")
	}
	if err := g.set("", "cgroup.subtree_control", "+"+strings.Join(given, " +")); err != nil {
		return "", err
	}
	return g, errors.Join(g.tune(AgentGroup, "cpu.weight", agentWeight), g.tune(AgentGroup, "io.weight", agentWeight))
}

// Confine moves a member's process to a group of its own.
func (g Groups) Confine(name string, pid int, memoryBytes int64) error {
	if g == "" {
		return nil
	}
	group := memberPrefix + name
	if err := os.Mkdir(filepath.Join(string(g), group), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	limit := "max"
	if memoryBytes > 0 {
		limit = strconv.FormatInt(memoryBytes, 10)
	}
	return errors.Join(g.tune(group, "memory.max", limit), g.set(group, "cgroup.procs", strconv.Itoa(pid)))
}

// Tidy removes the groups of members that have left.
func (g Groups) Tidy(stays func(name string) bool) {
	entries, _ := os.ReadDir(string(g)) // with no group there is nothing to remove
	for _, entry := range entries {
		if name, ours := strings.CutPrefix(entry.Name(), memberPrefix); ours && !stays(name) {
			_ = os.Remove(filepath.Join(string(g), entry.Name())) // the kernel refuses while it has a process
		}
	}
}

// tune is set for a file that exists only with its controller.
func (g Groups) tune(group, file, value string) error {
	if err := g.set(group, file, value); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (g Groups) set(group, file, value string) error {
	f, err := os.OpenFile(filepath.Join(string(g), group, file), os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteString(value)
	return errors.Join(err, f.Close())
}
