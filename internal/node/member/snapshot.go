package member

import (
	"context"
	"crypto/sha256"
	"io"
	"net/http"

	"requorum/internal/core/fleet"
)

// snapshot sends the agent a snapshot file, for a backup.
func (m *member) snapshot(ctx context.Context, id fleet.Identity, w http.ResponseWriter) error {
	if err := m.expectBooted(id); err != nil {
		return err
	}
	if err := m.gate.Enter(ctx); err != nil {
		return fleet.Refuse(fleet.Busy, "%v", err)
	}
	snapshot, sum := m.node.Backend().Snapshot(), sha256.New()
	defer snapshot.Close()
	if err := m.gate.Leave(ctx); err != nil {
		return fleet.Refuse(fleet.Busy, "%v", err)
	}
	_, err := snapshot.WriteTo(io.MultiWriter(w, sum))
	if err == nil {
		_, err = w.Write(sum.Sum(nil))
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}
