package store

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"golang.org/x/sync/errgroup"

	"requorum/internal/cli/fleetfile"
	"requorum/internal/lab/world"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestAStreamGets85MBASecondAndAllOfThem1250(t *testing.T) {
	const each = 850e6
	for streams, want := range map[int]float64{1: 10, 14: 10, 50: 50 * each / 1.25e9} {
		synctest.Test(t, func(t *testing.T) {
			s := server{total: world.NewLink(), limits: func(context.Context) world.Limits {
				return world.Of(fleetfile.World{Preset: fleetfile.Reference})
			}}
			var all sync.WaitGroup
			began := time.Now()
			for range streams {
				all.Go(func() {
					_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, s.throttle(t.Context(), io.LimitReader(endless{}, each)), make([]byte, bufferBytes))
				})
			}
			all.Wait()
			require.InDelta(t, want, time.Since(began).Seconds(), 0.1)
		})
	}
}

func TestAListingOutlastsUploadsAndDeletions(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	dir := pki.Dir(t.TempDir())
	require.NoError(t, authority.Issue(dir, pki.Identity{Role: pki.Platform, Name: "store"}, "127.0.0.1"))
	creds, err := pki.Load(dir)
	require.NoError(t, err)
	handler, err := newHandler(t.TempDir(), func(context.Context) world.Limits { return world.Limits{} })
	require.NoError(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx := t.Context()
	go func() { _ = rpc.Serve(ctx, l, creds, handler) }()
	bucket, err := blob.OpenBucket(ctx, URL(l.Addr().String(), dir))
	require.NoError(t, err)
	defer bucket.Close()
	require.NoError(t, bucket.WriteAll(ctx, "c/kept", []byte("x"), nil))

	var clients errgroup.Group
	for client := range 8 {
		clients.Go(func() error {
			for range 100 {
				key := fmt.Sprint("c/passing-", client)
				if err := bucket.WriteAll(ctx, key, []byte("x"), nil); err != nil {
					return err
				}
				found, _, err := bucket.ListPage(ctx, blob.FirstPageToken, maxPage, &blob.ListOptions{Prefix: "c/"})
				if err != nil || found[0].Key != "c/kept" {
					return fmt.Errorf("listed %v: %w", found, err)
				}
				if err := bucket.Delete(ctx, key); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
}
