package operator

import (
	"context"
	"net/http"
	"path/filepath"

	"requorum/internal/control/admin"
	"requorum/internal/control/adopter"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// mountAdopter serves the calls about adoptions. Run the result to carry those out.
func (o *Operator) mountAdopter(mux *http.ServeMux, people *admin.Server) *adopter.Adopter {
	a := &adopter.Adopter{
		Server: people, Self: o.id, Peers: o.Peers, Operators: o.peers.client, Scratch: filepath.Join(o.State, "adopting"),
		Living: o.peers.living, Owner: o.peers.owner, Hurrying: o.crew.turns.hurrying,
	}
	a.Mount(mux)
	o.adopter.Store(a)
	people.NoteCutover, people.RefuseCopy = a.RecallCutover, a.RefuseCopy
	backUp := people.BackUp
	people.BackUp = func(ctx context.Context, req api.BackUpRequest) (fleet.Backup, error) {
		if !req.KeepAll { // the last one before a deletion only keeps what that destroys
			if err := a.AwaitCurrent(ctx, req.Cluster); err != nil {
				return fleet.Backup{}, err
			}
		}
		return backUp(ctx, req)
	}
	return a
}
