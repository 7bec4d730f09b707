package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestADatabaseThatIsAheadIsBelievedOnlyAsFarAsSomeLogReaches(t *testing.T) {
	applied := func(p fleet.Position) edit {
		return func(t *fleet.Testimony) { t.Disk.Log, t.Disk.Applied, t.Disk.Commit = fleet.LogAt(p), p, p }
	}
	v := Judge(caseOf(witness(1, applied(at(1, 12))), witness(2, tail(at(1, 12))), absent(3)))
	require.NotNil(t, v.Origin, "it applied what it had yet to write: %s", v.Why)

	v = Judge(caseOf(witness(1, applied(at(1, 1<<20))), witness(2, tail(at(1, 12))), witness(3)))
	require.Equal(t, volume(2), v.Origin.Source)
	require.Equal(t, fleet.Damaged, v.Problems[volume(1)].Reason)

	require.Nil(t, Judge(caseOf(witness(1, applied(at(1, 1<<20))), witness(2), absent(3))).Origin)
}

func TestAVolumeThatBrokeAPromiseIsNoEvidence(t *testing.T) {
	undone := witness(1, func(t *fleet.Testimony) { t.Undone = "it had entry 11" })
	c := caseOf(undone, witness(2), absent(3))
	require.Equal(t, fleet.RolledBack, Judge(c).Problems[volume(1)].Reason)

	chosen := fleet.Origin{Source: volume(1), Log: undone.Testimony.Disk.Log, MinRevision: RevisionLeap}
	undone.Testimony.SealedThrough = 2
	require.NotNil(t, Judge(abandoned(chosen, undone, absent(2), absent(3))).Origin, "an override has accepted that loss")
}
