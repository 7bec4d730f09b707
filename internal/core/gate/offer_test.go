package gate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAnOfferLacksOnlyItsFollowerForAMajority(t *testing.T) {
	const leader, follower = 1, 2
	type synced = map[fleet.MemberID]fleet.Index
	for name, c := range map[string]struct {
		change func(*Replication)
		want   fleet.Index
	}{
		"of three, the leader's copy will do": {func(*Replication) {}, 20},
		"of four, it takes another":           {func(r *Replication) { r.Synced[4] = 12 }, 12},
		"and so it does of five":              {func(r *Replication) { r.Synced[4], r.Synced[5] = 12, 15 }, 15},
		"the leader must have saved it":       {func(r *Replication) { r.Synced[3] = 30 }, 20},
		"it is committed already":             {func(r *Replication) { r.Commit = 20 }, 0},
		"a learner has no vote":               {func(r *Replication) { delete(r.Synced, follower) }, 0},
		"the leader has been removed":         {func(r *Replication) { r.Synced = synced{follower: 10} }, 0},
		"the leader is new":                   {func(r *Replication) { r.Applied.Term-- }, 0},
		"the members are changing":            {func(r *Replication) { r.Changed = 11 }, 0},
	} {
		r := Replication{Applied: fleet.Position{Term: 3, Index: 10}, Leader: leader, Term: 3, Commit: 10, Synced: synced{leader: 20, follower: 10, 3: 10}}
		c.change(&r)
		require.Equal(t, c.want, r.Offer(follower).Index, name)
	}
}

func TestAFollowerCountsOnlyWhatItAcknowledgedToTheSameLeader(t *testing.T) {
	tally := Tally{Offered: fleet.Position{Term: 3, Index: 20}, Acknowledged: fleet.Position{Term: 2, Index: 30}}
	_, news := tally.Commit()
	require.False(t, news)
	tally.Acknowledged = fleet.Position{Term: 3, Index: 15}
	commit, news := tally.Commit()
	require.True(t, news)
	require.Equal(t, tally.Acknowledged, commit)
	_, news = tally.Commit()
	require.False(t, news)
	tally.Acknowledged.Index = 25
	commit, _ = tally.Commit()
	require.Equal(t, tally.Offered, commit)
}
