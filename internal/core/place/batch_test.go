package place

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

func TestASurvivorIsToppedUpOnlyAlongTheFreshestLog(t *testing.T) {
	at := func(term fleet.Term, index fleet.Index) fleet.Position {
		return fleet.Position{Term: term, Index: index}
	}
	piece := func(after fleet.Position, terms ...fleet.Term) mirror.Save {
		s := mirror.Save{After: after}
		for _, term := range terms {
			s.Entries = append(s.Entries, mirror.Entry{Term: term})
		}
		return s
	}
	disk := fleet.Disk{Log: fleet.LogAt(at(1, 10)).Append(1).Append(1), Commit: at(1, 11)}
	pieces := []mirror.Save{piece(at(2, 13), 2), piece(at(1, 10), 1, 2, 2), piece(at(1, 12), 1, 1), piece(at(2, 20), 2)}

	tail, ok := Join(disk, at(1, 11), nil)
	require.True(t, ok)
	require.Equal(t, piece(at(1, 12)), tail, "its own log is kept whole")
	tail, ok = Join(disk, at(2, 14), pieces)
	require.True(t, ok)
	require.Equal(t, piece(at(1, 11), 2, 2, 2), tail, "its entry that was never committed goes")
	_, ok = Join(disk, at(2, 21), pieces)
	require.False(t, ok, "a gap")
	disk.Commit = at(1, 12)
	_, ok = Join(disk, at(2, 14), pieces)
	require.False(t, ok, "its database has an entry that a takeover left behind")
}
