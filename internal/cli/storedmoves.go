package cli

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/api"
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
func publishMoves(ctx context.Context, site hosts.Site, p hosts.Part, installation string) error {
	creds, err := pki.Load(site.Credentials())
	var published rpc.Moves
	for err == nil && beat.Next(ctx, time.Second) {
		moves := rpc.MovesOf(creds.Dir)
		if !maps.Equal(moves, published) && putMoves(ctx, p, creds.Fleet, installation, moves) == nil {
			published = moves
		}
	}
	return err
}

func putMoves(ctx context.Context, p hosts.Part, id fleet.ID, installation string, moves rpc.Moves) error {
	return withStoreOf(ctx, p, func(ctx context.Context, store *backup.Store) error {
		store.WriteAs(id, installation)
		return store.PutMoves(ctx, id, moves)
	})
}

// seekOperators returns how a machine or gateway looks for them there.
func seekOperators(p hosts.Part, creds *pki.Credentials) func(context.Context) {
	learn := func(ctx context.Context, store *backup.Store) error {
		stored, err := store.Moves(ctx, creds.Fleet)
		if err != nil {
			return err
		}
		// Any machine can write to the store, so its word is only a rumour.
		client := rpc.NewClient(creds, pki.Operator)
		defer client.CloseIdleConnections()
		for _, operator := range p.Operators {
			api.SeekMoved(ctx, client, operator, creds.Dir, stored)
		}
		return nil
	}
	return func(ctx context.Context) {
		if err := withStoreOf(ctx, p, learn); err != nil {
			slog.Debug("the backup store does not say where the operators are", "error", err)
		}
	}
}
