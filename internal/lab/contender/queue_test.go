package contender

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/scheduling"
)

// broken returns a cluster with two volumes to move, of which it needs so many to be writable.
func broken(need int) *cluster {
	c := &cluster{need: need}
	for range 2 {
		c.moves = append(c.moves, &move{cluster: c, member: &member{from: "dead", helps: true}, turn: make(chan struct{}, 1)})
	}
	return c
}

func TestEveryDownClusterMovesOneVolumeBeforeAnyHedges(t *testing.T) {
	kept, a, b, c := broken(0), broken(1), broken(1), broken(1)
	a.order, b.order, c.order = 1, 2, 3
	q := queue{queued: map[scheduling.Verb]int{}}
	q.add([]*move{kept.moves[0], a.moves[0], a.moves[1], b.moves[0], b.moves[1], c.moves[0], c.moves[1]})
	require.Equal(t, window, q.queued[scheduling.Detach])
	for _, next := range []*move{a.moves[0], b.moves[0], c.moves[0], c.moves[1], b.moves[1], a.moves[1], kept.moves[0]} {
		require.Len(t, next.turn, 1)
		q.change(func() { q.queued[scheduling.Detach]-- })
		sent := 0
		for _, m := range q.moves {
			sent += len(m.turn)
		}
		require.LessOrEqual(t, sent, window+1, "the scheduler's queue stays short")
		<-next.turn
	}
}

func TestAHedgeThatOvertakesIsTheOneNeeded(t *testing.T) {
	c := broken(1)
	slow, other := c.moves[0], c.moves[1]
	slow.sent, slow.sentAt = true, time.Now()
	require.Equal(t, []urgency{needed, hedge}, []urgency{slow.urgency(), other.urgency()})
	slow.sentAt = slow.sentAt.Add(-2 * slowCall)
	require.Equal(t, overtake, other.urgency())
	other.stage = toAttach
	require.Equal(t, []urgency{hedge, needed}, []urgency{slow.urgency(), other.urgency()})
}
