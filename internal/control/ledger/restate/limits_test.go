package restate

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// The first rebuilt ledger may have decided its next generation on a volume that is out of reach.
func TestARebuildThatHearsOfNoEarlierOneLeapsPastIt(t *testing.T) {
	first := with(nameOnly, Findings{Volumes: whole(1, 3)}).NextGeneration()
	require.Greater(t, with(nameOnly, Findings{Volumes: whole(1, 3), EarlierRebuilds: 1}).NextGeneration(), first)
	var result error
	if with(nameOnly, Findings{Volumes: whole(1, 3)}).NextGeneration() == first {
		result = errors.New("the number is used again")
	}
	known.Bug{Name: "two-rebuilds-share-a-number", Symptom: "used again"}.Always(t, result)
}

// The third voter went on alone with the first one's mirror. Its keepers then went back to before that, and the store never heard.
func TestARebuildRevivesNoMajorityThatAnUnreadVoterReplaced(t *testing.T) {
	a, mirror := mirrored(noted(holding(1, 1, 3), running(1, 3)))
	rebuilt := func(sealed bool) fleet.Cluster {
		mirror.Sealed = sealed
		return with(nameOnly, Findings{Volumes: []Finding{a, holding(2, 1, 3), unread(3)}, Mirrors: []fleet.MirrorTestimony{mirror}})
	}
	require.NotNil(t, rebuilt(true).Unproved)
	var result error
	if rebuilt(false).Unproved == nil {
		result = errors.New("the majority goes on")
	}
	known.Bug{Name: "a-rebuild-revives-a-replaced-majority", Symptom: "goes on"}.Always(t, result)
}

// The deletion had sealed one volume, and waited for the others.
func TestARebuildWithoutTheStoreUndoesNoWaitingDeletion(t *testing.T) {
	volumes := []Finding{sealed(holding(1, 1, 3)), holding(2, 1, 3), holding(3, 1, 3)}
	require.NotNil(t, with(nameOnly, Findings{Volumes: volumes, Stored: []Stored{{UID: uid, Deleting: true}}}).Unproved)
	var result error
	if with(nameOnly, Findings{Volumes: volumes, StoreUnread: true}).Unproved == nil {
		result = errors.New("it serves again")
	}
	known.Bug{Name: "a-rebuild-without-the-store-forgets-a-deletion", Symptom: "serves again"}.Always(t, result)
}
