package gate

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"

	"requorum/internal/api"
)

// Window is how long a proof of quorum counts for, from when its entry was proposed. No gate opens,
// and no restarted member votes, for that long after its process starts. It is well under the
// election time-out, for which a follower that wrote the entry refuses to elect another leader.
const Window = 400 * time.Millisecond

// renewAfter is the age at which a proof in use is replaced, so that readers need not wait for that.
const renewAfter = Window * 3 / 4

// retryEvery spaces barriers while none commits. Raft drops a proposal without a word, so one may
// be lost; it may also be slow, so earlier ones stay in flight, up to proofTimeout/retryEvery.
const retryEvery = 150 * time.Millisecond

// proof knows when this member last proposed an entry that it then applied. A majority wrote to
// its disks after that time. Heartbeats show nothing of the kind: members whose volumes were taken
// away go on exchanging them.
type proof struct {
	barrier  func(context.Context) error
	proposed latest[api.Uptime]
	advanced *notify.Notifier

	mu sync.Mutex
	// launched is when the newest barrier was proposed.
	launched api.Uptime
}

// recent returns nil once there is a proof that counts at the given time.
func (p *proof) recent(ctx context.Context, at api.Uptime) error {
	if at.Sub(p.proposed.load()) > renewAfter {
		p.launch()
	}
	return p.since(ctx, at.Add(-Window))
}

// since returns nil once an entry proposed at t or later has been applied.
func (p *proof) since(ctx context.Context, t api.Uptime) error {
	if p.proposed.load() >= t {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	for {
		advanced := p.advanced.Receive()
		if p.proposed.load() >= t {
			return nil
		}
		p.launch()
		select {
		case <-advanced:
		case <-time.After(retryEvery):
		case <-ctx.Done():
			return errNoQuorum
		}
	}
}

// launch proposes a barrier unless one is on its way. All who arrive meanwhile share the next.
func (p *proof) launch() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := api.Now()
	if p.launched > p.proposed.load() && now.Sub(p.launched) < retryEvery {
		return
	}
	p.launched = now
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), proofTimeout)
		defer cancel()
		if p.barrier(ctx) == nil {
			p.record(now)
		}
	}()
}

// record notes that an entry proposed at t or later has been applied.
func (p *proof) record(t api.Uptime) {
	p.proposed.raise(t)
	p.advanced.Notify()
}
