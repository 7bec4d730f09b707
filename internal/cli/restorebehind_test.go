package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
)

// behindItsStore has a blocked copy that reached revision 14, and a store whose history ends at 7.
func behindItsStore(t *testing.T) onCall {
	o, look := onCall{admintest.Start(t), t}, admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
	end := fleet.Position{Term: look.Record.Generation.FirstTerm(), Index: 30}
	require.NoError(t, o.Backups.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: look.Record.UID}, &backup.Segment{Last: end, Revision: 7, At: time.Now()}, backup.Contents{}))
	look.Record.BlockBehindStore(end)
	block := *look.Record.Blocked
	block.GuaranteedRevision = 14
	look.Block, look.GuaranteedRevision = &block, 14
	o.Add(look)
	o.replayWith(func() fleet.Backup { return fleet.Backup{Key: "shop/imported/made.db", Applied: end, Revision: 7} })
	return o
}

func TestTheStoresHistoryOfABlockedCopyCanBeSaved(t *testing.T) {
	bubble.Run(t, testTheStoresHistoryOfABlockedCopyCanBeSaved)
}

func testTheStoresHistoryOfABlockedCopyCanBeSaved(t *testing.T) {
	o := behindItsStore(t)
	o.run(0, "restore", "shop", "--latest", "--as", "theirs", "--wait", "0")
	require.EqualValues(t, 7, o.Record("theirs").Spec.Seed.Revision)
}

func TestARestoreCountsWhatItGivesUpOfABlockedCopy(t *testing.T) {
	bubble.Run(t, testARestoreCountsWhatItGivesUpOfABlockedCopy)
}

func testARestoreCountsWhatItGivesUpOfABlockedCopy(t *testing.T) {
	o := behindItsStore(t)
	o.run(0, "restore", "shop", "--latest", "--accept-data-loss", "--confirm-stopped", "--reason", "the original had the clients", "--wait", "0")
	require.EqualValues(t, 7, o.Record("shop").Override.Block.LostRevisions)
}
