package holder

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/api"
)

func open(t *testing.T, path string) *Holder {
	h, err := Open(path, "f", "m")
	require.NoError(t, err)
	return h
}

// offer gives a holder a revision with one entry, and returns the revision that it then has.
func offer(t *testing.T, h *Holder, epoch fleet.Epoch, revision int64, admits string, bytes int) int64 {
	history := fleet.LedgerHistory{Fleet: "f", Starts: []fleet.LedgerStart{{ID: fleet.StartID{Epoch: epoch, Name: "s"}, Revision: 1}}, Revision: revision}
	batch := place.Batch{After: fleet.Position{Index: fleet.Index(revision - 1)}, Last: fleet.Position{Index: fleet.Index(revision)}, Data: make([]byte, bytes)}
	reply, err := h.Hold(t.Context(), api.HoldRequest{Offer: place.Offer{History: history, Admits: admits}, Batches: []place.Batch{batch}})
	require.NoError(t, err)
	return reply.Floor.Revision
}

func claim(t *testing.T, h *Holder, req api.ClaimRequest) api.Claimed {
	reply, err := h.Claim(t.Context(), req)
	require.NoError(t, err)
	return reply
}

func TestASealOutlastsARestartAndIsGrantedOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "held")
	h := open(t, path)
	require.Zero(t, offer(t, h, 0, 5, "another's", 1), "a blank holder waits to be admitted")
	require.EqualValues(t, 5, offer(t, h, 0, 5, h.ID(), 1))
	require.True(t, claim(t, h, api.ClaimRequest{Seal: 8}).Granted)

	h = open(t, path)
	require.False(t, claim(t, h, api.ClaimRequest{Seal: 8}).Granted)
	require.EqualValues(t, 5, offer(t, h, 0, 6, "", 1))
	require.Empty(t, claim(t, h, api.ClaimRequest{From: 6}).Batches)
	require.EqualValues(t, 4, offer(t, h, 8, 4, "", 1), "the takeover left revision 5 behind")

	other, err := Open(path, "another fleet", "m")
	require.NoError(t, err)
	require.True(t, other.kept.Blank())
}

func TestNoDamagedByteOrTornWriteTakesAHolderBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "held")
	h := open(t, path)
	offer(t, h, 0, 5, h.ID(), 1)
	claim(t, h, api.ClaimRequest{Seal: 8})
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	reopen := func(text []byte) *Holder {
		require.NoError(t, os.Remove(path)) // ext4 writes out a file that replaces another
		require.NoError(t, os.WriteFile(path, text, 0o600))
		return open(t, path)
	}
	for i := range sound {
		bad := slices.Clone(sound)
		bad[i] ^= 1 << (i % 8)
		got := reopen(bad).kept
		got.Restarted = ""
		require.Equal(t, h.kept, got, "%s", bad)
	}
	offer(t, reopen(append(sound, sound[:40]...)), 8, 6, "", 1)
	require.EqualValues(t, 6, open(t, path).kept.Floor.Revision)
}

func TestAHolderKeepsOnlyItsNewestEntriesAndEachOnce(t *testing.T) {
	h := open(t, filepath.Join(t.TempDir(), "held"))
	for revision := range int64(12) {
		offer(t, h, 0, revision+1, h.ID(), fullAt/4)
		offer(t, h, 0, revision+1, h.ID(), fullAt/4)
	}
	var kept []fleet.Index
	for _, b := range claim(t, h, api.ClaimRequest{From: 1}).Batches {
		kept = append(kept, b.Last.Index)
	}
	require.Equal(t, []fleet.Index{7, 8, 9, 10, 11, 12}, kept)
}

func TestAHolderSaysThatItRestartedUntilItIsAdmittedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "held")
	h := open(t, path)
	offer(t, h, 0, 5, h.ID(), 1)
	earlier := claim(t, open(t, path), api.ClaimRequest{}).Restarted
	h = open(t, path)
	offer(t, h, 0, 6, earlier, 1)
	restarted := claim(t, h, api.ClaimRequest{}).Restarted
	require.NotEmpty(t, restarted, "that admitted an earlier start")
	offer(t, h, 0, 6, restarted, 1)
	require.Empty(t, claim(t, h, api.ClaimRequest{}).Restarted)
}

func TestAClosedHolderWritesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "held")
	h, err := Open(path, "f", "m")
	require.NoError(t, err)
	h.Close()
	_, err = h.Claim(t.Context(), api.ClaimRequest{Seal: 1})
	require.Error(t, err)
	require.NoFileExists(t, path)
}
