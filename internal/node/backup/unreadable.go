package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A server that finds an object rotten fails the download, just as one that is in trouble does. So such a snapshot is
// never given up. It is only tried last, among the bases that lead as far.

const unreadableSuffix = ".unreadable"

// ErrUnreadable is how Fetch fails if the store lists a snapshot, and keeps failing to give it.
var ErrUnreadable = errors.New("the store lists it, and can't give it")

func (s *Store) noteUnreadable(ctx context.Context, b fleet.Backup, cause error) error {
	if err := s.write(ctx, b.Key+unreadableSuffix, []byte(cause.Error()+"\n")); err != nil {
		slog.Warn("can't mark an unreadable backup", "key", b.Key, "err", err)
	}
	return fmt.Errorf("backup %s: %w: %w", b.Key, ErrUnreadable, cause)
}

// avoidUnreadable returns the chain to the same end whose base has not failed, or did so longest ago.
func (s *Store) avoidUnreadable(ctx context.Context, c Cluster, chain Chain) Chain {
	if !c.Holds(chain.Base) {
		return chain
	}
	objects, _ := s.list(ctx, c) // whatever can't be read offers no other
	failedAt := func(chain Chain) time.Time {
		if mark := objects[chain.Base.Key+unreadableSuffix]; mark != nil {
			return mark.ModTime
		}
		return time.Time{}
	}
	if failedAt(chain).IsZero() {
		return chain
	}
	account, _ := s.Account(ctx, c)
	bases, _ := s.Beginnings(ctx, account, 0)
	history, _ := s.History(ctx, c, bases...)
	for _, other := range slices.Backward(history) {
		if other.End().Compare(chain.End()) >= 0 && failedAt(other).Before(failedAt(chain)) {
			chain = other
		}
	}
	return chain
}
