package hosts

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// GetOperatorPart returns the settings that every operator has. It needs no ledger.
var GetOperatorPart = rpc.New[rpc.None, Part]("hosts/operator-part", pki.Admin).Harmless()

// Operators ask each other for moves at this rate, and machines and gateways, which are many, at that.
const operatorMovesEvery, movesEvery = 500 * time.Millisecond, 5 * time.Second

func (d *Driver) mountMoves(mux *http.ServeMux) {
	GetOperatorPart.Handle(mux, func(context.Context, rpc.None) (Part, error) { return Site(d.State).Read() })
	api.ExchangeMoves.Handle(mux, func(ctx context.Context, theirs rpc.Moves) (_ rpc.Moves, err error) {
		if rpc.Caller(ctx).Role == pki.Operator {
			err = theirs.Teach(d.Credentials.Dir)
		}
		return rpc.MovesOf(d.Credentials.Dir), err
	})
}

// FollowMoves asks the operators in turn whether any of them has a new host, until ctx ends.
// While none of them answers it also calls lost, if that is set.
func FollowMoves(ctx context.Context, client *http.Client, creds *pki.Credentials, operators []string, lost func(context.Context)) {
	failures := 0
	period := movesEvery
	if creds.Identity.Role == pki.Operator {
		period = operatorMovesEvery
		// A replacement tells them all at once, since a command asks only one.
		var telling sync.WaitGroup
		defer telling.Wait()
		call, cancel := context.WithTimeout(ctx, silentAfter)
		defer cancel()
		for _, operator := range operators {
			telling.Go(func() { _ = api.LearnMoves(call, client, operator, creds.Dir) }) // each has its turn below too
		}
	}
	for turn, tick := rand.N(len(operators)), time.Tick(period); ctx.Err() == nil; turn++ {
		call, cancel := context.WithTimeout(ctx, silentAfter)
		// One that has moved fails until another has answered.
		operator := operators[turn%len(operators)]
		if failures++; api.LearnMoves(call, client, operator, creds.Dir) == nil {
			failures = 0
		} else {
			api.SeekMoved(ctx, client, operator, creds.Dir, rpc.PlansOf(creds.Dir))
		}
		if cancel(); failures >= len(operators) && lost != nil {
			lost(ctx)
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}
