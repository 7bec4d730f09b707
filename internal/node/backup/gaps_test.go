package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAGapIsWhatNoSegmentCovers(t *testing.T) {
	type stretch struct{ after, last fleet.Index }
	for name, c := range map[string]struct {
		snapshots      []fleet.Backup
		segments, gaps []stretch
	}{
		"whole":                     {segments: []stretch{{0, 5}, {5, 9}}},
		"two":                       {segments: []stretch{{0, 2}, {4, 5}, {7, 9}}, gaps: []stretch{{5, 7}, {2, 4}}},
		"a later one covers it":     {segments: []stretch{{0, 2}, {4, 5}, {1, 9}}},
		"from the first entry":      {segments: []stretch{{4, 5}}, gaps: []stretch{{0, 4}}},
		"from the oldest snapshot":  {[]fleet.Backup{{Applied: fleet.Position{Index: 2}}}, []stretch{{4, 6}}, []stretch{{2, 4}}},
		"retention took what leads": {[]fleet.Backup{{Applied: fleet.Position{Index: 5}}}, []stretch{{4, 6}}, nil},
	} {
		var segments []Segment
		for _, s := range c.segments {
			segments = append(segments, Segment{After: fleet.Position{Index: s.after}, Last: fleet.Position{Index: s.last}})
		}
		var gaps []stretch
		for _, g := range gapsIn(c.snapshots, segments) {
			gaps = append(gaps, stretch{g.After.Index, g.Last.Index})
		}
		require.Equal(t, c.gaps, gaps, name)
	}
}
