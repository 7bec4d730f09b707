package drill

import (
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"requorum/internal/lab/sim"
	"requorum/internal/wire/fleetfile"
)

const (
	maxTime   = 24 * time.Hour
	maxData   = 64 << 30
	maxWrites = 1_000_000
)

var signals = map[string]syscall.Signal{"kill": syscall.SIGKILL, "term": syscall.SIGTERM, "stop": syscall.SIGSTOP, "cont": syscall.SIGCONT}

type (
	value  = fleetfile.Value
	fields = fleetfile.Fields
)

// Load reads the scenario file at path.
func Load(path string) (*Scenario, error) {
	text, err := fleetfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse reads a scenario file. A wrong one is refused with fleet.Invalid, the line and the cause.
func Parse(name string, text []byte) (*Scenario, error) {
	sc := &Scenario{Name: strings.TrimSuffix(filepath.Base(name), filepath.Ext(name))}
	if err := fleetfile.Decode(name, text, sc.read); err != nil {
		return nil, err
	}
	return sc, nil
}

func duration(into *time.Duration) func(value) {
	return func(v value) { *into = v.Duration(0, maxTime) }
}

func word[T ~string](into *T, choices ...T) func(value) {
	return func(v value) {
		if len(choices) == 0 {
			*into = T(v.Word())
			return
		}
		words := make([]string, len(choices))
		for i, c := range choices {
			words[i] = string(c)
		}
		*into = T(v.OneOf(words...))
	}
}

func (sc *Scenario) read(root value) {
	var groups, steps []value
	var crowds *value
	root.Mapping(fields{
		"name":  func(v value) { sc.Name = v.Text() },
		"fleet": func(v value) { sc.Fleet, sc.FleetText = *v.Fleet(), v.Source() },
		"traffic": func(v value) {
			v.Mapping(fields{
				"writesPerSecond": func(v value) { sc.Writes = v.Number(0, maxWrites) },
				"crowds": func(v value) {
					crowds = &v
					v.List(func(v value) { sc.Crowds = append(sc.Crowds, readCrowd(v)) })
				},
				"spyEvery": func(v value) { sc.SpyEvery = v.Duration(10*time.Millisecond, maxTime) },
			})
		},
		"compactEvery":  func(v value) { sc.CompactEvery = v.Duration(time.Second, maxTime) },
		"machineMemory": func(v value) { sc.Memory = readMemory(v) },
		"groups": func(v value) {
			v.List(func(v value) { groups, sc.Groups = append(groups, v), append(sc.Groups, readGroup(v)) })
		},
		"faults": func(v value) {
			v.List(func(v value) { steps, sc.Faults = append(steps, v), append(sc.Faults, readStep(v)) })
		},
		"steady": duration(&sc.Steady), "grace": duration(&sc.Grace), "linger": duration(&sc.Linger),
		"agentFlags":    func(v value) { v.List(func(v value) { sc.AgentFlags = append(sc.AgentFlags, v.Text()) }) },
		"operatorFlags": func(v value) { v.List(func(v value) { sc.OperatorFlags = append(sc.OperatorFlags, v.Text()) }) },
	})
	if len(sc.Fleet.Clusters) == 0 {
		root.Fail("a scenario needs a fleet with clusters")
	}
	if err := sc.checkCrowds(); err != nil {
		crowds.Fail("%v", err)
	}
	for i, v := range groups {
		if err := sc.checkGroup(sc.Groups[i]); err != nil {
			v.Fail("%v", err)
		}
	}
	for i, v := range steps {
		if err := sc.checkStep(sc.Faults[i]); err != nil {
			v.Fail("%v", err)
		}
	}
}

func readGroup(v value) (g Group) {
	v.Mapping(fields{
		"name":       word(&g.Name),
		"data":       func(v value) { g.Data = v.Size(0, maxData) },
		"aged":       func(v value) { g.Aged = v.Boolean() },
		"outcome":    word(&g.Outcome, Serves, Degraded, Blocked, Overridden, Either),
		"generation": word(&g.Generation, SameGeneration, NewGeneration, AnyGeneration),
	})
	return g
}

func readStep(v value) (s Step) {
	v.Mapping(fields{
		"at": duration(&s.At), "when": word(&s.When, phases...), "after": duration(&s.After),
		"do": word(&s.Do, Kill, Pause, Revive, Resume, DelayStatus, Slow, LosePackets, Signal, Stutter, Starve,
			Wipe, Delete, Save, Rollback, Copy, Swap, Corrupt, AwaitBlocked, AwaitWhole, Override, Rebalance, WhatIf),
		"target": word(&s.Target), "group": word(&s.Group), "members": word(&s.Members),
		"count":   func(v value) { s.Count = v.Integer(1, 5) },
		"volumes": word(&s.Volumes, sim.Keep, sim.Lose, sim.Unreachable),
		"by":      duration(&s.By), "for": duration(&s.For),
		"percent": func(v value) { s.Percent = v.Integer(1, 100) },
		"factor":  func(v value) { s.Factor = v.Number(1, 1000) },
		"signal": func(v value) {
			s.Signal = signals[strings.TrimPrefix(v.Word(), "sig")]
			if s.Signal == 0 {
				v.Fail("signal must be KILL, TERM, STOP or CONT, not %.60q", v.Text())
			}
		},
		"process":          word(&s.Process, MemberProcess, AgentProcess, OperatorProcess),
		"damage":           word(&s.Damage, damages...),
		"live":             func(v value) { s.Live = v.Boolean() },
		"confirmedStopped": func(v value) { s.ConfirmedStopped = v.Boolean() },
	})
	return s
}
