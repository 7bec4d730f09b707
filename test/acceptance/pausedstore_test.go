package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/wire/access"
)

func TestAPlanOfAPausedClusterHearsAStoreThatIsSlowerThanItWaits(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, storedIn(store, 2))
	backedUp := u.put(u.etcd(), "first")
	u.run("backup", "shop")
	u.run("pause", "shop", "--reason", "to look first")
	members := report[access.Explanation](t, u, "explain", "shop").Record.Members
	for _, record := range u.snapshotRecords(store) {
		slowToRead(t, record, 25*time.Second)
	}
	for _, m := range members {
		u.run("sim", "kill", string(m.Machine), "--volumes", "lose")
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		if backup := report[access.Explanation](c, u, "explain", "shop").Backup; assert.NotNil(c, backup) {
			require.GreaterOrEqual(c, int64(backup.Revision), backedUp)
		}
	}, 3*time.Minute, time.Second)
}
