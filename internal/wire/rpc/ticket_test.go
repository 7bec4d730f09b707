package rpc

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestATicketThatCannotBeReadIsRefused(t *testing.T) {
	ordered := Method[None, None]{}.Ordered()
	for _, text := range []string{`"12"`, "null", "12.0", "0", "-3", "99999999999999999999"} {
		_, err := ordered.receiveTicket(t.Context(), http.Header{ticketHeader: {text}})
		require.Equal(t, fleet.Invalid, fleet.ReasonOf(err), text)
	}
	for text, want := range map[string]fleet.Ticket{"": 0, "12": 12} {
		ctx, err := ordered.receiveTicket(t.Context(), http.Header{ticketHeader: {text}})
		require.NoError(t, err)
		require.Equal(t, want, TicketOf(ctx))
	}
}
