package fleet

import "slices"

// Loss is what an override kept of a generation, and the volumes that may hold the rest.
type Loss struct {
	// Opened is the generation that was given up, and Override the one that the override began.
	Opened   Generation `json:"opened"`
	Override Generation `json:"override"`
	// Kept is the history that went on. For a backup, its Base and Last are the backup's Applied.
	// It is empty if that may be another copy's, whose positions and revisions name other writes.
	Kept Log `json:"kept"`
	// KeptRevision had been reached by then. Unless Kept is one entry, only Revisions says how far it went.
	KeptRevision Revision      `json:"keptRevision"`
	Revisions    KeptRevisions `json:"revisions,omitzero"`
	Volumes      []VolumeID    `json:"volumes"`
	// Uploaded are the volumes and mirrors that a drain has since moved to the backup store.
	Uploaded []Copy `json:"uploaded,omitzero"`
	// Voters may have been Opened's. With no more than Spare of them unread, the rest hold every acknowledged write.
	Voters []VolumeID `json:"voters,omitempty"`
	Spare  int        `json:"spare,omitempty"`
	// Unsound are the sources that may have held more than they passed on. Each takes one from Spare, even below zero.
	Unsound []VolumeID `json:"unsound,omitzero"`
	// Floors are what the voters once held, and Short those whose own mirrors held more. They are here to outlive the certificate.
	Floors map[VolumeID]Floor `json:"floors,omitzero"`
	Short  []VolumeID         `json:"short,omitzero"`
	// Disputed is set if the copies differed, so that an entry which was kept may have written something else on those volumes.
	Disputed bool `json:"disputed,omitempty"`
	// Chosen is the copy that Kept is from, if they differed. Should it fail, the generation opens on a copy of it.
	Chosen VolumeID `json:"chosen,omitzero"`
	// Recovered is set only for the salvage of one log, whose generation ended in a recovery that lost nothing.
	// It has every entry of that generation that committed.
	Recovered Log `json:"recovered,omitzero"`
	// Carried is set only for a salvage too. Opened ended in a hot recovery, whose survivors proposed their lost writes again (rule 20).
	Carried bool `json:"carried,omitzero"`
}

// Forked reports whether nothing says which of the volumes' writes were kept.
func (l Loss) Forked() bool {
	return l.Override != 0 && len(l.Volumes) > 0 && l.Kept.Last.Index == 0 && l.KeptRevision == 0
}

// For returns the loss as it bears on a log that ends at last.
func (l Loss) For(last Position, certificates []Certificate) Loss {
	g := last.Term.Generation()
	for _, c := range certificates {
		lossless := c.Override == nil && c.Origin.Kind() == SameHistory // one that repeats an override has only its revision
		if lossless && c.Case.Opened == g && c.Origin.Log.Last.Index != 0 && c.Origin.Log.Last.Term.Generation() <= g {
			l.Recovered = c.Origin.Log
		}
	}
	return l
}

// Lacks reports whether an entry may have been acknowledged, and was not kept. One that a recovery left behind
// was not acknowledged, and its request may have been proposed again. The log's own commit outweighs that proof.
func (l Loss) Lacks(p Position, commit Index) bool {
	leftBehind := l.Recovered.Last.Index != 0 && p.Index > commit && !l.Recovered.Holds(p)
	return !l.Kept.Holds(p) && !leftBehind
}

// KeptRevisions is what an override's source found as it applied its log, by the revisions of the generation Of.
// Those through Certain are that generation's. Those from there through Doubtful may have been replaced by
// other writes, and Sum covers their rows.
type KeptRevisions struct {
	Of       Generation `json:"of"`
	Certain  Revision   `json:"certain"`
	Doubtful Revision   `json:"doubtful"`
	Sum      uint64     `json:"sum"`
	// Requests has a fingerprint of each request that took effect and was not known to be committed, with spaces between.
	// AllRequests is set if there were such entries, and the list is whole. Earlier releases made no list.
	Requests    string `json:"requests,omitzero"`
	AllRequests bool   `json:"allRequests,omitzero"`
}

// Losses are a cluster's, oldest first.
type Losses []Loss

// After returns the losses once a certificate is taken. If an override's generation never opened, a
// later certificate may give up more volumes, and go on from less or from more. retired are the volumes
// that were no witnesses, and are given up too.
func (all Losses) After(c Certificate, retired ...VolumeID) Losses {
	i := slices.IndexFunc(all, func(l Loss) bool { return l.Opened == c.Case.Opened })
	if i < 0 && c.Override == nil {
		return all
	}
	all = slices.Clone(all)
	if i < 0 {
		i, all = len(all), append(all, Loss{Opened: c.Case.Opened})
		for _, w := range c.Case.Witnesses {
			all[i].note(w, c.Case.Floors[w.Member.FloorKey(c.Case.Opened)])
		}
	}
	l := &all[i]
	for _, w := range c.Case.Witnesses {
		retired = append(slices.Clip(retired), w.Volume)
	}
	for _, v := range retired {
		if v != c.Origin.Source && !slices.Contains(l.Volumes, v) {
			l.Volumes = append(slices.Clip(l.Volumes), v)
		}
	}
	if c.Override == nil {
		return all
	}
	forked := l.Forked()
	l.Override, l.Disputed = c.Generation, l.Disputed || c.Case.Disputed
	switch b := c.Origin.Backup; {
	case b != nil && c.Override.Block.Cause == Behind:
		l.Kept, l.KeptRevision, l.Chosen = Log{}, 0, ""
	case forked && (b != nil || c.Origin.Log.Base.Term.Generation() > l.Opened): // it still goes on from the store's history
	case b != nil:
		l.Kept, l.KeptRevision, l.Chosen = Log{Base: b.Applied, Last: b.Applied}, b.Revision, ""
	case c.Origin.Log.Base.Term.Generation() <= l.Opened || l.Kept.Last.Index == 0: // else it was rewritten from the last one's
		l.Kept, l.KeptRevision = c.Origin.Log, c.Override.Block.GuaranteedRevision
		if l.Disputed {
			l.Chosen = c.Origin.Source
		}
	}
	return all
}

func (l *Loss) note(w Witness, floor Floor) {
	l.Voters = append(l.Voters, w.Volume)
	if w.Short {
		l.Short = append(l.Short, w.Volume)
	}
	if w.Member != 0 && floor != (Floor{}) {
		if l.Floors == nil {
			l.Floors = map[VolumeID]Floor{}
		}
		l.Floors[w.Volume] = floor
	}
}

// With returns the losses once the source of an override of that generation has said what it kept.
func (all Losses) With(opened Generation, kept KeptRevisions) Losses {
	if i := slices.IndexFunc(all, func(l Loss) bool { return l.Opened == opened }); i >= 0 && kept.Of == opened {
		all = slices.Clone(all)
		all[i].Revisions = kept
	}
	return all
}

// Of returns the loss in which a volume was last given up.
func (all Losses) Of(v VolumeID) (Loss, bool) {
	for _, l := range slices.Backward(all) {
		if slices.Contains(l.Volumes, v) {
			return l, true
		}
	}
	return Loss{}, false
}

// OfGiven is Of for any record. Those of the first release have their losses only in their certificates.
func (all Losses) OfGiven(v VolumeID, certificates []Certificate) (Loss, bool) {
	if loss, found := all.Of(v); found {
		return loss, true
	}
	var replayed Losses
	for _, c := range certificates {
		if len(c.Case.Lapsed) > 0 {
			replayed = slices.DeleteFunc(replayed, func(l Loss) bool { return c.Case.Lapsed.Has(l.Override) })
		}
		replayed = replayed.After(c)
	}
	return replayed.Of(v)
}

// Ending returns the loss that ended the history which a generation was part of. Recoveries may have come between.
func (all Losses) Ending(g Generation) (Loss, bool) {
	if i := slices.IndexFunc(all, func(l Loss) bool { return l.Opened >= g }); i >= 0 {
		return all[i], true
	}
	return Loss{}, false
}
