package reconcile

import (
	"maps"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// knowledge is what a reconciler has learned of its cluster, and the record does not have.
type knowledge struct {
	memory     plan.Memory
	results    map[fleet.VolumeID]*result
	comparison *plan.Comparison
	// mirrors has what keepers said in the generation mirrorsIn, and mirrorsAt has when.
	mirrors   map[fleet.MirrorID]fleet.MirrorTestimony
	mirrorsAt map[fleet.MirrorID]time.Time
	mirrorsIn fleet.Generation
	// early marks those that were last read before their members may have made them, and were not found.
	early map[fleet.MirrorID]bool
	mutes mutes
	// floorsRead is the generation in which the ledger's and the other operators' floors were last read.
	floorsRead fleet.Generation
	floorsAt   time.Time
	// unproved is set if the last look waited for proof of a quorum, and got none.
	unproved bool
	// unopened is why the last decision's record was kept from the ledger, if the backup store did that.
	unopened error
	// told is an override's opening that the backup store has, and that waits for another look.
	told *Record
}

// result is what a reconciler's own steps have shown of a volume.
type result struct {
	testimony     *fleet.Testimony
	testifiedAt   time.Time
	testifiedIn   fleet.Generation
	thorough      bool
	rewriteFailed *fleet.Refusal
	rewroteFor    fleet.Identity
	startFailed   *fleet.Refusal
	startedAs     fleet.Identity
	// filledAs has an entry for each Fill step that had its turn.
	filledAs      []fleet.Identity
	fedAs         fleet.Identity
	likeness      *plan.Likeness
	comparedIn    fleet.Generation
	deleteRefused *fleet.Refusal
	heir          *message.HeirReply
	// promised is the highest promise that its member was heard to have made.
	promised message.Promised
}

func newKnowledge() knowledge {
	return knowledge{results: map[fleet.VolumeID]*result{}, mutes: mutes{}}
}

// Memory is what the planner was last left with.
func (r *Reconciler) Memory() plan.Memory { return r.memory }

// Unopened is why the last decision's record was kept from the ledger, if the backup store did that.
func (r *Reconciler) Unopened() error { return r.unopened }

// Borrow gives a reconciler that is about to Inspect what another has learned of the same cluster.
func (r *Reconciler) Borrow(from *Reconciler) {
	r.memory, r.mutes, r.unopened = from.memory, from.mutes.borrow(), from.unopened
	r.mirrors, r.mirrorsIn, r.early = maps.Clone(from.mirrors), from.mirrorsIn, maps.Clone(from.early)
	r.mirrorsAt = maps.Clone(from.mirrorsAt)
	for v, found := range from.results {
		r.results[v] = new(*found)
	}
	for _, j := range from.jobs {
		r.jobs = append(r.jobs, &job{lane: j.lane, step: j.step, state: j.state})
	}
}

func (k *knowledge) of(v fleet.VolumeID) *result {
	if k.results[v] == nil {
		k.results[v] = new(result)
	}
	return k.results[v]
}

// hearMirror keeps what a keeper said, for as long as the generation lasts.
func (k *knowledge) hearMirror(asked *fleet.Cluster, t fleet.MirrorTestimony, now time.Time) {
	g, m := asked.Generation, asked.Mirror(t.ID)
	if k.mirrorsIn < g || k.mirrors == nil {
		k.mirrors, k.mirrorsIn, k.early = map[fleet.MirrorID]fleet.MirrorTestimony{}, g, map[fleet.MirrorID]bool{}
		k.mirrorsAt = map[fleet.MirrorID]time.Time{}
	}
	// A read that was overtaken by the seal says nothing new.
	if k.mirrorsIn == g && (t.Sealed || t.Fault != nil || !k.mirrors[t.ID].Sealed) {
		k.mirrors[t.ID], k.mirrorsAt[t.ID] = t, now
		k.early[t.ID] = m != nil && m.State == fleet.Attaching && asked.Phase != fleet.Closing && t.Fault != nil && t.Fault.Reason == fleet.Empty
	}
}

// heardOfMirrors leaves out that a mirror was not there yet, once it is in force or must be sealed.
func (k *knowledge) heardOfMirrors(c *fleet.Cluster) map[fleet.MirrorID]fleet.MirrorTestimony {
	heard := map[fleet.MirrorID]fleet.MirrorTestimony{}
	for id, t := range k.mirrors {
		m := c.Mirror(id)
		outdated := k.early[id] && (c.Phase == fleet.Closing || m != nil && m.State == fleet.InForce)
		if k.mirrorsIn == c.Generation && !outdated {
			heard[id] = t
		}
	}
	return heard
}

// forgetTestimony is for when the logs have moved on. In the next outage, what a volume said before
// would be short of its floor, and a sound disk would pass for one that was rolled back.
func (k *knowledge) forgetTestimony(c *fleet.Cluster) {
	for _, found := range k.results {
		found.testimony = nil
	}
	maps.DeleteFunc(k.mirrors, func(id fleet.MirrorID, t fleet.MirrorTestimony) bool {
		if c.Will.HasStandby(id, t.Machine) { // which takes no save in this generation
			return false
		}
		m := c.Mirror(id)
		return m == nil || m.State != fleet.Discarded && m.Of.Generation() == c.Generation // no other takes a save
	})
}

// forgetFailedReads has each copy that gave a fault or no answer asked again, and waited for. No step is taken while
// an opening waits for the backup store, so that time says nothing of them.
func (k *knowledge) forgetFailedReads() {
	for _, found := range k.results {
		if found.testimony != nil && found.testimony.Fault != nil {
			found.testimony = nil
		}
	}
	maps.DeleteFunc(k.mirrors, func(_ fleet.MirrorID, t fleet.MirrorTestimony) bool { return t.Fault != nil })
	k.memory = k.memory.WithoutWaitsForCopies()
}

// known returns what the scheduler and the reconciler's own steps have shown of each volume.
func (r *Reconciler) known(c *fleet.Cluster) map[fleet.VolumeID]plan.Seen {
	all := make(map[fleet.VolumeID]plan.Seen, len(c.Members)+len(c.Retired))
	age, doubted := r.view.Listed()
	add := func(id fleet.Identity) {
		v, found := id.Volume, r.of(id.Volume)
		s := plan.Seen{Where: r.view.Volume(v), WhereAge: age, WhereDoubted: doubted, Testimony: found.testimony, TestifiedAt: found.testifiedAt, DeleteRefused: found.deleteRefused, Heir: found.heir}
		if found.testifiedIn != c.Generation || c.Override != nil && !found.thorough {
			s.Testimony = nil // so that it is taken again, in full
		}
		if found.comparedIn == c.Generation {
			s.Likeness = found.likeness
		}
		s.Fed = id.Member != 0 && found.fedAs == id
		for _, filled := range found.filledAs {
			if filled == id {
				s.Fills++
			}
		}
		if found.startedAs == id {
			s.StartFailed = found.startFailed
		}
		if found.rewroteFor == id {
			s.RewriteFailed = found.rewriteFailed
		}
		if j := r.jobIn(lane{kind: schedulerLane, volume: v}); j != nil && j.state == running {
			s.Moving = new(j.step.Call())
		}
		all[v] = s
	}
	for _, m := range c.Members {
		add(c.Identity(m))
	}
	for _, retired := range c.Retired {
		add(fleet.Identity{Volume: retired.Volume})
	}
	return all
}

// complete adds what the reports and the reconciler's own steps say. It comes last, so that a machine which
// died during the look vouches for nothing. found are floors that may have yet to reach the view.
func (r *Reconciler) complete(seen *plan.Observation, found fleet.Floors) {
	c := &seen.Cluster
	for v, s := range seen.Volumes {
		hint, m := r.view.Sighting(s.Where.Machine, v), c.Member(v)
		current := hint.Known && m != nil && hint.Identity() == c.Identity(*m)
		s.Latency, s.Bytes, s.Vouched = hint.Latency, hint.Bytes, current && hint.Serving
		s.Busy, s.MayStall = current && hint.Busy, hint.MayStall
		s.Alarm = current && hint.Alarm || s.Member != nil && s.Member.Alarm
		seen.Volumes[v] = s
	}
	r.view.Surround(seen)
	if seen.Paused = r.paused; r.paused {
		seen.Reports = detect.SurveyOf(*c, r.view.Sighting)
	}
	seen.AwaitsBase, seen.Archiving, seen.Outage = r.view.AwaitsBase(c), r.view.Archiving(c), detect.Outage(*c, r.now, r.view.Sighting)
	seen.Now, seen.Floors, seen.Mirrors = r.now, r.view.Floors(c.UID), r.heardOfMirrors(c)
	seen.MirrorsAt = maps.Clone(r.mirrorsAt)
	seen.Floors.Merge(found)
	seen.StandbysAsked = nil
	for _, j := range r.jobs {
		if j.step.Standby != nil && j.state != queued {
			seen.StandbysAsked = append(seen.StandbysAsked, j.step.Standby.ID)
		}
	}
}
