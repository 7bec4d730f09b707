package modelled

import (
	"context"
	"hash/crc32"
	"time"

	"requorum/internal/core/activity"
	"requorum/internal/wire/api"
)

// modelBegan is when every modelled member began to count.
var modelBegan = time.Now()

// activity makes up a steady load on every member, which is the most work that readings can give an operator.
// A modelled member holds no data, so it has no copy to show.
func (m *machine) activity(_ context.Context, req api.ActivityRequest) (all api.Activity, _ error) {
	if req.OnlyCopies {
		return all, nil
	}
	for _, hint := range m.hints() {
		seed := int64(crc32.ChecksumIEEE([]byte(hint.Volume)))
		calls := int64(time.Since(modelBegan).Seconds() * float64(1+seed%20))
		r := activity.Reading{Run: activity.Run{UID: hint.UID, Began: modelBegan.UnixNano() + seed}, Cluster: hint.Volume.Cluster()}
		for _, times := range []*activity.Histogram{&r.ReadTimes, &r.WriteTimes, &r.MirrorTimes} {
			for bucket := range 8 {
				at := bucket + int(seed%8)
				times.Counts[at] = calls >> bucket
				times.Took += time.Duration(calls>>bucket) * activity.Bounds[at]
			}
		}
		r.Reads, r.Writes = r.ReadTimes.Count(), r.WriteTimes.Count()
		r.Saved = activity.Saves{Entries: r.Writes, Disk: r.WriteTimes.Took / 2}
		all.Readings = append(all.Readings, r)
	}
	return all, nil
}
