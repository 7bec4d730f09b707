package member

import (
	"context"
	"net/http"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// listRows reads nothing from disk. The table has the checksum that each row is checked against.
func (m *member) listRows(_ context.Context, req api.RowsRequest, w http.ResponseWriter) error {
	if err := m.expectBooted(req.Identity); err != nil {
		return err
	}
	// etcd's term is that of the last entry applied. The table's own is only as new as the last commit.
	if position(m.node.Term(), m.node.AppliedIndex()).Compare(req.Old.Applied) < 0 {
		return fleet.Refuse(fleet.Behind, "the member has not applied entry %v", req.Old.Applied)
	}
	heading, all := m.node.sums.Backend().RowsFor(req.Old)
	if api.WriteRows(w, heading, all) != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}
