package api

import (
	"context"
	"net/http"
	"time"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// AskToRedial has a member tell some of its clients to finish their calls and connect again.
var AskToRedial = rpc.New[RedialRequest, rpc.None]("member/redial", pki.Platform)

// RedialRequest names connections by the host:port that they come from.
type RedialRequest struct {
	From []string `json:"from"`
}

// ReadinessEvery is the longest between two lines of News, so that its silence means something.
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

// HandleReadiness is HandleNews for a stand-in that never leads, and knows of no member that is down.
func HandleReadiness(mux *http.ServeMux, await func(context.Context, ReadyRequest) (Readiness, error)) {
	HandleNews(mux, await, func() News { return News{} }, func() <-chan struct{} { return nil })
}

// closelyEvery is how often a member in an election or a recovery is asked. A whole recovery can fit
// between two beats, and each of its changes decides where clients should be.
const closelyEvery = 20 * time.Millisecond
