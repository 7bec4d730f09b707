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

func TestEventsNameTheSourceOfACopyAndAnErasure(t *testing.T) {
	bubble.Run(t, testEventsNameTheSourceOfACopyAndAnErasure)
}

func testEventsNameTheSourceOfACopyAndAnErasure(t *testing.T) {
	o := onCall{admintest.Start(t), t}
	require.NoError(t, o.Backups.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: "u"}, &backup.Segment{Last: fleet.Position{Term: 2, Index: 9}, Revision: 5, At: time.Now()}, backup.Contents{}))
	o.replayWith(func() fleet.Backup { return fleet.Backup{Revision: 5} })
	o.run(0, "restore", "shop", "--uid", "u", "--to-revision", "5", "--as", "copy", "--wait", "0")
	require.Contains(t, o.run(0, "events", "copy"), "revision 5 of shop (UID u)")
	o.run(0, "erase", "shop", "--uid", "u", "--destroy-data", "--confirm-stopped")
	require.Contains(t, o.run(0, "events", "shop"), "erased the backups of UID u")
}
