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
	"requorum/internal/core/room"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
)

// withFree has a cluster of 8 GiB, on machines that each have so much disk and memory free.
func withFree(t *testing.T, disk, memory int64) onCall {
	o, look := onCall{admintest.Start(t), t}, admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0")
	look.Summary.Bytes, look.Summary.Quota = 8<<30, 16<<30
	o.Add(look)
	o.See(func(view *api.Overview) {
		for i := range view.Machines {
			view.Machines[i].Room = room.Machine{Disk: room.Disk{Size: 400 << 30, Free: disk}, Memory: room.Memory{Size: 16 << 30, Free: memory}}
		}
	})
	return o
}

func (o onCall) applyText(code int, text string) string {
	file := filepath.Join(o.t.TempDir(), "fleet.yaml")
	require.NoError(o.t, os.WriteFile(file, []byte(text), 0o600))
	return o.run(code, "apply", "-f", file, "--dry-run")
}

func TestWhatCannotFitIsRefusedAndSaysByHowMuch(t *testing.T) {
	bubble.Run(t, testWhatCannotFitIsRefusedAndSaysByHowMuch)
}

func testWhatCannotFitIsRefusedAndSaysByHowMuch(t *testing.T) {
	o := withFree(t, 3<<30, 8<<30)
	const lack = "each new member of billing needs 8.1 GiB of disk, and too few machines have that. The next best can spare 1.0 GiB, which is 7.1 GiB too little"
	require.Contains(t, o.applyText(3, "clusters: [{name: billing, members: 5}]"), lack)
	require.Contains(t, o.run(3, "drain", "z0r0m0"), lack)
	require.Contains(t, o.run(3, "replace", "billing.1", "--reason", "a new disk"), lack)
	require.Contains(t, o.run(0, "status"), "SHORT OF DISK OR MEMORY: z0r0m0, z1r0m0, z2r0m0.")
	require.Contains(t, o.run(0, "list"), "8.0 GiB of 16 GiB")
	require.Contains(t, o.run(0, "whatif", "--lose", "z0,z1", "--with-volumes"), "need 16 GiB of disk, and the other machines can spare 4.0 GiB: 12 GiB too little")
}

func TestQuotasReserveNothing(t *testing.T) {
	bubble.Run(t, testQuotasReserveNothing)
}

func testQuotasReserveNothing(t *testing.T) {
	o := withFree(t, 1<<30, 200<<20)
	o.applyText(0, "clusters: [{name: billing}, {name: shop, count: 30, quota: 64GiB}]")
	require.Contains(t, o.applyText(3, "clusters: [{name: shop, count: 100}]"), "that needs 3.5 GiB of memory, and the machines can spare 2.1 GiB, which is 1.5 GiB too little")
}

func TestARestoreThatOneMachinesDiskFailsGoesToAnother(t *testing.T) {
	bubble.Run(t, testARestoreThatOneMachinesDiskFailsGoesToAnother)
}

func testARestoreThatOneMachinesDiskFailsGoesToAnother(t *testing.T) {
	o, agents := newOnCall(t), http.NewServeMux()
	var asked atomic.Int32
	api.LookVolume.Handle(agents, func(context.Context, message.VolumeRef) (none message.VolumeState, _ error) { return none, nil })
	api.Reconstruct.Handle(agents, func(_ context.Context, req message.ReconstructRequest) (fleet.Backup, error) {
		if asked.Add(1) == 1 {
			return fleet.Backup{}, fleet.Refuse(fleet.NotPlaced, "no space left on device")
		}
		return fleet.Backup{Key: "made", Revision: req.To.Revision}, nil
	})
	o.ServeAgents(agents)
	o.run(0, "restore", "billing", "--accept-data-loss", "--reason", "a slip", "--wait", "0", "--to-revision", "2")
}
