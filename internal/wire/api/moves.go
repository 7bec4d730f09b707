package api

import (
	"context"
	"net/http"
	"time"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// ExchangeMoves returns the operators' moves that one of them knows. It takes another operator's word for more.
// Only operators on plain hosts have it.
var ExchangeMoves = rpc.New[rpc.Moves, rpc.Moves]("hosts/moves", pki.Operator, pki.Agent, pki.Platform, pki.Admin, pki.Viewer)

// LearnMoves brings a part's moves up to an operator's.
func LearnMoves(ctx context.Context, client *http.Client, operator string, part pki.Dir) error {
	moves, err := ExchangeMoves.Call(ctx, client, operator, rpc.MovesOf(part).WithoutZones())
	if err != nil {
		return err
	}
	return moves.Teach(part)
}

// SeekMoved looks for an operator where a rumour has it. The part learns only what an operator there says itself, so a false one does no harm.
func SeekMoved(ctx context.Context, client *http.Client, operator string, part pki.Dir, rumours rpc.Moves) {
	const patience = 2 * time.Second
	if rumour, heard := rumours[operator]; heard && rumour.At > rpc.MovesOf(part)[operator].At {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_ = LearnMoves(ctx, client, rumours.Follow(operator), part) // nobody may be there
	}
}
