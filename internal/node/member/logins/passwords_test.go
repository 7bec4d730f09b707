package logins

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFewPasswordsAreHashedAtOnceAndNoneTwice(t *testing.T) {
	var p passwords
	var running, hashed atomic.Int64
	var all sync.WaitGroup
	for i := range 600 {
		all.Go(func() {
			assert.NoError(t, p.check(t.Context(), strconv.Itoa(i%20), "right", []byte("hash"), func() error {
				assert.LessOrEqual(t, running.Add(1), int64(cap(hashing)))
				defer running.Add(-1)
				hashed.Add(1)
				time.Sleep(time.Millisecond)
				return nil
			}))
		})
	}
	all.Wait()
	require.LessOrEqual(t, hashed.Load(), int64(20*cap(hashing)))
	wrong := errors.New("wrong")
	for range 2 {
		require.ErrorIs(t, p.check(t.Context(), "0", "other", []byte("hash"), func() error { return wrong }), wrong)
		require.ErrorIs(t, p.check(t.Context(), "0", "right", []byte("changed"), func() error { return wrong }), wrong)
	}
}
