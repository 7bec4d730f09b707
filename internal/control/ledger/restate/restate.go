// Package restate works out a cluster's record from its volumes and the backup store, for a ledger
// that has lost its newest decisions or all of them (rule 16).
package restate

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// Findings are all that was found under a cluster's name.
type Findings struct {
	Name  fleet.ClusterName
	Fleet fleet.ID
	// Volumes are all that the scheduler lists, destroyed ones too.
	Volumes []Finding
	// Mirrors are all that the keepers in reach have. They were read before the volumes.
	Mirrors []fleet.MirrorTestimony
	// Stored was read before the volumes. If StoreUnread is set, the store may hold anything.
	Stored      []Stored
	StoreUnread bool
	// LeaseBounds were read with it. Each is the highest that a cluster's members have asked for.
	LeaseBounds map[fleet.ClusterUID]time.Duration
	// Unlisted is set if a machine did not say what it has, on a platform with no record but the ledger.
	Unlisted bool
	// Known has the machines that such a platform still knows of. It is nil on any other.
	Known map[fleet.MachineID]bool
	// Deleted are the clusters of this name that the ledger knows to have been deleted.
	Deleted []fleet.ClusterUID
	// Ordered are the deletions that began while the store took nothing, as machines remember them.
	Ordered []fleet.DeletionOrder
	// Inferred has those whose deletion a survey only inferred, each with what Served then said.
	Inferred map[fleet.ClusterUID]int64
	// Version is one that the running ledger has given out.
	Version int64
	// EarlierRebuilds are those before the one that began this ledger.
	EarlierRebuilds fleet.Rebuilds
}

// Complete reports whether the store and every volume that exists were read.
func (f Findings) Complete() bool {
	return !f.StoreUnread && !f.someSilent() && !slices.ContainsFunc(f.Volumes, func(v Finding) bool { return v.Testimony == nil && v.Where.Status != scheduling.Gone })
}

// someSilent is Unlisted, or that a volume names a keeper which was forgotten with the ledger, and has not been heard since.
func (f Findings) someSilent() bool {
	return f.Unlisted || f.Known != nil && slices.ContainsFunc(f.Volumes, func(v Finding) bool {
		return slices.ContainsFunc(v.Mirrors.Waits, func(link fleet.MirrorLink) bool { return !f.Known[link.Keeper] })
	})
}

// Finding is a volume, and what it said. Testimony is nil if it could not be read.
type Finding struct {
	Where     scheduling.Volume
	Testimony *fleet.Testimony
	Copy      *fleet.RecordCopy
	Mirrors   fleet.MirrorNotes
	// Aside is the member that the volume was, if it is the source of an override that it has not seen open.
	Aside fleet.Identity
	// Absent is set if its machine has said what it has, and left it out.
	Absent bool
}

// Stored is what the backup store has of one cluster. With only an archive, both Copy and Newest are nil.
type Stored struct {
	UID    fleet.ClusterUID
	Copy   *fleet.RecordCopy
	Newest *fleet.Backup
	// History is the number in Newest, if Copy may lack it.
	History fleet.Revision
	// Archived is the archive's last generation, if that is later than Copy's and Newest's.
	Archived fleet.Generation
	// End is its last entry there, unless another installation owns the store. EndDoubted is set if that may be another copy's.
	End        fleet.Position
	EndDoubted bool
	// Unowned is set if End is left out for that other installation.
	Unowned bool
	// Deleting is set if the store shows an order to delete it, and Copy does not.
	Deleting bool
	// Behind has the entry that each generation was blocked for lacking.
	Behind map[fleet.Generation]fleet.Position
}

// Record returns what the ledger should say of a cluster, or false if there is no such cluster. left is
// what remains of its record, which may be any number of decisions behind, or zero. If the findings
// don't prove the cluster's state, the result has a hold.
func Record(left fleet.RecordCopy, found Findings) (fleet.Cluster, bool) {
	r := read(left, found)
	c, exists := r.restate(found)
	c = r.withLapse(c)
	if end, behind := found.behindStore(left.Record, c); behind && c.Hold == nil && !c.Deleting {
		c.BlockBehindStore(end)
	} else if c.Hold == nil && !c.Deleting && c.Dispute == "" && r.lacksStoresEnd() {
		c.BlockBehindStore(r.end)
	} else if c.Hold.Kind() == fleet.HeldCondemned && !c.Deleting && (behind || r.lacksStoresEnd()) {
		lacking := *c.Hold // so that its deletion adds nothing to the store's history
		lacking.Reach = cmp.Or(end, r.end)
		c.Hold = &lacking
	}
	return c, exists
}

// behindStore returns the entry that a cluster's last generation was blocked for lacking, by its old record or by the store.
func (f Findings) behindStore(was, c fleet.Cluster) (end fleet.Position, behind bool) {
	if was.BehindStore() && was.UID == c.UID && was.Opened == c.Opened {
		return was.Hold.Reach, true
	}
	if i := slices.IndexFunc(f.Stored, func(s Stored) bool { return s.UID == c.UID }); i >= 0 {
		end, behind = f.Stored[i].Behind[c.Opened]
	}
	return end, behind
}

func (r reading) restate(found Findings) (fleet.Cluster, bool) {
	untouched := len(r.found) == 0 && !r.stored && len(r.mirrors) == 0 && r.old.Opened == 0 && r.old.Hold == nil
	switch {
	case r.old.Deleting:
		return r.deletion(), true
	case untouched && r.old.Generation == 0:
		return r.old, r.old.UID != ""
	}
	doubt := r.doubt(found.showsOverrides(r.old.UID))
	same := doubt != nil && r.old.Hold != nil && doubt.Plan == r.old.Hold.Plan
	numbered := found.EarlierRebuilds.Above() <= r.old.Serial // or else the ledger that had the override may have used its number
	if doubt != nil && r.old.Hold != nil && r.old.Override != nil && numbered && (same || r.asAccepted(found).onlyLostSince(*r.old.Hold)) {
		r.old.Sighted = r.toRemember()
		return r.old, true // the person accepted this very doubt, and the planner is carrying that out
	}
	c := r.record(doubt, found.EarlierRebuilds)
	c.LeaseBound = found.leaseBound(c)
	if same {
		c.Blocked = r.old.Blocked
	}
	return c, true
}

// leaseBound is the record's, with every raise that it lacks. Only the store is sure to have those (rule 10).
func (f Findings) leaseBound(c fleet.Cluster) fleet.LeaseBound {
	return fleet.LeaseBound{Longest: max(c.LeaseBound.Longest, f.LeaseBounds[c.UID]), Known: c.LeaseBound.Known && !f.StoreUnread}
}

// record keeps every volume that may matter. While there is a doubt, those that were not read are
// members, so that an override or a deletion gives them up as it does any other.
func (r reading) record(doubt *fleet.Hold, earlier fleet.Rebuilds) fleet.Cluster {
	c := r.old
	c.Generation, c.Opened, c.Members = r.newest, r.opened, nil
	c.Proposal, c.Override, c.Blocked, c.Hold, c.ClearedBy = nil, nil, doubt.Block(), doubt, 0
	c.Spec.Members, c.Lineage, c.VotersChanged, c.Guessed = r.size(), r.lineage(), 0, r.opened > r.knownOpened || r.newest > r.opened
	// An origin that no certificate gave is worked out again, as more volumes are read.
	decided := c.Origin.Source != "" && r.newest == r.old.Generation && (r.opened == r.old.Opened || r.opened == r.newest)
	if !decided && r.newest == r.opened {
		c.Origin = fleet.Origin{}
	} else if !decided {
		c.Origin = fleet.Origin{Memberships: r.history.Memberships, Committed: r.history.Committed}
	}
	c.Restate(doubt == nil && r.mayRunOn())
	// A lost override may have given up any generation that does not run on.
	if c.FenceThrough = c.Generation; c.Phase == fleet.Open {
		c.FenceThrough--
	}
	c.Sighted = fleet.Sighted{}
	if doubt != nil { // which stops every generation, until it is lifted
		c.Sighted = r.toRemember()
		c.UID, c.FenceThrough = cmp.Or(c.UID, fleet.UnknownUID(c.Spec.Name)), 0
	}
	if doubt != nil && r.announced { // or the next survey would take this record for a witness
		c.Openings = slices.DeleteFunc(slices.Clone(c.Openings), func(o fleet.OpenedAt) bool { return o.Generation == r.old.Opened })
	}

	serial := earlier.Above()
	for _, v := range r.volumes() {
		held, missing := r.own[v.ID].Identity.Member, r.isMissing(v.ID)
		m, isMember := r.member(v)
		serial = max(serial, v.ID.Serial(), uint32(held), uint32(m.ID))
		switch {
		case isMember, doubt != nil && missing && !r.old.HasRetired(v.ID):
			c.Members = append(c.Members, m)
		case !r.old.HasRetired(v.ID) && v.Status != scheduling.Gone:
			// An override that is now forgotten may have left lost writes on it.
			c.Retired = append(c.Retired, fleet.Retired{
				Volume: v.ID, Member: held, Why: "it was no member when the ledger was rebuilt",
				Keep: held != 0 && !r.removed(held) || slices.Contains(r.unread, v.ID),
			})
		}
	}
	if r.opened > r.old.Opened { // nothing says how it began
		c.Baseless = r.opened
	}
	r.recordMirrors(&c)
	if r.leap(&c, serial); doubt == nil {
		c.Skipped = slices.DeleteFunc(slices.Clone(c.Skipped), func(gap fleet.Gap) bool { return gap.After == c.Generation })
		c.Skipped = append(c.Skipped, fleet.Gap{After: c.Generation, Before: c.SkipTo})
	}
	return c
}

// leap moves the record's counters past all that the lost decisions can have used. A second look at a
// cluster that is still unproved moves them only for what is new.
func (r reading) leap(c *fleet.Cluster, serial uint32) {
	again := r.old.Hold.Restated()
	seen, revision := max(serial, uint32(r.newest), uint32(r.archived)), fleet.Revision(0)
	if r.lapsed != nil {
		seen = max(seen, r.lapsed.Serial)
	}
	if r.backup != nil {
		seen, revision = max(seen, uint32(r.backup.Applied.Term.Generation())), r.backup.Revision
	}
	for _, m := range r.mirrors {
		seen = max(seen, uint32(m.Of.Generation()), uint32(m.Of.Member))
	}
	for _, f := range r.found {
		if t := f.Testimony; t != nil && t.Identity.UID == r.old.UID { // even if its data is on the wrong volume
			seen = max(seen, uint32(t.Identity.Generation()), uint32(t.Identity.Member))
		}
	}
	// Each generation takes a serial number, so with one leap for both, even a destroyed volume's name is
	// above the generation that it was made for. That keeps a second rebuild from leaping where the first did.
	if !again || seen > c.Serial {
		c.Serial = max(c.Serial, uint32(c.SkipTo), seen) + fleet.RebuildLeap
		c.SkipTo = fleet.Generation(c.Serial)
	}
	for _, t := range r.own {
		if t.Disk != nil {
			revision = max(revision, t.Disk.Revision)
		}
	}
	// Each generation that is not seen may have been an override, which moved the revision. An earlier
	// rebuild's moved it as far as it did the generation.
	unseen := fleet.Revision(c.SkipTo-min(c.SkipTo, r.opened)) * evidence.RevisionLeap
	known := max(r.old.History, r.old.LeapPast)
	c.History, c.LeapPast = r.historyNumber(), max(known, revision)
	if c.Hold != nil && (!again || revision > known || c.SkipTo > r.old.SkipTo) {
		c.LeapPast += unseen
	}
	// Release 2d3517c wrote no number, and left no copy of the record. Only the leap shows an override of its time.
	copied := slices.ContainsFunc(r.found, func(f Finding) bool { return f.Copy != nil })
	if c.History == r.old.History && !copied && r.opened > r.old.Opened && revision >= c.History+evidence.RevisionLeap {
		c.History = c.LeapPast
	}
}

// historyNumber is the latest that the record, a database or the newest backup has.
func (r reading) historyNumber() fleet.Revision {
	history := max(r.old.History, r.storedHistory)
	for _, t := range r.own {
		// An override that never opened ended no history.
		if g := t.Identity.Generation(); t.Disk != nil && g <= r.opened && !r.old.WasSkipped(g) {
			history = max(history, t.Disk.History)
		}
	}
	return history
}

// mayRunOn reports whether the generation can go on with no recovery.
func (r reading) mayRunOn() bool {
	current := r.countVoters(func(t fleet.Testimony) bool { return r.holdsFloor(t.Disk) })
	behind := r.floor().Index > 0 && current < fleet.Majority(len(r.voters()))
	alone := slices.ContainsFunc(r.history.Memberships, func(m fleet.Membership) bool { return len(m.Voters()) == 1 })
	// It may be an override's that had yet to open.
	unseen := r.knownOpened != 0 && r.opened > r.knownOpened
	return !r.sealed && !behind && !alone && !unseen && r.newest == r.opened
}

// size is the size to want. A resize may be among the lost decisions, and to shrink by mistake
// would cost copies, so it is never below what the cluster has.
func (r reading) size() int {
	if len(r.voters()) > 3 {
		return 5
	}
	return max(3, r.old.Spec.Members)
}

// volumes are those that were found, and the members on record that were not.
func (r reading) volumes() []scheduling.Volume {
	var all []scheduling.Volume
	for _, f := range r.found {
		all = append(all, f.Where)
	}
	for _, m := range r.old.Members {
		if !slices.ContainsFunc(all, func(v scheduling.Volume) bool { return v.ID == m.Volume }) {
			all = append(all, scheduling.Volume{ID: m.Volume, Status: scheduling.Gone})
		}
	}
	return all
}

// member returns a volume's entry among the members, and whether it is known to be one.
func (r reading) member(v scheduling.Volume) (fleet.Member, bool) {
	t, id := r.own[v.ID], r.memberOn(v)
	m, was := fleet.Member{Volume: v.ID, ID: id, Role: fleet.Joining}, r.old.Member(v.ID)
	if t.Identity.Generation() > r.opened {
		m.ID = t.Identity.Member
	}
	if m.ID == 0 || r.old.HasRetired(v.ID) || r.old.WasSkipped(t.Identity.Generation()) || r.removed(id) && r.newest == r.opened {
		return m, false
	}
	if was != nil && was.ID == m.ID {
		m = *was
	}
	if r.newest != r.opened {
		m.Former = id
	}
	if t.Identity.Member == m.ID {
		m.Starts = max(m.Starts, t.Starts)
	}
	// It may have run since the record called it fresh, and must never be made again from nothing.
	m.Fresh = m.Fresh && !slices.ContainsFunc(r.found, func(f Finding) bool { return f.Where.ID == v.ID })
	if p, ok := r.peer(m.ID); ok {
		if m.Role, m.Fresh = fleet.Voter, false; p.Learner {
			m.Role = fleet.Learner
		}
		if slices.Contains(p.URLs, v.Address.PeerURL()) {
			m.Machine, m.Address = v.Machine, v.Address
		}
	}
	return m, true
}

// deletion returns a record that is being deleted, with the volumes that it had not heard of.
func (r reading) deletion() fleet.Cluster {
	c := r.old
	for _, f := range r.found {
		v := f.Where.ID
		if _, own := r.own[v]; (own || v.MadeFor(c.UID)) && f.Where.Status != scheduling.Gone && c.Member(v) == nil && !c.HasRetired(v) {
			c.Retired = append(c.Retired, fleet.Retired{Volume: v, Member: r.own[v].Identity.Member, Why: "the cluster was deleted"})
			c.Serial, c.Fenced = max(c.Serial, v.Serial()), false
		}
	}
	for _, m := range r.mirrors {
		if c.Mirror(m.ID) == nil {
			c.Mirrors = append(c.Mirrors, fleet.Mirror{ID: m.ID, Of: m.Of, Keeper: m.Machine, State: fleet.Attaching})
		}
	}
	return c
}
