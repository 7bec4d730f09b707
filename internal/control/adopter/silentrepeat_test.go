package adopter

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

// An etcd that was restored at the old address after the cutover is refused while it answers. This one ends each connection.
func TestAnEtcdThatCannotBeAskedIsNotTakenForFenced(t *testing.T) {
	for name, c := range map[string]struct{ scheme, user string }{"it is down": {"http", ""}, "it turns the given credentials away": {"https", "root"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := listen(t)
			defer l.Close()
			go func() {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					_ = conn.Close() // nothing was sent
				}
			}()
			source := adoption.Source{Endpoints: []string{fmt.Sprint(c.scheme, "://", l.Addr())}, User: c.user, Password: c.user}
			s := startShop(t, adoption.Record{Stage: adoption.Adopted, Source: source, OldID: 1}, api.CopyState{})
			var result error
			patiently(t, func(c *assert.CollectT) {
				if _, err := s.start(t.Context(), api.AdoptRequest{Spec: fleet.Spec{Name: "shop"}, Source: source}); err == nil {
					result = errors.New("the start passes for a repeat")
				} else {
					assert.NotEmpty(c, fleet.ReasonOf(err), err) // a slow ledger is asked again
				}
			})
			known.Bug{Name: "a-second-adoption-adopted-nothing", Symptom: "passes for a repeat"}.Always(t, result)
		})
	}
}
