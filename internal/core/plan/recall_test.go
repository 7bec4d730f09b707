package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// fullBases is generation 2, closed, whose lone voter is c.3. c.1 and c.2 are retired, and too full to take a tail.
func fullBases() *scene {
	s := decidedHot()
	s.carried()
	s.next()
	log := logTo(14).Append(fleet.Generation(2).FirstTerm())
	s.Cluster.Phase, s.Mirrors = fleet.Closing, nil
	s.Cluster.Members = []fleet.Member{*s.member(3)}
	for _, m := range s.Cluster.InForce(2) {
		s.sealMirror(m, log, s.membership())
	}
	for n := 1; n <= 2; n++ {
		id := fleet.Identity{UID: "uid", Volume: vol(n), Member: fleet.NewMemberID(1, uint32(n))}
		s.Cluster.Retired = append(s.Cluster.Retired, fleet.Retired{Volume: vol(n), Member: id.Member})
		s.machine(n, func(m *Machine) { m.Silent, m.Suspect = false, false })
		s.see(n, func(v *Seen) { v.Agent = &message.VolumeState{Mounted: true, Address: address(n), Identity: id} })
		s.testify(n, 12, 2)
	}
	s.testify(3, 14, 2)
	s.see(3, func(v *Seen) {
		v.Testimony.Identity = s.Cluster.Identity(*s.member(3))
		v.Testimony.Disk.Log, v.Testimony.Disk.Written = log, log.Last
	})
	return s
}

// sourcesFor plans each second while c.1 and c.2 refuse every rewrite, and returns each generation's source.
func (s *scene) sourcesFor(d time.Duration) (sources []fleet.VolumeID) {
	for end := s.Now.Add(d); s.Now.Before(end); s.Now = s.Now.Add(time.Second) {
		for n := 1; n <= 3; n++ {
			s.see(n, func(v *Seen) {
				if v.RewriteFailed = nil; n < 3 && s.Cluster.Phase == fleet.Opening && s.Cluster.Origin.Source == vol(n) {
					v.RewriteFailed = fleet.Refuse(fleet.Unchecked, "no space left on device")
				}
				if v.Testimony != nil && s.Cluster.Phase == fleet.Closing {
					v.Testimony.SealedThrough = s.Cluster.Generation
				}
			})
		}
		if s.next(); s.last.Certificate != nil {
			sources = append(sources, s.Cluster.Origin.Source)
		}
	}
	return sources
}

func TestRetiredVolumesThatFailAsTheSourceBlockTheCluster(t *testing.T) {
	s := fullBases()
	s.see(3, func(v *Seen) { v.Agent, v.Testimony, v.Where.Status = nil, nil, scheduling.Gone })
	require.Equal(t, []fleet.VolumeID{vol(1), vol(2)}, s.sourcesFor(5*firstTurn))
	require.Equal(t, Blocked, s.last.Verdict)

	later := s.sourcesFor(longestTurn)
	require.Equal(t, []fleet.VolumeID{vol(1), vol(2)}, later[:2], "the cause may pass for either")
	require.Less(t, len(later), 8, "the turns get longer")
}

func TestAVoterThatWasOnceSlowHasATurnAfterTheRetiredVolumes(t *testing.T) {
	s := fullBases()
	s.member(3).Failed = 2
	sources := s.sourcesFor(time.Minute)
	require.Equal(t, []fleet.VolumeID{vol(1), vol(2), vol(3)}, sources[:3])
}

func TestAnOpeningClearsARetiredVolumesFailure(t *testing.T) {
	s := decidedHot()
	s.Cluster.Retired = []fleet.Retired{{Volume: vol(9), Failed: 1}}
	s.carried()
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	require.Zero(t, s.Cluster.Retired[0].Failed)
}

func TestAnOverrideMayUseARetiredVolumeThatCanHaveNoMoreTurns(t *testing.T) {
	s := fullBases()
	s.see(3, func(v *Seen) { v.Agent, v.Testimony, v.Where.Status = nil, nil, scheduling.Gone })
	s.sourcesFor(5 * firstTurn)
	require.Empty(t, s.Cluster.Blocked.Source)
	require.Contains(t, s.Cluster.Blocked.Passed.Unusable, "will be tried again")

	for _, mirror := range s.Cluster.Mirrors {
		s.Machines[mirror.Keeper] = Machine{Machine: s.Machines[mirror.Keeper].Machine, Silent: true}
	}
	s.sourcesFor(time.Minute)
	require.Equal(t, vol(1), s.Cluster.Blocked.Source)
}
