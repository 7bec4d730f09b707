package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestRule10TheArchiveShowsALossThatNoFloorDoes(t *testing.T) {
	base := fleet.Backup{Key: "k", Applied: at(1, 5), Revision: 95}
	archived := fleet.Archived{Archive: fleet.Archive{Base: base, Last: at(1, 20)}, Revision: 110}
	gone := caseOf(absent(1), absent(2), absent(3))
	require.EqualValues(t, 15, LostOfArchive(gone, &base, archived, true))
	require.EqualValues(t, 6, LostOfArchive(survivor(), &base, archived, true), "its tail may be kept too")

	gapped := archived
	gapped.Beyond = 150
	require.EqualValues(t, 55, LostOfArchive(gone, &base, gapped, true), "what lies past a gap is lost too")

	overridden := gone
	overridden.Opened, overridden.History = base.Applied.Term.Generation()+1, RevisionLeap
	require.Zero(t, LostOfArchive(overridden, &base, archived, true), "they were given up before")
	require.EqualValues(t, 15, LostOfArchive(overridden, &base, archived, false), "a rebuild only guesses that")

	given := fleet.Override{Block: blocked(gone, &base)}
	given.Block.LostRevisions = 15
	require.EqualValues(t, 15, CarriedOut(fleet.Certificate{Case: gone, Override: &given, Origin: fleet.Origin{Backup: &base}}).Block.LostRevisions)
	require.Zero(t, CarriedOut(fleet.Certificate{Case: survivor(), Override: &given}).Block.LostRevisions, "a volume has come back")
}
