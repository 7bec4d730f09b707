package plan

import (
	"fmt"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/core/warden"
)

const lease = time.Minute

// scene is a cluster that a test changes by hand. Member n is on volume c.n and machine mn, in a
// zone of its own, and member 1 leads. The world never reacts to a step.
type scene struct {
	Observation
	memory Memory
	last   Decision
	passes int
}

func vol(n int) fleet.VolumeID { return fleet.NewVolumeID("c", uint32(n)).Of("uid") }

func machineID(n int) fleet.MachineID { return fleet.MachineID(fmt.Sprint("m", n)) }

func address(n int) fleet.Address { return fleet.Address{Peer: fmt.Sprintf("m%d:1", n)} }

func entry(index int) fleet.Position {
	return fleet.Position{Term: fleet.Generation(1).FirstTerm() + 1, Index: fleet.Index(index)}
}

// healthy is an open, whole and verified cluster, with two machines to spare.
func healthy(size int) *scene {
	s := &scene{Observation: Observation{
		Now: time.Unix(1e9, 0), Policy: Policy{Mirror: fleet.MirrorNone, Lease: lease, Clocks: fleet.ClocksRun}, Wardens: Wardens{Hold: warden.Forever, InReach: true}, Cluster: fleet.NewCluster("uid", fleet.Spec{Name: "c", Members: size}),
		Volumes: map[fleet.VolumeID]Seen{}, Floors: fleet.Floors{}, Machines: map[fleet.MachineID]Machine{},
	}}
	s.Cluster.Generation, s.Cluster.Opened, s.Cluster.Phase = 1, 1, fleet.Open
	s.Cluster.LeaseBound = fleet.LeaseBound{Longest: fleet.OrdinaryLease, Known: true}
	for n := 1; n <= size+2; n++ {
		s.Machines[machineID(n)] = Machine{Machine: scheduling.Machine{ID: machineID(n), Zone: fleet.Zone(fmt.Sprint("z", n)), Rack: fleet.Rack(fmt.Sprint("r", n)), Capacity: 39}}
	}
	for range size {
		s.Cluster.Verified = append(s.Cluster.Verified, s.add(fleet.Voter).ID)
	}
	return s
}

// add records the next member, running on the next machine.
func (s *scene) add(role fleet.Role) *fleet.Member {
	s.Cluster.Serial++
	n := int(s.Cluster.Serial)
	m := fleet.Member{Volume: vol(n), ID: fleet.NewMemberID(1, uint32(n)), Role: role, Machine: machineID(n), Address: address(n), Starts: 1}
	s.Cluster.Members = append(s.Cluster.Members, m)
	s.Volumes[m.Volume] = Seen{
		Where:  scheduling.Volume{ID: m.Volume, Version: 1, Status: scheduling.Available, Machine: m.Machine, Address: m.Address},
		Agent:  &message.VolumeState{Mounted: true, Address: m.Address, Identity: s.Cluster.Identity(m), Starts: 1, Running: true},
		Member: &message.MemberState{Booted: true, Proved: role == fleet.Voter, Leader: fleet.NewMemberID(1, 1), Commit: 10, Applied: 10, Leased: true, LeaseBound: fleet.OrdinaryLease},
	}
	for _, seen := range s.Volumes {
		if seen.Member != nil {
			seen.Member.Membership = s.membership()
		}
	}
	return s.member(n)
}

func (s *scene) member(n int) *fleet.Member { return s.Cluster.Member(vol(n)) }

func (s *scene) membership() (all fleet.Membership) {
	for _, m := range s.Cluster.Members {
		if m.Role != fleet.Joining {
			all = append(all, fleet.Peer{ID: m.ID, Learner: m.Role == fleet.Learner, URLs: []string{m.Address.PeerURL()}})
		}
	}
	return all
}

func (s *scene) see(n int, change func(*Seen)) {
	seen := s.Volumes[vol(n)]
	change(&seen)
	s.Volumes[vol(n)] = seen
}

func (s *scene) machine(n int, change func(*Machine)) {
	m := s.Machines[machineID(n)]
	change(&m)
	s.Machines[machineID(n)] = m
}

// kill silences machines.
func (s *scene) kill(numbers ...int) {
	for _, n := range numbers {
		s.machine(n, func(m *Machine) { m.Silent = true })
		s.see(n, func(v *Seen) { v.Agent, v.Member = nil, nil })
	}
}

func (s *scene) loseQuorum() {
	for _, seen := range s.Volumes {
		if seen.Member != nil {
			seen.Member.Proved, seen.Member.Leader = false, 0
		}
	}
}

// strand takes away a majority whose volumes can't be moved.
func (s *scene) strand(numbers ...int) {
	s.kill(numbers...)
	s.loseQuorum()
	for _, n := range numbers {
		s.see(n, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
	}
}

// arrive attaches a volume to a machine, where its member is not placed yet.
func (s *scene) arrive(n, on int) {
	s.see(n, func(v *Seen) {
		v.Where.Status, v.Where.Machine, v.Where.Address = scheduling.Available, machineID(on), fleet.Address{}
		v.Agent = &message.VolumeState{Mounted: true, Identity: s.Cluster.Identity(*s.member(n)), Starts: 1}
	})
}

// testify has a volume show a log that is committed to entry 10.
func (s *scene) testify(n, last int, sealed fleet.Generation) {
	s.see(n, func(v *Seen) {
		id := v.Agent.Identity
		v.TestifiedAt, v.Testimony = s.Now, &fleet.Testimony{
			Volume: vol(n), Machine: v.Where.Machine, Identity: id, Starts: 1, SealedThrough: sealed,
			Disk: &fleet.Disk{
				EtcdCluster: id.UID.EtcdClusterID(1), Member: id.Member, Log: fleet.Log{Runs: []fleet.Position{entry(1)}, Last: entry(last)},
				Written: entry(last), Commit: entry(10), Applied: entry(10), Membership: s.membership(),
			},
		}
		if sealed != 0 {
			v.Member, v.Agent.Running, v.Agent.SealedThrough = nil, false, sealed
		}
	})
}

// next plans once, takes the record, and returns the steps.
func (s *scene) next() []string {
	s.Nonce = fmt.Sprint("n", s.passes, "x")
	s.passes++
	s.last = Next(s.Observation, s.memory)
	if s.memory = s.last.Memory; s.last.Record != nil {
		s.Cluster = *s.last.Record
	}
	var steps []string
	for _, step := range s.last.Steps {
		steps = append(steps, step.String())
	}
	return steps
}

// after plans now, and again when the time has passed.
func (s *scene) after(d time.Duration) []string {
	s.next()
	s.Now = s.Now.Add(d)
	return s.next()
}

// overridden is a cluster of three with one sealed survivor and an override on record.
func overridden() *scene {
	s := healthy(3)
	s.strand(2, 3)
	s.testify(1, 12, 0)
	s.next()
	s.Cluster.Phase, s.Cluster.Override = fleet.Closing, &fleet.Override{Block: *s.Cluster.Blocked}
	s.testify(1, 12, 1)
	return s
}
