package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func TestABaseIsTriedThoughTheNewestBackupCannotBeRead(t *testing.T) {
	store, err := backup.Open(t.Context(), t.TempDir()) // with no mark, it can't be listed
	require.NoError(t, err)
	defer store.Close()
	o, c := &Operator{backups: store}, fleet.Cluster{UID: "uid", Spec: fleet.Spec{Name: "a"}}
	_, noMember := o.backUp(t.Context(), c, o.Backups.request(c))
	require.Error(t, noMember)
	require.Equal(t, noMember, o.takeBase(t.Context(), c))
}
