package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestARestoreStaysOnRecordWithWhatItGaveUp(t *testing.T) {
	to := &fleet.Backup{Key: "k", Revision: 2}
	given := fleet.Override{Restore: true, Block: fleet.Block{Backup: to, GuaranteedRevision: 2, LostRevisions: 100}}
	done := CarriedOut(fleet.Certificate{Override: &given, Origin: fleet.Origin{Backup: to}})
	require.Equal(t, []any{fleet.CarriedOut, int64(100)}, []any{done.Outcome, done.Block.LostRevisions})
}
