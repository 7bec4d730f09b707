package volume_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/volume"
)

var (
	id     = fleet.Identity{UID: "u", Volume: "shop.1", Member: fleet.NewMemberID(2, 1)}
	sample = volume.Manifest{Identity: id, Starts: 7, SealedThrough: 1}
)

func written(t *testing.T, m volume.Manifest) (string, *volume.Lock) {
	dir := filepath.Join(t.TempDir(), "shop.1")
	require.NoError(t, os.Mkdir(dir, 0o700))
	lock, err := volume.TryLock(dir)
	require.NoError(t, err)
	t.Cleanup(lock.Release)
	require.NoError(t, lock.Write(m))
	return dir, lock
}

func TestOnlyTheManifestsOwnUnsealedMemberMayHoldAVolume(t *testing.T) {
	other := id
	other.Member++
	for want, m := range map[fleet.Reason]volume.Manifest{
		"": sample, fleet.Sealed: sample.Seal(2), fleet.Foreign: {Identity: other}, fleet.Empty: {}, fleet.Busy: {Identity: id, Becoming: other},
	} {
		dir, lock := written(t, m)
		_, err := volume.Hold(dir, id)
		require.Equal(t, fleet.Busy, fleet.ReasonOf(err))
		lock.Release()
		held, err := volume.Hold(dir, id)
		require.Equal(t, want, fleet.ReasonOf(err))
		if want == "" {
			require.NoError(t, held.Prove(id))
			held.Release()
		}
	}
}

func TestADetachedVolumeTakesNoWriteAndIsNotMadeAgain(t *testing.T) {
	dir, lock := written(t, sample)
	require.NoError(t, os.Rename(dir, dir+".moved"))
	require.Error(t, lock.Write(sample.Seal(2)))
	require.Error(t, lock.Prove(id))
	require.NoDirExists(t, dir)
	_, err := volume.TryLock(dir + ".moved")
	require.Equal(t, fleet.Busy, fleet.ReasonOf(err), "the lock goes with the volume")

	require.NoError(t, os.Mkdir(dir, 0o700))
	require.ErrorContains(t, lock.Write(sample.Seal(2)), "replaced")
	require.NoFileExists(t, volume.ManifestPath(dir))
	m, fault := volume.Read(dir + ".moved")
	require.Nil(t, fault)
	require.Equal(t, sample, m)
}

func TestASealMakesNoNewFile(t *testing.T) {
	dir, lock := written(t, sample)
	require.NoError(t, lock.Write(sample))
	files := func() (all []os.FileInfo) {
		entries, err := os.ReadDir(dir)
		require.NoError(t, err)
		for _, entry := range entries {
			info, err := entry.Info()
			require.NoError(t, err)
			all = append(all, info)
		}
		require.Len(t, all, 2)
		return all
	}
	before := files()
	require.NoError(t, lock.Write(sample.Seal(2)))
	after := files()
	require.True(t, os.SameFile(before[0], after[1]) && os.SameFile(before[1], after[0]))
}

func TestAReaderSeesOnlyWholeManifests(t *testing.T) {
	dir, lock := written(t, sample)
	var writer sync.WaitGroup
	const last = 300
	writer.Go(func() {
		for m := sample; m.Starts < last; {
			m.Starts++
			if err := lock.Write(m); err != nil {
				panic(err)
			}
		}
	})
	defer writer.Wait()
	for m := sample; m.Starts < last; {
		var fault *fleet.Refusal
		m, fault = volume.Read(dir)
		require.Nil(t, fault)
	}
}

func TestNoFlippedBitChangesWhatAManifestSays(t *testing.T) {
	want := sample.Seal(2)
	for i := range len(want.Encode()) * 8 {
		text := want.Encode()
		text[i/8] ^= 1 << (i % 8)
		if m, fault := volume.Parse(text); fault == nil {
			require.Equal(t, want, m, "%s", text)
		}
	}
}

func TestWhatIsNotKnownIsNotCalledDamaged(t *testing.T) {
	_, fault := volume.Parse([]byte(`{"version": 3, "starts": "many"}`))
	require.Equal(t, fleet.Unchecked, fault.Reason)
	require.Contains(t, fault.Detail, "format 3")

	dir := t.TempDir()
	_, fault = volume.Read(dir)
	require.Equal(t, fleet.Empty, fault.Reason)
	require.NoError(t, os.Symlink("manifest.json", volume.ManifestPath(dir))) // opening it fails
	_, fault = volume.Read(dir)
	require.Equal(t, fleet.Unchecked, fault.Reason)
}

func TestAManifestSurvivesAnEditor(t *testing.T) {
	m, fault := volume.Parse(append([]byte("\uFEFF"), bytes.ReplaceAll(sample.Encode(), []byte(","), []byte(",\r\n  "))...))
	require.Nil(t, fault)
	require.Equal(t, sample, m)
}

func FuzzParse(f *testing.F) {
	for _, m := range []volume.Manifest{{}, sample, {Identity: id, Becoming: id}} {
		f.Add(m.Encode())
	}
	f.Add([]byte(`{"version":2}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		m, fault := volume.Parse(text)
		if fault != nil {
			require.Zero(t, m)
			require.Contains(t, []fleet.Reason{fleet.Damaged, fleet.Unchecked}, fault.Reason)
			return
		}
		again, fault := volume.Parse(m.Encode())
		require.Nil(t, fault)
		require.Equal(t, m, again)
	})
}
