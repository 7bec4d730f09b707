package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

func TestANewFleetsFirstBackupDoesNotWaitForItsStoreToBeMarked(t *testing.T) {
	bubble.Parallel(t, testANewFleetsFirstBackupDoesNotWaitForItsStoreToBeMarked)
}

func testANewFleetsFirstBackupDoesNotWaitForItsStoreToBeMarked(t *testing.T) {
	o, _, _ := aboutToOpen(t, fleet.Origin{})
	var err error
	o.backups, err = backup.Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer o.backups.Close()
	o.backups.WriteAs(o.Credentials.Fleet, "first")
	_, err = o.backUpNow(t.Context(), api.BackUpRequest{})
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))
	_, err = o.backups.Names(t.Context())
	require.NoError(t, err)
}
