package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func TestTheLatestOfAClusterThatIsDownIsItsArchivesLastEntry(t *testing.T) {
	at := func(index fleet.Index) fleet.Position { return fleet.Position{Term: 1, Index: index} }
	chain := backup.Chain{Segments: []backup.Segment{{Last: at(10), Revision: 8}, {After: at(10), Last: at(30), Revision: 20}}}
	through, to := endOf(chain, false)
	require.Equal(t, at(30), through, "a segment from a mirror has only a revision that had been reached")
	require.Equal(t, fleet.Moment{Revision: 20}, to)
	chain.Segments[1].Revision = 8
	through, _ = endOf(chain, false)
	require.Equal(t, at(30), through, "and the start of a backlog has none of its own")
	chain.Segments[1].Revision = 20
	through, to = endOf(chain, true)
	require.Zero(t, through)
	require.Equal(t, fleet.Moment{Revision: 20}, to)
}
