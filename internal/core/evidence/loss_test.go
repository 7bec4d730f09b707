package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func blocked(c fleet.Case, backup *fleet.Backup) fleet.Block { return Blocked(c, Judge(c), backup) }

func survivor(edits ...edit) fleet.Case {
	return caseOf(witness(1, append([]edit{tail(at(1, 14))}, edits...)...), absent(2), absent(3))
}

func TestRule10TheGuaranteeAndTheKnownLoss(t *testing.T) {
	type told struct {
		guaranteed    fleet.Position
		revision      fleet.Revision
		entries       uint64
		lostRevisions int64
	}
	for name, c := range map[string]struct {
		reported fleet.Floor
		want     told
	}{
		"nothing reported":                {fleet.Floor{}, told{at(1, 10), 100, 0, 0}},
		"a commit in the tail":            {fleet.Floor{Commit: at(1, 12), Revision: 102}, told{at(1, 12), 102, 0, 0}},
		"a commit of the same leader":     {fleet.Floor{Commit: at(1, 20), Revision: 110}, told{at(1, 14), 100, 6, 6}},
		"a commit of a later leader":      {fleet.Floor{Commit: at(2, 20), Revision: 110}, told{at(1, 10), 100, 6, 6}},
		"a commit that replaced its tail": {fleet.Floor{Commit: at(2, 12), Revision: 101}, told{at(1, 10), 100, 0, 0}},
	} {
		b := blocked(withFloor(survivor(), 2, c.reported), nil)
		require.Equal(t, c.want, told{b.Guaranteed, b.GuaranteedRevision, b.LostEntries, b.LostRevisions}, name)
	}
}

func TestRule10SaysWhatWouldUnblock(t *testing.T) {
	five := knows(members(1, 2, 3, 4, 5))
	b := blocked(caseOf(witness(1, five), witness(2, faulty(fleet.Damaged)), absent(3), absent(4), absent(5)), nil)
	require.Equal(t, 2, b.Need)
	require.Equal(t, fleet.OutOfReach, b.Cause)
	require.Equal(t, []fleet.VolumeID{volume(2), volume(3), volume(4), volume(5)}, b.Missing)
}

func TestRule10TheFresherOfSurvivorAndBackup(t *testing.T) {
	older, newer := &fleet.Backup{Key: "older", Applied: at(1, 14)}, &fleet.Backup{Key: "newer", Applied: at(1, 15), Revision: 105}
	require.Equal(t, volume(1), blocked(survivor(), older).Source)

	b := blocked(survivor(), newer)
	require.Equal(t, fleet.Block{Backup: newer, Guaranteed: at(1, 15), GuaranteedRevision: 105},
		fleet.Block{Source: b.Source, Backup: b.Backup, Guaranteed: b.Guaranteed, GuaranteedRevision: b.GuaranteedRevision})

	foreign := survivor(func(t *fleet.Testimony) { t.Identity.UID = "other" })
	require.Empty(t, blocked(foreign, nil).Source, "another tenant's data is no last resort")
	require.Equal(t, older, blocked(foreign, older).Backup)
}

func TestRule10APlanNamesItsEvidence(t *testing.T) {
	plan := blocked(survivor(), nil).Plan
	require.Equal(t, plan, blocked(survivor(), nil).Plan)
	require.NotEqual(t, plan, blocked(survivor(commit(at(1, 11))), nil).Plan)
	require.NotEqual(t, plan, blocked(withFloor(survivor(), 2, fleet.Floor{Commit: at(2, 30)}), nil).Plan)
	require.NotEqual(t, plan, blocked(survivor(), &fleet.Backup{Key: "k", Applied: at(1, 15)}).Plan)
}

func TestRule10AnOverrideKeepsWhatWasPromised(t *testing.T) {
	c := withFloor(survivor(), 2, fleet.Floor{Commit: at(1, 20), Revision: 5000})
	override := fleet.Override{Block: blocked(c, nil)}
	origin, refusal := Overridden(c, override)
	require.Nil(t, refusal)
	require.Equal(t, volume(1), origin.Source)
	require.EqualValues(t, 5000+RevisionLeap, origin.MinRevision)

	for name, since := range map[string]edit{"unsealed": unsealed, "rolled back": tail(at(1, 13)), "emptied": faulty(fleet.Empty)} {
		_, refusal = Overridden(survivor(since), override)
		require.NotNil(t, refusal, name)
	}
}

func TestRule10ASecondOverrideGuaranteesNoMoreThanTheFirst(t *testing.T) {
	first, _ := Overridden(survivor(), fleet.Override{Block: blocked(survivor(), nil)})
	rebuilt := witness(1, rewritten, func(t *fleet.Testimony) {
		end := inGeneration2(15)
		t.Fault = fleet.Refuse(fleet.Damaged, "its log")
		t.Disk.Log, t.Disk.Commit, t.Disk.Applied, t.Disk.Revision = fleet.Log{Base: end, Last: end}, end, end, first.MinRevision
	})
	b := blocked(abandoned(first, rebuilt), nil)
	require.Equal(t, volume(1), b.Source)
	require.Equal(t, at(1, 10), b.Guaranteed)
	require.EqualValues(t, 100, b.GuaranteedRevision)
}

func TestRule10ABackupFromBeforeAnOverrideGuaranteesNothingAfterIt(t *testing.T) {
	backup := &fleet.Backup{Key: "k", Applied: at(1, 50), Revision: 140}
	c := fleet.Case{UID: uid, Opened: 2, Closing: 2}
	require.Equal(t, at(1, 50), blocked(c, backup).Guaranteed, "a recovery without loss keeps the history")

	c.History = RevisionLeap
	b := blocked(c, backup)
	require.Equal(t, backup, b.Backup)
	require.Zero(t, b.Guaranteed)
	require.Zero(t, b.GuaranteedRevision)
}

func TestRule10ARolledBackSourceNeedsOnlyOneOverride(t *testing.T) {
	source := witness(1, rewritten)
	chosen := fleet.Origin{Source: source.Volume, Log: source.Testimony.Disk.Log, MinRevision: RevisionLeap}
	c := withFloor(abandoned(chosen, source), 1, fleet.Floor{Commit: at(1, 50)})
	require.Equal(t, source.Volume, Judge(c).Origin.Source)

	c.Earlier.Log.Last = at(1, 11)
	require.Nil(t, Judge(c).Origin, "it lacks what the override chose")
}

func TestRule10AnAlteredCopyIsUsedOnlyIfNothingElseIsLeft(t *testing.T) {
	altered := func(t *fleet.Testimony) {
		t.Fault, t.Disk.Altered = fleet.Refuse(fleet.Damaged, "a row is wrong"), true
	}
	c, old := survivor(altered), &fleet.Backup{Key: "old", Applied: at(1, 2)}
	require.Equal(t, old, blocked(c, old).Backup)
	b := blocked(caseOf(witness(1, altered), witness(2, tail(at(1, 13))), absent(3)), nil)
	require.False(t, b.Altered)
	require.NotEqual(t, c.Witnesses[0].Volume, b.Source)

	b = blocked(c, nil)
	require.True(t, b.Altered)
	require.NotEqual(t, blocked(survivor(), nil).Plan, b.Plan)
	origin, refusal := Overridden(c, fleet.Override{Block: b})
	require.Nil(t, refusal)
	require.True(t, origin.Resum)
	_, refusal = Overridden(c, fleet.Override{Block: blocked(survivor(), nil)})
	require.NotNil(t, refusal, "the person accepted a sound copy")
}
