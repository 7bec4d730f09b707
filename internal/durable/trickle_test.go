package durable

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATrickleWritesEveryByteAndLeavesLittleWaiting(t *testing.T) {
	want := make([]byte, 9*trickleBytes+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want) // it never fails
	f, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	require.NoError(t, err)
	trickle := NewTrickle(f)
	for rest, size := want, 1; len(rest) > 0; size *= 3 {
		n, err := trickle.Write(rest[:min(size, len(rest))])
		require.NoError(t, err)
		require.Less(t, trickle.written-trickle.done, int64(2*trickleBytes))
		rest = rest[n:]
	}
	require.NoError(t, f.Close())
	got, err := os.ReadFile(f.Name())
	require.NoError(t, err)
	require.Equal(t, want, got)

	_, err = io.Copy(trickle, bytes.NewReader(want))
	require.Error(t, err)
	require.ErrorContains(t, trickle.Reached(2*int64(len(want))), f.Name())
}

func TestATrickleSettlesJustBelowADisksLimitAndNeverStops(t *testing.T) {
	const limit, pieces = 2 * time.Millisecond, 20_000
	var gap, total time.Duration
	slow := 0
	for range pieces {
		var took time.Duration
		if gap < limit {
			took = slowPiece
			slow++
		}
		gap = nextGap(gap, took)
		total += gap
	}
	require.Less(t, slow, pieces/500)
	require.Less(t, total, pieces*limit*5/4)
	for range 100 {
		gap = nextGap(gap, time.Second)
	}
	require.Equal(t, longestGap, gap)
}

func TestATrickleSeldomMeetsTheCapOfACloudVolume(t *testing.T) {
	const limit = trickleBytes * time.Second / 125e6
	var p pace
	met, pieces := 0, 0
	for total := time.Duration(0); total < 5*time.Minute; total += max(p.gap, limit) {
		var took time.Duration
		if p.gap < limit {
			took = slowPiece
			met++
		}
		p = p.after(took)
		pieces++
	}
	require.LessOrEqual(t, met, 10)
	require.Greater(t, pieces*trickleBytes/300, 100_000_000)
}

func TestATrickleIsNotSlowedByBriefWaitsThatItDoesNotCause(t *testing.T) {
	var p pace
	var pieces int
	for total, next := time.Duration(0), time.Duration(0); total < time.Minute; pieces++ {
		var took time.Duration
		if total >= next { // another member's sync, whatever the pace
			took, next = slowPiece*3/2, next+time.Second
		}
		p = p.after(took)
		total += max(p.gap, took)
	}
	require.Greater(t, pieces*trickleBytes/60, 95_000_000)
}

func TestATrickleStillFindsALowCap(t *testing.T) {
	const limit = trickleBytes * time.Second / 60e6
	var p pace
	var held, total time.Duration
	for total < time.Minute {
		var took time.Duration
		if p.gap < limit {
			took = 85 * time.Millisecond
		}
		p = p.after(took)
		held, total = held+took, total+max(p.gap, took)
	}
	require.Less(t, held, total/30)
}

func TestATrickleLeavesMoreOfACapThatOthersUse(t *testing.T) {
	const limit = trickleBytes * time.Second / 110e6
	var p pace
	met := 0
	for total := time.Duration(0); total < 5*time.Minute; total += p.gap {
		var took time.Duration
		if p.gap < limit {
			took = capWait
			met++
		}
		p = p.after(took)
	}
	require.LessOrEqual(t, met, 20)
}
