package ledger

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

// Two rebuilds must not leap to the same generation, and every machine that heard of the first may be away at the second.
// So each takes a number from the backup store, which counts as unread until then (rule 16).

// rebuildKey has a random name for the rebuild that began this ledger, unless an earlier release made it.
const rebuildKey = "rebuild"

// number is a rebuild's. Until it is taken, it has only what the ledger's floors show.
type number struct {
	earlier fleet.Rebuilds
	taken   bool
}

// amend puts it in what a survey found.
func (n number) amend(found restate.Findings) restate.Findings {
	found.EarlierRebuilds, found.StoreUnread = n.earlier, found.StoreUnread || !n.taken
	return found
}

// unless has the store count as unread after all, if it failed to say whose clients the fleet accepts.
func (n number) unless(failed error) number {
	if failed != nil {
		slog.Warn("the backup store could not be read", "error", failed)
		n.taken = false
	}
	return n
}

// lastNumber is the last that was taken. Like all else that a survey has read of the store, it stands while that is away.
type lastNumber struct {
	mu     sync.Mutex
	ledger fleet.Generation
	number number
}

func (l *lastNumber) or(n number, ledger fleet.Generation) number {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n.taken || l.ledger != ledger || !l.number.taken {
		l.ledger, l.number = ledger, n
	}
	return l.number
}

// takeNumber may be repeated. A copy of the fleet that does not own the store may write nothing there, and only reads.
func (s *Store) takeNumber(ctx context.Context, rebuild string, earlier fleet.Rebuilds) number {
	if s.surveyor.Backups == nil {
		return number{earlier: earlier}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	n, err := s.surveyor.Backups.NumberRebuild(ctx, s.surveyor.Fleet, rebuild, earlier+1)
	if err != nil && !errors.Is(err, backup.ErrNotOwner) {
		slog.Warn("the backup store has yet to take note of the ledger's rebuild", "error", err)
		return number{earlier: earlier}
	}
	return number{n - 1, true}
}

// runningNumber is that of the rebuild which began the running ledger.
func (s *Store) runningNumber(ctx context.Context) (number, error) {
	earlier := fleet.Rebuilds(max(s.rebuilds.Load(), 1) - 1)
	rebuild, version, err := get[string](ctx, s, rebuildKey)
	if version == 0 {
		return number{earlier, true}, err
	}
	return s.takeNumber(ctx, rebuild, earlier), err
}
