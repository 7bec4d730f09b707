package evidence

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
)

// The freshest sealed log decides the history, and any database of that history can be brought up to it
// (rule 14). Two logs that have one entry, by term and index, agree on all before it, so nothing else
// need be trusted: not a volume's age, nor its generation. An override begins a log that shares no entry
// with any before it, so no older volume can be joined to that.

// source is a base, and the tail that takes it to the end of a history.
type source struct {
	base Copy
	tail []fleet.Stretch
	// log is the base's once it has the tail.
	log fleet.Log
}

// lacks is how many entries the tail has.
func (s source) lacks() fleet.Index {
	if len(s.tail) == 0 {
		return 0
	}
	return s.log.Last.Index - s.tail[0].After.Index
}

// shortTail is as many entries as may have been on their way to one survivor when another had them.
const shortTail = 32

// lag is lacks, but for a short tail of a base that keeps running. That is relayed while the verdict is written, and so costs no time.
func (s source) lag() fleet.Index {
	if s.base.Running && s.lacks() <= shortTail {
		return 0
	}
	return s.lacks()
}

// material is what a source can be made from.
type material struct {
	// bases have a database. logs are all the sealed logs, the bases' too.
	bases, logs []Copy
	// archived is the last entry that the backup store has, if that may be a base.
	archived fleet.Position
}

// add takes a sealed, intact copy.
func (m *material) add(c Copy) {
	m.logs = append(m.logs, c)
	if c.Mirror == "" {
		m.bases = append(m.bases, c)
	}
}

// addOlder takes what is no evidence, and may still be of use.
func (m *material) addOlder(c fleet.Case) {
	for _, w := range c.Older {
		if usable(c, w) && w.Testimony.SealedThrough >= c.Closing && !slices.ContainsFunc(m.bases, func(b Copy) bool { return b.Volume == w.Volume }) {
			older := copyOf(w)
			older.Running = false
			m.add(older)
		}
	}
	for _, w := range c.Mirrors {
		if identifyMirror(c, w) != nil || !w.Testimony.Sealed {
			continue
		}
		part := copyOfMirror(w)
		for _, log := range append(slices.Clip(w.Testimony.Earlier), part.Disk.Log) {
			part.Disk = fleet.Disk{Log: log}
			m.add(part)
		}
	}
}

// usable reports whether an older volume holds an intact database of this cluster, as whichever member.
func usable(c fleet.Case, w fleet.Witness) bool {
	t := w.Testimony
	if t == nil || t.Fault != nil || w.Gone || w.Unsound || w.Crashing || t.Identity.Generation() > c.Closing {
		return false
	}
	own := t.Identity
	own.UID, own.Volume = c.UID, w.Volume
	return identify(*t, own) == nil && t.Disk.Log.Last.Index > 0
}

// sourceFor picks the best base for a history, or nil if none can be brought up to it. One that has not failed
// comes first, then one that can keep running, then the one that lags least, then the first listed.
// The backup store is a base with no volume, and comes before only those that have failed.
func (m material) sourceFor(history Copy, mayRun bool) *source {
	var best *source
	for _, base := range m.bases {
		s, ok := m.topUp(base, history)
		if !ok {
			continue
		}
		s.base.Running = mayRun && base.Running && staysIn(base, history)
		if best == nil || cmp.Or(
			cmp.Compare(base.Failed, best.base.Failed), cmp.Compare(rank(s.base.Running), rank(best.base.Running)), cmp.Compare(s.lag(), best.lag()),
		) < 0 {
			best = &s
		}
	}
	if at := m.archived; (best == nil || best.base.Failed != 0) && at.Index != 0 {
		// It holds only committed entries, so it is a base like any other that has applied all of its log.
		if s, ok := m.topUp(Copy{Disk: fleet.Disk{Log: fleet.LogAt(at), Commit: at, Applied: at}}, history); ok {
			return &s
		}
	}
	return best
}

func rank(preferred bool) int {
	if preferred {
		return 0
	}
	return 1
}

// topUp joins a tail backwards from the end of the history, until it meets the base's own log.
func (m material) topUp(base, history Copy) (source, bool) {
	own, end := base.Disk.Log, history.Disk.Log.Last
	if own.Last == end {
		return source{base: base, log: own}, true
	}
	if own.Last.Index == 0 {
		return source{}, false
	}
	s, joined := source{base: base}, fleet.LogAt(end)
	for donor := &history; donor != nil; donor = m.before(joined.Base) {
		part := donor.Disk.Log.Through(joined.Base.Index)
		joint, meets := own.Shared(part)
		if meets {
			part = part.After(joint.Index)
		}
		if part.Base != part.Last {
			stretch := fleet.Stretch{Volume: donor.Volume, Mirror: donor.Mirror, Machine: donor.Machine, After: part.Base, Last: part.Last}
			s.tail = slices.Insert(s.tail, 0, stretch)
		}
		joined = part.Join(joined)
		if meets {
			// Raft takes back nothing that it has committed, and a database nothing that it has applied.
			// With no tail, nothing would replace the entries that the base has beyond the history.
			s.log = own.Through(joint.Index).Join(joined)
			return s, joint.Index >= max(base.Disk.Commit.Index, base.Disk.Applied.Index) && len(s.tail) > 0
		}
	}
	return source{}, false
}

// before returns the log that has an entry and reaches back furthest from it, or nil if none reaches back.
func (m material) before(p fleet.Position) (best *Copy) {
	for i, c := range m.logs {
		if log := c.Disk.Log; log.Has(p) && log.Base.Index < p.Index && (best == nil || log.Base.Index < best.Disk.Log.Base.Index) {
			best = &m.logs[i]
		}
	}
	return best
}

// lastMembership is the one that the whole of a log leads to.
func lastMembership(d fleet.Disk) fleet.Membership { return Memberships(d, d.Log.Last.Index)[0] }

// staysIn reports whether a base is a member both now and at the end of the history. etcd never takes
// back an ID that it has removed.
func staysIn(base, history Copy) bool {
	_, now := base.Disk.Membership.Find(base.Member)
	_, then := lastMembership(history.Disk).Find(base.Member)
	return now && then
}

// opening returns the changes that leave a running source as the only voter. Raft panics with no
// voter, so a learner is promoted before the others go.
func opening(source fleet.MemberID, history Copy) (changes []fleet.Change) {
	for _, peer := range lastMembership(history.Disk) {
		if peer.ID != source {
			changes = append(changes, fleet.Change{Kind: fleet.Remove, Member: peer.ID})
		} else if peer.Learner {
			changes = slices.Insert(changes, 0, fleet.Change{Kind: fleet.Promote, Member: source})
		}
	}
	return changes
}
