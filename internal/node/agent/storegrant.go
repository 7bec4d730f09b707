package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"requorum/internal/core/message"
	"requorum/internal/durable"
	"requorum/internal/node/backup"
	"requorum/internal/node/leasing"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// grantFresh is how long a change of the backup key may go unseen by the archive.
// silenceFresh is how long an agent with no installation's name takes the operators for absent, though one calls it.
const grantFresh, silenceFresh = 10 * time.Second, time.Second

func (a *agent) openStore(ctx context.Context) (*backup.Store, error) {
	store, err := backup.Open(ctx, a.BackupURL)
	if err == nil {
		store.WriteFor(a.fleet, a.grant)
		store.Stored = a.activities.stored
	}
	return store, err
}

// storeGrant has the operators' last word on the backup store. It is kept on disk, so that archiving goes on
// after a restart while they are away.
type storeGrant struct {
	*leasing.Operators
	dir     string
	expired atomic.Bool

	mu    sync.Mutex
	grant message.StoreGrant
	asked time.Time
	// unanswered is set if no operator answered, and it has no installation's name.
	unanswered bool
}

// savedGrant counts only where it was saved. In a copy of the disk, it would let a copy of the fleet write as the original.
type savedGrant struct {
	message.StoreGrant
	Place string `json:"place"`
}

func loadStoreGrant(dir string, operators *leasing.Operators) *storeGrant {
	g := &storeGrant{Operators: operators, dir: dir}
	var saved savedGrant
	text, _ := os.ReadFile(g.path()) // without it, the operators are asked
	if json.Unmarshal(text, &saved) != nil {
		return g
	}
	g.grant = saved.StoreGrant
	if saved.Place != placeOf(dir) {
		g.grant.Installation = ""
	}
	return g
}

func (g *storeGrant) path() string { return filepath.Join(g.dir, "store.json") }

// placeOf names a directory on a machine, until the machine next boots.
func placeOf(dir string) string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, the rest decides
	var stat syscall.Stat_t
	_ = syscall.Stat(dir, &stat) // the grant can't be read or saved either
	return fmt.Sprintf("%.36s %d %d", boot, stat.Dev, stat.Ino)
}

// expire has the next use ask the operators. It does not wait for a question that is under way.
func (g *storeGrant) expire() { g.expired.Store(true) }

// Grant asks the operators if it has not lately, and goes on with what it has if none answers.
func (g *storeGrant) Grant(ctx context.Context) message.StoreGrant {
	g.mu.Lock()
	defer g.mu.Unlock()
	fresh := grantFresh
	if g.unanswered && rpc.Caller(ctx).Role == pki.Operator {
		fresh = silenceFresh
	}
	if !g.expired.Swap(false) && time.Since(g.asked) < fresh {
		return g.grant
	}
	grant, err := g.StoreGrant(ctx)
	g.asked, g.unanswered = time.Now(), err != nil && g.grant.Installation == ""
	if err != nil {
		return g.grant
	}
	if grant.KeyMissing { // another operator may have had it
		grant.Recipient = g.grant.Recipient
	}
	if grant != g.grant {
		g.grant = grant
		g.save()
	}
	return g.grant
}

func (g *storeGrant) save() {
	text, err := json.Marshal(savedGrant{g.grant, placeOf(g.dir)})
	if err == nil {
		err = durable.WriteFile(g.path(), text, 0o600)
	}
	if err != nil {
		slog.Warn("after a restart, this agent will archive only once an operator has answered", "err", err)
	}
}
