package detect

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
)

// An operator times echoes from a few machines of each rack, to learn which places the network serves poorly.

const (
	// perRack machines are sampled in each rack, and more where a zone would have fewer than perZone.
	perRack, perZone = 2, 6
	// An echo is bad if it is lost, or takes slowBy longer than the quickest from its zone. A write may cross
	// to a zone and back three times. No zone is taken to be further away than furthest.
	slowBy, furthest = 3 * Beat / 10, Timeout / 10
	// Echoes are counted in rounds, of which the last few are kept. A place has a bad round if one echo in badShare is bad.
	roundEvery, roundsKept, badShare = Timeout, 6, 50
	// A place is poor once it has had badRounds, and most of its sampled machines have had badEchoes each. One break,
	// however long, spoils one echo of each machine.
	badRounds, badEchoes = 3, 2
	// Lost echoes are in a row if no good one, and fewer than rowRounds rounds, come between them.
	rowRounds = 20
	// A zone gives calmRate echoes in a round, and up to alertRate for the two rounds after a bad one.
	calmRate, alertRate = 12, 500
)

// Echo is one round trip to a machine, less the time that either end kept it waiting.
type Echo struct {
	Took time.Duration
	// Least is the shortest round trip that the connection has seen.
	Least time.Duration
	Lost  bool
	// Withheld is the larger share of CPU time that either end's host is being denied.
	Withheld strain.Percent
}

// excused is how late a hypervisor may have made the echo. It stops a machine's kernel too, which then can't say for how long it kept a packet.
// On real hosts the delays grew with the square of the share (journal/decisions/where-the-fleet-breaks.md).
func (e Echo) excused() time.Duration {
	return Timeout * time.Duration(e.Withheld*e.Withheld) / (100 * 100)
}

// View is what one operator makes of its own echoes. A zone in neither list is unmeasured, or in some trouble.
type View struct {
	// From is the operator's own zone, if that is known.
	From fleet.Zone   `json:"from,omitempty"`
	Well []fleet.Zone `json:"well,omitempty"`
	Poor []fleet.Zone `json:"poor,omitempty"`
	// PoorRacks are in the zones that are not poor as a whole.
	PoorRacks map[fleet.Zone][]fleet.Rack `json:"poorRacks,omitempty"`
	// PoorMachines have a bad link of their own.
	PoorMachines []fleet.MachineID `json:"poorMachines,omitempty"`
	// Ruling is what it has concluded from all the operators' views.
	Ruling *Ruling `json:"ruling,omitempty"`
}

// tally counts the echoes of each round, the present one first.
type tally [roundsKept]struct{ all, bad int }

func (t tally) bad() (n int) {
	for _, round := range t {
		n += round.bad
	}
	return n
}

// badRounds counts those in which one echo in share was bad.
func (t tally) badRounds(share int) (n int) {
	for _, round := range t {
		n += count(round.bad > 0 && round.bad*share >= round.all)
	}
	return n
}

// clean allows for one bad echo among several good ones.
func (t tally) clean() bool {
	all := 0
	for _, round := range t {
		all += round.all
	}
	return t.bad() < badEchoes && all > badRounds*t.bad()
}

type path struct {
	site fleet.Site
	tally
	// lostInARow outlasts the tally. A machine that loses nearly all packets is tried only each time that it is heard again, and a dead one just once.
	lostInARow int
	// rounds counts those since it was first sampled, and lostIn is the last with a lost echo.
	rounds, lostIn int
	// onTrial is set if it is sampled only for its own sake, and says nothing of its rack or zone.
	onTrial bool
}

type zonePaths struct {
	sampled int
	least   time.Duration
	// alert is how many more rounds its echoes come quickly.
	alert int
}

// paths has the sampled machines.
type paths struct {
	to    map[fleet.MachineID]*path
	zones map[fleet.Zone]*zonePaths
	// tried lets the machines that were late take turns.
	tried int
}

// sample chooses the machines. Each operator has its own order, so together they sample more.
// One that is silent is passed over while its rack has others.
func (ps *paths) sample(by fleet.OperatorID, racks map[fleet.Place]*rack, sick sickMachines) {
	racksIn, to := map[fleet.Zone]int{}, map[fleet.MachineID]*path{}
	for _, r := range racks {
		racksIn[r.zone]++
	}
	maps.DeleteFunc(ps.zones, func(zone fleet.Zone, _ *zonePaths) bool { return racksIn[zone] == 0 })
	for zone := range racksIn {
		ps.zones[zone] = cmp.Or(ps.zones[zone], &zonePaths{least: furthest})
		ps.zones[zone].sampled = 0
	}
	for place, r := range racks {
		first, sites := int(sha256.Sum256([]byte(string(by) + place.Path()))[0]), r.live
		if len(sites) > 0 {
			sites = slices.Concat(sites[first%len(sites):], sites[:first%len(sites)])
		}
		// Those that are sampled already come first, so that a rack's tallies outlast a change in it.
		slices.SortStableFunc(sites, func(a, b fleet.Site) int {
			return cmp.Compare(count(ps.speaksForRack(b.Machine)), count(ps.speaksForRack(a.Machine)))
		})
		sites = append(sites, r.silent...)
		for _, site := range sites[:min(len(sites), max(perRack, (perZone-1)/racksIn[r.zone]+1))] {
			to[site.Machine] = cmp.Or(ps.to[site.Machine], new(path))
			to[site.Machine].site, to[site.Machine].onTrial = site, false
			ps.zones[r.zone].sampled++
		}
	}
	ps.tryLate(to, racks, sick)
	ps.to = to
}

func (ps *paths) speaksForRack(id fleet.MachineID) bool {
	return ps.to[id] != nil && !ps.to[id].onTrial
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// take counts an echo, and returns the wait before the machine's next.
func (ps *paths) take(id fleet.MachineID, e Echo) time.Duration {
	p := ps.to[id]
	if p == nil {
		return roundEvery
	}
	zone := ps.zones[p.site.Zone]
	if e.Least > 0 {
		zone.least = min(zone.least, e.Least)
	}
	p.tally[0].all++
	if e.Lost || e.Took > zone.least+slowBy+e.excused() {
		p.tally[0].bad++
		zone.alert = 3
	} else {
		p.lostInARow = 0
	}
	if e.Lost {
		p.lostInARow, p.lostIn = p.lostInARow+1, p.rounds
	}
	all := time.Duration(zone.sampled) * roundEvery
	if zone.alert > 0 {
		return max(Beat/5, all/alertRate)
	}
	return min(max(Beat, all/calmRate), 2*roundEvery)
}

// endRound returns the view that the kept rounds give, and begins another.
func (ps *paths) endRound(from fleet.Zone) View {
	view := View{From: from, PoorRacks: map[fleet.Zone][]fleet.Rack{}, PoorMachines: ps.poorMachines()}
	in := map[fleet.Zone]map[fleet.Rack][]path{}
	for _, p := range ps.to {
		if in[p.site.Zone] == nil {
			in[p.site.Zone] = map[fleet.Rack][]path{}
		}
		if !p.onTrial && (p.tally != (tally{}) || p.lostInARow >= badEchoes) {
			in[p.site.Zone][p.site.Rack] = append(in[p.site.Zone][p.site.Rack], *p)
		}
		var next tally
		copy(next[1:], p.tally[:])
		p.tally, p.rounds = next, p.rounds+1
		if p.rounds-p.lostIn >= rowRounds {
			p.lostInARow = 0
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(in)) {
		ps.zones[zone].alert = max(0, ps.zones[zone].alert-1)
		measured := slices.Concat(slices.Collect(maps.Values(in[zone]))...)
		if poor(measured, badRounds) {
			view.Poor = append(view.Poor, zone)
			continue // though it may be clear without the oldest round. A view with one zone in both lists would be its own witness.
		}
		if len(measured) > 0 && ps.clear(Verdict{Health: Sick, Zone: zone}) {
			view.Well = append(view.Well, zone)
		}
		if racks := poorRacks(in[zone]); len(racks) > 0 {
			view.PoorRacks[zone] = racks
		}
	}
	return view
}

// clear reports whether most of the sampled machines under a verdict have lately given echoes, and hardly a bad one.
// A place that loses most packets gives few of either kind.
func (ps *paths) clear(v Verdict) bool {
	sampled, good := 0, 0
	for _, p := range ps.to {
		if v.Of(p.site) != Well {
			sampled, good = sampled+1, good+count(p.clean())
		}
	}
	return sampled == 0 || 2*good > sampled
}

// poorRacks returns none while the zone's other machines have bad echoes too, since the whole of it may be falling sick.
// For the same reason a rack takes one more round.
func poorRacks(zone map[fleet.Rack][]path) (racks []fleet.Rack) {
	others, touched := 0, 0
	for _, rack := range slices.Sorted(maps.Keys(zone)) {
		if poor(zone[rack], badRounds+1) {
			racks = append(racks, rack)
			continue
		}
		for _, t := range zone[rack] {
			others, touched = others+1, touched+count(t.bad() > 0)
		}
	}
	if 3*touched > others {
		return nil
	}
	return racks
}

// poor judges a place by the tallies of its machines, and how many bad rounds are enough.
func poor(machines []path, enough int) bool {
	var sum tally
	troubled, faltering := 0, 0
	for _, t := range machines {
		for i, round := range t.tally {
			sum[i].all, sum[i].bad = sum[i].all+round.all, sum[i].bad+round.bad
		}
		troubled, faltering = troubled+count(t.bad() >= badEchoes), faltering+count(t.lostInARow >= enough)
	}
	return 2*troubled > len(machines) && sum.badRounds(badShare) >= enough || 2*faltering > len(machines)
}
