// Package rollout decides which clusters move to a new release next, and when that must stop.
//
// A rollout restarts nobody itself. It only tells the agents which clusters stay on the last release (fleet.Staging).
// An agent then reports each member that runs the wrong one of its two programs as outdated, and the planner restarts
// those as in any upgrade.
package rollout

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// Each wave is watched for DefaultWatch, unless a person chooses a time within the bounds.
const DefaultWatch, LeastWatch, MostWatch = time.Minute, 5 * time.Second, 24 * time.Hour

// mostChoices bounds the record.
const mostChoices = 100

// State is a rollout's condition in one word.
type State string

// The states. With none, no rollout is under way.
const (
	None    State = ""
	Moving  State = "moving"
	Paused  State = "paused"  // by a person
	Stopped State = "stopped" // by itself
	Undone  State = "undone"
)

// Rollout is the ledger's record of one. Its slices are replaced, never changed.
type Rollout struct {
	fleet.Staging
	State State `json:"state,omitzero"`
	// Why says what paused or stopped it.
	Why string `json:"why,omitzero"`
	// Chosen has the selectors of each start. A cluster is chosen if it matches all of any one, so an empty one chooses every cluster.
	Chosen [][]string    `json:"chosen,omitzero"`
	Watch  time.Duration `json:"watch,omitzero"`
	// Wave has the clusters that moved last, until they have been watched.
	Wave []Trial `json:"wave,omitzero"`
	// Attempt rises when a person has dealt with the failures so far, which then hold up no restart.
	Attempt int `json:"attempt,omitzero"`
}

// Trial is a cluster that is watched, and how it did just before it moved.
type Trial struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Before  Figures           `json:"before"`
}

// Halted reports whether no member may be restarted for a release.
func (r Rollout) Halted() bool { return r.State == Paused || r.State == Stopped }

// Chooses reports whether a cluster with these labels is to move.
func (r Rollout) Chooses(labels fleet.Labels) bool {
	return slices.ContainsFunc(r.Chosen, labels.Match)
}

func (r Rollout) choosesAll() bool {
	return slices.ContainsFunc(r.Chosen, func(selectors []string) bool { return len(selectors) == 0 })
}

// Choice is a person's order to begin a rollout, or to widen it.
type Choice struct {
	// Selectors are empty for every cluster.
	Selectors []string
	// Watch and From are zero for the defaults.
	Watch time.Duration
	From  []fleet.Program
}

// Start carries out a choice. running has the programs that the fleet's members run, in order.
func (r *Rollout) Start(c Choice, running []fleet.Program) error {
	if err := fleet.CheckSelectors(c.Selectors); err != nil {
		return err
	}
	switch {
	case c.Watch != 0 && (c.Watch < LeastWatch || c.Watch > MostWatch):
		return fleet.Refuse(fleet.Invalid, "a wave is watched for %s to %s, not %s", LeastWatch, MostWatch, c.Watch)
	case len(c.Selectors) > fleet.MaxLabels:
		return fleet.Refuse(fleet.Invalid, "a cluster has at most %d labels, so none can match %d", fleet.MaxLabels, len(c.Selectors))
	case r.Halted():
		return fleet.Refuse(fleet.Mismatch, "the rollout is %s: first run `requorum rollout resume` or `requorum rollout undo`", r.State)
	case r.Everyone:
		return fleet.Refuse(fleet.Mismatch, "the last rollout has moved every cluster: end it with `requorum upgrade finish` before you start another")
	case r.Active() && len(c.From) > 0 && !slices.Equal(distinct(c.From), r.From):
		return fleet.Refuse(fleet.Mismatch, "the rollout that is under way comes from %s", Names(r.From))
	case len(r.Chosen) >= mostChoices && len(c.Selectors) > 0:
		return fleet.Refuse(fleet.Invalid, "a rollout takes at most %d choices: go on with all clusters", mostChoices)
	case !r.Active():
		from, err := lastRelease(c.From, running)
		if err != nil {
			return err
		}
		r.From = from
	}
	if !slices.ContainsFunc(r.Chosen, func(had []string) bool { return slices.Equal(had, c.Selectors) }) {
		r.Chosen = append(slices.Clone(r.Chosen), c.Selectors)
	}
	r.State, r.Watch = Moving, cmp.Or(c.Watch, r.Watch, DefaultWatch)
	return nil
}

// lastRelease never guesses which of two builds of one release is the older.
func lastRelease(named, running []fleet.Program) ([]fleet.Program, error) {
	if len(running) == 0 {
		return nil, fleet.Refuse(fleet.Mismatch, "no member serves, so there is no release to come from")
	}
	for _, p := range named {
		if !slices.Contains(running, p) {
			return nil, fleet.Refuse(fleet.Invalid, "no member runs %.40q: they run %s", p, Names(running))
		}
	}
	if len(named) > 0 {
		return distinct(named), nil
	}
	oldest := slices.MinFunc(running, func(a, b fleet.Program) int { return cmp.Compare(a.Release(), b.Release()) }).Release()
	from := slices.DeleteFunc(slices.Clone(running), func(p fleet.Program) bool { return p.Release() != oldest })
	if len(from) > 1 {
		return nil, fleet.Refuse(fleet.Mismatch, "the members run %s: say with --from which of them the clusters are to stay on", Names(running))
	}
	return from, nil
}

func distinct(programs []fleet.Program) []fleet.Program {
	return slices.Compact(slices.Sorted(slices.Values(programs)))
}

// Names lists programs for people.
func Names(programs []fleet.Program) string {
	names := make([]string, len(programs))
	for i, p := range programs {
		names[i] = string(p)
	}
	return strings.Join(names, ",")
}

var errNone = fleet.Refuse(fleet.Mismatch, "no rollout is under way")

// Pause leaves every member on the program that it runs.
func (r *Rollout) Pause(by string) error {
	switch r.State {
	case None:
		return errNone
	case Undone:
		return fleet.Refuse(fleet.Mismatch, "the rollout has been undone, so there is nothing to pause")
	case Moving:
		r.State, r.Why = Paused, by+" paused it"
	}
	return nil
}

// Resume goes on after a pause or a stop. What caused the stop is accepted.
func (r *Rollout) Resume() error {
	switch r.State {
	case None:
		return errNone
	case Undone:
		return fleet.Refuse(fleet.Mismatch, "the rollout has been undone: choose clusters again with `requorum rollout start`")
	case Stopped:
		r.Attempt++
	}
	r.State, r.Why = Moving, ""
	return nil
}

// Undo takes every cluster back to the last release, and keeps it there.
func (r *Rollout) Undo(version fleet.Version) error {
	if !r.Active() || slices.ContainsFunc(r.From, func(p fleet.Program) bool { return p.Release() < version }) {
		return fleet.Refuse(fleet.Mismatch, "there is no rollout to undo: none was started, or `upgrade finish` or `rollout end` has ended the way back")
	}
	if r.State != Undone {
		*r = Rollout{Staging: fleet.Staging{From: r.From}, State: Undone, Watch: r.Watch, Attempt: r.Attempt + 1}
	}
	return nil
}

// End forgets the rollout, so that machines drop the last release. It is refused if that would move any member.
func (r *Rollout) End(clusters []Standing) error {
	if !r.Active() {
		return nil
	}
	if i := slices.IndexFunc(clusters, func(s Standing) bool { return s.Behind }); i >= 0 {
		return fleet.Refuse(fleet.Mismatch, "the rollout can't end while %s runs another release than its machines have: "+
			"move every cluster with `requorum rollout start --all`, or undo the rollout and put the last program back on the machines", clusters[i].Name)
	}
	*r = Rollout{Attempt: r.Attempt + 1}
	return nil
}

// Restated returns the rollout that a rebuilt ledger has lost, from the agents' copies. Those lack the choices, so it waits for a person.
func Restated(copies []fleet.StagingCopy) Rollout {
	if len(copies) == 0 {
		return Rollout{}
	}
	newest := slices.MaxFunc(copies, func(a, b fleet.StagingCopy) int { return cmp.Compare(a.Revision, b.Revision) })
	if !newest.Active() {
		return Rollout{}
	}
	return Rollout{Staging: newest.Staging, State: Paused, Watch: DefaultWatch, Why: "the ledger was rebuilt, and has forgotten which other clusters were chosen"}
}
