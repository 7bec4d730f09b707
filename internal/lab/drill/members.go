package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/sim"
)

// Member is a member's volume and, if it has one, its process.
type Member struct {
	Volume fleet.VolumeID
	// Machine and Dir are empty while the volume is attached nowhere.
	Machine   fleet.MachineID
	Dir       string
	PID       int
	ClientURL string
}

func volumesOf(members []Member) (volumes []fleet.VolumeID) {
	for _, m := range members {
		volumes = append(volumes, m.Volume)
	}
	return volumes
}

func flatten(hit map[*cluster][]Member) (all []Member) {
	for _, members := range hit {
		all = append(all, members...)
	}
	return all
}

func machinesOf(hit map[*cluster][]Member) (machines []string) {
	for _, m := range flatten(hit) {
		if m.Machine != "" && !slices.Contains(machines, string(m.Machine)) {
			machines = append(machines, string(m.Machine))
		}
	}
	return machines
}

// locate finds where a volume is attached, whether or not its member runs.
func (d *Drill) locate(v fleet.VolumeID) (fleet.MachineID, string) {
	for _, p := range d.scenario.Fleet.Topology.Machines() {
		dir := d.Fleet.MachineDir(p.Machine).Volume(v)
		if _, err := os.Stat(dir); err == nil {
			return p.Machine, dir
		}
	}
	return "", ""
}

// Members returns the members of a cluster that a selector, such as Leader or "z0", chooses.
func (d *Drill) Members(ctx context.Context, name fleet.ClusterName, selector string) ([]Member, error) {
	running, err := d.Fleet.Ps(ctx)
	if err != nil {
		return nil, err
	}
	return d.pick(ctx, d.byName[name], selector, running)
}

// choose picks a step's members. A phase can come before their processes do, so a signal waits for them.
func (d *Drill) choose(ctx context.Context, s Step, clusters []*cluster) (hit map[*cluster][]Member, running []sim.Process, err error) {
	early := s.When != "" && s.Do == Signal && cmp.Or(s.Process, MemberProcess) == MemberProcess && s.Signal != syscall.SIGCONT
	timeout := d.poll(ctx, phaseEvery, func() error {
		hit, running, err = d.chooseNow(ctx, s, clusters)
		if err == nil && early && !slices.ContainsFunc(flatten(hit), func(m Member) bool { return m.PID != 0 }) {
			return errors.New("no such member is running")
		}
		return nil
	})
	return hit, running, cmp.Or(err, timeout)
}

func (d *Drill) chooseNow(ctx context.Context, s Step, clusters []*cluster) (map[*cluster][]Member, []sim.Process, error) {
	running, err := d.Fleet.Ps(ctx)
	if err != nil {
		return nil, nil, err
	}
	hit := map[*cluster][]Member{}
	err = each(ctx, clusters, fanOut, func(ctx context.Context, c *cluster) error {
		members, err := d.pick(ctx, c, cmp.Or(s.Members, All), running)
		if err != nil {
			return err
		}
		if len(members) < max(s.Count, 1) {
			return fmt.Errorf("%s has only %d such members", c.spec.Name, len(members))
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		c.chosen = members[:cmp.Or(s.Count, len(members))]
		hit[c] = c.chosen
		return nil
	})
	return hit, running, err
}

func (d *Drill) pick(ctx context.Context, c *cluster, selector string, running []sim.Process) ([]Member, error) {
	if selector == Previous {
		// The same processes, so that a member that was stopped and has since been replaced can be woken.
		members := slices.Clone(c.chosen)
		for i, m := range members {
			if !slices.ContainsFunc(running, func(p sim.Process) bool { return p.PID == m.PID }) {
				members[i] = d.member(m.Volume, running)
			}
		}
		return members, nil
	}
	// Only Source and Learners need an operator to be up.
	var volumes []fleet.VolumeID
	if selector == Source || selector == Learners {
		r, err := d.Record(ctx, c.spec.Name)
		if err != nil {
			return nil, err
		}
		for _, m := range r.Members {
			if source := m.Volume == r.Origin.Source; selector == Source && source || selector == Learners && !source && m.Role != fleet.Voter {
				volumes = append(volumes, m.Volume)
			}
		}
	} else {
		volumes = d.attached(c.spec.Name)
	}
	var members []Member
	for _, v := range volumes {
		if m := d.member(v, running); slices.Contains(selectors, selector) || within(string(m.Machine), selector) {
			members = append(members, m)
		}
	}
	if !slices.Contains([]string{Leader, Followers, Majority, Minority}, selector) {
		return members, nil
	}
	members, err := d.leaderFirst(ctx, c, slices.DeleteFunc(members, func(m Member) bool { return m.PID == 0 }))
	if err != nil {
		return nil, err
	}
	spare := min(c.spec.Members/2+1, len(members))
	return map[string][]Member{Leader: members[:1], Followers: members[1:], Majority: members[:spare], Minority: members[1:spare]}[selector], nil
}

// attached lists a cluster's volumes that are on any machine.
func (d *Drill) attached(name fleet.ClusterName) (volumes []fleet.VolumeID) {
	for _, p := range d.scenario.Fleet.Topology.Machines() {
		entries, _ := os.ReadDir(d.Fleet.MachineDir(p.Machine).Volumes()) // a machine may have none
		for _, e := range entries {
			if v := fleet.VolumeID(e.Name()); v.Cluster() == name {
				volumes = append(volumes, v)
			}
		}
	}
	slices.Sort(volumes)
	return slices.Compact(volumes)
}

func (d *Drill) member(v fleet.VolumeID, running []sim.Process) Member {
	m := Member{Volume: v}
	m.Machine, m.Dir = d.locate(v)
	for _, p := range running {
		if p.Role == MemberProcess && p.Name == string(v) && p.Machine == string(m.Machine) {
			m.PID, m.ClientURL = p.PID, p.ClientURL
		}
	}
	return m
}

// leaderFirst asks the members themselves who leads, and moves that one to the front.
func (d *Drill) leaderFirst(ctx context.Context, c *cluster, members []Member) ([]Member, error) {
	leads := func(ctx context.Context, m Member) bool {
		client, err := traffic.Dial([]string{m.ClientURL}, c.tenant.TLS)
		if err != nil {
			return false
		}
		defer client.Close()
		status, err := client.Status(ctx, m.ClientURL)
		return err == nil && status.Leader == status.Header.MemberId
	}
	return members, d.poll(ctx, 100*time.Millisecond, func() error {
		ctx, cancel := context.WithTimeout(ctx, traffic.Timeout)
		defer cancel()
		answers := make(chan int, len(members))
		for i, m := range members {
			go func() {
				if !leads(ctx, m) {
					i = -1
				}
				answers <- i
			}()
		}
		for range members {
			if i := <-answers; i >= 0 {
				members[0], members[i] = members[i], members[0]
				return nil
			}
		}
		return fmt.Errorf("no member of %s says that it leads", c.spec.Name)
	})
}

// send signals a process, which may have just ended.
func send(pid int, sig syscall.Signal) error {
	if pid <= 0 {
		return nil
	}
	if err := syscall.Kill(pid, sig); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// signal carries out a Signal step.
func signal(s Step, running []sim.Process, hit map[*cluster][]Member) (victims []fleet.VolumeID, err error) {
	role, members, machines, sent := cmp.Or(s.Process, MemberProcess), flatten(hit), machinesOf(hit), 0
	if strings.HasPrefix(s.Target, "op") {
		role = OperatorProcess
	}
	for _, p := range running {
		var chosen bool
		switch {
		case s.Target != "":
			chosen = within(p.Machine, s.Target) || p.Name == s.Target
		case role == AgentProcess:
			chosen = slices.Contains(machines, p.Machine)
		default:
			chosen = slices.ContainsFunc(members, func(m Member) bool { return m.PID == p.PID })
		}
		if !chosen || p.Role != role {
			continue
		}
		sent, err = sent+1, errors.Join(err, send(p.PID, s.Signal))
		if role == MemberProcess && s.Signal != syscall.SIGCONT {
			victims = append(victims, fleet.VolumeID(p.Name))
		}
	}
	// The operator may rightly have ended a process that was stopped.
	if sent == 0 && s.Signal != syscall.SIGCONT {
		return nil, fmt.Errorf("no such %s is running", role)
	}
	return victims, err
}
