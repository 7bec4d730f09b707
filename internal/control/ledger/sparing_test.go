package ledger

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/holder"
	"requorum/internal/wire/api"
)

// putBulky writes records that are each worth sparing, and don't compress.
func (s *site) putBulky(replica, count int) (records []Record) {
	for i := range count {
		var noise strings.Builder
		for noise.Len() < 4*worthSparing {
			noise.WriteString(rand.Text())
		}
		r := newRecord(fmt.Sprint("bulky-", i))
		r.Pause = &fleet.Pause{Reason: noise.String()}
		r, err := s.stores[replica].Put(s.t.Context(), r, nil)
		require.NoError(s.t, err)
		records = append(records, r)
	}
	return records
}

// withoutOneFollower stops a follower, so that the holders need every entry. It returns the leader and both followers.
func (s *site) withoutOneFollower() (leader, follower, stopped int) {
	leader = s.leader()
	others := slices.DeleteFunc(s.all(), func(i int) bool { return i == leader })
	s.stop(others[1])
	s.put(leader, "first")
	time.Sleep(2 * feedFor)
	for i := range s.offered {
		s.offered[i].Store(0)
	}
	return leader, others[0], others[1]
}

func TestAHolderIsSentEachEntryOnceAndADeadOneNone(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 3, 3)
		s.away[0].Store(true)
		leader, follower, stopped := s.withoutOneFollower()
		kept := s.holders[1].Load()
		before := len(claimAll(t, kept))
		records := s.putBulky(follower, 20)
		time.Sleep(2 * holderTimeout)

		once := bytesOf(claimAll(t, kept)[before:])
		require.Greater(t, once, 20*worthSparing)
		require.Less(t, int(s.offered[1].Load()), once*5/4, "it has kept %d bytes", once)
		require.Zero(t, s.offered[0].Load())

		s.stop(leader, follower)
		s.start(stopped)
		s.has(stopped, records...)
	})
}

func TestAFollowerFeedsTheHoldersThatTheLeaderCannotReach(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 3, 3)
		leader, follower, stopped := s.withoutOneFollower()
		s.deafTo.Store(&s.stores[leader].replica.self)
		s.storeIsAway(true)
		records := s.putBulky(follower, 5)

		s.stop(leader, follower)
		s.deafTo.Store(nil)
		s.start(stopped)
		s.has(stopped, records...)
	})
}

func claimAll(t *testing.T, h *holder.Holder) []place.Batch {
	reply, err := h.Claim(t.Context(), api.ClaimRequest{From: 1})
	require.NoError(t, err)
	return reply.Batches
}
