package reconcile

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

// rig drives a reconciler by hand, and is its view. The cluster has a voter that serves on each of the machines a, b and c.
type rig struct {
	load Load
	*testing.T
	r         *Reconciler
	now       time.Time
	record    *Record
	sightings map[fleet.MachineID]*detect.Sighting
	// decision is the planner's, whatever it is shown.
	decision plan.Decision
	// effects are those that the test has yet to take.
	effects []Effect
}

func newRig(t *testing.T) *rig {
	c := fleet.Cluster{UID: "u", State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Open}}
	g := &rig{T: t, now: time.Unix(1e9, 0), sightings: map[fleet.MachineID]*detect.Sighting{}}
	for i, on := range []fleet.MachineID{"a", "b", "c"} {
		m := fleet.Member{Volume: fleet.NewVolumeID("x", uint32(i)), ID: fleet.NewMemberID(1, uint32(i)), Role: fleet.Voter, Machine: on, Address: fleet.Address{Control: string(on)}}
		c.Members = append(c.Members, m)
		g.sightings[on] = &detect.Sighting{Known: true, VolumeHint: message.VolumeHint{Volume: m.Volume, UID: c.UID, Member: m.ID, Running: true, Serving: true}}
	}
	g.record = &Record{c, 1}
	g.r = New(g, func(plan.Observation, plan.Memory) plan.Decision { return g.decision })
	return g
}

func (g *rig) step(e Event) { g.effects = append(g.effects, g.r.Step(g.now, e)...) }

func (g *rig) sleep(d time.Duration) {
	end := g.now.Add(d)
	for due, wanted := g.r.Due(); wanted && !due.After(end); due, wanted = g.r.Due() {
		g.now = due
		g.step(Tick{})
	}
	g.now = end
}

// take removes the effects of one type, and returns them.
func take[E any](g *rig) (taken []E) {
	g.effects = slices.DeleteFunc(g.effects, func(effect Effect) bool {
		e, is := effect.(E)
		if is {
			taken = append(taken, e)
		}
		return is
	})
	return taken
}

func one[E any](g *rig) E {
	g.Helper()
	taken := take[E](g)
	require.Len(g, taken, 1)
	return taken[0]
}

// beginLook gives a look its turn, and the ledger's answers.
func (g *rig) beginLook() {
	g.Helper()
	g.step(one[AwaitTurn](g).Answer(None{}, nil))
	if !g.r.look.unread {
		g.step(one[ReadRecord](g).Answer(g.record, nil))
	}
	for _, e := range take[ReadFloors](g) {
		g.step(e.Answer(nil, nil))
		g.step(one[AskOperators](g).Answer(None{}, nil))
	}
}

// pass sees a look through, in which no member runs, to a decision with these steps.
func (g *rig) pass(steps ...plan.Step) {
	g.Helper()
	g.decision = plan.Decision{Steps: steps}
	if !g.r.reconciles {
		g.step(Start{})
		g.sleep(routineDelay)
	}
	g.step(News{})
	g.beginLook()
	for _, e := range take[AskAgent](g) {
		g.step(e.Answer(AgentWord{Volume: &message.VolumeState{}}, nil))
	}
	require.True(g, one[Passed](g).Acted)
}

func (g *rig) lose(state detect.State, machines ...fleet.MachineID) {
	for _, id := range machines {
		g.sightings[id].State, g.sightings[id].Known = state, false
	}
}

func (g *rig) Cached() *Record                         { return g.record }
func (g *rig) Paused(c *fleet.Cluster) bool            { return c.Pause != nil }
func (g *rig) Owns(*fleet.Cluster) bool                { return true }
func (g *rig) Lives(fleet.ClusterUID) bool             { return true }
func (g *rig) Load() Load                              { return g.load }
func (g *rig) Chores(*fleet.Cluster) plan.Chores       { return plan.Chores{} }
func (g *rig) Floors(fleet.ClusterUID) fleet.Floors    { return fleet.Floors{} }
func (g *rig) Surround(*plan.Observation)              {}
func (g *rig) MirrorsDue(*fleet.Cluster) bool          { return false }
func (g *rig) Archiving(*fleet.Cluster) plan.Archiving { return plan.Archiving{} }

func (g *rig) AwaitsBase(*fleet.Cluster) bool { return false }
func (g *rig) Listed() (time.Duration, bool)  { return 0, false }
func (g *rig) Patience() time.Duration        { return time.Second }

func (g *rig) TimeFor(fleet.MachineID) (limit, forAgent time.Duration) {
	return time.Second, detect.AgentFirst
}

func (g *rig) Volume(v fleet.VolumeID) scheduling.Volume {
	m := g.record.Member(v)
	if m == nil { // a retired one
		return scheduling.Volume{ID: v, Machine: "a", Status: scheduling.Available}
	}
	return scheduling.Volume{ID: v, Machine: m.Machine, Address: m.Address}
}

func (g *rig) Machine(id fleet.MachineID) plan.Machine {
	return plan.Machine{Machine: scheduling.Machine{ID: id}, Silent: g.Sighting(id, "").State == detect.Silent}
}

func (g *rig) Sighting(id fleet.MachineID, _ fleet.VolumeID) detect.Sighting {
	if s := g.sightings[id]; s != nil {
		return *s
	}
	return detect.Sighting{}
}
