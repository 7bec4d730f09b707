package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
)

const gib = 1 << 30

// large is a cluster of three with a database of 8 GiB, on disks that are half full.
func large() *scene {
	s := healthy(3)
	for n := 1; n <= 5; n++ {
		s.leaveFree(n, 200*gib)
	}
	for _, seen := range s.Volumes {
		seen.Member.Bytes = 8 * gib
	}
	return s
}

func (s *scene) leaveFree(n int, bytes int64) {
	s.machine(n, func(m *Machine) { m.Room.Disk = room.Disk{Size: 400 * gib, Free: bytes} })
}

// successorGoesTo replaces member 3, and returns where the new volume is made.
func (s *scene) successorGoesTo() fleet.MachineID {
	s.member(3).Evict = &fleet.Eviction{Why: "a test"}
	s.after(0)
	for _, step := range s.last.Steps {
		if step.Kind() == "create" {
			return step.Machine
		}
	}
	return ""
}

func TestASeatIsGivenUpIfItCannotTakeTheMember(t *testing.T) {
	for name, spoil := range map[string]func(*Machine){
		"full":      func(m *Machine) { m.Room.Disk.Free = 5 * gib },
		"booked":    func(m *Machine) { m.Room.Coming.Disk = 195 * gib },
		"no memory": func(m *Machine) { m.Room.Memory = room.Memory{Size: 16 * gib, Free: gib} },
		"failing":   func(m *Machine) { m.Failing = true },
	} {
		s := large()
		first := s.successorGoesTo()
		s.machine(map[fleet.MachineID]int{"m4": 4, "m5": 5}[first], spoil)
		require.NotContains(t, []fleet.MachineID{"", first}, s.successorGoesTo(), name)
	}
}

func TestTheReserveIsOnlyForAClusterOnOneDatabase(t *testing.T) {
	s := large()
	s.leaveFree(3, 0)
	s.leaveFree(4, 18*gib)
	s.leaveFree(5, 9*gib)
	require.Empty(t, s.successorGoesTo())
	require.True(t, AwaitsRoom(s.Cluster, 8*gib, s.Machines))
	s.kill(3)
	require.Empty(t, s.successorGoesTo(), "the tenants of that machine would be refused puts")

	s = alone()
	s.leaveFree(2, 18*gib)
	for n := 3; n <= 5; n++ {
		s.leaveFree(n, 9*gib)
	}
	require.Equal(t, []fleet.MachineID{"m2"}, s.creates())
}

// alone is a cluster that wants three members, and has one with a database of 8 GiB.
func alone() *scene {
	s := large()
	s.Cluster.Members = s.Cluster.Members[:1]
	delete(s.Volumes, vol(2))
	delete(s.Volumes, vol(3))
	s.Volumes[vol(1)].Member.Membership = s.membership()
	return s
}

// creates returns the machines on which the next passes would make volumes.
func (s *scene) creates() (on []fleet.MachineID) {
	s.after(0)
	for _, step := range s.last.Steps {
		if step.Kind() == "create" {
			on = append(on, step.Machine)
		}
	}
	return on
}

func TestASecondDatabaseTakesAReserveOnlyIfItMust(t *testing.T) {
	for roomy := 2; roomy <= 5; roomy++ {
		s := alone()
		for n := 2; n <= 5; n++ {
			s.leaveFree(n, 18*gib)
		}
		s.machine(roomy, func(m *Machine) { m.Room.Disk.Free, m.Zone, m.Volumes = 30*gib, "z1", 30 })
		require.Equal(t, machineID(roomy), s.creates()[0])
	}
}

func TestAFurtherCopyIsGivenUpBeforeItTakesTheReserve(t *testing.T) {
	s := large()
	s.kill(3)
	s.member(3).Evict = &fleet.Eviction{Why: "a test"}
	s.add(fleet.Learner)
	s.see(4, func(v *Seen) { v.Member.Applied, v.Member.Bytes = 0, gib })
	s.leaveFree(4, 20*gib)
	s.after(absentGrace)
	require.NotNil(t, s.member(4).Evict)
}

func TestALargeMembersVolumeIsMadeOnlyOnceItsSeatIsBooked(t *testing.T) {
	s := large()
	count := func(others ...Seated) {
		s.Booked = Bookings{}
		s.Booked.Count(&s.Cluster, func(v fleet.VolumeID) (fleet.MachineID, int64) {
			return s.Volumes[v].Where.Machine, 8 * gib
		})
		seat := s.Booked[s.member(4).Seat]
		seat.seated = append(seat.seated, others...)
		s.Booked[s.member(4).Seat] = seat
	}
	s.Booked = Bookings{}
	s.leaveFree(3, 0)
	require.Empty(t, s.successorGoesTo())
	first, earlier := s.member(4).Seat, s.Booked
	count(Seated{"smaller.4", room.ForMember(7 * gib)})
	require.Contains(t, s.Booked.NewlySeated(earlier), s.Cluster.Spec.Name)
	require.Empty(t, s.Booked.NewlySeated(s.Booked))
	require.Equal(t, first, s.successorGoesTo(), "it is the smaller that must pick again")

	count(Seated{"larger.4", room.ForMember(9 * gib)})
	require.Empty(t, s.successorGoesTo())
	require.NotContains(t, []fleet.MachineID{"", first}, s.member(4).Seat)
	count()
	require.Equal(t, s.member(4).Seat, s.successorGoesTo())
}

func TestACopyGoesToTheMachineWithFewerBytes(t *testing.T) {
	for _, n := range []int{4, 5} {
		s := large()
		s.leaveFree(n, 350*gib)
		require.Equal(t, machineID(n), s.successorGoesTo())
	}
}

func TestACopyThatNoLongerFitsIsGivenUp(t *testing.T) {
	for received, given := range map[int64]bool{gib: true, 7 * gib: false} {
		s := large()
		s.member(3).Evict = &fleet.Eviction{Why: "a test"}
		s.add(fleet.Learner)
		s.see(4, func(v *Seen) { v.Member.Applied, v.Member.Bytes = 0, received })
		s.leaveFree(4, 5*gib)
		s.after(absentGrace)
		require.Equal(t, given, s.member(4).Evict != nil)
		require.Equal(t, given, len(s.Cluster.Setbacks) == 1)
	}
}

func TestCopiesAreBookedUntilTheyHaveArrived(t *testing.T) {
	s, booked := large(), Bookings{}
	require.False(t, Books(&s.Cluster))
	s.member(3).Evict = &fleet.Eviction{Why: "a test"}
	s.add(fleet.Learner)
	s.Volumes[vol(4)].Member.Bytes = 3 * gib
	booked.Count(&s.Cluster, func(v fleet.VolumeID) (fleet.MachineID, int64) {
		return s.Volumes[v].Where.Machine, s.Volumes[v].Member.Bytes
	})
	require.EqualValues(t, 5*gib, booked.Add("m4", room.Machine{}).Coming.Disk)
	require.Equal(t, room.ForMember(8*gib), booked.Add("m3", room.Machine{}).Going)
	require.Zero(t, booked.Add("m1", room.Machine{}))
}

func TestAMemberLeavesAMachineThatIsShortForOneOfItsZone(t *testing.T) {
	s := large()
	move := func(bytes int64, rebalance bool) *Relocation {
		return NewTopology(s.Machines).For(bytes).Relocation(s.Cluster, rebalance, s.Now)
	}
	s.leaveFree(3, 10*gib)
	require.Nil(t, move(8*gib, true), "its zone has no other machine")
	s.machine(4, func(m *Machine) { m.Zone = "z3" })
	require.Equal(t, &Relocation{Volume: vol(3), To: machineID(4).Place().Path(), Why: "its machine was short of disk or memory"}, move(8*gib, true))
	require.Nil(t, move(8*gib, false))
	require.Nil(t, move(1<<20, true), "it would gain nothing")
	s.leaveFree(4, 25*gib)
	require.Nil(t, move(8*gib, true), "that one would soon be short too")
	s.leaveFree(4, 200*gib)
	s.machine(3, func(m *Machine) { m.Room.Going.Disk = 11 * gib })
	require.Nil(t, move(8*gib, true), "another cluster is leaving it")
}

func TestADrainWaitsForAMachineWithTheBytes(t *testing.T) {
	s := large()
	s.machine(3, func(m *Machine) { m.Drained = true })
	s.leaveFree(4, 5*gib)
	s.leaveFree(5, 5*gib)
	require.Nil(t, NewTopology(s.Machines).For(8*gib).Relocation(s.Cluster, true, s.Now))
	require.NotNil(t, NewTopology(s.Machines).For(gib).Relocation(s.Cluster, true, s.Now))
}

func TestAClusterThatHasOutgrownADiskIsNotToldToRaiseItsQuota(t *testing.T) {
	s := large()
	for v, seen := range s.Volumes {
		seen.Member.NoSpace, seen.Member.OutOfDisk = true, v == vol(2)
	}
	s.next()
	require.Contains(t, s.last.Conclusion, "the disk of m2 ran short")
}
