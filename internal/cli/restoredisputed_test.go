package cli

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
)

// replayWith has every agent answer a restore with a function.
func (o onCall) replayWith(replay func() fleet.Backup) {
	agents := http.NewServeMux()
	api.Reconstruct.Handle(agents, func(context.Context, message.ReconstructRequest) (fleet.Backup, error) { return replay(), nil })
	api.LookVolume.Handle(agents, func(context.Context, message.VolumeRef) (none message.VolumeState, _ error) { return none, nil })
	o.ServeAgents(agents)
}

func TestARestoreHeedsADisputeThatIsNotYetOnRecord(t *testing.T) {
	for name, where := range map[string][]string{"before it": {"--as", "copy"}, "during it": {"--accept-data-loss", "--reason", "a slip"}} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			o, look := onCall{admintest.Start(t), t}, admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
			o.Add(look)
			if look.NewDispute = "the copies differ"; name == "before it" {
				o.Find(look)
			}
			var withdrawn atomic.Bool
			o.replayWith(func() fleet.Backup {
				notes, _ := os.ReadDir(filepath.Join(o.BackupDir, "shop", string(look.Record.UID))) // it has nothing else
				withdrawn.Store(len(notes) > 0)
				o.Find(look)
				return fleet.Backup{Key: "shop/imported/made.db", Revision: 2}
			})
			o.run(0, append([]string{"restore", "shop", "--to-revision", "2", "--wait", "0"}, where...)...)
			require.True(t, withdrawn.Load())
		}))
	}
}
