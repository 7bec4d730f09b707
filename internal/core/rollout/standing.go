package rollout

import (
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// Standing is what the reports say of one cluster.
type Standing struct {
	Name   fleet.ClusterName
	UID    fleet.ClusterUID
	Labels fleet.Labels
	// Programs are those that its voters run, in order.
	Programs []fleet.Program
	// Whole is set if every voter serves, and nothing is under way. Resting is set if it is paused, or being deleted.
	Whole, Resting bool
	// Offered is set if each voter's machine has a new release, and Behind if any voter runs another than its machine has.
	Offered, Behind bool
	// Stranded is set if a voter runs a new release on a machine that lacks the last.
	Stranded bool
	// Staged is set if any voter's agent knows of a rollout.
	Staged bool
	// Unwell is a member that is being replaced because it ran and was of no use.
	Unwell fleet.VolumeID
	// Waits is the longest that a voter has lately had to wait for its disk, its CPU or an entry.
	Waits time.Duration
}

// StandingOf sums up the sightings of a cluster's voters.
func (r Rollout) StandingOf(c *fleet.Cluster, sight detect.Sight, version fleet.Version, now time.Time) Standing {
	s := Standing{Name: c.Spec.Name, UID: c.UID, Labels: c.Spec.Labels, Whole: c.Settled(), Resting: c.Deleting || c.Pause.Active(now), Offered: true}
	for _, m := range c.Members {
		if m.Role != fleet.Voter {
			continue
		}
		if m.Evict != nil && m.Evict.Unwell {
			s.Unwell = m.Volume
		}
		seen := sight(m.Machine, m.Volume)
		program := seen.Program
		if program == "" && seen.Serving && version == fleet.Version01 {
			program = fleet.ProgramOf(fleet.Version01, "") // its agent is of that release too
		}
		if program != "" {
			s.Programs = append(s.Programs, program)
		}
		s.Whole = s.Whole && seen.Known && seen.Serving
		s.Staged = s.Staged || seen.Installed != ""
		s.Stranded = s.Stranded || seen.Installed != "" && !seen.KeepsLast && program != "" && !r.IsLast(program)
		s.Offered = s.Offered && seen.Installed != "" && !r.IsLast(seen.Installed)
		s.Behind = s.Behind || !c.Deleting && seen.Installed != "" && program != "" && program != seen.Installed
		s.Waits = max(s.Waits, seen.Latency)
	}
	s.Programs = distinct(s.Programs)
	return s
}

// arrived reports whether all of its voters serve on the new release.
func (s Standing) arrived() bool { return s.Whole && s.Offered && !s.Behind }

// Running returns the programs that any of the clusters run, in order.
func Running(clusters []Standing) (all []fleet.Program) {
	for _, s := range clusters {
		all = append(all, s.Programs...)
	}
	return distinct(all)
}

// Stage is how far one cluster has come.
type Stage string

// The stages.
const (
	Held        Stage = "held"      // it stays on the last release
	Returning   Stage = "returning" // it should, and has yet to be restarted on it
	Astray      Stage = "astray"    // it should, and one of its machines lacks that
	ForMachines Stage = "waits for its machines"
	ForHealth   Stage = "waits to be healthy and not paused"
	ForTurn     Stage = "waits for its turn"
	Restarting  Stage = "restarting"
	Watched     Stage = "watched"
	Moved       Stage = "moved"
)

// StageOf says how far a cluster has come.
func (r Rollout) StageOf(s Standing) Stage {
	inWave := slices.ContainsFunc(r.Wave, func(t Trial) bool { return t.Cluster == s.Name })
	onNew := slices.ContainsFunc(s.Programs, func(p fleet.Program) bool { return !r.IsLast(p) })
	switch held := r.Holds(s.Name); {
	case held && !r.Chooses(s.Labels) && s.Stranded:
		return Astray
	case held && !r.Chooses(s.Labels) && onNew:
		return Returning
	case held && !r.Chooses(s.Labels):
		return Held
	case held && (!s.Whole || s.Resting):
		return ForHealth
	case s.Whole && !s.Offered:
		return ForMachines
	case held:
		return ForTurn
	case s.Behind || inWave && !s.arrived():
		return Restarting
	case inWave:
		return Watched
	}
	return Moved
}

// Stages has them all, from the furthest.
var Stages = []Stage{Moved, Watched, Restarting, ForTurn, ForMachines, ForHealth, Returning, Astray, Held}
