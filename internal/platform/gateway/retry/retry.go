// Package retry is the part of a gateway that serves clusters with `gateway: retry`. It ends a client's TLS, so that the
// client's connection outlasts any member, and sends to the next member whatever the last one left unanswered.
//
// A session is one client's connection. It has one upstream at a time, which is a connection to a member on which the
// client has been introduced (package proxied). The rest of the gateway chooses that member, and closes the upstream when
// it is lost. Then each call is dealt with by its kind:
//
//   - A read is sent again (call.go).
//   - So is a write that has a ticket, since the cluster applies only the first copy (package ticket).
//   - A stream of watches or of renewals is opened again, from where its client has got to (stream.go).
//   - Any other call is told that its outcome is unknown.
//
// Messages are passed on as bytes, and are held only within a budget (message.go). What can't be held can't be sent again.
package retry

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"requorum/internal/core/fleet"
	"requorum/internal/core/ticket"
	"requorum/internal/wire/pki"
)

// These are about what a session takes beyond a connection whose bytes are passed on, and what a call and a watch take.
const sessionBytes, callBytes, watchBytes = 128 << 10, 64 << 10, 320

// ErrWithdrawn is from Reach, if the member that would be best takes no introductions.
var ErrWithdrawn = errors.New("the cluster no longer has `gateway: retry`")

// Cluster is what one cluster's sessions share.
type Cluster struct {
	Name        fleet.ClusterName
	Credentials *pki.Credentials
	// Reach waits for a member that is ready, and connects to its client port. That connection is closed when the member is lost.
	Reach func(context.Context) (_ net.Conn, address string, _ error)
	// Charge counts memory toward the cluster's share of the gateway, or reports false. A negative charge gives it back.
	Charge func(bytes int) bool
	// Leaving ends when the gateway begins to see its clients off.
	Leaving context.Context

	// stamp is the last that a member gave. Any stamp is safe, and a recent one gives a ticket the longest life.
	stamp atomic.Pointer[ticket.Stamp]
	// held counts the bytes of its large messages.
	held atomic.Int64
}
