package operator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func TestAStoreThatIsSlowerThanAnyLookIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = time.Minute
		var l lookup[int]
		var readings int
		var failure error
		look := func(p patience) (listed[int], time.Duration) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			began := time.Now()
			return l.get(ctx, fleet.Cluster{}, p, func(ctx context.Context, _ fleet.Cluster) (*int, error) {
				time.Sleep(slow)
				readings++
				return new(readings), errors.Join(ctx.Err(), failure)
			}), time.Since(began)
		}
		check := func(p patience, found *int, err error, waits time.Duration) {
			t.Helper()
			got, waited := look(p)
			require.Equal(t, found, got.found)
			require.ErrorIs(t, got.err, err)
			require.Equal(t, waits, waited)
		}
		worker := patience{usual: backupWait}
		person := func() patience { return patience{usual: backupWait, utmost: time.Now().Add(personsWait)} }

		check(worker, nil, errNoAnswerYet, backupWait)
		check(worker, nil, errNoAnswerYet, 0)
		check(person(), nil, errNoAnswerYet, personsWait)
		time.Sleep(slow - personsWait)
		check(worker, new(1), nil, 0)

		failure = errors.New("it hangs")
		time.Sleep(relistAfter)
		check(worker, new(1), errNoAnswerYet, backupWait)
		time.Sleep(slow + relistAfter)
		check(person(), new(1), failure, backupWait)
		time.Sleep(slow)
	})
}

// An override stays shut until the store has answered.
func TestARecordThatStaysUnreadableIsTheStoresAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for failure, answers := range map[error]bool{backup.ErrNewestUnread: true, errors.New("it is down"): false} {
			var l lookup[int]
			look := func() error {
				return l.get(t.Context(), fleet.Cluster{}, patience{usual: backupWait}, func(context.Context, fleet.Cluster) (*int, error) { return nil, failure }).unanswered()
			}
			require.Error(t, look(), "one failure may pass")
			time.Sleep(relistAfter)
			require.Equal(t, answers, look() == nil, failure)
		}
	})
}
