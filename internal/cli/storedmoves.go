package cli

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"requorum/internal/node/backup"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// If every operator gets a new host at once, they know of no machine, and no machine knows of them. They meet in the backup store.

const storedMovesTimeout = 15 * time.Second

func withStoreOf(ctx context.Context, p hosts.Part, use func(context.Context, *backup.Store) error) error {
	ctx, cancel := context.WithTimeout(ctx, storedMovesTimeout)
	defer cancel()
	store, err := backup.Open(ctx, p.BackupURL)
	if err != nil {
		return err
	}
	defer store.Close()
	return use(ctx, store)
}

// publishMoves keeps the moves that an operator knows in the store, until ctx ends.
func publishMoves(ctx context.Context, site hosts.Site, p hosts.Part) error {
	creds, err := pki.Load(site.Credentials())
	var published rpc.Moves
	for err == nil && beat.Next(ctx, time.Second) {
		moves := rpc.MovesOf(creds.Dir)
		put := func(ctx context.Context, store *backup.Store) error { return store.PutMoves(ctx, creds.Fleet, moves) }
		if !maps.Equal(moves, published) && withStoreOf(ctx, p, put) == nil {
			published = moves
		}
	}
	return err
}

// seekOperators returns how a machine or gateway looks for them there.
func seekOperators(p hosts.Part, creds *pki.Credentials) func(context.Context) {
	learn := func(ctx context.Context, store *backup.Store) error {
		stored, err := store.Moves(ctx, creds.Fleet)
		if err != nil {
			return err
		}
		// Any machine can write to the store, so its word must give way to an operator's.
		known := rpc.MovesOf(creds.Dir)
		for address, move := range stored {
			stored[address] = rpc.Move{Host: move.Host, At: min(move.At, known[address].At+1)}
		}
		return stored.Teach(creds.Dir)
	}
	return func(ctx context.Context) {
		if err := withStoreOf(ctx, p, learn); err != nil {
			slog.Debug("the backup store does not say where the operators are", "error", err)
		}
	}
}
