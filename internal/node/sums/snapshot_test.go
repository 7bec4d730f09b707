package sums

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/node/boltfile"
)

// A peer drops a connection that is silent, and the next try would be as slow.
func TestASnapshotIsNotSilentWhileItsProofLasts(t *testing.T) {
	s := summed(t, newPath(t)).fill(200, 1000).backend.(*Backend).snapshot()
	defer s.Close()
	var whole bytes.Buffer
	_, err := s.WriteTo(&whole)
	require.NoError(t, err)
	for _, verdict := range []error{nil, errors.New("unsound")} {
		heard := make(chan struct{})
		hear := sync.OnceFunc(func() { close(heard) })
		out := &spoiler{before: func(sent int) {
			if int64(sent) > s.Size()-s.state.PageSize {
				hear()
			}
		}}
		n, err := s.writeProved(out, func(ctx context.Context, f *boltfile.File) error {
			select {
			case <-heard:
				return errors.Join(s.prove(ctx, f), verdict)
			case <-time.After(time.Minute):
				return errors.New("nothing was sent while the proof lasted")
			}
		})
		require.ErrorIs(t, err, verdict)
		require.EqualValues(t, out.Len(), n)
		require.Equal(t, verdict == nil, n == s.Size())
		require.True(t, bytes.HasPrefix(whole.Bytes(), out.Bytes()))
	}
}

func TestASnapshotDoesNotRunFarAheadOfItsProof(t *testing.T) {
	h := &holder{w: io.Discard, pageSize: pageBytes, sums: make([]uint32, 2*proofLead/pageBytes), taken: proofLead + 1}
	began := time.Now()
	_, err := h.Write([]byte("ahead"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(began), dripEvery, "it goes on only so that its receiver hears something")
}

func TestNoProofIsSoSlowThatTheLastByteLeavesBeforeIt(t *testing.T) {
	var out bytes.Buffer
	h := &holder{w: &out, held: []byte("page")}
	require.NoError(t, h.drip(nil, 0))
	require.Equal(t, []string{"pag", "e"}, []string{out.String(), string(h.held)})
}

func TestAReceiverThatHasGoneIsNotKeptWaiting(t *testing.T) {
	r, w := io.Pipe()
	require.NoError(t, r.Close())
	require.ErrorIs(t, (&holder{w: w, held: []byte("page")}).drip(nil, 0), io.ErrClosedPipe)
}
