package seeded

import (
	"fmt"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/scheduling"
)

// The ledger's replicas have trials of their own, with no cluster (rule 19). Every generation of the ledger keeps its Raft
// quorum for ever, and survivors take over at any time, so nothing here rests on a time-out or on a death.

const takeoversAlone, stepsPerTakeoverTrial = "operators take the ledger over", 2000

// ledgerState is the ledger at one revision. writes names each revision's write.
type ledgerState struct {
	place.View
	writes []uint64
}

// ledgerReplica is one operator's part in one generation of the ledger.
type ledgerReplica struct {
	// committed is shared by the generation's replicas, and applied may be behind it.
	committed *ledgerState
	applied   ledgerState
	heard     place.Replies
	held      int64
	admits    map[place.Holder]string
	read      *ledgerRead
	// hearsCut is set if the holders that it is cut off from still show their floors, as those with full disks do.
	hearsCut bool
}

// ledgerNote is a view that a holder keeps. A survivor's log may go on beyond it, with what that generation committed.
type ledgerNote struct {
	ledgerState
	committed *ledgerState
}

// ledgerRead is a read that waits for the holders.
type ledgerRead struct {
	// shown had been shown to someone when it began, and found is what Raft gave it.
	shown, found []uint64
	replies      place.Replies
	// admits has the holders that were known to be blank or restarted when it began.
	admits map[place.Holder]string
}

// claimant is an operator on its way to a takeover. Its disk may be one that has been replaced.
type claimant struct {
	self            fleet.OperatorID
	own             *place.Kept
	epoch           fleet.Epoch
	granted, second place.Replies
}

type takeoverTrial struct {
	w     *world
	site  place.Site
	disks map[place.Holder]*place.Kept
	// all are the holders that there have ever been, and replaced the operators' earlier disks.
	all      []place.Holder
	replaced []claimant
	notes    map[string]ledgerNote
	// copies are of machines' disks, and wentBack is the last machine to have been put back from one.
	copies   map[place.Holder]place.Kept
	wentBack place.Holder
	// cut has the holders that each replica or claimant does not reach.
	cut map[any]map[place.Holder]bool

	replicas  []*ledgerReplica
	claimants []*claimant
	epoch     fleet.Epoch
	// shown are the writes that anyone has been shown.
	shown []uint64
	// idle keeps the replicas from writing.
	idle bool
	// tieless is set once the replicas can write no chain in the store. Survivors still can.
	tieless bool
	// duty is what the replicas want of the store. Any must be safe at any time.
	duty place.Duty
}

var trialOperators = []fleet.OperatorID{"op0", "op1", "op2"}

func (w *world) tryTakeovers() {
	t := &takeoverTrial{w: w, disks: map[place.Holder]*place.Kept{}, copies: map[place.Holder]place.Kept{}, notes: map[string]ledgerNote{}, cut: map[any]map[place.Holder]bool{}}
	t.site = place.Site{Store: true, Operators: fleet.OperatorZones{"op0": "z0", "op1": "z1", "op2": pick(w, []string{"z0", "z2"})}}
	t.all = []place.Holder{place.TheStore, {Operator: "op0"}, {Operator: "op1"}, {Operator: "op2"}}
	t.begin(ledgerState{View: place.View{History: fleet.LedgerHistory{Fleet: fleetID}}}, 0)
	if w.chance(0.3) {
		t.stage(pick(w, takeoverRaces))
	} else {
		t.moveSite(2+w.rand.IntN(2), 1, 1, 2, 4)
	}
	troubles, often := filter(takeoverTroubles, func(func(*takeoverTrial)) bool { return w.chance(0.7) }), pick(w, []float64{0.03, 0.1, 0.3})
	claimShare := pick(w, []float64{0.05, 0.25, 0.6})
	for range stepsPerTakeoverTrial {
		switch trouble := pick(w, troubles); {
		case trouble != nil && w.chance(often):
			trouble(t)
		case len(t.claimants) > 0 && w.chance(claimShare):
			t.claim(pick(w, t.claimants))
		default:
			t.step(pick(w, t.replicas))
		}
	}
	w.end("takeovers tried")
}

func (t *takeoverTrial) unique() uint64 {
	t.w.serial++
	return t.w.serial
}

func (t *takeoverTrial) disk(holder place.Holder) *place.Kept {
	if t.disks[holder] == nil {
		t.disks[holder] = &place.Kept{ID: fmt.Sprint(t.unique())}
	}
	return t.disks[holder]
}

func (t *takeoverTrial) write(s *ledgerState) int64 {
	s.writes = append(s.writes, t.unique())
	s.History.Revision++
	return s.History.Revision
}

// begin starts a generation with two replicas. The oldest generations stop, so that the newest get their turns.
func (t *takeoverTrial) begin(s ledgerState, epoch fleet.Epoch) {
	s.writes = slices.Clone(s.writes)
	start := fleet.LedgerStart{ID: fleet.StartID{Epoch: epoch, Name: fmt.Sprint(t.unique())}, Revision: t.write(&s)}
	s.History.Starts = append(slices.Clip(s.History.Starts), start)
	t.replicas = t.replicas[max(0, len(t.replicas)-4):]
	for range 2 {
		r := &ledgerReplica{committed: &s, applied: s, heard: place.Replies{}, admits: map[place.Holder]string{}, hearsCut: t.w.chance(0.3)}
		t.replicas = append(t.replicas, r)
		t.cutOff(r)
	}
}

// reached returns the holders that some calls get through to.
func (t *takeoverTrial) reached(by any, holders []place.Holder) []place.Holder {
	share := pick(t.w, []float64{0.2, 0.6, 1})
	return filter(holders, func(holder place.Holder) bool { return !t.cut[by][holder] && t.w.chance(share) })
}

// step has a replica call some holders, and then do what their replies allow.
func (t *takeoverTrial) step(r *ledgerReplica) {
	if r.read == nil {
		t.beginRead(r)
	}
	if t.w.chance(0.6) {
		r.applied = *r.committed
	}
	v := r.applied.View
	note := fmt.Sprint(r.applied.writes[len(r.applied.writes)-1])
	t.notes[note] = ledgerNote{r.applied, r.committed}
	for _, holder := range t.reached(r, slices.Concat(v.Places.Holders(), t.all[:1+len(trialOperators)], t.all[len(t.all)-len(t.site.Machines):])) {
		k := t.disk(holder)
		if holder == place.TheStore && t.tieless {
			if v.Heirs.Store {
				continue
			}
			k = &place.Kept{Floor: v.History.Floor()}
		}
		*k = k.Take(place.Offer{History: v.History, Note: []byte(note), Admits: r.admits[holder]})
		r.heard[holder], r.read.replies[holder] = *k, *k
	}
	for _, holder := range filter(v.Places.Holders(), func(holder place.Holder) bool { return r.hearsCut && t.cut[r][holder] }) {
		r.heard[holder] = *t.disk(holder)
	}
	r.held = max(r.held, v.Held(r.heard))
	settled := v.Settled(r.heard, r.held)
	t.show(r.applied.writes[:settled])
	if settled >= int64(len(r.read.found)) && v.Stands(r.read.replies, r.held) {
		t.endRead(r)
	}
	if !t.idle && v.History.Revision == r.committed.History.Revision {
		t.decide(r)
	}
}

func (t *takeoverTrial) beginRead(r *ledgerReplica) {
	r.read = &ledgerRead{shown: t.shown, found: r.committed.writes, replies: place.Replies{}, admits: map[place.Holder]string{}}
	for holder, k := range r.heard {
		if k.Blank() {
			r.read.admits[holder] = k.ID
		} else {
			r.read.admits[holder] = k.Restarted
		}
	}
}

func (t *takeoverTrial) endRead(r *ledgerReplica) {
	t.w.count("ledger read with its holders' word")
	if !goesOnFrom(r.read.found, r.read.shown) {
		t.w.breach("a read of the ledger misses no write", "epoch %d answered with %d writes, after %d were shown", r.applied.History.Epoch(), len(r.read.found), len(r.read.shown))
	}
	r.admits, r.read = r.read.admits, nil
}

// goesOnFrom compares only one write, since each is made in one history.
func goesOnFrom(writes, earlier []uint64) bool {
	n := len(earlier)
	return n == 0 || len(writes) >= n && writes[n-1] == earlier[n-1]
}

func (t *takeoverTrial) show(writes []uint64) {
	if goesOnFrom(writes, t.shown) {
		t.shown = writes
	} else if !goesOnFrom(t.shown, writes) {
		t.w.breach("the ledger has one history", "%d writes are shown, which part from the %d that were", len(writes), len(t.shown))
	}
}

func (t *takeoverTrial) decide(r *ledgerReplica) {
	s, floors := r.committed, r.committed.Trusted(r.heard)
	heirs := map[fleet.OperatorID]string{}
	for _, id := range trialOperators {
		if k := r.heard[place.Holder{Operator: id}]; !k.Blank() {
			heirs[id] = s.Heirs.Next(id, k.ID, r.held)
		}
	}
	named := place.Heirs{IDs: heirs, Store: true}
	if t.tieless {
		named = s.Heirs.WithoutStore(heirs, r.held)
	}
	switch anchor, due := s.Anchored(t.duty, floors, r.held); {
	case due:
		anchor.Since = t.write(s)
		s.Anchor = anchor
	case t.w.chance(0.2):
		wanted := t.site.Wanted(s.Places.Now, s.History, floors).Without(func(holder place.Holder) bool { return t.cut[r][holder] })
		if next, changed := s.Places.Changed(wanted, s.History, floors); changed {
			next.Since = t.write(s)
			s.Places = next
			t.strand(s, append(place.Record{Now: next.Was}.Holders(), t.anyOperator()))
		}
	case t.w.chance(0.1) && len(heirs) == len(trialOperators) && !maps.Equal(named.IDs, s.Heirs.IDs):
		if s.Heirs.IDs != nil {
			t.strand(s, s.Places.Holders())
		}
		named.Since = t.write(s)
		s.Heirs = named
	case t.w.chance(0.4):
		t.write(s)
	}
}

func (t *takeoverTrial) anyOperator() place.Holder {
	return place.Holder{Operator: pick(t.w, trialOperators)}
}

// strand may cut a whole generation off from some holders, and from no other.
func (t *takeoverTrial) strand(generation *ledgerState, from []place.Holder) {
	if t.w.chance(0.6) {
		return
	}
	for _, r := range filter(t.replicas, func(r *ledgerReplica) bool { return r.committed == generation }) {
		t.cut[r] = map[place.Holder]bool{}
		for _, holder := range from {
			t.cut[r][holder] = true
		}
	}
}

// strandWithOne leaves it one holder of its places, so that its writes reach some survivors and not others.
func (t *takeoverTrial) strandWithOne(generation *ledgerState) {
	holders := generation.Places.Holders()
	one := pick(t.w, holders)
	t.strand(generation, append(filter(holders, func(holder place.Holder) bool { return holder != one }), t.anyOperator()))
}

// claim takes a claimant one step further.
func (t *takeoverTrial) claim(c *claimant) {
	for _, holder := range t.reached(c, t.all) {
		k := t.disk(holder)
		if holder.Operator == c.self {
			k = c.own
		}
		if c.second != nil {
			c.second[holder] = *k
		} else if sealed, granted := k.Seal(c.epoch); granted && c.granted[holder].ID == "" {
			*k, c.granted[holder] = sealed, sealed
		}
	}
	claim := place.Claim{Self: c.self, Replies: c.granted, Read: func(note []byte) (place.View, bool) {
		s, sound := t.notes[string(note)]
		return s.View, sound
	}}
	if c.second == nil {
		if claim.Judge() == nil {
			c.second = place.Replies{}
		}
		return
	}
	claim.Replies = place.Confirmed(c.granted, c.second)
	if claim.Judge() == nil {
		t.w.count("ledger taken over")
		freshest, _ := claim.Freshest()
		note := t.notes[string(claim.Replies[freshest].Note)]
		t.begin(pick(t.w, []ledgerState{note.ledgerState, *note.committed}), c.epoch)
		t.claimants = filter(t.claimants, func(other *claimant) bool { return other != c })
	}
}

// suspect has an operator begin a takeover. It may choose an epoch that another has.
func (t *takeoverTrial) suspect() {
	c := &claimant{self: pick(t.w, trialOperators)}
	c.own = t.disk(place.Holder{Operator: c.self})
	if len(t.replaced) > 0 && t.w.chance(0.5) {
		*c = t.replaced[len(t.replaced)-1]
	}
	t.epoch += fleet.Epoch(min(1, t.w.rand.IntN(4)))
	c.epoch, c.granted = t.epoch, place.Replies{}
	t.claimants = append(t.claimants[max(0, len(t.claimants)-1):], c)
	t.cutOff(c)
	for _, id := range trialOperators {
		t.cut[c][place.Holder{Operator: id}] = id != c.self && t.w.chance(0.7)
	}
}

// cutOff draws whom a replica or claimant does not reach: whole zones, and single holders.
func (t *takeoverTrial) cutOff(who any) {
	cut, zones, share := map[place.Holder]bool{}, t.w.rand.IntN(8)&t.w.rand.IntN(8), pick(t.w, []float64{0, 0.1, 0.4})
	for _, holder := range t.all {
		cut[holder] = t.w.chance(share) || holder.Machine != "" && zones>>(holder.Machine[1]-'0')&1 == 1
	}
	t.cut[who] = cut
}

// moveSite gives the site new machines. The old ones run on.
func (t *takeoverTrial) moveSite(zones int, sizes ...int) {
	t.site.Machines = nil
	for z := range zones {
		for range pick(t.w, sizes) {
			id := fmt.Sprint("z", z, "m", t.unique())
			t.site.Machines = append(t.site.Machines, scheduling.Machine{ID: fleet.MachineID(id), Zone: fleet.Zone(id[:2]), Rack: fleet.Rack(id), Agent: id, Ready: true})
			t.all = append(t.all, place.Holder{Machine: fleet.MachineID(id)})
		}
	}
}

// loseDisk empties a holder's disk. An operator's old one may run on.
func (t *takeoverTrial) loseDisk(holder place.Holder) {
	if holder.Operator != "" {
		t.replaced = append(t.replaced, claimant{self: holder.Operator, own: t.disk(holder)})
	}
	delete(t.disks, holder)
}

// restart has a holder read its disk again.
func (t *takeoverTrial) restart(holder place.Holder) {
	if k := t.disk(holder); holder != place.TheStore && !k.Blank() {
		k.Restarted = fmt.Sprint(t.unique())
	}
}

func (t *takeoverTrial) keepCopy(holder place.Holder) { t.copies[holder] = *t.disk(holder) }

// putBack restarts a machine on a copy of its disk, unless the last to go back has yet to be admitted. The rule covers one at a time.
func (t *takeoverTrial) putBack(holder place.Holder) {
	last := t.disks[t.wentBack]
	if old := t.copies[holder]; holder.Machine != "" && !old.Blank() && (last == nil || last.Restarted == "") {
		t.w.count("holder of the ledger put back")
		t.disks[holder], t.wentBack = &old, holder
		t.restart(holder)
	}
}

func (t *takeoverTrial) anyHolder() place.Holder {
	return pick(t.w, append(pick(t.w, t.replicas).committed.Places.Holders(), t.anyOperator()))
}

var takeoverTroubles = []func(*takeoverTrial){
	func(t *takeoverTrial) {
		pick(t.w, []func(place.Holder){t.restart, t.keepCopy, t.putBack})(t.anyHolder())
	},
	(*takeoverTrial).suspect,
	(*takeoverTrial).suspect,
	func(t *takeoverTrial) {
		if t.w.chance(0.2) {
			t.duty = pick(t.w, []place.Duty{place.NoDuty, place.NoDuty, place.InTakeovers, place.InWrites})
		}
	},
	func(t *takeoverTrial) { t.cutOff(pick(t.w, t.replicas)) },
	func(t *takeoverTrial) { delete(t.cut, pick(t.w, t.replicas)) },
	func(t *takeoverTrial) { t.loseDisk(pick(t.w, pick(t.w, t.replicas).committed.Places.Holders())) },
	func(t *takeoverTrial) { t.loseDisk(t.anyOperator()) },
	func(t *takeoverTrial) { t.strandWithOne(pick(t.w, t.replicas).committed) },
	func(t *takeoverTrial) {
		s := pick(t.w, t.replicas).committed
		t.strand(s, s.Places.Holders())
	},
	func(t *takeoverTrial) {
		if t.w.chance(0.2) {
			t.moveSite(2+t.w.rand.IntN(2), 1, 1, 2, 4)
		}
	},
}
