package restate

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// The first rebuilt ledger may have decided its next generation on a volume that is out of reach. Only the store has its number.
func TestARebuildThatHearsOfNoEarlierOneLeapsPastIt(t *testing.T) {
	volumes := []Finding{holding(1, 1, 3), unread(2), unread(3)}
	first := with(nameOnly, Findings{Volumes: volumes})
	first.Override = &fleet.Override{Plan: first.Hold.Plan}
	for name, left := range map[string]fleet.Cluster{"from nothing": nameOnly, "from a record with an override": first} {
		waiting := with(left, Findings{Volumes: volumes, StoreUnread: true})
		require.Equal(t, fleet.StoreAway, waiting.Hold.Cause, name)
		require.Nil(t, waiting.Override, name)
		for _, was := range []fleet.Cluster{left, waiting} {
			second := with(was, Findings{Volumes: volumes, EarlierRebuilds: 1})
			require.Greater(t, second.NextGeneration(), first.NextGeneration()+fleet.RebuildLeap, name)
		}
	}
}

// The third voter went on alone with the first one's mirror. Its keepers then went back to before that, and the store never heard.
func TestARebuildRevivesNoMajorityThatAnUnreadVoterReplaced(t *testing.T) {
	a, mirror := mirrored(noted(holding(1, 1, 3), running(1, 3)))
	for _, mirror.Sealed = range []bool{true, false} {
		for _, third := range []Finding{unread(3), destroyed(3)} {
			found := Findings{Volumes: []Finding{a, holding(2, 1, 3), third}, Mirrors: []fleet.MirrorTestimony{mirror}}
			blocked := with(nameOnly, found)
			require.NotNil(t, blocked.Hold)
			require.Equal(t, blocked, with(blocked, found), "a second look changes nothing")
			found.Volumes[2] = holding(3, 1, 3)
			require.Nil(t, with(blocked, found).Hold)
		}
	}
}

// A majority's mirrors were sealed, for a recovery from the archive on a machine that is now silent.
func TestARebuildRevivesNoMajorityThatItsMirrorsReplaced(t *testing.T) {
	a, first := mirrored(noted(holding(1, 1, 3), running(1, 3)))
	b, second := mirrored(holding(2, 1, 3))
	found := Findings{Volumes: []Finding{a, b, holding(3, 1, 3)}, Mirrors: []fleet.MirrorTestimony{first, second}}
	require.Nil(t, with(nameOnly, found).Hold)
	found.Unlisted = true
	require.NotNil(t, with(nameOnly, found).Hold)
}

// The third voter went on alone after the first was sealed. That volume then went back too, with every keeper.
func TestARebuildRevivesNoMajorityWhoseSealedVolumeWentBack(t *testing.T) {
	rebuilt := func(first Finding) fleet.Cluster {
		return restated(nameOnly, []Finding{noted(first, running(1, 3)), holding(2, 1, 3), unread(3)})
	}
	require.NotNil(t, rebuilt(sealed(holding(1, 1, 3))).Hold)
	var result error
	if rebuilt(holding(1, 1, 3)).Hold == nil {
		result = errors.New("the majority goes on")
	}
	known.Bug{Name: "a-rebuild-misses-a-seal-that-was-undone", Symptom: "goes on"}.Always(t, result)
}

// The deletion had sealed one volume, and waited for the others.
func TestARebuildWithoutTheStoreUndoesNoWaitingDeletion(t *testing.T) {
	volumes := []Finding{sealed(holding(1, 1, 3)), holding(2, 1, 3), holding(3, 1, 3)}
	waiting := with(nameOnly, Findings{Volumes: volumes, StoreUnread: true})
	require.NotNil(t, waiting.Hold, "it serves again")
	require.Equal(t, fleet.Condemned, with(waiting, Findings{Volumes: volumes, Stored: []Stored{{UID: uid, Deleting: true}}}).Hold.Cause)
	require.Nil(t, with(waiting, Findings{Volumes: volumes}).Hold, "no deletion was ordered")
}

// A new leader of the ledger remembers nothing of the store.
func TestAnAcceptedOverrideStandsWhileTheStoreIsAway(t *testing.T) {
	volumes := []Finding{holding(1, 1, 3), unread(2), unread(3)}
	for name, stored := range map[string][]Stored{"of a plain doubt": nil, "of a deletion": {{UID: uid, Deleting: true}}} {
		accepted := with(nameOnly, Findings{Volumes: volumes, Stored: stored})
		accepted.Override = &fleet.Override{Plan: accepted.Hold.Plan}
		away := Findings{Volumes: volumes, StoreUnread: true, Version: 60}
		require.Equal(t, accepted, with(accepted, away), name)

		away.Volumes = []Finding{holding(1, 1, 3), holding(2, 2, 2), unread(3)}
		require.Nil(t, with(accepted, away).Override, "%s: a volume has returned", name)
		back := Findings{Volumes: volumes, Stored: stored, Version: 60, EarlierRebuilds: 1}
		require.Nil(t, with(accepted, back).Override, "%s: another rebuild had its number", name)
	}
}

// An override may have gone on from a backup, on volumes that nothing lists any more, and have left these as they were.
func TestAClusterWhoseVotersAndMirrorsWereAllReadGoesOnWithoutTheStore(t *testing.T) {
	a, mirror := mirrored(noted(holding(1, 1, 3), running(1, 3)))
	found := Findings{Volumes: []Finding{a, holding(2, 1, 3), holding(3, 1, 3)}, Mirrors: []fleet.MirrorTestimony{mirror}}
	require.Nil(t, with(nameOnly, found).Hold)
	for name, stored := range map[string]Stored{"an override": {UID: uid, Archived: 2}, "a deletion": {UID: uid, Deleting: true}} {
		found.Stored = []Stored{stored}
		require.NotNil(t, with(nameOnly, found).Hold, "the same volumes, after %s", name)
	}
	found.Stored, found.StoreUnread = nil, true
	var result error
	if doubt := with(nameOnly, found).Hold; doubt != nil {
		result = errors.New(string(doubt.Cause))
	}
	known.Bug{Name: "a-rebuilt-ledger-waits-for-the-store", Symptom: string(fleet.StoreAway)}.Always(t, result)
}

// TestARebuildRevivesNoMajorityThatAnUnreadVoterReplaced has the past that looks the same.
func TestAMirroredClusterThatLacksOneVolumeGoesOnAfterARebuild(t *testing.T) {
	a, mirror := mirrored(noted(holding(1, 1, 3), running(1, 3)))
	var result error
	if doubt := with(nameOnly, Findings{Volumes: []Finding{a, holding(2, 1, 3), unread(3)}, Mirrors: []fleet.MirrorTestimony{mirror}}).Hold; doubt != nil {
		result = errors.New(doubt.Why)
	}
	known.Bug{Name: "a-rebuild-doubts-an-unsealed-mirror", Symptom: "one of its volumes is missing"}.Always(t, result)
}
