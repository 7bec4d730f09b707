package proxied

import (
	"encoding/hex"

	"requorum/internal/core/ticket"
)

// These fields of a call count only on a connection that a gateway has introduced. The gateway passes on none from a client.
const (
	// TicketField has a write's ticket.
	TicketField = "requorum-ticket"
	// DoubtField is set if an earlier copy of the write may have been proposed. It has the milliseconds since the first was sent.
	DoubtField = "requorum-doubt"
	// TermField is in the trailer of a reply if the member has applied a later term than it has told the gateway of. With
	// DoubtField, it is the lowest that was known of the members that had the earlier copies, and so the first that can have logged one.
	TermField = "requorum-term"
	// StampField is in the trailer of a reply if the gateway should use another stamp from now on. It is a ticket with no ID.
	StampField = "requorum-stamp"
)

// A gateway acts on these messages of a member's errors.
const (
	// Expired is for a copy of a write that changed nothing, because its ticket had.
	Expired = "requorum: the write's ticket has expired"
	// NotSent is for a write that never reached etcd. Only after these words does etcd's Go client send a write again.
	NotSent = "there is no connection available"
	// Unknown begins the message for a write that may or may not take effect.
	Unknown = "requorum: the write's outcome is unknown"
	// Leaving ends the streams of a connection that the member wants no more.
	Leaving = "requorum: this member or its gateway is stopping"
)

// FormatTicket returns the value of a field.
func FormatTicket(t ticket.Ticket) string { return hex.EncodeToString(t.Encode()) }

// ParseTicket reports false for any other value.
func ParseTicket(value string) (ticket.Ticket, bool) {
	data, err := hex.DecodeString(value)
	t, ok := ticket.Decode(data)
	return t, ok && err == nil
}
