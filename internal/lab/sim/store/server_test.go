package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/world"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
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

// serve starts a store, and returns the way to open it as somebody.
func serve(t *testing.T) func(pki.Identity) *blob.Bucket {
	urlFor := serveDir(t, t.TempDir())
	return func(id pki.Identity) *blob.Bucket {
		bucket, err := blob.OpenBucket(t.Context(), urlFor(id))
		require.NoError(t, err)
		t.Cleanup(func() { _ = bucket.Close() })
		return bucket
	}
}

func serveDir(t *testing.T, top string) (urlFor func(pki.Identity) string) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	issue := func(id pki.Identity) pki.Dir {
		dir := pki.Dir(t.TempDir())
		require.NoError(t, authority.Issue(dir, id, "127.0.0.1"))
		return dir
	}
	creds, err := pki.Load(issue(pki.Identity{Role: pki.Platform, Name: "store"}))
	require.NoError(t, err)
	allowed := &permits{
		operators: func(_ context.Context, use api.StoreUse) error {
			if use != (api.StoreUse{Machine: "restorer", Cluster: "shop"}) {
				return errors.New("no operator answered")
			}
			return nil
		},
		volumes: func(context.Context) ([]scheduling.Volume, error) {
			return []scheduling.Volume{{ID: fleet.NewVolumeID("shop", 1), Machine: "m1"}, {ID: fleet.NewVolumeID("bank", 1), Machine: "m2"}}, nil
		},
	}
	handler, err := newHandler(top, allowed, func(context.Context) world.Limits { return world.Limits{} })
	require.NoError(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = rpc.Serve(t.Context(), l, creds, handler) }()
	return func(id pki.Identity) string { return URL(l.Addr().String(), issue(id)) }
}

func TestOnlyAClaimMakesAMovedStoreAgain(t *testing.T) {
	ctx, dir := t.Context(), filepath.Join(t.TempDir(), "backups")
	s, err := backup.Open(ctx, serveDir(t, dir)(pki.Identity{Role: pki.Operator, Name: "op0"}))
	require.NoError(t, err)
	defer s.Close()
	s.WriteAs("fleet", "first")
	require.NoError(t, s.Mark(ctx))
	archive := func() error {
		return s.PutSegment(ctx, backup.Cluster{Name: "shop", UID: "u"}, &backup.Segment{}, backup.Contents{})
	}

	require.NoError(t, os.Rename(dir, dir+".away"))
	require.Error(t, archive())
	require.NoDirExists(t, dir)

	require.NoError(t, s.Claim(ctx, "the store was lost", fleet.Version02))
	require.NoError(t, archive())
}

func TestAnAgentReadsNoBackupOfAClusterThatIsElsewhere(t *testing.T) {
	openAs, ctx := serve(t), t.Context()
	agent := func(name string) *blob.Bucket { return openAs(pki.Identity{Role: pki.Agent, Name: name}) }
	for _, key := range []string{"shop/u/backup", "~log/shop/u/segment"} {
		require.NoError(t, agent("m1").WriteAll(ctx, key, []byte("x"), nil))
		_, err := agent("m2").ReadAll(ctx, key)
		require.ErrorContains(t, err, "has a volume of")
		require.ErrorContains(t, agent("m2").WriteAll(ctx, key, []byte("y"), nil), "may not write")
		require.ErrorContains(t, agent("m2").Delete(ctx, key), "has a volume of")
		read, err := agent("restorer").ReadAll(ctx, key)
		require.NoError(t, err)
		require.Equal(t, "x", string(read))
	}
	for _, key := range []string{"shop/u.record", "~operators/fleet/op0.floor", "shop/../requorum-store.txt"} {
		require.Error(t, agent("m1").WriteAll(ctx, key, nil, nil), key)
	}
}

func TestAListingOutlastsUploadsAndDeletions(t *testing.T) {
	ctx, bucket := t.Context(), serve(t)(pki.Identity{Role: pki.Platform, Name: "user"})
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
