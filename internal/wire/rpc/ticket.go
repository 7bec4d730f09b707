package rpc

import (
	"context"
	"net/http"
	"strconv"

	"requorum/internal/core/fleet"
)

// ticketHeader carries an order's ticket. It is no field of the request, so that an earlier release passes over it.
const ticketHeader = "Requorum-Ticket"

type ticketKey struct{}

// Ordered returns a method whose caller draws a ticket first, and sends it with every copy of the call.
func (m Method[Req, Reply]) Ordered() Method[Req, Reply] {
	m.NeedsTicket, m.direct = true, true
	return m
}

// WithTicket gives the calls that are made with the context a ticket.
func WithTicket(ctx context.Context, t fleet.Ticket) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
}

// TicketOf returns the ticket that a handler's caller sent, or zero.
func TicketOf(ctx context.Context) fleet.Ticket {
	t, _ := ctx.Value(ticketKey{}).(fleet.Ticket)
	return t
}

func (m Method[Req, Reply]) sendTicket(ctx context.Context, header http.Header) {
	if t := TicketOf(ctx); m.NeedsTicket && t != 0 {
		header.Set(ticketHeader, strconv.FormatInt(int64(t), 10))
	}
}

func (m Method[Req, Reply]) receiveTicket(r *http.Request) context.Context {
	if !m.NeedsTicket {
		return r.Context()
	}
	t, _ := strconv.ParseInt(r.Header.Get(ticketHeader), 10, 64) // an earlier release sends none
	return WithTicket(r.Context(), fleet.Ticket(t))
}
