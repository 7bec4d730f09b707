package acceptance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreIsUndoneThoughOnlyOneBackupIsKept(t *testing.T) {
	t.Parallel()
	u := up(t, storedIn(t.TempDir(), 1))
	point := u.put(u.etcd(), "first")
	u.run("backup", "shop")
	last := u.put(u.etcd(), "wanted")
	restore := func(to int64) {
		u.run("restore", "shop", "--to-revision", fmt.Sprint(to), "--accept-data-loss", "--reason", "a mistake")
	}
	restore(point)
	u.put(u.etcd(), "since")
	u.run("backup", "shop")

	restore(last)
	got, _ := u.contentsNow("shop")
	require.Equal(t, map[string]string{"first": "value", "wanted": "value"}, got)
}
