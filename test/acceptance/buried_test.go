package acceptance

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/message"
	"requorum/internal/core/place"
	"requorum/internal/node/volume"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
)

// turnOff ends the machines' agents, and then their members.
func (h smallHosts) turnOff() {
	for _, dir := range h.machines {
		h.stop[dir]()
		h.eventually(func(t *assert.CollectT) {
			all, _ := filepath.Glob("/proc/[0-9]*/cmdline")
			for _, path := range all {
				if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(filepath.Join(dir, "volumes"))) { // it may have ended
					pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
					t.Errorf("member %d ran: %v", pid, syscall.Kill(pid, syscall.SIGKILL))
				}
			}
		})
	}
}

func (h smallHosts) turnOn(machines ...string) {
	for _, dir := range machines {
		h.stop[dir] = h.serve(dir)
	}
}

// reviveOverADeletedNamesake leaves shop serving with a write, and the store with only its first record and
// the deletion of a later shop. It returns with every part off, and the store back.
func (h smallHosts) reviveOverADeletedNamesake(port int) {
	h.create()
	h.savedRows()
	// An operator that hears no machine takes no step.
	spare := filepath.Join(filepath.Dir(h.machines[0]), "d")
	part, err := hosts.Site(h.machines[0]).Read()
	require.NoError(h.t, err)
	h.run("join", spare, "--token-file", h.file(h.run("token")), "--name", "in-d", "--zone", "d", "--host", part.Machine.Host, "--port", strconv.Itoa(port+10), "--capacity", "1")
	h.serve(spare)
	h.eventually(func(t *assert.CollectT) { // with the store, it must hold each decision while the others are off
		require.Contains(t, report[[]ledger.Status](t, h.user, "ledger", "status")[0].Places, place.Name("zone d"))
	})
	h.turnOff()
	mark := filepath.Join(h.store, "requorum-store.txt")
	forgetDeletion := h.noteRecords()
	h.run("delete", "shop", "--destroy-data", "--no-backup", "--confirm-stopped")
	h.awaitNone()
	h.eventually(func(t *assert.CollectT) {
		out, err := h.try("apply", "-f", h.file("clusters: [{name: shop}]"))
		require.NoError(t, err, out)
	})
	h.run("delete", "shop", "--destroy-data", "--no-backup", "--confirm-stopped")
	h.awaitNone()
	h.awaitTold(2)
	// The store was down for the first deletion.
	h.stop[h.operator]()
	forgetDeletion()
	require.NoError(h.t, os.Remove(mark))
	require.NoError(h.t, os.Rename(h.store, h.store+".away"))
	// An empty store stands in for it, since no cluster goes on without one.
	require.NoError(h.t, os.Mkdir(h.store, 0o700))
	require.NoError(h.t, os.WriteFile(mark, nil, 0o600))

	h.turnOn(h.machines...)
	h.rebuild()
	h.await(message.Healthy, 1)
	h.put(h.members(), "revived")
	h.eventually(func(t *assert.CollectT) {
		volumes, _ := filepath.Glob(filepath.Join(h.machines[2], "volumes", "shop.*"))
		require.Len(t, volumes, 1)
		kept, err := volume.ReadRecordCopy(volumes[0])
		require.NoError(t, err)
		require.Greater(t, kept.Version, int64(restate.VersionsPerGeneration), "the last volume has the rebuilt record")
	})
	h.stop[h.operator]()
	h.turnOff()
	require.NoError(h.t, os.RemoveAll(h.store))
	require.NoError(h.t, os.Rename(h.store+".away", h.store))
	require.NoError(h.t, os.WriteFile(mark, nil, 0o600))
}

func TestARebuildBuriesNoClusterWhoseLastVolumeIsAway(t *testing.T) {
	t.Parallel()
	for port, away := range map[int][]string{2000: {"volumes"}, 3000: {"volumes", "placements"}} {
		t.Run(strings.Join(away, " and "), func(t *testing.T) {
			t.Parallel()
			h := onSmallHosts(t, port)
			h.reviveOverADeletedNamesake(port)
			for _, dir := range h.machines[:2] {
				files, _ := filepath.Glob(filepath.Join(dir, "volumes", "*", "*"))
				for _, file := range files {
					require.NoError(t, os.RemoveAll(file))
				}
			}
			last := h.machines[2]
			for _, dir := range away {
				require.NoError(t, os.Rename(filepath.Join(last, dir), filepath.Join(last, dir+".away")))
			}
			h.turnOn(h.machines...)
			h.rebuild()
			require.Len(t, report[[]message.Summary](t, h.user, "list"), 1, "it was taken for deleted")

			h.stop[last]()
			for _, dir := range away {
				require.NoError(t, os.RemoveAll(filepath.Join(last, dir)))
				require.NoError(t, os.Rename(filepath.Join(last, dir+".away"), filepath.Join(last, dir)))
			}
			h.turnOn(last)
			// An override lapses if the ledger reads the volume only after it was given.
			h.eventually(func(t *assert.CollectT) {
				shop := report[access.Explanation](t, h.user, "explain", "shop")
				if shop.Summary.Generation > 1 {
					return
				}
				out, err := h.try("override", "shop", "--plan", report[shownPlan](t, h.user, "plan", "shop").ID, "--accept-data-loss", "--confirm-stopped", "--reason", "two disks died")
				t.Errorf("no override has been carried out: %v, %s", err, out)
			})
			h.await(message.Healthy, 2)
			etcd := h.members()
			h.eventually(func(t *assert.CollectT) {
				ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Second)
				defer cancel()
				got, err := etcd.Get(ctx, "revived")
				require.NoError(t, err)
				require.Len(t, got.Kvs, 1)
			})
		})
	}
}
