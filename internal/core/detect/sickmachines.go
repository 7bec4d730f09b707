package detect

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// One machine's own link can be bad, in a rack that is well. Most machines are not sampled, but lost
// packets make reports late. So a machine that was late is sampled for a while, and its echoes say why.

const (
	// At most maxTried machines are sampled for having been late within lateLately. Starved machines are late too, and must get little more work.
	maxTried, lateLately = 4, 10 * Timeout
	// A machine is poor if one echo in machineBadShare is bad. That is more than a zone needs, since it has no neighbours to confirm that.
	machineBadShare = 10
	// More than maxSick machines at once have a common cause, and leaving each of them would only use up the room.
	maxSick = 2
)

// tryLate adds the machines that are under a verdict or were late to the sample. The trials that show trouble go on.
func (ps *paths) tryLate(to map[fleet.MachineID]*path, racks map[fleet.Place]*rack, sick sickMachines) {
	var late []fleet.Site
	free := maxTried
	for _, r := range racks {
		for _, site := range slices.Concat(r.live, r.silent) {
			p := ps.to[site.Machine]
			switch _, isSick := sick[site.Machine]; {
			case to[site.Machine] != nil:
			case p != nil && (isSick || p.bad() >= badEchoes || (p.rounds < roundsKept || p.lostInARow > 0) && slices.Contains(r.late, site.Machine)):
				p.onTrial, to[site.Machine] = true, p
				free--
			case isSick: // another operator found it so
				to[site.Machine] = &path{site: site, onTrial: true}
				free--
			case p == nil && slices.Contains(r.late, site.Machine):
				late = append(late, site)
			}
		}
	}
	slices.SortFunc(late, func(a, b fleet.Site) int { return cmp.Compare(a.Machine, b.Machine) })
	for range min(len(late), free) {
		ps.tried++
		site := late[ps.tried%len(late)]
		to[site.Machine] = &path{site: site, onTrial: true}
	}
}

// poorMachines returns none while their neighbours or many others are in trouble, since a rack or zone may be falling sick.
func (ps *paths) poorMachines() (found []fleet.MachineID) {
	troubled, all := map[fleet.Place]int{}, 0
	for _, p := range ps.to {
		if p.bad() >= badEchoes || p.lostInARow >= badEchoes {
			troubled[p.site.RackPlace()]++
			all++
		}
	}
	for id, p := range ps.to {
		alone := all <= maxSick && troubled[p.site.RackPlace()] == 1
		if alone && (p.lostInARow >= badRounds || p.badRounds(machineBadShare) >= badRounds) {
			found = append(found, id)
		}
	}
	slices.Sort(found)
	return found
}

// sickMachines has when the verdict on each last had evidence.
type sickMachines map[fleet.MachineID]time.Time

func accusers(views []View, id fleet.MachineID) (n int) {
	for _, v := range views {
		n += count(slices.Contains(v.PoorMachines, id))
	}
	return n
}

// after returns the machines that most operators have found poor, until they have long had no bad echo. Those
// that a verdict on their place covers are left to that.
func (sick sickMachines) after(now time.Time, views []View, ps *paths, place Verdict) sickMachines {
	next := sickMachines{}
	for id, upheld := range sick {
		if ps.to[id] == nil && now.Sub(upheld) <= firstHold { // its sampling begins with the next round
			next[id] = upheld
		}
	}
	for id, p := range ps.to {
		upheld, isSick := sick[id]
		if isSick && p.bad() > 0 || len(sick) < maxSick && accusers(views, id) >= fleet.Majority(len(views)) {
			upheld = now
		}
		if now.Sub(upheld) <= firstHold && place.Of(p.site) != Sick {
			next[id] = upheld
		}
	}
	return next
}
