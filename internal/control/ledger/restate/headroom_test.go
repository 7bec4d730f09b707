package restate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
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
	require.NotNil(t, held.Hold)
	require.GreaterOrEqual(t, held.LeapPast, held.History)
	require.Equal(t, held.LeapPast, restated(held, found).LeapPast, "a second look changes nothing")
	c := restated(held, then)
	require.Nil(t, c.Hold)
	require.GreaterOrEqual(t, c.LeapPast, held.LeapPast)
	return c
}

// disowned reports whether a backup of generation 1 is superseded once the cluster has recovered.
func disowned(c fleet.Cluster, revision fleet.Revision) bool {
	backup := fleet.Backup{Applied: fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 9}, Revision: revision}
	return evidence.Superseded(backup, c.NextGeneration(), c.History)
}

func TestARebuildIsNotTakenForAnOverride(t *testing.T) {
	for _, leapt := range []fleet.Revision{0, 40 + evidence.RevisionLeap} {
		old, found := running(1, 3), reaching(1, leapt+80)
		old.History = leapt
		late := provedLater(t, old, found[0], found)
		for name, c := range map[string]fleet.Cluster{"at once": restated(old, found), "later": late, "twice": restated(late, found)} {
			require.False(t, disowned(c, leapt+70), name)
			require.Equal(t, leapt != 0, disowned(c, 50), "%s: what an override gave up stays so", name)
			require.GreaterOrEqual(t, c.LeapPast, leapt+80, "%s: the next override leaps past it", name)
			restore := plan.Restore(c, nil, fleet.Backup{Revision: leapt + 74}, leapt+80, message.RestoreRequest{}, "dana", time.Time{})
			require.EqualValues(t, 6, restore.Block.LostRevisions, name)
		}
	}
}

// These databases have no number, as release 2d3517c left them.
func TestWhatAForgottenOverrideOfTheFirstReleaseGaveUpStaysGivenUp(t *testing.T) {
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
	old := running(1, 3)
	for _, g := range []fleet.Generation{1, 2} { // the record may lack a recovery too
		found := reaching(g, evidence.RevisionLeap+80)
		found[0] = noted(found[0], old)
		require.False(t, disowned(restated(old, found), evidence.RevisionLeap+70))
	}
}

func TestARebuildReadsAForgottenOverrideFromItsNumber(t *testing.T) {
	const history = evidence.RevisionLeap + 80
	old, found := running(1, 3), reaching(2, history+6)
	for _, f := range found {
		f.Testimony.Disk.History = history
	}
	for name, c := range map[string]fleet.Cluster{"at once": restated(old, found), "later": provedLater(t, old, reaching(1, 80)[0], found)} {
		require.EqualValues(t, history, c.History, name)
		require.True(t, disowned(c, 80), name)
		restore := plan.Restore(c, nil, fleet.Backup{Revision: history + 2}, history+6, message.RestoreRequest{}, "dana", time.Time{})
		require.EqualValues(t, 4, restore.Block.LostRevisions, name)
	}
}

func TestARecordThatAnEarlierRebuildLeftIsConverted(t *testing.T) {
	stored := fleet.RecordCopy{Record: running(1, 3)}
	stored.Record.History, stored.Record.Unconverted = 5_000, 4_000
	text, err := stored.Encode()
	require.NoError(t, err)
	require.Contains(t, string(text), `"minRevision":5000,"headroom":4000`)
	read, err := fleet.ParseRecordCopy(text)
	require.NoError(t, err)
	require.Equal(t, []fleet.Revision{1_000, 5_000, 0}, []fleet.Revision{read.Record.History, read.Record.LeapPast, read.Record.Unconverted})
}
