package api

import (
	"context"
	"net/http"
	"time"

	"requorum/internal/wire/beat"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// FollowReadiness streams a member's Readiness, one byte at a time.
var FollowReadiness = rpc.New[ReadyRequest, rpc.None]("member/readiness", pki.Platform)

// AskToRedial has a member tell some of its clients to finish their calls and connect again.
var AskToRedial = rpc.New[RedialRequest, rpc.None]("member/redial", pki.Platform)

// RedialRequest names connections by the host:port that they come from.
type RedialRequest struct {
	From []string `json:"from"`
}

// ReadinessEvery is the longest between two bytes of that stream, so that its silence means something.
const ReadinessEvery = 250 * time.Millisecond

// Readiness is whether a member can answer clients and, if not, whether they should stay.
type Readiness byte

// The zero value is a member that has said nothing.
const (
	// IsReady is a voter with a leader and an open gate.
	IsReady Readiness = 'r'
	// IsWaiting can't answer for now, as in an election, and may be the one that answers next.
	IsWaiting Readiness = 'w'
	// IsFrozen answers again only once it has been carried into the next generation.
	IsFrozen Readiness = 'f'
	// IsSlow answers, but late: its disk, database or CPU holds it up. It will do if no other is ready.
	IsSlow Readiness = 'l'
	// IsSick can't answer because of a fault of its own.
	IsSick Readiness = 's'
)

// HandleReadiness serves Ready and FollowReadiness. Unless the member is ready, await holds its answer
// for up to the request's Wait in case that changes.
func HandleReadiness(mux *http.ServeMux, await func(context.Context, ReadyRequest) (Readiness, error)) {
	Ready.Handle(mux, func(ctx context.Context, req ReadyRequest) (bool, error) {
		readiness, err := await(ctx, req)
		return readiness == IsReady, err
	})
	FollowReadiness.HandleStream(mux, func(ctx context.Context, req ReadyRequest, w http.ResponseWriter) error {
		req.Wait = 0
		readiness, err := await(ctx, req)
		if err != nil {
			return err
		}
		for err == nil && ctx.Err() == nil {
			if _, err = w.Write([]byte{byte(readiness)}); err != nil || http.NewResponseController(w).Flush() != nil {
				break
			}
			due := time.Now().Add(beat.Until(ReadinessEvery))
			for said := readiness; err == nil && readiness == said && time.Now().Before(due) && ctx.Err() == nil; {
				readiness, err = sample(ctx, await, req, said, due)
			}
		}
		panic(http.ErrAbortHandler)
	})
}

// closelyEvery is how often a member in an election or a recovery is asked. A whole recovery can fit
// between two beats, and each of its changes decides where clients should be.
const closelyEvery = 20 * time.Millisecond

// sample returns the readiness when it is next due, or as soon as a member that was not ready is.
func sample(ctx context.Context, await func(context.Context, ReadyRequest) (Readiness, error), req ReadyRequest, said Readiness, due time.Time) (Readiness, error) {
	if soon := time.Now().Add(closelyEvery); (said == IsWaiting || said == IsFrozen) && soon.Before(due) {
		due = soon
	}
	if said != IsReady {
		if readiness, err := await(ctx, ReadyRequest{Cluster: req.Cluster, Wait: time.Until(due)}); err != nil || readiness != said {
			return readiness, err
		}
	}
	time.Sleep(time.Until(due))
	return await(ctx, req)
}
