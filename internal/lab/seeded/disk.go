package seeded

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/volume"
)

const uid fleet.ClusterUID = "uid"

// data is an etcd data directory. The zero value is an empty one.
type data struct {
	cluster fleet.EtcdClusterID
	member  fleet.MemberID
	// The log has the entries after base, up to last. db is the last entry in the backend.
	base, last, db *entry
	hardState
	// diverged is set if the database has a wrong value and right sums, as after a bug in apply.
	diverged bool
}

type hardState struct {
	term   fleet.Term
	vote   uint64
	commit fleet.Index
}

type damage int

const (
	intact damage = iota
	damagedLog
	damagedDatabase
	damagedManifest
	// damagedPage is deeper than an agent reads, unless in doubt. etcd crashes on it at each boot.
	damagedPage
	// damagedRow is as deep, and no boot meets it. Its member ends when it reads that row, as a copy or a scrub does.
	damagedRow
)

// contents is everything on a volume. Assigning it copies the volume.
type contents struct {
	manifest volume.Manifest
	data
	damage damage
	// accused is set once its member has met a damaged row, and has noted that on the volume.
	accused bool
	copy    *fleet.RecordCopy
	tail    tail
	// certificate is that of the last generation which it began as an heir.
	certificate *fleet.Certificate
	// owed is a promise that it was found to lack.
	owed message.Promised
	// aside is the member that an override's source was.
	aside *contents
	// undone is set if storage silently took this copy back in time.
	undone *undone
}

// undone is what a rollback took away.
type undone struct {
	// from is the volume as it was, and to as it was left.
	from, to contents
	earlier  *undone
}

// files are contents that a process has open. It goes on writing to them after they are deleted.
type files struct {
	contents
	// past has earlier contents, to roll back to.
	past []contents
}

func (f *files) remember() { f.past = append(f.past, f.contents) }

// disk is a volume.
type disk struct {
	*files
	id fleet.VolumeID
	// on is the machine that it is attached to, or nil.
	on *machine
	// ranOn is the last machine where a member was started on it.
	ranOn *machine
	// records are the scheduler's, oldest first.
	records []record
	// The faults in force.
	unreadable, unmounted, unreachable, crashing, full int
	sickness
	// lostForGood is set if it will never be in reach again.
	lostForGood bool
	// compared is set once its copy was compared after it was retired, and spoilt once other contents were put on it.
	compared, spoilt bool
	// deleted is set if it is gone on request, and so is no longer listed.
	deleted bool
	// stopped is the generation through which a person has promised that no member will run on it.
	stopped fleet.Generation
}

func (d *disk) where() scheduling.Volume { return d.records[len(d.records)-1].Volume }

func (d *disk) exists() bool { return d.where().Status != scheduling.Gone }

func (w *world) volume(id fleet.VolumeID) *disk {
	if i := slices.IndexFunc(w.volumes, func(d *disk) bool { return d.id == id }); i >= 0 {
		return w.volumes[i]
	}
	return nil
}

// settled is the manifest once any rewrite that was cut short is accounted for.
func (c *contents) settled() volume.Manifest { return c.manifest.Settle(c.member) }

// span returns the history that the directory can reproduce, and how much of it is committed.
func (d data) span() (base, last, commit *entry) {
	if !d.last.holds(d.db) {
		return d.db, d.db, d.db
	}
	return d.base, d.last, d.last.at(max(d.commit, d.db.Index))
}

// usable is the data without a damaged log.
func (c *contents) usable() data {
	d := c.data
	if c.damage == damagedLog {
		d.base, d.last, d.commit = d.db, d.db, d.db.Index
	}
	return d
}

// read stands in for etcddir.Read.
func (c *contents) read() (*fleet.Disk, *fleet.Refusal) {
	var fault *fleet.Refusal
	switch {
	case c.last == nil:
		return nil, fleet.Refuse(fleet.Empty, "there is no etcd data")
	case c.damage == damagedDatabase:
		return nil, fleet.Refuse(fleet.Damaged, "the database is corrupt")
	case c.damage == damagedLog:
		fault = fleet.Refuse(fleet.Damaged, "the log is corrupt")
	}
	d := c.usable()
	base, last, commit := d.span()
	found := &fleet.Disk{
		EtcdCluster: d.cluster, Member: d.member, Log: fleet.Log{Base: base.Position, Last: last.Position}, Written: d.last.Position,
		Commit: commit.Position, Applied: d.db.Position, Revision: d.db.revision, History: d.db.history, Membership: d.db.members, Removed: d.db.removed,
	}
	for _, e := range last.since(base.Index) {
		if e.parent == base || e.Term != e.parent.Term {
			found.Log.Runs = append(found.Log.Runs, e.Position)
		}
		if change := e.change(); change != nil && e.Index > d.db.Index {
			found.Changes = append(found.Changes, fleet.LoggedChange{Change: *change, Index: e.Index})
		}
	}
	return found, fault
}

// rewritten stands in for etcddir.Rewrite.
func (w *world) rewritten(c *contents, req message.RewriteRequest) (data, *fleet.Refusal) {
	root, source, term := w.history.root, req.Kind == fleet.AsSource, req.To.Generation().FirstTerm()
	d := data{cluster: req.To.EtcdCluster(), member: req.To.Member, base: root, last: root, db: root}
	if req.Kind == fleet.AsWarm || source && req.Origin.Backup == nil && req.Origin.Log.Last.Index != 0 {
		found, fault := c.read()
		switch {
		case fault != nil && (found == nil || !source || req.Origin.Kind() == fleet.SameHistory):
			return d, fault
		case !source && !req.Origin.Admits(found.Commit, req.To.Generation(), req.Shared):
			return d, fleet.Refuse(fleet.Diverged, "it committed %v", found.Commit)
		}
		var commit *entry
		d.base, d.last, commit = c.usable().span()
		if source && len(req.Origin.Tail) > 0 {
			if !c.tail.fits(req.Origin) || !found.Log.Has(c.tail.after) {
				return d, fleet.Refuse(fleet.Mismatch, "the stored tail can't be used")
			}
			if d.last = w.history.graft(d.last.at(c.tail.after.Index), c.tail.last); !d.last.holds(commit) {
				return d, fleet.Refuse(fleet.Diverged, "it committed %v, which the tail lacks", found.Commit)
			}
			w.count("rewrite with a tail")
		}
		if source && (d.last.Position != req.Origin.Log.Last || d.last.Term >= term) {
			return d, fleet.Refuse(fleet.Mismatch, "the log ends at %v", d.last.Position)
		}
		d.db, d.commit, d.diverged = c.db, found.Commit.Index, c.diverged
	}
	d.term = max(term, d.last.Term)
	switch {
	case !source:
		d.base = d.last.at(max(min(req.KeepFrom, d.db.Index), d.base.Index))
		return d, nil
	case req.Origin.FromArchive():
		d.base = w.archivedBy(req.Origin)
		if d.last = d.base; len(req.Origin.Tail) > 0 {
			if !c.tail.fits(req.Origin) {
				return d, fleet.Refuse(fleet.Mismatch, "the stored tail can't be used")
			}
			d.last = w.history.graft(d.last, c.tail.last)
		}
		w.count("rebuild from the archive")
		d.db, d.last = d.last, w.takeOver(d.last, d.last.members, req)
	case req.Origin.Backup != nil:
		d.last = w.backupOf(*req.Origin.Backup)
		fallthrough
	case req.Origin.Kind() == fleet.NewHistory:
		// The database is changed outside the log, which begins where no other has been.
		e := w.history.grow(d.last, term)
		e.revision, e.members = max(e.revision, req.Origin.MinRevision), fleet.Membership{{ID: d.member, URLs: []string{req.PeerURL}}}
		if req.Origin.Kind() == fleet.NewHistory {
			e.history = req.Origin.MinRevision
		}
		d.base, d.last, d.db = e, e, e
	default:
		d.base = d.last.at(max(min(req.KeepFrom, d.db.Index), d.base.Index))
		old := d.last.members
		d.last = w.takeOver(d.last, old, req)
	}
	d.commit = d.last.Index
	return d, nil
}

// takeOver appends the entries that leave a source as the only voter.
func (w *world) takeOver(last *entry, old fleet.Membership, req message.RewriteRequest) *entry {
	self, term := req.To.Member, req.To.Generation().FirstTerm()
	last = w.history.appendChange(last, term, fleet.Change{Kind: fleet.AddVoter, Member: self, URLs: []string{req.PeerURL + "#" + self.String()}})
	for _, peer := range old {
		last = w.history.appendChange(last, term, fleet.Change{Kind: fleet.Remove, Member: peer.ID})
	}
	return w.history.appendChange(last, term, fleet.Change{Kind: fleet.UpdateURL, Member: self, URLs: []string{req.PeerURL}})
}

func (c *contents) certificateOf(id fleet.Identity) *fleet.Certificate {
	if c.certificate == nil || c.certificate.Generation != id.Generation() {
		return nil
	}
	return c.certificate
}
