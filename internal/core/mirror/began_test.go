package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheFirstMirrorsReachBackToTheSnapshotThatAGenerationBeganFrom(t *testing.T) {
	ref := Ref{ID: "m", Of: fleet.Identity{UID: "u", Volume: "a.4", Member: fleet.NewMemberID(2, 4)}}
	c := fleet.Cluster{UID: "u", State: fleet.State{Generation: 2, Phase: fleet.Opening, Origin: fleet.Origin{Backup: &fleet.Backup{Applied: fleet.Position{Index: 30}}}}}
	c.Mirrors = []fleet.Mirror{{ID: ref.ID, Of: ref.Of, Keeper: "k", State: fleet.Attaching, From: 45}}
	require.EqualValues(t, 30, Judge(c, nil, "k", ref).From)
	c.Phase = fleet.Open
	require.EqualValues(t, 45, Judge(c, nil, "k", ref).From)
}

func TestTheFirstMirrorsOfARebuiltClusterReachBackToTheOldOnes(t *testing.T) {
	ref := Ref{ID: "m", Of: fleet.Identity{UID: "u", Volume: "a.4", Member: fleet.NewMemberID(2, 4)}}
	origin := fleet.Origin{Backup: &fleet.Backup{}, Archived: fleet.Position{Index: 30}, Log: fleet.LogAt(fleet.Position{Index: 40})}
	c := fleet.Cluster{UID: "u", State: fleet.State{Generation: 2, Phase: fleet.Opening, Origin: origin}}
	c.Mirrors = []fleet.Mirror{{ID: ref.ID, Of: ref.Of, Keeper: "k", State: fleet.Attaching, From: 45}}
	require.EqualValues(t, 40, Judge(c, nil, "k", ref).From)
}

func TestASuccessorThatIsMeantToReachBackDoesSoWhateverTheOthersHave(t *testing.T) {
	ref := Ref{ID: "m", Of: fleet.Identity{UID: "u", Volume: "a.4", Member: fleet.NewMemberID(2, 4)}}
	c := fleet.Cluster{UID: "u", State: fleet.State{Generation: 2, Phase: fleet.Open, Origin: fleet.Origin{Backup: &fleet.Backup{Applied: fleet.Position{Index: 30}}}}}
	c.Members = []fleet.Member{{Volume: "a.5", ID: fleet.NewMemberID(2, 5)}}
	c.Mirrors = []fleet.Mirror{{ID: ref.ID, Of: ref.Of, Keeper: "k", State: fleet.Attaching, From: 30}}
	floors := fleet.Floors{c.Identity(c.Members[0]).FloorKey(): {Commit: fleet.Position{Index: 45}}}
	require.EqualValues(t, 30, Judge(c, floors, "k", ref).From)
}
