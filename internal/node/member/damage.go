package member

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/sums"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// giveUp ends the process from inside the read that met damage, so that nothing is answered or
// committed on the strength of it. The agent then reads the whole database, and does not start
// the member again if the damage is there.
func (m *member) giveUp(damage error) {
	_ = volume.Doubt(m.Volume, damage) // an exit has the same effect while this agent lives
	fmt.Fprintln(os.Stderr, "the member can't trust its database:", damage)
	os.Exit(1)
}

// refusalHold is how long a member takes no snapshot after refusing one. A leader sends again at once.
const refusalHold = time.Minute

// admitSnapshot keeps a copy with data as it is if it differs from the snapshot, or the copies are known
// to differ: it may be the right one.
func (m *member) admitSnapshot(t *sums.Table) error {
	if m.node.KV().Rev() <= 1 {
		return nil
	}
	if !t.Corrupt() {
		found := m.node.sums.Backend().DiffersFrom(t)
		// Raft ignores a snapshot that the member has passed.
		if found == nil || t.Heading().Applied.Index <= max(fleet.Index(m.node.CommittedIndex()), found.Applied.Index) {
			return nil
		}
		slog.Error("this copy differs from the leader's snapshot", "how", found.Why)
		go m.dissent()
	}
	m.refused.Store(int64(api.Now()))
	return fleet.Refuse(fleet.Diverged, "the cluster's copies differ, and this one is kept for a person to choose from")
}

// dissent raises the alarm from behind. The member never sees it applied, so it just tries for a while. If
// the alarm is not raised, the member is replaced for lagging, and the operator compares its volume.
func (m *member) dissent() {
	const tries, apart = 5, 2 * time.Second
	for range tries {
		ctx, cancel := context.WithTimeout(context.Background(), apart)
		_ = m.node.raiseCorrupt(ctx)
		<-ctx.Done()
		cancel()
	}
}

// holdSnapshots reports whether a snapshot should be turned away unread.
func (m *member) holdSnapshots() bool {
	at := api.Uptime(m.refused.Load())
	return at != 0 && api.Now().Sub(at) < refusalHold
}
