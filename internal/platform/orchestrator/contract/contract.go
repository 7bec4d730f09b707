// Package contract tests what recovery needs of every platform. A platform may do more in one call
// than was asked, or never move a volume, but it may not say that a volume is gone unless it is.
package contract

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

const patience, poll = time.Minute, 50 * time.Millisecond

// Platform is one under test, with two machines or more in its first machine's zone.
type Platform struct {
	// One and Other are the scheduler as two operators see it.
	One, Other orchestrator.Scheduler
	Dir        func(fleet.MachineID) orchestrator.MachineDir
	// Silence cuts a machine off with its disks, and returns what undoes that.
	Silence func(fleet.MachineID) (undo func())
	// Own makes a volume's directory say that it holds a member's data.
	Own func(dir string, id fleet.Identity) error
}

type suite struct {
	Platform
	*testing.T
	here, there fleet.MachineID
}

// Run tests a platform.
func Run(t *testing.T, p Platform) {
	machines, err := p.One.Machines(t.Context())
	require.NoError(t, err)
	machines = slices.DeleteFunc(slices.Clone(machines), func(m scheduling.Machine) bool { return m.Zone != machines[0].Zone })
	for name, test := range map[string]func(suite){
		"a placed volume has a directory and an address of its own": suite.places,
		"a late call changes nothing":                               suite.ignoresLateCalls,
		"a deletion spares another cluster's data":                  suite.sparesAnothers,
		"operators that race make one volume":                       suite.makesOne,
		"operators that race put no two members on one machine":     suite.keepsApart,
		"a silent machine's volume is not gone":                     suite.keepsSilentVolumes,
		"a volume is on one machine, with all of its data":          suite.movesWholeOrNot,
		"a watch keeps a copy equal to the listings":                suite.watches,
		"a cluster's endpoint is its own, and stays":                suite.keepsEndpoints,
	} {
		t.Run(name, func(t *testing.T) { test(suite{p, t, machines[0].ID, machines[1].ID}) })
	}
}

func (s suite) read(by orchestrator.Scheduler, id fleet.VolumeID) scheduling.Volume {
	v, err := by.Volume(s.Context(), id)
	require.NoError(s, err)
	return v
}

func (s suite) do(call scheduling.Call) scheduling.Volume {
	v, err := s.One.Do(s.Context(), call, func() {})
	require.NoError(s, err)
	return v
}

// place makes the calls that the planner would, and leaves a file on the volume.
func (s suite) place(id fleet.VolumeID) scheduling.Volume {
	v := s.do(scheduling.Call{Verb: scheduling.Create, Volume: id, Machine: s.here})
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		v = s.read(s.One, id)
		if v.Machine == "" {
			v = s.do(v.Call(scheduling.Attach, s.here))
		}
		if v.Address == (fleet.Address{}) {
			v = s.do(v.Call(scheduling.Start, v.Machine))
		}
		require.Equal(t, scheduling.Available, v.Status)
		require.NotZero(t, v.Address)
	}, patience, poll)
	require.NoError(s, os.WriteFile(s.data(v), nil, 0o600))
	return v
}

func (s suite) data(v scheduling.Volume) string {
	return filepath.Join(s.Dir(v.Machine).Volume(v.ID), "data")
}

func (s suite) places() {
	require.Equal(s, scheduling.Gone, s.read(s.One, "placed.1").Status)
	v, other := s.place("placed.1"), s.place("placed.2")
	require.Equal(s, s.here, v.Machine)
	require.NotEqual(s, v.Address, other.Address)
	var placement orchestrator.Placement
	text, err := os.ReadFile(s.Dir(s.here).Placement(v.ID))
	require.NoError(s, err)
	require.NoError(s, json.Unmarshal(text, &placement))
	stable, err := s.Other.Endpoint(s.Context(), v.ID.Cluster())
	require.NoError(s, err)
	require.Equal(s, orchestrator.Placement{Address: v.Address, Stable: stable}, placement)
	require.Equal(s, v.Address, s.read(s.Other, v.ID).Address)
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		all, err := s.Other.Volumes(s.Context())
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(all, func(listed scheduling.Volume) bool { return listed.Address == v.Address }))
	}, patience, poll)

	gone := s.do(s.read(s.One, v.ID).Call(scheduling.Delete, ""))
	require.Equal(s, scheduling.Gone, gone.Status)
	require.Greater(s, gone.Version, v.Version)
	require.Equal(s, scheduling.Gone, s.read(s.Other, v.ID).Status)
	require.NoFileExists(s, s.data(v))
	require.NoFileExists(s, s.Dir(s.here).Placement(v.ID))
	require.FileExists(s, s.data(other))
}

func (s suite) ignoresLateCalls() {
	before := s.read(s.One, "late.1")
	v := s.place("late.1")
	for _, verb := range []scheduling.Verb{scheduling.Create, scheduling.Detach, scheduling.Delete} {
		after := s.do(before.Call(verb, s.here))
		require.Equal(s, []any{v.Machine, v.Address}, []any{after.Machine, after.Address}, verb)
		require.FileExists(s, s.data(v), verb)
	}
}

func (s suite) sparesAnothers() {
	v := s.place("swapped.1")
	require.NoError(s, s.Own(filepath.Dir(s.data(v)), fleet.Identity{UID: "theirs", Volume: "other.1", Member: fleet.NewMemberID(1, 1)}))
	order := func(owner fleet.ClusterUID) scheduling.Call {
		call := s.read(s.One, v.ID).Call(scheduling.Delete, "")
		call.Owner = owner
		return call
	}
	_, err := s.One.Do(s.Context(), order("ours"), func() {})
	require.ErrorContains(s, err, "holds the data of other.1")
	require.FileExists(s, s.data(v))
	require.Equal(s, scheduling.Gone, s.do(order("theirs")).Status)
	require.NoFileExists(s, s.data(v))
}

func (s suite) makesOne() {
	const id = "raced.1"
	var racers sync.WaitGroup
	for on, by := range map[fleet.MachineID]orchestrator.Scheduler{s.here: s.One, s.there: s.Other} {
		racers.Go(func() {
			v, err := by.Do(s.Context(), scheduling.Call{Verb: scheduling.Create, Volume: id, Machine: on}, func() {})
			if assert.NoError(s, err) && v.Machine == "" {
				_, err = by.Do(s.Context(), v.Call(scheduling.Attach, on), func() {})
				assert.NoError(s, err)
			}
		})
	}
	racers.Wait()
	winner := s.read(s.One, id).Machine
	require.Equal(s, winner, s.read(s.Other, id).Machine)
	require.DirExists(s, s.Dir(winner).Volume(id))
	loser := map[fleet.MachineID]fleet.MachineID{s.here: s.there, s.there: s.here}[winner]
	require.EventuallyWithT(s, func(t *assert.CollectT) { require.NoDirExists(t, s.Dir(loser).Volume(id)) }, patience, poll)
}

func (s suite) keepsApart() {
	ids := []fleet.VolumeID{"apart.1", "apart.2"}
	// A refusal may be an error, or a reply that shows no change.
	put := func(by orchestrator.Scheduler, id fleet.VolumeID, apart ...fleet.VolumeID) {
		v, err := by.Do(s.Context(), scheduling.Call{Verb: scheduling.Create, Volume: id, Machine: s.there, Apart: apart}, func() {})
		if err == nil && v.Machine == "" {
			attach := v.Call(scheduling.Attach, s.there)
			attach.Apart = apart
			_, _ = by.Do(s.Context(), attach, func() {})
		}
	}
	machines := func() []fleet.MachineID {
		return []fleet.MachineID{s.read(s.One, ids[0]).Machine, s.read(s.One, ids[1]).Machine}
	}
	var racers sync.WaitGroup
	racers.Go(func() { put(s.One, ids[0], ids[1]) })
	racers.Go(func() { put(s.Other, ids[1], ids[0]) })
	racers.Wait()
	require.ElementsMatch(s, []fleet.MachineID{s.there, ""}, machines())

	put(s.One, ids[slices.Index(machines(), "")])
	require.Equal(s, []fleet.MachineID{s.there, s.there}, machines(), "a caller that knows may share")
	for _, id := range ids {
		s.do(s.read(s.One, id).Call(scheduling.Delete, ""))
	}
}

func (s suite) keepsSilentVolumes() {
	v := s.place("silent.1")
	await := func(want scheduling.Status) {
		require.EventuallyWithT(s, func(t *assert.CollectT) {
			now := s.read(s.One, v.ID)
			require.NotEqual(s, scheduling.Gone, now.Status)
			require.Equal(t, want, now.Status)
			require.Greater(s, now.Version, v.Version)
			v = now
		}, patience, poll)
	}
	undo := s.Silence(s.here)
	await(scheduling.Unreachable)
	for _, verb := range []scheduling.Verb{scheduling.Detach, scheduling.Delete} {
		after := s.do(v.Call(verb, s.here))
		require.Equal(s, []any{scheduling.Unreachable, s.here}, []any{after.Status, after.Machine}, verb)
	}
	undo()
	await(scheduling.Available)
	require.FileExists(s, s.data(v))
}

func (s suite) movesWholeOrNot() {
	was := s.place("moved.1")
	v, err := orchestrator.Move(s.Context(), s.One, was, s.there)
	require.NoError(s, err)
	require.FileExists(s, s.data(v))
	if v.Machine != was.Machine {
		require.NoFileExists(s, s.data(was))
		require.NoFileExists(s, s.Dir(was.Machine).Placement(v.ID))
	}
}

func (s suite) watches() {
	var followed orchestrator.Copy
	listings := 0
	follow := func(id fleet.VolumeID, want scheduling.Status) {
		require.EventuallyWithT(s, func(t *assert.CollectT) {
			_, err := followed.Update(s.Context(), s.Other, func() { listings++ })
			require.NoError(t, err)
			volumes, err := s.Other.Volumes(s.Context())
			require.NoError(t, err)
			require.ElementsMatch(t, volumes, followed.Volumes())
			machines, err := s.Other.Machines(s.Context())
			require.NoError(t, err)
			require.Equal(t, machines, followed.Machines)
			status := scheduling.Gone
			if i := slices.IndexFunc(volumes, func(v scheduling.Volume) bool { return v.ID == id }); i >= 0 {
				status = volumes[i].Status
			}
			require.Equal(t, want, status)
		}, patience, poll)
	}
	follow("watched.1", scheduling.Gone)
	v := s.place("watched.1")
	follow(v.ID, scheduling.Available)
	undo := s.Silence(s.here)
	follow(v.ID, scheduling.Unreachable)
	undo()
	follow(v.ID, scheduling.Available)
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		require.Equal(t, scheduling.Gone, s.do(s.read(s.One, v.ID).Call(scheduling.Delete, "")).Status)
	}, patience, poll)
	follow(v.ID, scheduling.Gone)
	require.Equal(s, 1, listings)
}

func (s suite) keepsEndpoints() {
	ask := func(by orchestrator.Scheduler, cluster fleet.ClusterName) string {
		endpoint, err := by.Endpoint(s.Context(), cluster)
		require.NoError(s, err)
		return endpoint
	}
	first, second := ask(s.One, "first"), ask(s.Other, "second")
	require.NotEqual(s, first, second)
	require.Equal(s, []string{first, second}, []string{ask(s.Other, "first"), ask(s.One, "second")})
}
