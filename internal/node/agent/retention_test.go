package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

func TestALargeDatabaseIsRetainedByTimeAlone(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, store := archiving(t, w)
	w.eventually("it is serving", func() bool { return w.operators[0].hint(c.id.Volume).Serving })
	keptAfter := func(backups int) int {
		for range backups {
			must(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id, Routine: true, Keep: 24, Retain: time.Microsecond, BytesPerSecond: 1e9})
		}
		kept, err := store.List(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID})
		require.NoError(t, err)
		return len(kept)
	}
	require.Equal(t, 3, keptAfter(3), "a small one has a snapshot for each period, so they are counted")

	client := c.client()
	defer client.Close()
	for i := 0; !backup.IsLarge(c.state().Bytes); i++ {
		_, err := client.Put(t.Context(), fmt.Sprint(i), strings.Repeat("x", 1<<20))
		require.NoError(t, err)
	}
	reached := c.state().Revision
	c.write(1)
	w.eventually("its agent has heard", func() bool { return c.look().Floors[c.id.FloorKey()].Revision > reached })
	require.Equal(t, 2, keptAfter(1), "the new one, and the one that its retention begins from")
}
