package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
)

func TestALargeDatabaseGetsASnapshotOnlyWhenThatPays(t *testing.T) {
	const large, day = 2 << 30, 24 * time.Hour
	chain := func(age, silent time.Duration, segments int) backup.Chain {
		c := backup.Chain{Base: fleet.Backup{At: time.Now().Add(-age), Revision: 5}}
		for range segments {
			c.Segments = append(c.Segments, backup.Segment{Revision: 9, At: time.Now().Add(-silent), Bytes: 1 << 20})
		}
		return c
	}
	member := func(bytes int64, revision fleet.Revision) message.MemberState {
		return message.MemberState{Bytes: bytes, Floor: fleet.Floor{Revision: revision}}
	}
	require.True(t, suffices(chain(time.Hour, 0, 500), member(large, 10), day))
	require.True(t, suffices(chain(time.Hour, time.Hour, 1), member(large, 9), day), "it takes no writes")
	require.False(t, suffices(chain(time.Hour, time.Hour, 1), member(large, 10), day), "the archive has a gap")
	for why, commit := range map[string]fleet.Position{"it was rebuilt": {Term: fleet.Generation(2).FirstTerm(), Index: 9}, "its log has moved on": {Index: 1e6}} {
		idle := member(large, 9)
		idle.Floor.Commit = commit
		require.False(t, suffices(chain(time.Hour, time.Hour, 1), idle, day), why)
	}
	require.False(t, suffices(chain(time.Hour, 0, 2000), member(large, 10), day), "the log is the larger")
	require.False(t, suffices(chain(time.Hour, 0, 1), member(1<<20, 10), day), "it is small")
	require.False(t, suffices(chain(day, 0, 1), member(large, 10), 7*day), "the snapshot is old")
	require.False(t, suffices(chain(time.Hour, 0, 1), member(large, 10), time.Minute), "the retention has passed it")
}
