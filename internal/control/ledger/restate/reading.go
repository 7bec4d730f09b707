package restate

import (
	"cmp"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// reading is what one cluster's volumes and backups show.
type reading struct {
	// old is the newest record that is left anywhere. It is a hint: later decisions may be lost.
	old   fleet.Cluster
	found []Finding
	// backup is the newest one, unless the store is unread. stored is set if it has any of the cluster's data.
	backup              *fleet.Backup
	stored, storeUnread bool
	storedHistory       fleet.Revision
	archived            fleet.Generation
	// end and endDoubted are as in Stored.
	end        fleet.Position
	endDoubted bool
	// condemned is set if the store or machines show an order to delete it.
	condemned bool
	// unlisted is set if a silent machine may have a volume that nothing lists.
	unlisted bool
	// forgetful is set if the list of machines is the ledger's own. Nothing shows that it is old while the machines that it lacks are off.
	forgetful bool
	// contested is set until a person has chosen between it and a later cluster of its name.
	contested bool
	// own has the testimony of each volume that holds its own manifest. Of the others that may have
	// been in use, the unread may hold anything, and the lost are destroyed or empty.
	own          map[fleet.VolumeID]fleet.Testimony
	unread, lost []fleet.VolumeID
	// mirrors are the cluster's that were read, and noted those that each own volume names.
	mirrors []fleet.MirrorTestimony
	noted   map[fleet.VolumeID]fleet.MirrorNotes
	// opened is the newest generation that may have taken writes, and newest is the newest of all.
	opened, newest fleet.Generation
	// knownOpened is the newest that a volume or a record says did. An unproved record only guesses.
	knownOpened fleet.Generation
	// history is what the copies of opened say together, and sealed is set if one was sealed.
	history evidence.Weight
	sealed  bool
	// sighted has what earlier surveys showed, and this one's seals.
	sighted fleet.Sighted
	// lapsed is the running ledger's record, if its override has lapsed while it was unproved.
	lapsed *fleet.Cluster
	// unopened is an override that may never have opened.
	unopened unopened
	// announced is set if only the store's copy of the record says that its last override opened.
	announced bool
}

// read passes over a retired volume that is unread only while the newest generation is seen to run.
// Otherwise a lost decision may have taken it back as a source, and opened a generation on it alone.
func read(left fleet.RecordCopy, all Findings) reading {
	if left.Record.Inherited { // it stood for another fleet's cluster, which apply finds again
		left = fleet.RecordCopy{Fleet: left.Fleet}
	}
	if all.spent(left) {
		all.Deleted, left = slices.Concat(all.Deleted, all.outlived(left)), fleet.RecordCopy{Fleet: left.Fleet}
	}
	r := readWith(left, all, false)
	if r.succeeded() {
		all.Deleted = append(slices.Clip(all.Deleted), r.old.UID)
		left = fleet.RecordCopy{Fleet: left.Fleet}
		r = readWith(left, all, false)
	}
	if r.seenRunning() {
		return r
	}
	return readWith(left, all, true)
}

// readWith reads again without each override that turns out never to have opened.
func readWith(left fleet.RecordCopy, all Findings, doubtRetired bool) reading {
	var void []fleet.Generation
	for {
		r := readWithout(void, left, all, doubtRetired)
		if !r.unopened.lapses || slices.Contains(void, r.unopened.generation) {
			return r
		}
		void = append(void, r.unopened.generation)
	}
}

func readWithout(void []fleet.Generation, left fleet.RecordCopy, all Findings, doubtRetired bool) reading {
	all = all.living(left)
	order := all.succession(left)
	uid := cmp.Or(order.current, all.meant(left))
	r := reading{old: all.newestRecord(left, uid), storeUnread: all.StoreUnread, unlisted: all.someSilent(), own: map[fleet.VolumeID]fleet.Testimony{}}
	r.forgetful = all.Known != nil
	if i := slices.IndexFunc(all.Stored, func(s Stored) bool { return s.UID == uid }); i >= 0 {
		r.backup, r.stored = all.Stored[i].Newest, all.Stored[i].Newest != nil || all.Stored[i].Copy == nil
		r.storedHistory, r.archived, r.condemned = all.Stored[i].History, all.Stored[i].Archived, all.Stored[i].Deleting
		r.end, r.endDoubted = all.Stored[i].End, all.Stored[i].EndDoubted
	}
	r.condemned = r.condemned || all.orderedDeleted(left, uid)
	if !left.Record.KnowsUID() || left.Record.UID == uid {
		r.sighted = left.Record.Sighted
	}
	r.setLapseAside(r.withdraw(void, left.Record, &all), &all)
	r.disown(order, &all)
	all.Volumes = slices.DeleteFunc(slices.Concat(all.Volumes, all.forgotten(r.old)), func(f Finding) bool { return all.wasDeleted(f, r.old) })
	givenUp, announced := all.onlyAnnounced(left, r.old)
	// A retired volume can be taken back: as the source of a later generation, or as a member whose ID the record has yet to issue.
	r.old.Retired = slices.DeleteFunc(slices.Clone(r.old.Retired), func(retired fleet.Retired) bool {
		return slices.ContainsFunc(all.Volumes, func(f Finding) bool {
			if f.Where.ID == retired.Volume && f.Testimony == nil && f.Where.Status != scheduling.Gone {
				doubted := doubtRetired && (!retired.Keep || slices.Contains(givenUp, retired.Volume)) && !retired.Deleting && !retired.Fresh && !r.old.Deleting
				if doubted && retired.Differs != nil { // its entry is all that says why there is a dispute
					r.unread = append(r.unread, retired.Volume)
				}
				return doubted && retired.Differs == nil
			}
			if f.Where.ID != retired.Volume || all.holder(f) != uid || uid == "" {
				return false
			}
			g := f.Testimony.Identity.Generation()
			return g > r.old.Generation && !r.old.WasSkipped(g) || g == r.old.Generation && uint32(f.Testimony.Identity.Member) > r.old.Serial
		})
	})
	r.noted = map[fleet.VolumeID]fleet.MirrorNotes{}
	r.mirrors = slices.DeleteFunc(slices.Clone(all.Mirrors), func(m fleet.MirrorTestimony) bool { return m.Of.UID != uid })
	if r.knownOpened, r.announced = knownOpened(r.old), announced; announced {
		r.knownOpened = r.old.Origin.After
	}
	for _, f := range all.Volumes {
		r.classify(f, all.holder(f))
	}
	r.findGenerations()
	r.noteSeals()
	r.sealed = slices.ContainsFunc(r.sighted.Sealed, func(id fleet.Identity) bool { return id.Generation() == r.opened })
	var copies []evidence.Copy
	for _, f := range r.found {
		t, ok := r.own[f.Where.ID]
		if !ok || r.old.HasRetired(f.Where.ID) {
			continue
		}
		left := t.Identity.Generation() == r.opened && r.removed(t.Identity.Member) // and was sealed for that alone
		r.sealed = r.sealed || t.SealedThrough >= r.opened && !left
		if t.Fault == nil && t.Identity.Generation() >= r.opened && !r.old.WasSkipped(t.Identity.Generation()) && t.Disk.Log.Last.Term.Generation() == r.opened {
			copies = append(copies, evidence.Copy{Volume: f.Where.ID, Member: t.Identity.Member, Disk: *t.Disk})
		}
	}
	r.history = evidence.Weigh(copies, r.floor())
	if !r.old.Deleting {
		r.unopened = r.findUnopened(left, all)
	}
	return r
}

// knownOpened is the last generation that a record knows to have opened. One that a rebuild made may only guess.
func knownOpened(c fleet.Cluster) fleet.Generation {
	if !c.Hold.Restated() && !c.Guessed {
		return c.Opened
	} else if n := len(c.Openings); n > 0 {
		return c.Openings[n-1].Generation
	}
	return 0
}

// onlyAnnounced reports whether only the store says that an override opened. It is told first, so the override may
// have lapsed instead, and the cluster have gone on from the voters that were given up.
func (f Findings) onlyAnnounced(left fleet.RecordCopy, c fleet.Cluster) (givenUp []fleet.VolumeID, only bool) {
	loss, overridden := c.Losses.Ending(c.Origin.After)
	witnessed := left.Record.UID == c.UID && knownOpened(left.Record) >= c.Opened || slices.ContainsFunc(f.Volumes, func(v Finding) bool {
		return f.holder(v) == c.UID && openedOn(v) >= c.Opened
	})
	if !overridden || c.Origin.After == 0 || c.Origin.Kind() != fleet.NewHistory || c.Generation != c.Opened || witnessed {
		return nil, false
	}
	return loss.Voters, true
}

// forgotten returns the members' volumes that nothing lists, since their machines were lost with the ledger
// and have not been heard from. Those may only be switched off.
func (f Findings) forgotten(c fleet.Cluster) (unread []Finding) {
	for _, m := range c.Members {
		listed := slices.ContainsFunc(f.Volumes, func(v Finding) bool { return v.Where.ID == m.Volume })
		if f.Known != nil && m.Machine != "" && !f.Known[m.Machine] && !listed {
			unread = append(unread, Finding{Where: scheduling.Volume{ID: m.Volume, Status: scheduling.Unreachable, Machine: m.Machine, Address: m.Address}})
		}
	}
	return unread
}

// wasDeleted reports whether only an old list has a volume: its machine lacks it, and a record had issued it and was done with it.
func (f Findings) wasDeleted(v Finding, newest fleet.Cluster) bool {
	id := v.Where.ID
	done := func(c fleet.Cluster) bool {
		return id.MadeFor(c.UID) && id.Serial() <= c.Serial && c.Member(id) == nil && !c.HasRetired(id)
	}
	// An unproved record has passed over numbers, and may have missed a volume that has one.
	return v.Absent && v.Testimony == nil && done(newest) && slices.ContainsFunc(f.copies(), func(kept fleet.RecordCopy) bool {
		return kept.Record.Hold == nil && done(kept.Record)
	})
}

func (r *reading) classify(f Finding, holder fleet.ClusterUID) {
	v, t := f.Where.ID, f.Testimony
	empty := f.Where.Status == scheduling.Gone || t != nil && t.Identity == fleet.Identity{} && t.Fault != nil && t.Fault.Reason == fleet.Empty
	switch {
	case holder != "" && holder == r.old.UID:
		r.own[v], r.noted[v], r.knownOpened = *t, f.Mirrors, max(r.knownOpened, openedOn(f))
	case r.old.HasRetired(v):
	case !empty:
		r.unread = append(r.unread, v)
	case r.old.Member(v) != nil:
		r.lost = append(r.lost, v)
	case v.Serial() <= r.old.Serial: // the record had issued this number, and was done with the volume
	case v.Tagged() && r.old.Generation > 0 && !v.MadeFor(r.old.UID): // a namesake's
	default:
		r.lost = append(r.lost, v)
	}
	r.found = append(r.found, f)
}

func (r *reading) findGenerations() {
	r.opened, r.newest = r.old.Opened, r.old.Generation
	for v, t := range r.own {
		g := t.Identity.Generation()
		if r.old.HasRetired(v) && g <= r.old.Generation || r.old.WasSkipped(g) {
			continue
		}
		if r.newest = max(r.newest, g); !r.old.WasSkipped(t.SealedThrough) {
			r.newest = max(r.newest, t.SealedThrough)
		}
		// A volume may have opened and failed to note it. Taking a generation for opened is the safe
		// mistake, since it began with every write. An override's did not, and findUnopened sees to that.
		if !r.ruledOut(g) && (t.Disk == nil || votesIn(*t.Disk, g)) {
			r.opened = max(r.opened, g)
		}
	}
	if r.opened != 0 {
		return
	}
	// Only joiners are in reach, or only backups.
	for _, t := range r.own {
		if t.Disk != nil {
			r.opened = max(r.opened, t.Disk.Log.Last.Term.Generation())
		}
	}
	if r.opened == 0 && r.backup != nil {
		r.opened = r.backup.Applied.Term.Generation()
	}
	r.newest = max(r.newest, r.opened)
}

// ruledOut reports whether a later record says that a generation above its Opened never did.
func (r reading) ruledOut(g fleet.Generation) bool {
	return g < r.old.Generation && r.old.Hold == nil
}

// votesIn reports whether the disk's history has reached a membership of the generation. A source that
// was carried keeps its ID, so only its terms show that.
func votesIn(d fleet.Disk, g fleet.Generation) bool {
	if d.Commit.Term.Generation() == g {
		return true
	}
	memberships := evidence.Memberships(d, d.Log.Last.Index)
	return slices.ContainsFunc(memberships[len(memberships)-1].Voters(), func(id fleet.MemberID) bool { return id.Generation() == g })
}

// floor is the last entry of the generation that opened that a backup or a mirror shows to be committed, or zero.
func (r reading) floor() (floor fleet.Position) {
	if r.backup != nil && r.backup.Applied.Term.Generation() == r.opened {
		floor = r.backup.Applied
	}
	if earlier := r.sighted.Committed; earlier.Index > floor.Index && earlier.Term.Generation() == r.opened {
		floor = earlier
	}
	for _, m := range r.mirrorsOf(r.opened) {
		if m.Disk != nil && m.Disk.Commit.Index > floor.Index && m.Disk.Commit.Term.Generation() == r.opened {
			floor = m.Disk.Commit
		}
	}
	return floor
}

func (r reading) holdsFloor(d *fleet.Disk) bool { return d != nil && d.Log.Holds(r.floor()) }

func (r reading) isMissing(v fleet.VolumeID) bool {
	return slices.Contains(r.unread, v) || slices.Contains(r.lost, v)
}

// removed reports whether any volume has seen the member leave for good.
func (r reading) removed(id fleet.MemberID) bool {
	for _, t := range r.own {
		if t.Disk != nil && slices.Contains(t.Disk.Removed, id) && !r.old.WasSkipped(t.Identity.Generation()) {
			return true
		}
	}
	return false
}

// peer returns a member's entry in the last membership that has it.
func (r reading) peer(id fleet.MemberID) (fleet.Peer, bool) {
	for _, m := range slices.Backward(r.history.Memberships) {
		if p, ok := m.Find(id); ok {
			return p, true
		}
	}
	return fleet.Peer{}, false
}

func (r reading) voters() []fleet.MemberID {
	if n := len(r.history.Memberships); n > 0 {
		return r.history.Memberships[n-1].Voters()
	}
	return nil
}

// countVoters counts those whose own volumes were read, and pass the test.
func (r reading) countVoters(test func(fleet.Testimony) bool) (n int) {
	for _, t := range r.own {
		if slices.Contains(r.voters(), t.Identity.Member) && t.Identity.Generation() >= r.opened && test(t) {
			n++
		}
	}
	return n
}

// memberOn returns who a volume is in the generation that opened, or zero.
func (r reading) memberOn(v scheduling.Volume) fleet.MemberID {
	candidates := []fleet.MemberID{r.own[v.ID].Identity.Member}
	if m := r.old.Member(v.ID); m != nil {
		candidates = append(candidates, m.ID, m.Former)
	}
	// An address may have been reused, so it names only a member that nothing else does.
	for _, membership := range r.history.Memberships {
		for _, p := range membership {
			if slices.Contains(p.URLs, v.Address.PeerURL()) && !r.seen(p.ID) {
				candidates = append(candidates, p.ID)
			}
		}
	}
	if i := slices.IndexFunc(candidates, r.ofOpened); i >= 0 {
		return candidates[i]
	}
	return 0
}

// ofOpened reports whether an ID was made for the generation that opened, or carried into it.
func (r reading) ofOpened(id fleet.MemberID) bool {
	carried := slices.Contains(r.voters(), id)
	for _, t := range r.own {
		carried = carried || t.Identity.Member == id && t.Identity.Carried == r.opened
	}
	for _, m := range r.old.Members {
		carried = carried || m.ID == id && r.old.Identity(m).Carried == r.opened
	}
	return id != 0 && r.opened != 0 && (id.Generation() == r.opened || carried)
}

// seen reports whether a manifest or the record says which volume the member is on.
func (r reading) seen(id fleet.MemberID) bool {
	for _, t := range r.own {
		if t.Identity.Member == id {
			return true
		}
	}
	return slices.ContainsFunc(r.old.Members, func(m fleet.Member) bool { return m.ID == id || m.Former == id })
}
