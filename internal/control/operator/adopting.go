package operator

import (
	"net/http"
	"path/filepath"

	"requorum/internal/control/admin"
	"requorum/internal/control/adopter"
)

// mountAdopter serves the calls about adoptions. Run the result to carry those out.
func (o *Operator) mountAdopter(mux *http.ServeMux, people *admin.Server) *adopter.Adopter {
	a := &adopter.Adopter{
		Server: people, Self: o.id, Peers: o.Peers, Operators: o.peers.client, Scratch: filepath.Join(o.State, "adopting"),
		Living: o.peers.living, Owner: o.peers.owner, Hurrying: o.crew.turns.hurrying,
	}
	a.Mount(mux)
	return a
}
