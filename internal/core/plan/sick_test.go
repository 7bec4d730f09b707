package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

func (s *scene) judge(health detect.Health, machines ...int) {
	for _, n := range machines {
		s.machine(n, func(m *Machine) { m.Health = health })
	}
	s.Remainder = RemainderOf(s.Machines)
}

// mostlyInOneZone has c.1 and c.2 in one zone, c.3 and m4 in another, and c.2's mirror on m5 in a third.
func mostlyInOneZone() *scene {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.settleMirrors()
	return s
}

func TestFollowersTakeTheLeadOutOfASickPlaceWithNoWordFromThere(t *testing.T) {
	s := healthy(3)
	s.judge(detect.Sick, 1)
	require.Equal(t, []string{"hand-over c.2 on m2", "hand-over c.3 on m3"}, s.next())
	require.Equal(t, s.member(1).ID, s.step("hand-over").HandOver.Ignore)
	s.elect(2, 2)
	require.Empty(t, s.next())
}

func TestALeaderInAFailingZoneHandsOverToAnotherZone(t *testing.T) {
	s := mostlyInOneZone()
	s.judge(detect.Failing, 1, 2)
	require.Equal(t, []fleet.MemberID{s.member(3).ID}, s.heirs())
	require.Equal(t, vol(1), s.step("hand-over").Volume)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestAMajorityInASickZoneIsRecoveredHotFromOutside(t *testing.T) {
	s := mostlyInOneZone()
	s.judge(detect.Sick, 1, 2)
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase, "though it has a quorum")
	for _, step := range s.last.Steps {
		require.False(t, s.sick(step.Machine), step)
	}
	s.freeze(3, 11)
	s.sealMirror(s.Cluster.Mirrors[0], logTo(14), s.membership())
	s.next()
	require.Equal(t, []any{vol(3), true, entry(14)}, []any{s.Cluster.Origin.Source, s.Cluster.Origin.Hot, s.Cluster.Origin.Log.Last})
}

func TestASickZoneTestifiesIfTheEvidenceOutsideFails(t *testing.T) {
	for name, fail := range map[string]func(*scene){
		"the keeper dies":         func(s *scene) { s.machine(5, func(m *Machine) { m.Silent = true }) },
		"the keeper says nothing": func(s *scene) { s.next(); s.Now = s.Now.Add(detect.Grace) },
	} {
		s := mostlyInOneZone()
		s.judge(detect.Sick, 1, 2)
		s.next()
		s.freeze(3, 11)
		fail(s)
		s.judge(detect.Sick)
		s.next()
		require.Equal(t, vol(1), s.last.Steps[0].Volume, name)
		s.freeze(1, 14)
		s.next()
		require.Equal(t, entry(14), s.Cluster.Origin.Log.Last, name)
	}
}

func TestWithNoMirrorToStandInASickZoneGivesTheTailAndNotTheSource(t *testing.T) {
	for name, spoil := range map[string]func(*scene){
		"it has no mirror":            func(s *scene) { s.Cluster.Mirrors, s.Policy.Mirror = nil, fleet.MirrorNone },
		"it has just lost its mirror": func(s *scene) { s.Cluster.Mirrors = nil },
	} {
		s := mostlyInOneZone()
		spoil(s)
		s.judge(detect.Sick, 1, 2)
		s.next()
		for _, step := range s.last.Steps[:3] {
			require.Equal(t, step.Volume == vol(3), step.Testify.Freeze, name)
		}
		s.testify(1, 14, 1)
		s.freeze(3, 11)
		s.next()
		require.Equal(t, []any{vol(3), true, entry(14)}, []any{s.Cluster.Origin.Source, s.Cluster.Origin.Hot, s.Cluster.Origin.Log.Last}, name)
	}
}

func TestAClusterThatNeedsASickZoneGoesOnThere(t *testing.T) {
	for name, spoil := range map[string]func(*scene){
		"its voter outside is far behind": func(s *scene) {
			s.Cluster.Mirrors = nil
			s.see(1, func(v *Seen) { v.Member.Commit += reachBack + 1 })
		},
		"its voter outside does not run": func(s *scene) { s.see(3, func(v *Seen) { v.Member, v.Agent.Running = nil, false }) },
	} {
		s := mostlyInOneZone()
		spoil(s)
		s.judge(detect.Sick, 1, 2)
		s.after(time.Minute)
		require.Equal(t, fleet.Open, s.Cluster.Phase, name)
		require.Nil(t, s.Cluster.Blocked, name)
		for _, step := range s.last.Steps {
			require.Empty(t, step.Schedule, name)
		}
	}
}

func TestAReportThatIsOutOfDateCostsNoQuorumThatRestsOnASickPlace(t *testing.T) {
	s := healthy(3)
	s.judge(detect.Sick, 1)
	s.see(2, func(v *Seen) {
		v.Member, v.Vouched, v.Agent.Running, v.Agent.Fault = nil, true, false, fleet.Refuse(fleet.Empty, "it has just been wiped")
	})
	s.next()
	require.Equal(t, Repair, s.last.Verdict)
}

func TestAMemberInASickPlaceIsReplacedSinceItsVolumeCantBeTaken(t *testing.T) {
	s := healthy(3)
	s.judge(detect.Sick, 3)
	require.Empty(t, s.after(silentGrace))
	s.after(replaceGrace)
	s.next()
	require.Equal(t, vol(4), s.step("create").Volume)
}

func TestAMirrorLeavesAPlaceThatIsNotWell(t *testing.T) {
	for health, old := range map[detect.Health]fleet.MirrorState{detect.Sick: fleet.Released, detect.Failing: fleet.InForce} {
		s := mostlyInOneZone()
		s.judge(health, 5)
		s.next()
		require.Equal(t, old, s.Cluster.Mirrors[0].State, "only one that holds writes up goes before its successor is in force")
		require.Equal(t, machineID(4), s.Cluster.Mirrors[1].Keeper)
		require.Empty(t, s.Cluster.Setbacks)
	}
}

func TestAFailingZoneGetsAMemberOnlyIfNoOtherHasRoom(t *testing.T) {
	for _, failing := range []int{4, 5} {
		for full, want := range map[bool]int{false: 9 - failing, true: failing} {
			s := healthy(3)
			s.judge(detect.Failing, failing)
			if full {
				s.machine(9-failing, func(m *Machine) { m.Volumes = m.Capacity })
			}
			s.member(3).Evict = &fleet.Eviction{To: string(s.Machines[machineID(failing)].Zone)}
			s.after(0)
			require.Equal(t, machineID(want), s.step("create").Machine)
		}
	}
}

func TestAVolumeThatIsTiedToAFailingZoneIsReplacedAndNotMoved(t *testing.T) {
	s := laidOut(3, 1, 2, 0, 0, 1)
	s.Policy.Mirror = fleet.MirrorNone
	s.see(3, func(v *Seen) { v.Where.Zone = s.Machines[machineID(3)].Zone })
	s.kill(3)
	s.judge(detect.Failing, 3, 4)
	s.after(detect.Timeout)
	require.Equal(t, []string{"create c.4 on m5"}, s.after(silentGrace))
}

// Each of its saves is slow and none stalls, so the voters outside may never prove a quorum while it stays.
func TestAMirrorInASickPlaceIsReleasedWithNoQuorum(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 0)
	s.Cluster.Spec.Mirror = fleet.MirrorAll
	require.Contains(t, s.settleMirrors(), "c.2 in-force on m5")
	s.judge(detect.Sick, 1, 5)
	s.loseQuorum()
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	for _, mirror := range s.Cluster.InForce(1) {
		require.False(t, mirror.Of.Volume != vol(1) && s.sick(mirror.Keeper), mirror)
	}
}
