package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
)

// Both rebuilds begin from the same old disks, and no volume shows what was decided in between.
func TestASecondRebuildUsesNoGenerationOfTheFirst(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testASecondRebuildUsesNoGenerationOfTheFirst)
}

func testASecondRebuildUsesNoGenerationOfTheFirst(t *testing.T) {
	require.NoError(t, rebuildTwice(t, func(*site) {}))
}

// No machine that heard of the first rebuild is left, and the store took no floor from it.
func TestASecondRebuildThatHearsNoFloorUsesNoGenerationOfTheFirst(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testASecondRebuildThatHearsNoFloorUsesNoGenerationOfTheFirst)
}

func testASecondRebuildThatHearsNoFloorUsesNoGenerationOfTheFirst(t *testing.T) {
	require.NoError(t, rebuildTwice(t, (*site).loseEveryFloor))
}

// The second rebuild then reads exactly what the first did.
func TestASecondRebuildOnAnEmptiedStoreUsesNoGenerationOfTheFirst(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testASecondRebuildOnAnEmptiedStoreUsesNoGenerationOfTheFirst)
}

func testASecondRebuildOnAnEmptiedStoreUsesNoGenerationOfTheFirst(t *testing.T) {
	known.Bug{Name: "two-rebuilds-share-a-number", Symptom: "both rebuilds go on"}.Always(t, rebuildTwice(t, func(s *site) {
		s.loseEveryFloor()
		require.NoError(t, os.RemoveAll(filepath.Join(s.store, "~operators")))
	}))
}

func (s *site) loseEveryFloor() {
	for i := range s.holders {
		require.NoError(s.t, os.Remove(s.holderFile(i)))
		s.restartHolder(i)
	}
	floors, err := filepath.Glob(filepath.Join(s.store, "~operators", "*", "*.floor"))
	require.NoError(s.t, err)
	require.NotEmpty(s.t, floors)
	for _, path := range append(floors, filepath.Join(filepath.Dir(floors[0]), "once")) {
		require.NoError(s.t, os.RemoveAll(path))
	}
}

func rebuildTwice(t *testing.T, between func(*site)) error {
	s := newSite(t, 3, 3)
	a := newRecord("a")
	a.Generation, a.Opened = 1, 1
	a, err := s.stores[0].Put(t.Context(), a, nil)
	require.NoError(t, err)
	s.stop(s.all()...)
	old := t.TempDir()
	require.NoError(t, os.CopyFS(old, os.DirFS(s.configs[0].Dir)))
	m, err := directory(old).read()
	require.NoError(t, err)
	m.Seal = seal{m.Member.Generation(), "the ledger is an old copy"}
	require.NoError(t, directory(old).write(m))

	nextGeneration := func() fleet.Generation {
		for _, c := range s.configs {
			require.NoError(t, os.RemoveAll(c.Dir))
			require.NoError(t, os.Remove(c.Dir+".held"))
		}
		require.NoError(t, os.CopyFS(s.configs[0].Dir, os.DirFS(old)))
		s.start(s.all()...)
		defer s.stop(s.all()...)
		require.NoError(t, (&heldBed{bed: s.bed}).rebuild(RebuildRequest{Reason: "only an old disk is left", ConfirmedStopped: true}))
		s.whole()
		s.settles(4)
		rebuilt, err := s.stores[0].Get(t.Context(), a.Spec.Name)
		require.NoError(t, err)
		return rebuilt.NextGeneration()
	}
	first := nextGeneration()
	between(s)
	if second := nextGeneration(); second < first+fleet.RebuildLeap {
		return fmt.Errorf("both rebuilds go on at about generation %d: the second at %d", first, second)
	}
	return nil
}

// No floor shows the epoch of a survivor that sealed the holders and got no further.
func TestARebuildOutbidsTheSealsOfAnUnfinishedTakeover(t *testing.T) {
	bubble.Parallel(t, testARebuildOutbidsTheSealsOfAnUnfinishedTakeover)
}

func testARebuildOutbidsTheSealsOfAnUnfinishedTakeover(t *testing.T) {
	s := newSite(t, 3, 3)
	s.loseEveryDisk()
	for i := range s.holders {
		_, err := s.holders[i].Load().Claim(t.Context(), api.ClaimRequest{Seal: fleet.Epoch(generationAfter(0, time.Now().Add(time.Hour), 0))})
		require.NoError(t, err)
	}
	s.start(s.all()...)
	require.NoError(t, (&heldBed{bed: s.bed}).rebuild(RebuildRequest{Reason: "every disk is lost"}))
	s.whole()
	s.settles(4)
}
