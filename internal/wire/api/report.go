package api

import "requorum/internal/core/fleet"

// Changes returns the report that takes an operator from known to now. It is full if known is nil.
func Changes(known, now map[fleet.VolumeID]VolumeHint) Report {
	report := Report{Full: known == nil}
	for id, hint := range now {
		if known[id] != hint {
			report.Volumes = append(report.Volumes, hint)
		}
	}
	for id := range known {
		if _, ok := now[id]; !ok {
			report.Gone = append(report.Gone, id)
		}
	}
	return report
}
