package scheduling

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAMachineIsPassedOverOnlyWhileItKeepsFailing(t *testing.T) {
	now, broken := time.Unix(1e9, 0), errors.New("read-only file system")
	fail := func(verb Verb, err error, apart time.Duration) (f Failures) {
		for range failuresInARow {
			now = now.Add(apart)
			f = f.After(Call{Verb: verb}, err, now)
		}
		return f
	}
	require.False(t, fail(Create, broken, time.Millisecond).Persist(now), "a moment's trouble")
	require.False(t, fail(Create, fleet.Refuse(fleet.Busy, "the queue is full"), time.Second).Persist(now))
	require.False(t, fail(Delete, broken, time.Second).Persist(now))
	f := fail(Create, broken, time.Second)
	require.True(t, f.Persist(now))
	require.False(t, f.After(Call{Verb: Create}, nil, now).Persist(now))
	now = now.Add(passOverFor)
	require.False(t, f.Persist(now))
	require.True(t, f.After(Call{Verb: Create}, broken, now).Persist(now), "one more failure is then enough")
}
