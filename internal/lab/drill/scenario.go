// Package drill runs a scenario: it starts a fleet, sends traffic through real etcd clients,
// injects faults, records every request and reply, and only then judges.
package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/fleetfile"
)

// The defaults of a scenario.
const (
	DefaultSteady = 10 * time.Second
	DefaultGrace  = 3 * time.Minute
)

// Scenario is a fleet, its traffic, a timeline of faults and what should come of them.
type Scenario struct {
	Name  string
	Fleet fleetfile.File
	// FleetText is Fleet as a fleet file, if it was read from a scenario file.
	FleetText string
	// Writes is the fleet's writes a second, probes included.
	Writes float64
	// SpyEvery, unless zero, is how often every original member is sent a serializable read.
	SpyEvery time.Duration
	// CompactEvery, unless zero, is how often each cluster is compacted during the run.
	CompactEvery time.Duration
	Memory       Memory
	// Crowds are further clients, each with a connection of its own.
	Crowds []Crowd
	// Groups say more about some clusters. The others hold no data and must serve.
	Groups []Group
	// Faults run one after another.
	Faults []Step
	// Steady is how long probes must be unbroken before a cluster counts as writable.
	Steady time.Duration
	// Grace bounds each wait: for a phase, and for the fleet to settle after the last step.
	Grace time.Duration
	// Linger keeps the traffic going after the fleet has settled.
	Linger        time.Duration
	OperatorFlags []string
	AgentFlags    []string
}

// Outcome is what should become of a cluster.
type Outcome string

// The outcomes. Each but Overridden allows no loss.
const (
	Serves     Outcome = "serves"     // writable and at full size in the end
	Degraded   Outcome = "degraded"   // writable, at any size
	Blocked    Outcome = "blocked"    // shown as blocked, and silent since the last fault
	Overridden Outcome = "overridden" // serves after an Override step, which may discard a suffix
	Either     Outcome = "either"     // Serves or Blocked
)

// Renewal says whether a cluster's generation should change.
type Renewal string

// By default, it must stay the same unless the faults took the cluster's quorum.
const (
	SameGeneration Renewal = "same"
	NewGeneration  Renewal = "new"
	AnyGeneration  Renewal = "any"
)

// Group is the cluster called Name, or those called Name-0, Name-1 and so on.
type Group struct {
	Name string
	// Data is how many bytes of values each is preloaded with.
	Data int64
	// Aged has each of its keys written once more, with compactions in between, which scatters the database's pages.
	Aged       bool
	Outcome    Outcome
	Generation Renewal
}

// Action is what a step does.
type Action string

// The simulation's faults, on a Target. Kill and Pause also take the machines of a Group's Members.
const (
	Kill        Action = "kill"
	Pause       Action = "pause"
	Revive      Action = "revive"
	Resume      Action = "resume"
	DelayStatus Action = "delay-status"
	Slow        Action = "slow"
	LosePackets Action = "lose-packets"
)

// Faults by hand, on a Group's Members. The simulation is not told of them.
const (
	// Signal also takes a Target, for every process of the role in that place.
	Signal Action = "signal"
	// Stutter stops them for By at a time, and lets them run for a moment in between.
	Stutter Action = "stutter"
	// Starve takes Percent of the CPU time from their machines, or from those of a Target, in stops of up to By.
	Starve Action = "starve"
	Wipe   Action = "wipe"   // empties the volume's directory
	Delete Action = "delete" // removes it
	// Save keeps a copy for Rollback, and harms nothing.
	Save     Action = "save"
	Rollback Action = "rollback"
	Copy     Action = "copy" // overwrites it with a copy of another member's
	Swap     Action = "swap" // exchanges it with the like member's of the group's next cluster
	Corrupt  Action = "corrupt"
)

// What a person does, to a Group.
const (
	// AwaitBlocked waits until each is shown as blocked. From the last fault to the next, it must be silent.
	AwaitBlocked Action = "blocked"
	// AwaitWhole waits until each is writable and at full size.
	AwaitWhole Action = "whole"
	// Override is AwaitBlocked, and then accepts each one's plan.
	Override Action = "override"
	// Rebalance turns rebalancing on, and waits until each is whole with no majority in one zone.
	Rebalance Action = "rebalance"
)

// WhatIf checks the forecast for the loss of a Target against the groups' outcomes, and harms nothing.
const WhatIf Action = "whatif"

// The ways to choose a cluster's members. A zone, rack or machine chooses those in it.
const (
	All       = "all"
	Leader    = "leader"
	Followers = "followers"
	Majority  = "majority" // the leader and as few followers as it takes
	Minority  = "minority" // as many followers as it can spare
	Source    = "source"   // that of the newest generation
	Learners  = "learners" // those that are not voters yet
	Previous  = "previous" // those that the last step on this cluster chose
)

// The processes that Signal can reach.
const (
	MemberProcess   = "member"
	AgentProcess    = "agent"
	OperatorProcess = "operator"
)

// Step is one entry of the timeline. It begins when the one before has ended and At has come. It
// then waits for When, if that is set, and then for After.
type Step struct {
	At time.Duration
	// When is a phase of Group's recovery. A step on clusters acts on each as it gets there, and any
	// other step acts when the first does.
	When  Phase
	After time.Duration

	Do Action
	// Func is a fault of a test's own, in place of Do. It should tell Harm what it broke.
	Func func(context.Context, *Drill) error
	// Each is like Func, and is called for each cluster of Group.
	Each func(context.Context, *Drill, fleet.ClusterName) error

	// Target is a zone, rack, machine or operator, or "all".
	Target string
	// Group names some clusters, or one. Empty means all.
	Group string
	// Members defaults to All. Count, unless zero, takes only the first few of them.
	Members string
	Count   int

	// Volumes is for Kill, Pause and WhatIf, By for DelayStatus and Stutter, Factor for Slow, Percent for LosePackets, and For for those four.
	// Starve takes Percent, For and By.
	Volumes sim.Volumes
	By, For time.Duration
	Factor  float64
	Percent int
	Signal  syscall.Signal
	// Process defaults to MemberProcess.
	Process string
	Damage  Damage
	// Live damages a volume under its running member. By default the member is killed first.
	Live bool
	// ConfirmedStopped is the overriding person's word that the missing members are stopped.
	ConfirmedStopped bool
}

func (s Step) simulated() bool {
	return slices.Contains([]Action{Kill, Pause, Revive, Resume, DelayStatus, Slow, LosePackets}, s.Do)
}

func (s Step) onDisk() bool {
	return slices.Contains([]Action{Wipe, Delete, Save, Rollback, Copy, Swap, Corrupt}, s.Do)
}

func (s Step) byPerson() bool {
	return slices.Contains([]Action{AwaitBlocked, AwaitWhole, Override, Rebalance}, s.Do)
}

// perCluster reports whether the step acts on each cluster of its group, and not once.
func (s Step) perCluster() bool { return s.Target == "" && s.Do != Slow && s.Func == nil }

func (s Step) String() string {
	words := []string{string(s.Do), s.Target}
	if s.Do == "" {
		words[0] = "custom fault"
	}
	if s.Do == Signal {
		words = append(words, unix.SignalName(s.Signal), s.Process)
	}
	if s.perCluster() {
		words = append(words, s.Group, s.Members, string(s.Damage))
	}
	if s.Volumes != "" && s.Volumes != sim.Keep {
		words = append(words, "(volumes: "+string(s.Volumes)+")")
	}
	if s.When != "" {
		words = append(words, "when", string(s.When))
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func inGroup(name fleet.ClusterName, group string) bool {
	suffix, numbered := strings.CutPrefix(string(name), group+"-")
	_, err := strconv.ParseUint(suffix, 10, 32)
	return group == "" || string(name) == group || numbered && err == nil
}

// groupOf returns a cluster's group, with the defaults. The last that names it wins.
func (sc *Scenario) groupOf(name fleet.ClusterName) Group {
	g := Group{Name: "others"}
	for _, candidate := range sc.Groups {
		if inGroup(name, candidate.Name) {
			g = candidate
		}
	}
	if g.Outcome == "" {
		g.Outcome = Serves
	}
	return g
}

// within reports whether a machine is the target or in it.
func within(machine, target string) bool {
	rest, ok := strings.CutPrefix(machine, target)
	return target == All || ok && (rest == "" || rest[0] == 'r' || rest[0] == 'm')
}

func (sc *Scenario) hasPlace(place string) bool {
	return slices.ContainsFunc(sc.Fleet.Topology.Machines(), func(p fleetfile.Place) bool { return within(string(p.Machine), place) })
}

func (sc *Scenario) hasOperator(name string) bool {
	for i := range sc.Fleet.Topology.Operators {
		if name == fmt.Sprint("op", i) {
			return true
		}
	}
	return false
}

func (sc *Scenario) checkName(group string) error {
	if !slices.ContainsFunc(sc.Fleet.Clusters, func(c fleet.Spec) bool { return inGroup(c.Name, group) }) {
		return fmt.Errorf("the fleet has no cluster called %q or %q", group, group+"-0")
	}
	return nil
}

func (sc *Scenario) checkGroup(g Group) error {
	overridden := slices.ContainsFunc(sc.Faults, func(s Step) bool { return s.Do == Override || s.Do == "" })
	switch {
	case g.Name == "":
		return errors.New("a group needs a name")
	case g.Outcome == Overridden && !overridden:
		return fmt.Errorf("%s is to be overridden, and no step does that", g.Name)
	}
	return sc.checkName(g.Name)
}

var selectors = []string{All, Leader, Followers, Majority, Minority, Source, Learners, Previous}

func (sc *Scenario) checkStep(s Step) error {
	custom := s.Func != nil || s.Each != nil
	switch {
	case custom != (s.Do == ""), !custom && !s.simulated() && !s.onDisk() && !s.byPerson() && s.Do != Signal && s.Do != Stutter && s.Do != Starve && s.Do != WhatIf:
		return errors.New("a step needs one action")
	case s.Target != "" && !sc.hasPlace(s.Target) && !sc.hasOperator(s.Target):
		return fmt.Errorf("%.60q is no zone, rack, machine or operator of this fleet", s.Target)
	case s.Target != "" && (s.onDisk() || s.byPerson() || s.Do == Slow):
		return fmt.Errorf("%s takes no target", s.Do)
	case s.Target != "" && (s.Members != "" || s.Count != 0 || s.Group != "" && s.When == ""):
		return errors.New("a step acts on a target or on a group's members, not on both")
	case s.Target == "" && (s.Do == Revive || s.Do == Resume || s.Do == LosePackets || s.Do == DelayStatus || s.Do == WhatIf || s.Process == OperatorProcess):
		return fmt.Errorf("%s needs a target", s.Do)
	case s.Target == "" && s.Group == "" && s.Members == "" && (s.Do == Kill || s.Do == Pause):
		return fmt.Errorf("%s needs a target, or a group", s.Do)
	case s.Members != "" && !slices.Contains(selectors, s.Members) && !sc.hasPlace(s.Members):
		return fmt.Errorf("members must be a zone, rack or machine, or one of %s, not %.60q", strings.Join(selectors, ", "), s.Members)
	case s.When != "" && !slices.Contains(phases, s.When):
		return fmt.Errorf("%.60q is no phase", s.When)
	case s.Volumes != "" && s.Do != Kill && s.Do != WhatIf && (s.Do != Pause || s.Volumes == sim.Lose):
		return fmt.Errorf("%s can't have volumes: %s", s.Do, s.Volumes)
	case (s.Do == Signal) != (s.Signal != 0):
		return errors.New("signal, and no other action, needs a signal")
	case (s.Do == Corrupt) != (s.Damage != ""):
		return errors.New("corrupt, and no other action, needs a damage")
	case s.Do == Starve:
		if s.Percent < 1 || s.Percent > 99 || s.For <= 0 || s.By < 0 || s.Factor != 0 || s.Process != "" || sc.hasOperator(s.Target) {
			return errors.New("starve needs percent, from 1 to 99, and for; it acts on whole machines, and takes no factor, process or operator")
		}
	case (s.Do == DelayStatus || s.Do == Stutter) != (s.By > 0), (s.Do == Slow) != (s.Factor > 0), (s.Do == LosePackets) != (s.Percent > 0),
		(s.By > 0 || s.Factor > 0 || s.Percent > 0) != (s.For > 0):
		return errors.New("stutter or delay-status needs by and for, lose-packets needs percent and for, and slow needs factor and for; no other action takes them")
	}
	return sc.checkName(s.Group)
}

// Check refuses a scenario that could not run as written.
func (sc *Scenario) Check() error {
	if len(sc.Fleet.Clusters) == 0 {
		return fleet.Refuse(fleet.Invalid, "%s: the fleet has no clusters", sc.Name)
	}
	if err := sc.checkCrowds(); err != nil {
		return fleet.Refuse(fleet.Invalid, "%s: %v", sc.Name, err)
	}
	for _, g := range sc.Groups {
		if err := sc.checkGroup(g); err != nil {
			return fleet.Refuse(fleet.Invalid, "%s: %v", sc.Name, err)
		}
	}
	for i, s := range sc.Faults {
		if err := sc.checkStep(s); err != nil {
			return fleet.Refuse(fleet.Invalid, "%s: step %d: %v", sc.Name, i+1, err)
		}
	}
	return nil
}
