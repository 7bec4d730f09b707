package sim_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"requorum/internal/wire/fleetfile"
)

func TestTheBackupStoreIsABucketThatCountsAndSlowsReads(t *testing.T) {
	t.Parallel()
	b, ctx := upBare(t, t.TempDir(), fleetfile.Reference), t.Context()
	bucket := must(blob.OpenBucket(ctx, b.BackupURL()))
	defer bucket.Close()
	big := bytes.Repeat([]byte("0123456789"), 4_400_000)
	require.NoError(t, bucket.WriteAll(ctx, "a/big", big, nil))
	require.NoError(t, bucket.WriteAll(ctx, "a/small & odd?", nil, nil))

	abandoned, abandon := context.WithCancel(ctx)
	w := must(bucket.NewWriter(abandoned, "a/partial", nil))
	must(w.Write(big[:1<<20]))
	abandon()
	require.Error(t, w.Close())
	_, err := bucket.ReadAll(ctx, "a/partial")
	require.Equal(t, gcerrors.NotFound, gcerrors.Code(err))

	page, next, err := bucket.ListPage(ctx, blob.FirstPageToken, 1, &blob.ListOptions{Prefix: "a/big"})
	require.NoError(t, err)
	require.Empty(t, next)
	require.EqualValues(t, len(big), page[0].Size)
	require.NoError(t, bucket.Delete(ctx, "a/small & odd?"))
	require.False(t, must(bucket.Exists(ctx, "a/small & odd?")))

	require.NoError(t, b.Enforce(ctx))
	began := time.Now()
	require.True(t, bytes.Equal(big, must(bucket.ReadAll(ctx, "a/big"))))
	require.Greater(t, time.Since(began), 500*time.Millisecond)
	part := must(bucket.NewRangeReader(ctx, "a/big", 3, 3, nil))
	defer part.Close()
	require.Equal(t, "345", string(must(io.ReadAll(part))))
	require.EqualValues(t, len(big)+3, must(b.Counters(ctx)).BackupBytesRead)
}
