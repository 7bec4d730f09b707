package member

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/threads"
	"requorum/internal/node/volume"
	"requorum/internal/wire/rpc"
)

// bracedGCPercent keeps a collection, which takes a quiet member's only core for tens of milliseconds, out of an election or a recovery.
// It also halves the collections while a crowd of clients joins, each of which scans all the goroutines of those that have.
const bracedGCPercent = 200

// braced is held while that applies.
var braced sync.Mutex

// brace readies the process for the loss of those peers, in the lull before the verdict on them.
func (m *member) brace(falling []fleet.MemberID) {
	_, enough := m.votersBut(falling)
	var spared time.Duration
	if len(falling) > 0 && enough && m.node.HasLeader() && !slices.Contains(falling, fleet.MemberID(m.node.Lead())) {
		spared = detect.Timeout / 2 // its cluster still takes writes, and others don't
	}
	threads.StandBack(spared)
	if !enough {
		go addCarryCores()
		go m.prepareFreeze()
	}
	collectLess()
}

// prepareFreeze takes a sync off the freeze that is likely to come. After a failure the freeze only makes that sync itself.
func (m *member) prepareFreeze() {
	if now := m.manifest.Load(); !now.Sealed() {
		_ = m.lock.Prepare(volume.ForFreeze, now.Seal(now.Identity.Generation()))
	}
}

// prepareCarry is for an heir, which knows its next generation and that one's mirrors. It connects to their keepers, and
// takes a sync off the carry.
func (m *member) prepareCarry(ctx context.Context, req message.MirrorsRequest) (rpc.None, error) {
	var preparing errgroup.Group
	for _, link := range req.Notes.Waits {
		preparing.Go(func() error { return rpc.Connect(ctx, m.keepers, link.Address) })
	}
	preparing.Go(func() error {
		now := m.manifest.Load()
		next, refusal := now.Seal(now.Identity.Generation()).Carry(now.Identity, req.Identity, req.Notes)
		if refusal != nil {
			return refusal
		}
		return m.lock.Prepare(volume.ForCarry, next)
	})
	return rpc.None{}, preparing.Wait()
}

// collectLess applies bracedGCPercent for a second.
func collectLess() {
	first := braced.TryLock()
	if !first {
		return
	}
	usual := debug.SetGCPercent(bracedGCPercent)
	time.AfterFunc(detect.Timeout, func() {
		debug.SetGCPercent(usual)
		braced.Unlock()
	})
}

// carryCores lets a carry sync its log while it aligns two mirrors. A sync keeps its core, so with one they would take turns.
const carryCores = 4

// addCarryCores lasts until the member next fits its cores to its load.
func addCarryCores() {
	if runtime.GOMAXPROCS(0) < carryCores {
		runtime.GOMAXPROCS(carryCores)
		threads.Sharpen()
	}
}
