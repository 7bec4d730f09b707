package adopter

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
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
			patiently(t, func(c *assert.CollectT) { // a slow ledger is asked again
				_, err := s.start(t.Context(), api.AdoptRequest{Spec: fleet.Spec{Name: "shop"}, Source: source})
				assert.ErrorContains(c, err, "copied nothing")
			})
		})
	}
}
