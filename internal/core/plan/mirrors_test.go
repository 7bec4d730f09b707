package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// laidOut is a healthy cluster whose machines, the two spare ones too, are in the numbered zones.
func laidOut(size int, zones ...int) *scene {
	s := healthy(size)
	s.Policy.Mirror = fleet.MirrorExposed
	for i, zone := range zones {
		s.machine(i+1, func(m *Machine) { m.Zone, m.Agent = fleet.Zone(fmt.Sprint("z", zone)), fmt.Sprint("agent", i+1) })
	}
	return s
}

// obey plans once, and has every agent and member take the notes and align at once, and every keeper delete what it is told to.
func (s *scene) obey() []string {
	steps := s.next()
	for _, step := range s.last.Steps {
		if step.DeleteMirror != "" {
			s.keeperSays(fleet.MirrorTestimony{ID: step.DeleteMirror, Fault: fleet.Refuse(fleet.Empty, "it was deleted")})
		}
		if step.NoteMirrors != nil {
			seen := s.Volumes[step.Volume]
			seen.Agent.Mirrors, seen.Member.Mirrors = seen.Agent.Mirrors.Merge(step.NoteMirrors.Notes), nil
			for _, link := range seen.Agent.Mirrors.Waits {
				seen.Member.Mirrors = append(seen.Member.Mirrors, message.MirrorStatus{ID: link.ID, Aligned: true})
			}
		}
	}
	return steps
}

// settleMirrors returns each mirror on record once nothing more changes.
func (s *scene) settleMirrors() (all []string) {
	for range 6 {
		s.obey()
	}
	for _, m := range s.Cluster.Mirrors {
		all = append(all, fmt.Sprintf("%s %s on %s", m.Of.Volume.Short(), m.State, m.Keeper))
	}
	return all
}

func TestOnlyAnExposedClusterIsMirroredAndNotAtItsLeader(t *testing.T) {
	spread := laidOut(3, 0, 1, 2, 0, 1)
	require.Empty(t, spread.settleMirrors())
	require.False(t, MirrorsDue(spread.Observation))

	s := laidOut(3, 0, 0, 1, 1, 2)
	s.obey()
	require.Equal(t, fleet.Attaching, s.Cluster.Mirrors[0].State, "it is on record before its member hears of it")
	require.True(t, MirrorsDue(s.Observation))
	require.Equal(t, []string{"c.2 in-force on m5"}, s.settleMirrors())
	require.False(t, MirrorsDue(s.Observation))

	s.Cluster.Spec.Mirror = fleet.MirrorNone
	require.True(t, MirrorsDue(s.Observation))
	require.Empty(t, s.settleMirrors())
}

func TestADeadKeepersMirrorIsReleasedWithNoQuorum(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 1)
	s.settleMirrors()
	dead := s.Volumes[vol(2)].Member.Mirrors[0]
	s.kill(3)
	for n := 4; n <= 5; n++ {
		s.machine(n, func(m *Machine) { m.Silent = true })
	}
	s.loseQuorum()
	require.Contains(t, s.obey(), "note the mirrors of c.2 on m2")
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	for _, mirror := range s.Volumes[vol(2)].Member.Mirrors {
		require.NotEqual(t, dead.ID, mirror.ID)
		require.False(t, s.Machines[s.Cluster.Mirror(mirror.ID).Keeper].Silent)
	}
}

func TestTheMirrorOfAMemberOutOfReachIsNeverReleased(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.settleMirrors()
	s.strand(1, 2)
	s.machine(5, func(m *Machine) { m.Silent = true })
	s.Cluster.Spec.Mirror = fleet.MirrorNone
	s.after(time.Hour)
	require.Equal(t, []string{"c.2 in-force on m5"}, s.settleMirrors())
}

func TestALoneVotersMirrorIsReplacedBeforeItIsReleased(t *testing.T) {
	s := laidOut(1, 0, 1, 1)
	s.Cluster.Spec.Mirror = fleet.MirrorNone
	s.machine(3, func(m *Machine) { m.Silent = true })
	require.Len(t, s.settleMirrors(), 1)
	old := s.Cluster.Mirrors[0]
	for n := 2; n <= 3; n++ {
		s.machine(n, func(m *Machine) { m.Silent = true })
	}
	s.loseQuorum()
	s.settleMirrors()
	require.Equal(t, []fleet.Mirror{old}, s.Cluster.Mirrors, "no other keeper answers")

	s.machine(3, func(m *Machine) { m.Silent = false })
	s.obey()
	require.Equal(t, fleet.InForce, s.Cluster.Mirror(old.ID).State)
	require.Equal(t, []string{"c.1 in-force on m3"}, s.settleMirrors())
}

func TestALoneVoterThatAnswersFromASilentMachineKeepsItsMirror(t *testing.T) {
	s := laidOut(1, 0, 1, 1)
	before := s.settleMirrors()
	require.Len(t, before, 2)
	s.machine(1, func(m *Machine) { m.Silent = true })
	require.Equal(t, before, s.settleMirrors())
}

func TestNoMirrorIsPutWhereAMemberIsAboutToJoin(t *testing.T) {
	for nonce := range 20 {
		s := laidOut(1, 0, 1, 1)
		s.Nonce, s.Cluster.Spec.Members = fmt.Sprint("n", nonce), 2
		s.add(fleet.Joining)
		s.next()
		require.Equal(t, machineID(3), s.Cluster.Mirrors[0].Keeper)
	}
}

func TestALearnerIsMirroredBeforeItBecomesTheSecondVoter(t *testing.T) {
	s := laidOut(1, 0, 1, 2)
	s.Cluster.Spec.Mirror, s.Cluster.Spec.Members = fleet.MirrorNone, 2
	s.add(fleet.Learner)
	s.after(2 * attachGrace)
	require.Nil(t, s.Cluster.Proposal)
	require.Len(t, s.settleMirrors(), 3)
	require.Equal(t, fleet.Promote, s.Cluster.Proposal.Kind)
}

func TestAMirrorStaysUntilEveryFloorHasTheLastChange(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.settleMirrors()
	s.Cluster.Spec.Mirror, s.Cluster.VotersChanged = fleet.MirrorNone, 10
	for n := 1; n <= 3; n++ {
		require.Len(t, s.settleMirrors(), 1)
		s.Floors[s.Cluster.Identity(*s.member(n)).FloorKey()] = fleet.Floor{Commit: entry(10)}
	}
	require.Empty(t, s.settleMirrors())
}

func TestNoKeeperSharesTheLedgersFateForAClusterThatIsElsewhere(t *testing.T) {
	s := laidOut(3, 1, 1, 0, 0, 0)
	s.Policy.LedgerZone = "z0"
	require.Empty(t, s.settleMirrors())
}

func TestANoteThatTheRecordLacksIsReleasedThroughTheLedger(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 0, 1)
	s.Volumes[vol(2)].Agent.Mirrors.Waits = []fleet.MirrorLink{{ID: "stray", Keeper: "m4"}}
	s.obey()
	require.Equal(t, fleet.Released, s.last.Record.Mirror("stray").State)
	require.Empty(t, s.settleMirrors())
	require.Empty(t, s.Volumes[vol(2)].Agent.Mirrors.Waits)
}

// onTwoVoters is a generation that may not open alone, and has its second voter.
func onTwoVoters() *scene {
	s := laidOut(2, 0, 1, 2, 2)
	s.Cluster.Opened, s.Cluster.Phase, s.Cluster.Origin = 0, fleet.Opening, fleet.Origin{Source: vol(1), Backup: &fleet.Backup{}}
	return s
}

func TestTwoVotersOpenOnceBothAreMirrored(t *testing.T) {
	s := onTwoVoters()
	for range 6 {
		if s.obey(); s.Cluster.Phase == fleet.Open {
			break
		}
	}
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	require.Len(t, s.Cluster.InForce(1), 2)
}

func TestTwoVotersOpenWhereNoMirrorCanBeHad(t *testing.T) {
	s := onTwoVoters()
	s.Cluster.Spec.Mirror = fleet.MirrorNone
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase, "none is wanted")

	s = onTwoVoters()
	for n := 3; n <= 4; n++ {
		delete(s.Machines, machineID(n))
	}
	s.after(attachGrace)
	require.Equal(t, fleet.Open, s.Cluster.Phase, "no keeper aligns")

	s = onTwoVoters()
	s.next()
	s.loseQuorum()
	s.after(attachGrace)
	s.Volumes[vol(1)].Member.Proved = true
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase, "a keeper that stalls the voters does not restart the wait")
}

func TestANewEmptyClusterOpensOnceBothVotersAreMirrored(t *testing.T) {
	s := onTwoVoters()
	s.Cluster.Origin.Backup = nil
	s.obey()
	require.Equal(t, fleet.Opening, s.Cluster.Phase, "no mirror is in force")
	s.obey()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	require.Len(t, s.Cluster.InForce(1), 2)
}

// outrun has the second of three mirrored voters start beside a mirror that has more than its volume.
func outrun() (*scene, fleet.MirrorID) {
	s := laidOut(3, 0, 1, 2, 0, 1)
	s.Cluster.Spec.Mirror = fleet.MirrorAll
	s.settleMirrors()
	id := s.Volumes[vol(2)].Member.Mirrors[0].ID
	s.see(2, func(v *Seen) {
		v.Member = &message.MemberState{Mirrors: []message.MirrorStatus{{ID: id, Ahead: true, Stalls: true, Waited: time.Minute}}}
	})
	return s, id
}

func TestAVoterWhoseMirrorIsAheadCompletesNoMajority(t *testing.T) {
	s, id := outrun()
	s.loseQuorum()
	s.next()
	require.Equal(t, fleet.InForce, s.Cluster.Mirror(id).State)
	require.Equal(t, fleet.Open, s.Cluster.Phase, "the other two may yet elect a leader")
	s.strand(1)
	s.after(proofGrace)
	require.Equal(t, fleet.InForce, s.Cluster.Mirror(id).State)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestAVoterWhoseMirrorIsAheadStartsOnceTheOthersHaveAQuorum(t *testing.T) {
	s, id := outrun()
	s.member(2).Short = true
	s.next()
	require.Equal(t, fleet.Released, s.Cluster.Mirror(id).State)
	require.Empty(t, s.Cluster.Setbacks)
	s.see(2, func(v *Seen) { v.Member = new(*s.Volumes[vol(3)].Member) })
	s.next()
	require.False(t, s.member(2).Short)
}

// rebuiltFromArchive has no snapshot yet. Its joiners took one from the source, so only that one's mirror begins where the old mirrors end.
func rebuiltFromArchive() (*scene, fleet.Mirror) {
	s := laidOut(3, 0, 1, 2, 0, 1)
	s.Cluster.Spec.Mirror, s.Cluster.Baseless, s.AwaitsBase = fleet.MirrorAll, 1, true
	s.Cluster.Origin = fleet.Origin{Source: vol(1), Backup: &fleet.Backup{}, Archived: entry(20), Log: fleet.LogAt(entry(30))}
	for _, m := range s.Cluster.Members {
		s.Floors[s.Cluster.Identity(m).FloorKey()] = fleet.Floor{Commit: entry(45)}
	}
	s.settleMirrors()
	for i := range s.Cluster.Mirrors {
		s.Cluster.Mirrors[i].From = 45
	}
	first := s.Cluster.Mirror(s.Volumes[vol(1)].Member.Mirrors[0].ID)
	first.From = 30
	return s, *first
}

func (s *scene) joinsOldMirrors() bool {
	return slices.ContainsFunc(s.Cluster.Mirrors, func(m fleet.Mirror) bool { return m.State != fleet.Released && m.From <= 30 })
}

func TestARebuiltClusterKeepsAMirrorThatJoinsTheOldOnes(t *testing.T) {
	s, first := rebuiltFromArchive()
	keeper := s.Machines[first.Keeper]
	keeper.Silent = true
	s.Machines[keeper.ID] = keeper
	s.next()
	s.next()
	require.True(t, s.joinsOldMirrors())
}

func TestTheMirrorOfARebuiltSourceOutlastsItUntilThereIsABase(t *testing.T) {
	s, _ := rebuiltFromArchive()
	s.kill(1)
	for n := 2; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member.Membership, v.Member.Leader = s.membership()[1:], s.member(2).ID })
	}
	s.next()
	require.Nil(t, s.member(1))
	require.True(t, s.joinsOldMirrors())
	require.True(t, HasOldMirrors(s.Cluster, Archiving{}, func(fleet.MachineID) Machine { return Machine{} }))
	s.AwaitsBase = false
	s.obey()
	s.obey()
	require.False(t, HasOldMirrors(s.Cluster, Archiving{}, func(fleet.MachineID) Machine { return Machine{} }))
}
