package keeper

import (
	"bytes"
	"context"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

func openFilling(t *testing.T, dir string, segmentBytes int64, mayFill bool) *Keeper {
	k, err := Open(Config{Dir: dir, Machine: "k", SegmentBytes: segmentBytes, MayFill: func() bool { return mayFill }, Ask: func(_ context.Context, refs []mirror.Ref) ([]mirror.Standing, error) {
		return slices.Repeat([]mirror.Standing{{Live: true}}, len(refs)), nil
	}})
	require.NoError(t, err)
	return k
}

func putAll(t *testing.T, k *Keeper, from, to int) link {
	l, err := connect(t, k)
	for i := from; i <= to && err == nil; i++ {
		_, err = l.put(i)
	}
	require.NoError(t, err)
	return l
}

// aroundASave returns a filled segment as it was before and after a save that spans several sectors, and where that save begins.
func aroundASave(t *testing.T, dir string, last int) (before, after []byte, begins int) {
	k := openFilling(t, dir, 16<<10, true)
	l := putAll(t, k, 2, last)
	begins = int(k.find("m").bytes())
	before, err := os.ReadFile(segmentsIn(t, dir)[0])
	require.NoError(t, err)
	_, err = l.Write(salt.Encode(mirror.Save{Hard: mirror.Hard{Term: 1}, After: at(last), Entries: []mirror.Entry{{Term: 1, Data: bytes.Repeat([]byte{7}, 1200)}}}))
	require.NoError(t, err)
	_, err = salt.ReadAnswer(l)
	require.NoError(t, err)
	after, err = os.ReadFile(segmentsIn(t, dir)[0])
	require.NoError(t, err)
	require.Len(t, after, len(before), "the save only overwrites, so its sync changes no size")
	return before, after, begins
}

func testifyOn(t *testing.T, dir string, segment []byte) fleet.MirrorTestimony {
	require.NoError(t, os.WriteFile(segmentsIn(t, dir)[0], segment, 0o600))
	return openFilling(t, dir, 16<<10, true).Testify("m", false)
}

func TestAPowerCutMayLeaveAnySectorsOfASaveOverFiller(t *testing.T) {
	for last := 20; last < 40; last += 2 { // which moves the save's header across a sector's end
		dir := t.TempDir()
		before, after, begins := aroundASave(t, dir, last)
		const sectors = 4
		for written := range 1 << sectors {
			image := slices.Clone(before)
			for i := range sectors {
				if from := (begins/sectorBytes + i) * sectorBytes; written>>i&1 == 1 {
					copy(image[from:from+sectorBytes], after[from:])
				}
			}
			want := at(last)
			if bytes.Equal(image, after) {
				want = at(last + 1)
			}
			said := testifyOn(t, dir, image)
			require.Nil(t, said.Fault, "sectors %b at %d", written, begins)
			require.Equal(t, want, said.Disk.Log.Last)
		}
	}
}

func TestDamageToTheLastSaveIsNotTakenForFiller(t *testing.T) {
	dir := t.TempDir()
	before, after, begins := aroundASave(t, dir, 30)
	for i := begins; i < begins+1200; i += 7 {
		bad := slices.Clone(after)
		bad[i] ^= 0x10
		require.NotNil(t, testifyOn(t, dir, bad).Fault, "byte %d", i)
	}
	sector := (begins/sectorBytes + 1) * sectorBytes
	for _, zeros := range [][2]int{{sector, sector + sectorBytes}, {begins, sector}, {begins, len(after)}} {
		bad := slices.Clone(after)
		clear(bad[zeros[0]:zeros[1]])
		require.NotNil(t, testifyOn(t, dir, bad).Fault, "bytes %v", zeros)
	}
	hole := slices.Clone(after)
	copy(hole[sectorBytes:2*sectorBytes], before[len(before)-sectorBytes:])
	require.NotNil(t, testifyOn(t, dir, hole).Fault, "filler with saves after it")
}

func TestAFilledMirrorGoesOnAcrossSegmentsAndRestarts(t *testing.T) {
	dir := t.TempDir()
	for from := 2; from < 400; from += 100 {
		putAll(t, openFilling(t, dir, 2000, true), from, from+99)
	}
	said := openFilling(t, dir, 2000, false).Testify("m", false)
	require.Nil(t, said.Fault)
	require.Equal(t, at(401), said.Disk.Log.Last)
}

func TestNoSaveCountsOnAFileWhoseFillerWasCut(t *testing.T) {
	dir := t.TempDir()
	k := openFilling(t, dir, 16<<10, true)
	l := putAll(t, k, 2, 30)
	require.NoError(t, os.Truncate(segmentsIn(t, dir)[0], k.find("m").bytes()-1))
	_, err := l.put(31)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err))
}

func TestNoMirrorHasFillerWhileRelease01MayReturn(t *testing.T) {
	dir := t.TempDir()
	k := openFilling(t, dir, 16<<10, false)
	putAll(t, k, 2, 30)
	file, err := os.Stat(segmentsIn(t, dir)[0])
	require.NoError(t, err)
	require.Equal(t, k.find("m").bytes(), file.Size())
}
