package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/room"
)

var shortDisk = room.Disk{Size: 100 << 30, Free: 1 << 30}

// Either may be destroyed with the voter, and so may the last generation's mirror.
func TestBothOfALoneVotersMirrorsReachBackToTheArchive(t *testing.T) {
	for name, archiving := range map[string]Archiving{
		"it is just behind":           {On: true, Through: 19_990},
		"it is late and far behind":   {On: true, Through: 7, Late: true},
		"nobody knows where it ends":  {On: true},
		"it is late, and nobody does": {On: true, Late: true},
	} {
		s := struck()
		s.Archiving = archiving
		s.next()
		s.freeze(3, 11)
		s.sealMirror(s.Cluster.Mirrors[0], logTo(20_000), s.membership())
		s.next()
		require.Len(t, s.Cluster.Mirrors, 3, name)
		for _, m := range s.Cluster.Members {
			s.Floors[s.Cluster.Identity(m).FloorKey()] = fleet.Floor{Commit: entry(20_005)}
		}
		for _, m := range s.Cluster.Mirrors[1:] {
			require.Equal(t, archiving.Through, mirror.Judge(s.Cluster, s.Floors, m.Keeper, mirror.Ref{ID: m.ID, Of: m.Of}).From, name)
		}
	}
}

func TestARetiredVolumeStaysUntilTheArchiveReachesItsSuccessor(t *testing.T) {
	for name, end := range map[string]func(*scene){
		"the archive catches up": func(s *scene) { s.Archiving.Through = 9 },
		"its disk runs short":    func(s *scene) { s.machine(4, func(m *Machine) { m.Room.Disk = shortDisk }) },
		"its machine is full":    func(s *scene) { s.machine(4, func(m *Machine) { m.Volumes = m.Capacity }) },
	} {
		s := healthy(3)
		s.retired(9, &Likeness{})
		s.Cluster.VotersChanged, s.Archiving = 9, Archiving{On: true, Through: 8}
		require.Empty(t, s.after(time.Hour), name)
		end(s)
		require.Equal(t, []string{"delete c.9 on m4"}, s.next(), name)
	}
}

func TestAReleasedMirrorStaysUntilALateArchiveReachesItsSuccessor(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.settleMirrors()
	s.Archiving = Archiving{On: true, Through: 3, Late: true}
	s.machine(5, func(m *Machine) { m.Drained = true })
	s.obey()
	s.Volumes[vol(2)].Member.Mirrors[1].Base = 10
	require.Equal(t, []string{"c.2 idle on m5", "c.2 in-force on m4"}, s.settleMirrors())
	s.Archiving.Through = 10
	require.Equal(t, []string{"c.2 in-force on m4"}, s.settleMirrors())
}

func TestAShortDiskEndsNoHoldThatABaseNeeds(t *testing.T) {
	s := healthy(3)
	s.AwaitsBase, s.Archiving = true, Archiving{On: true}
	s.Cluster.Mirrors = []fleet.Mirror{{ID: "old", Of: s.Cluster.Identity(*s.member(1)), Keeper: machineID(4), State: fleet.Idle}}
	s.machine(4, func(m *Machine) { m.Room.Disk = shortDisk })
	require.Len(t, s.settleMirrors(), 1)
	s.AwaitsBase = false
	require.Empty(t, s.settleMirrors())
}

func TestAGenerationWaitsForTheMirrorThatIsTakingItsBacklog(t *testing.T) {
	s := decidedHot()
	s.carried()
	second := &s.Volumes[vol(3)].Member.Mirrors[1]
	second.Aligned, second.Sending = false, 4<<20
	s.after(time.Minute)
	require.Equal(t, []any{fleet.Opening, fleet.Generation(2)}, []any{s.Cluster.Phase, s.Cluster.Generation})
	second.Waited = lateMirror
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase, "its keeper has stopped answering")
}
