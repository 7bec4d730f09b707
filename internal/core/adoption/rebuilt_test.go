package adoption

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// A first rebuild lost the abort, and the adoption went on to take votes. The second has the disk with the abort.
func TestAnAbortThatIsTakenUpAgainCanCallItsOldCluster(t *testing.T) {
	r := Record{UID: "copy", Stage: Aborting, Made: true, Source: Source{Endpoints: []string{"old:2379"}, User: "root", Password: "secret"}}
	r.Finish(0)
	r.Forget()
	r.Doubt(7)
	require.False(t, r.Idle(fleet.Cluster{UID: "copy"}))
	var result error
	if r.Source.Bare() {
		result = errors.New("it has no credentials")
	}
	known.Bug{Name: "a-revived-abort-has-no-credentials", Symptom: "no credentials"}.Always(t, result)
}
