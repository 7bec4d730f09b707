package fleet

import "slices"

// Loss is what an override kept of a generation, and the volumes that may hold the rest.
type Loss struct {
	// Opened is the generation that was given up, and Override the one that the override began.
	Opened   Generation `json:"opened"`
	Override Generation `json:"override"`
	// Kept is the history that went on. For a backup, its Base and Last are the backup's Applied.
	Kept         Log        `json:"kept"`
	KeptRevision Revision   `json:"keptRevision"`
	Volumes      []VolumeID `json:"volumes"`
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
	if all = slices.Clone(all); i < 0 {
		i, all = len(all), append(all, Loss{Opened: c.Case.Opened})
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
	l.Override = c.Generation
	if b := c.Origin.Backup; b != nil {
		l.Kept, l.KeptRevision = Log{Base: b.Applied, Last: b.Applied}, b.Revision
	} else if c.Origin.Log.Base.Term.Generation() <= l.Opened { // else it was rewritten from the last one's
		l.Kept, l.KeptRevision = c.Origin.Log, c.Override.Block.GuaranteedRevision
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
