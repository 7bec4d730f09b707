package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// A volume testifies without reading its key rows, since nothing in its testimony comes from them. So if one of those rows
// later turns out to be damaged, the testimony is as good as it was. The volume's log still counts toward a majority and
// can still give a tail. Only its database is of no use (rule 7).

// orWithDamagedRows judges a case again with the logs of such volumes, since it has no origin without them.
// It returns the first verdict unless they bring the cluster nearer to one.
func orWithDamagedRows(c fleet.Case, without Verdict) Verdict {
	var damaged []fleet.VolumeID
	c.Witnesses, c.Older = slices.Clone(c.Witnesses), slices.Clone(c.Older)
	for _, witnesses := range [][]fleet.Witness{c.Witnesses, c.Older} {
		for i, w := range witnesses {
			if w.Testimony == nil || w.Testimony.LogOnly == nil {
				continue
			}
			unread := *w.Testimony
			unread.Disk, unread.Fault = unread.LogOnly, nil
			witnesses[i].Testimony, damaged = &unread, append(damaged, w.Volume)
		}
	}
	if len(damaged) == 0 {
		return without
	}
	with := judge(c, damaged)
	if with.Need >= without.Need && (!with.NoBase || without.NoBase) {
		return without
	}
	for _, w := range c.Witnesses {
		if slices.Contains(damaged, w.Volume) && with.Problems[w.Volume] == nil {
			with.Problems[w.Volume], with.LogsOnly = without.Problems[w.Volume], append(with.LogsOnly, w.Volume)
		}
	}
	return with
}
