package ledger

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestEveryBitOfAManifestIsRightOrCalledDamaged(t *testing.T) {
	member := fleet.NewMemberID(3, 2)
	sound := manifest{
		Fleet: "f", Operator: "op1", Address: "host:7001", Member: member, Starts: 4, Out: fleet.Refuse(fleet.RolledBack, "old"),
		Seal: seal{2, "why"}, Heard: map[fleet.OperatorID]floor{"op0": {member - 1, fleet.Floor{Starts: 2, Commit: fleet.Position{Term: 3, Index: 90}}}},
		Unchecked: map[fleet.OperatorID]claim{"op2": {Member: member, Starts: 3}}, Rescue: &rescueNote{Home: member, Tries: []fleet.Generation{8}},
	}
	text, err := encodeFile(sound)
	require.NoError(t, err)
	for bit := range 8 * len(text) {
		flipped := bytes.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		switch got, err := decodeFile[manifest]("replica.json", flipped); {
		case err == nil:
			require.Equal(t, sound, got, "%s", flipped)
		case errors.Is(err, errNewer): // a higher format can't be told from a later version's
			require.Equal(t, len(`{"format":`), bit/8, "%s", flipped)
			require.ErrorContains(t, err, "damaged")
		default:
			require.Equal(t, fleet.Damaged, fleet.ReasonOf(err), "%s", flipped)
		}
	}
}

func TestTheManifestOfTheFirstReleaseNeedsNoSum(t *testing.T) {
	m, err := decodeFile[manifest]("replica.json", []byte(`{"format":1,"data":{"operator":"op0","starts":2}}`))
	require.NoError(t, err)
	require.Equal(t, manifest{Operator: "op0", Starts: 2}, m)
}

// A flip that the check before a start lets pass must leave a replica that gives the same answers.
func TestABitOfAnyStoredValueIsRightOrRefused(t *testing.T) {
	bubble.Parallel(t, testABitOfAnyStoredValueIsRightOrRefused)
}

func testABitOfAnyStoredValueIsRightOrRefused(t *testing.T) {
	b := running(t, 1)
	b.putMarked()
	require.NoError(t, b.stores[0].UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Drained = []fleet.MachineID{"z0r0m0"} }))
	stored := func() (all []string) {
		kvs, err := b.stores[0].read(t.Context(), under("c"))
		require.NoError(t, err)
		settings, err := b.stores[0].read(t.Context(), oneKey(settingsKey))
		require.NoError(t, err)
		for _, kv := range append(kvs, settings...) {
			all = append(all, kv.String())
		}
		return all
	}
	want := stored()
	b.stop(0)
	dir := directory(b.configs[0].Dir)
	m, err := dir.read()
	require.NoError(t, err)
	flip := func(path string, at int) {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		one := make([]byte, 1)
		_, err = f.ReadAt(one, int64(at))
		require.NoError(t, err)
		_, err = f.WriteAt([]byte{one[0] ^ 1}, int64(at))
		require.NoError(t, errors.Join(err, f.Close()))
	}
	refused := map[string]int{}
	require.NoError(t, filepath.WalkDir(dir.data(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		// The byte after each colon begins a field's value, and the one before it ends the field's name.
		for colon := range text {
			if colon < 2 || string(text[colon-1:colon+1]) != `":` {
				continue
			}
			for _, at := range []int{colon - 2, colon + 1} {
				flip(path, at)
				if _, err := examine(dir, m); err != nil { // those that pass stay, and add up
					require.NotContains(t, []fleet.Reason{"", fleet.Unchecked}, fleet.ReasonOf(err), "it would not rejoin; byte %d of %s: %v", at, path, err)
					refused[filepath.Base(filepath.Dir(path))]++
					flip(path, at)
				}
			}
		}
		return err
	}))
	require.Positive(t, refused["snap"])
	require.Positive(t, refused["wal"])
	b.start(0)
	require.Equal(t, want, stored())
}

// blockManifest makes every write of a replica's manifest fail until it restarts, as a full disk does.
func (b *bed) blockManifest(i int) {
	notes := b.stores[i].replica.notes
	notes.mu.Lock()
	defer notes.mu.Unlock()
	notes.dir = directory(filepath.Join(b.t.TempDir(), "missing"))
}

func TestAFullDiskWhileAReplicaReturnsIsNotTakenForAnOldOne(t *testing.T) {
	bubble.Parallel(t, testAFullDiskWhileAReplicaReturnsIsNotTakenForAnOldOne)
}

func testAFullDiskWhileAReplicaReturnsIsNotTakenForAnOldOne(t *testing.T) {
	b := running(t, 3)
	b.put(0, "a")
	b.stop(2, 0)
	b.start(0)
	b.ready(0)
	b.blockManifest(0)
	b.start(2)
	require.Eventually(t, func() bool { return len(b.stores[0].replica.notes.get().Unchecked) == 0 }, patience, 10*time.Millisecond)
	time.Sleep(6 * exchangeEvery) // in which it must not give op2 a newer floor
	b.stop(0)
	b.start(0)
	require.Eventually(t, func() bool {
		m := b.stores[0].replica.notes.get()
		return m.sealed() || m.Out != nil || b.stores[0].replica.state.Load().server != nil
	}, patience, 10*time.Millisecond)
	m := b.stores[0].replica.notes.get()
	require.False(t, m.sealed(), m.Seal.Distrust)
	require.Nil(t, m.Out)
	b.whole()
	b.holds("a")
}
