package hosts

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// oneAlive is a network in which the other operators refuse, or are silent.
type oneAlive struct{ *routing }

func (o oneAlive) RoundTrip(req *http.Request) (*http.Response, error) {
	switch req.URL.Hostname() {
	case "silent":
		<-req.Context().Done()
		return nil, req.Context().Err()
	case "refusing":
		return nil, errors.New("refused")
	}
	return o.routing.RoundTrip(req)
}

func TestAStrandedGatewayHearsOfANewMemberWhicheverOperatorHasDied(t *testing.T) {
	for _, operators := range [][]string{{"silent:1", "alive:1"}, {"alive:1", "silent:1"}, {"alive:1", "refusing:1"}, {"alive:1"}} {
		synctest.Test(t, func(t *testing.T) {
			table := tableOf(3)
			alive := newRouting(t, table)
			f := NewFollower(Site(t.TempDir()), Part{Operators: operators, Gateway: &Gateway{}}, nil)
			alive.tell(t, f)
			f.client, f.asking = &http.Client{Transport: oneAlive{alive}}, 0

			began := time.Now()
			time.AfterFunc(500*time.Millisecond, f.Hurry)
			time.AfterFunc(time.Second, func() {
				table.place(1, 5, inUse)
				_ = alive.sync(t.Context())
			})
			_, err := f.Routes(t.Context(), f.known.Tag)
			require.NoError(t, err, operators)
			require.Len(t, f.known.Clusters[1].Members, 5, operators)
			require.Less(t, time.Since(began), 1500*time.Millisecond, operators)
			require.Equal(t, "alive:1", operators[f.asking])
		})
	}
}
