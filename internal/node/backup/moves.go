package backup

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/wire/rpc"
)

func movesKey(id fleet.ID) string { return operatorsPrefix(id) + "moves.json" }

func movesEnvelope(id fleet.ID) durable.Envelope {
	return durable.Envelope{Version: 2, Owner: string(id)}
}

// PutMoves notes where a fleet's operators have moved to, for parts that reach none of them.
func (s *Store) PutMoves(ctx context.Context, id fleet.ID, moves rpc.Moves) error {
	text, err := movesEnvelope(id).Wrap(moves)
	if err != nil {
		return err
	}
	return s.writeIfMarked(ctx, movesKey(id), text)
}

// Moves reads that note, and fails if there is none that is sound.
func (s *Store) Moves(ctx context.Context, id fleet.ID) (moves rpc.Moves, _ error) {
	text, err := s.readAll(ctx, movesKey(id))
	if err == nil {
		err = movesEnvelope(id).Open(text, &moves)
	}
	return moves, err
}
