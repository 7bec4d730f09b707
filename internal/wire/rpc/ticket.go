package rpc

import (
	"context"
	"net/http"
	"strconv"

	"requorum/internal/core/fleet"
)

// ticketHeader carries an order's ticket.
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

// receiveTicket refuses one that it can't read, since its sender counts on a repeat being harmless.
func (m Method[Req, Reply]) receiveTicket(ctx context.Context, header http.Header) (context.Context, error) {
	text := header.Get(ticketHeader)
	if !m.NeedsTicket || text == "" {
		return ctx, nil
	}
	t, err := strconv.ParseInt(text, 10, 64)
	if err != nil || t <= 0 {
		return nil, fleet.Refuse(fleet.Invalid, "the header %s must be a ticket's digits, with no quotes, and not %.40q", ticketHeader, text)
	}
	return WithTicket(ctx, fleet.Ticket(t)), nil
}
