package plan

import (
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A machine or link that fails a try is avoided for the next, and tries that keep failing come ever more slowly.

const (
	// A cluster gets freeTries at once. Then it waits firstRetry, and twice as long each time: it can free
	// none of their volumes until it is whole.
	freeTries               = 4
	firstRetry, latestRetry = 30 * time.Second, time.Hour
)

// giveUpOn evicts a member whose trouble may be the fault of its place.
func (p *planner) giveUpOn(m fleet.Member, why string) {
	kept := p.next.Member(m.Volume)
	if kept.Evict == nil {
		kept.Evict = &fleet.Eviction{Why: why}
	}
	if !kept.Evict.Unwell {
		eviction := *kept.Evict // the record as it was read shares it
		eviction.Unwell, kept.Evict = true, &eviction
		p.noteMemberSetback(m)
	}
}

// blamable leaves out a machine that may just be dead, since that is avoided anyway, and welcome back.
func (m Machine) blamable() bool { return m.ID != "" && !m.Silent && !m.Suspect }

func (p *planner) noteKeeperSetback(id fleet.MachineID) {
	if p.Machines[id].blamable() {
		p.next.Setbacks = p.next.Setbacks.With(id, true, p.Now)
	}
}

func (p *planner) noteMemberSetback(m fleet.Member) {
	if id := p.machineOf(m); p.Machines[id].blamable() {
		p.next.Setbacks = p.next.Setbacks.WithMember(m.Volume, id, p.Now)
	}
}

// setbacksAt is how much speaks against a machine: its own setbacks, and each pair in its zone, which
// may be cut off as a whole.
func setbacksAt(site fleet.Site, c *fleet.Cluster, asKeeper bool, machines map[fleet.MachineID]Machine, now time.Time) int {
	own, inZone := 0, 0
	for _, s := range c.Setbacks {
		if s.Against(c, now) && (asKeeper || !s.Keeper) && machines[s.Machine].Zone == site.Zone {
			inZone++
			if s.Machine == site.Machine {
				own++
			}
		}
	}
	return own + inZone/2
}

func (p *planner) setbacksAt(site fleet.Site, asKeeper bool) int {
	return setbacksAt(site, &p.next, asKeeper, p.Machines, p.Now)
}

func failedTries(c fleet.Cluster) (failed int) {
	for _, r := range c.Retired {
		if r.Unwell && r.Unjoined {
			failed++
		}
	}
	return failed
}

// AwaitsRetry reports whether a cluster needs a new member, and is resting from tries that keep failing.
func AwaitsRetry(c fleet.Cluster) bool {
	leaving := slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Evict != nil })
	return c.Phase == fleet.Open && !c.Deleting && leaving && failedTries(c) >= freeTries &&
		len(c.Members) <= c.Spec.Members && len(votersOf(c)) == len(c.Members)
}

// rest is the wait for the next try, after so many have failed.
func rest(failed int) Condition {
	return Condition{timer: failing, Progress: [3]uint64{uint64(failed)}}
}

// restFromTries holds back the next try at a new member, if too many have failed.
func (p *planner) restFromTries() (resting bool) {
	failed := failedTries(p.next)
	if failed < freeTries {
		return false
	}
	wait := min(firstRetry<<min(failed-freeTries, 10), latestRetry)
	over := p.wait(watch{rest(failed), yes, wait})
	if !over {
		p.heldBack = fmt.Sprintf("%d new members have failed, so the next try waits for %s", failed, wait)
	}
	return !over
}
