package ledger

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/lab/bubble"
)

func TestAReplicaWaitsForALogThatIsStillLocked(t *testing.T) {
	bubble.Parallel(t, testAReplicaWaitsForALogThatIsStillLocked)
}

func testAReplicaWaitsForALogThatIsStillLocked(t *testing.T) {
	b := newBed(t, 3)
	b.start(0, 1, 2)
	b.whole()
	b.put(0, "a")
	b.stop(0)
	segments, err := filepath.Glob(filepath.Join(datadir.ToWALDir(directory(b.configs[0].Dir).data()), "*.wal"))
	require.NoError(t, err)
	lock, err := fileutil.LockFile(slices.Max(segments), os.O_RDWR, fileutil.PrivateFileMode)
	require.NoError(t, err)

	b.start(0)
	require.Eventually(t, func() bool {
		return strings.Contains(b.stores[0].replica.state.Load().why, "in use")
	}, patience, 10*time.Millisecond)
	require.NoError(t, lock.Close())
	b.whole()
	b.holds("a")
}
