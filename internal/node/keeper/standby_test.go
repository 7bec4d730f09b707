package keeper

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

var drafted, made = mirror.Standing{Live: true}, mirror.Standing{Live: true, InForce: true}

func standBy(t *testing.T, dir string, standing *mirror.Standing) (*Keeper, fleet.MirrorTestimony) {
	k := open(t, dir, standing)
	said, err := k.MakeStandby(t.Context(), ref)
	require.NoError(t, err)
	return k, said
}

func TestAStandbyOutlastsItsKeeperAndIsUnusedUntilItsFirstSave(t *testing.T) {
	dir := t.TempDir()
	_, said := standBy(t, dir, &drafted)
	require.True(t, said.Unused)
	require.Zero(t, said.Of)
	require.True(t, open(t, dir, nil).Testify("m", false).Unused)

	k, _ := filled(t, dir, &made, 3)
	for _, said := range []fleet.MirrorTestimony{k.Testify("m", false), open(t, dir, nil).Testify("m", false)} {
		require.False(t, said.Unused)
		require.Equal(t, at(3), said.Disk.Log.Last)
	}
}

func TestAStandbyIsNeverMadeAnewOnceItsWillIsMade(t *testing.T) {
	dir := t.TempDir()
	k, said := standBy(t, dir, &made)
	require.False(t, said.Unused)
	require.Empty(t, k.List())
	_, err := connect(t, k)
	require.Equal(t, fleet.Empty, fleet.ReasonOf(err))
	require.False(t, k.Testify("m", true).Unused)

	_, err = open(t, dir, &mirror.Standing{Unnamed: true}).MakeStandby(t.Context(), ref)
	require.Equal(t, fleet.Busy, fleet.ReasonOf(err))
}

func TestASealedStandbyTakesNoSaveEvenAfterARestart(t *testing.T) {
	dir := t.TempDir()
	k, _ := standBy(t, dir, &drafted)
	said := k.Testify("m", true)
	require.True(t, said.Unused && said.Sealed)
	for _, k := range []*Keeper{k, open(t, dir, &made)} {
		_, err := connect(t, k)
		require.Equal(t, fleet.Sealed, fleet.ReasonOf(err))
	}
}

func TestOnlyAnIntactStandbyPassesForUnused(t *testing.T) {
	dir := t.TempDir()
	standBy(t, dir, &drafted)
	path := segmentsIn(t, dir)[0]
	heading, err := os.ReadFile(path)
	require.NoError(t, err)
	filled(t, dir, &made, 2)
	used, err := os.ReadFile(path)
	require.NoError(t, err)
	for i := range used {
		bad := append([]byte(nil), used...)
		bad[i] ^= 0x10
		require.NoError(t, os.WriteFile(path, bad, 0o600))
		require.False(t, open(t, dir, nil).Testify("m", false).Unused, "byte %d", i)
	}
	require.NoError(t, os.WriteFile(path, heading[:len(heading)-1], 0o600))
	require.False(t, open(t, dir, nil).Testify("m", false).Unused)
}

func TestOnlyAnUnusedStandbyIsDeletedWhenNoWillNamesIt(t *testing.T) {
	for _, used := range []bool{false, true} {
		dir, standing := t.TempDir(), drafted
		k, _ := standBy(t, dir, &standing)
		if used {
			k, _ = filled(t, dir, &standing, 2)
		}
		standing = mirror.Standing{Unnamed: true}
		require.NoError(t, k.Review(t.Context()))
		require.Equal(t, used, len(open(t, dir, nil).List()) == 1)
	}
}

func TestAKeeperAdmitsOnlyTheHeirThatTheLedgerHasNamed(t *testing.T) {
	standing := mirror.Standing{Live: true}
	k, _ := filled(t, t.TempDir(), &standing, 3)
	require.Equal(t, fleet.Denied, fleet.ReasonOf(k.AdmitHeir(t.Context(), "m", "heir")))
	standing.Heir = "heir"
	require.NoError(t, k.AdmitHeir(t.Context(), "m", "heir"))
	require.Equal(t, fleet.Denied, fleet.ReasonOf(k.AdmitHeir(t.Context(), "m", "stranger")))

	standing.Heir = ""
	require.NoError(t, k.AdmitHeir(t.Context(), "m", "heir"), "it asks nobody about the heir that it knows")
	require.NoError(t, k.Review(t.Context()))
	require.Equal(t, fleet.Denied, fleet.ReasonOf(k.AdmitHeir(t.Context(), "m", "heir")))
}
