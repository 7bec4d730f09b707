package restate

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/lab/known"
)

// reaching is a whole generation at a revision.
func reaching(g fleet.Generation, revision fleet.Revision) []Finding {
	all := whole(g, 3)
	for _, f := range all {
		f.Testimony.Disk.Revision = revision
	}
	return all
}

// provedLater is the record after a rebuild that first reads one volume, and then the others.
func provedLater(t *testing.T, old fleet.Cluster, first Finding, then []Finding) fleet.Cluster {
	t.Helper()
	found := []Finding{first, unread(2), unread(3)}
	held := restated(old, found)
	require.NotNil(t, held.Unproved)
	require.Equal(t, held.MinRevision, held.LeaptTo(), "any history may have been given up")
	require.Equal(t, held.Headroom, restated(held, found).Headroom, "a second look changes nothing")
	c := restated(held, then)
	require.Nil(t, c.Unproved)
	require.GreaterOrEqual(t, c.MinRevision, held.MinRevision)
	return c
}

// disowned reports whether a backup of generation 1 is superseded once the cluster has recovered.
func disowned(c fleet.Cluster, revision fleet.Revision) bool {
	backup := fleet.Backup{Applied: fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 9}, Revision: revision}
	return evidence.Superseded(backup, c.NextGeneration(), c.LeaptTo())
}

func TestARebuildIsNotTakenForAnOverride(t *testing.T) {
	for _, leapt := range []fleet.Revision{0, 40 + evidence.RevisionLeap} {
		old, found := running(1, 3), reaching(1, leapt+80)
		old.MinRevision = leapt
		late := provedLater(t, old, found[0], found)
		for name, c := range map[string]fleet.Cluster{"at once": restated(old, found), "later": late, "twice": restated(late, found)} {
			require.False(t, disowned(c, leapt+70), name)
			require.Equal(t, leapt != 0, disowned(c, 50), "%s: what an override gave up stays so", name)
			require.GreaterOrEqual(t, c.MinRevision, leapt+80, "%s: the next override leaps past it", name)
			restore := plan.Restore(c, nil, fleet.Backup{Revision: leapt + 74}, leapt+80, message.RestoreRequest{}, "dana", time.Time{})
			require.EqualValues(t, 6, restore.Block.LostRevisions, name)
		}
	}
}

func TestWhatAForgottenOverrideGaveUpStaysGivenUp(t *testing.T) {
	const once, twice = evidence.RevisionLeap, 2*evidence.RevisionLeap + 10
	rebuilt := restated(running(1, 3), reaching(1, 80))
	for name, old := range map[string]fleet.Cluster{"no record": nameOnly, "an old record": running(1, 3)} {
		require.True(t, disowned(restated(old, reaching(2, once)), 90), name)
		require.True(t, disowned(provedLater(t, old, reaching(1, 80)[0], reaching(2, once)), 90), name)
		// The second leapt from a revision below the one that the first look saw.
		require.True(t, disowned(provedLater(t, old, reaching(2, once+500)[0], reaching(3, twice)), once+600), name)
	}
	require.True(t, disowned(restated(rebuilt, reaching(rebuilt.NextGeneration(), once+80)), 90), "after an earlier rebuild")
}

func TestARebuildIsNotTakenForAnOverrideAfterAWholeLeapOfWrites(t *testing.T) {
	var outcome error
	if c := restated(running(1, 3), reaching(1, evidence.RevisionLeap+80)); disowned(c, evidence.RevisionLeap+70) {
		outcome = errors.New("a sound backup is disowned")
	}
	known.Bug{Name: "a-rebuild-takes-many-writes-for-a-leap", Symptom: "sound backup is disowned"}.Always(t, outcome)
}
