package member

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
)

// A reply needs another voter's mark, and the only one is that of the member which defragments.
func TestWritesAreAnsweredWhileOneVoterIsDownAndAnotherDefragments(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	client, packing := members[0].client(), members[1]
	members[2].kill()
	for i := range 64 {
		c.put(client, fmt.Sprint("large", i), strings.Repeat("x", 1<<20))
	}
	// Nothing holds a defragmentation up, so one follows another until a write has fitted into one.
	maintenance := pb.NewMaintenanceClient(packing.dial(c.tenant))
	go pace.Poll(t.Context(), func() (bool, error) { //nolint:errcheck // it ends with the test
		_, _ = maintenance.Defragment(t.Context(), &pb.DefragmentRequest{}) // its copy of the database shows that it ran
		return false, nil
	})
	eventually(t, func() error {
		copies, _ := filepath.Glob(filepath.Join(packing.dataDir(), "member", "snap", "db.tmp.*"))
		if len(copies) == 0 {
			return errors.New("no defragmentation is under way")
		}
		_, err := client.Put(c.context(), "k", "v")
		return errors.Join(err, errOf(os.Stat(copies[0])))
	})
	require.Equal(t, "v", c.get(packing.client(), "k"))
}
