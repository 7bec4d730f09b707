package operator

import (
	"cmp"
	"net/http"
	"path/filepath"

	"requorum/internal/control/adopter"
	"requorum/internal/control/standbys"
	"requorum/internal/core/fleet"
)

// mountSteward serves the calls about standby clusters. Run the result to keep those.
func (o *Operator) mountSteward(mux *http.ServeMux, a *adopter.Adopter) *standbys.Steward {
	s := standbys.New(a, filepath.Join(o.State, "standbys"))
	s.Mount(mux)
	o.standbys.Store(s)
	a.Server.RefuseCopy = func(c fleet.Cluster) error { return cmp.Or(a.RefuseCopy(c), s.RefuseRestore(c)) }
	a.RecallStandby, a.RefuseSuccession = s.RecallStandby, s.RefuseSuccession
	return s
}
