package keeper

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

var (
	ref  = mirror.Ref{ID: "m", Of: fleet.Identity{UID: "u", Volume: "a.1", Member: fleet.NewMemberID(1, 1)}}
	salt = saves.SaltOf(ref.ID)
)

func at(i int) fleet.Position { return fleet.Position{Term: 1, Index: fleet.Index(i)} }

func open(t testing.TB, dir string, standing *mirror.Standing) *Keeper {
	k, err := Open(Config{Dir: dir, Machine: "k", SegmentBytes: 600, FullBytes: 4000, Ask: func(_ context.Context, refs []mirror.Ref) ([]mirror.Standing, error) {
		return slices.Repeat([]mirror.Standing{*standing}, len(refs)), nil
	}})
	require.NoError(t, err)
	return k
}

// link is a member's end.
type link struct{ net.Conn }

func connect(t testing.TB, k *Keeper) (link, error) {
	near, far := net.Pipe()
	go k.Serve(t.Context(), ref, far) //nolint:errcheck // the member hears why
	_, err := salt.ReadAnswer(near)
	return link{near}, err
}

func (l link) put(i int) (saves.Answer, error) {
	save := mirror.Save{Hard: mirror.Hard{Term: 1, Commit: fleet.Index(i - 1)}, After: at(i - 1), Entries: []mirror.Entry{{Term: 1, Data: fmt.Append(nil, "value ", i)}}}
	if i == 2 {
		save.Config = &mirror.Config{At: at(1), Membership: fleet.Membership{{ID: ref.Of.Member}}}
	}
	if _, err := l.Write(salt.Encode(save)); err != nil {
		return saves.Answer{}, err
	}
	return salt.ReadAnswer(l)
}

// filled returns a keeper with one mirror, of the entries from 2 to last.
func filled(t testing.TB, dir string, standing *mirror.Standing, last int) (*Keeper, link) {
	k := open(t, dir, standing)
	l, err := connect(t, k)
	for i := 2; i <= last && err == nil; i++ {
		_, err = l.put(i)
	}
	require.NoError(t, err)
	return k, l
}

func segmentsIn(t testing.TB, dir string) (paths []string) {
	for n := 1; n < 100; n++ {
		if path := filepath.Join(dir, fmt.Sprintf("m.%d.log", n)); fileExists(path) {
			paths = append(paths, path)
		}
	}
	require.NotEmpty(t, paths)
	return paths
}

func fileExists(path string) bool { _, err := os.Stat(path); return err == nil }

func TestNoAlteredByteLosesASaveUnnoticed(t *testing.T) {
	dir := t.TempDir()
	filled(t, dir, &mirror.Standing{Live: true}, 20)
	paths := segmentsIn(t, dir)
	require.Greater(t, len(paths), 1)
	for _, path := range paths {
		sound, err := os.ReadFile(path)
		require.NoError(t, err)
		for i := range sound {
			bad := slices.Clone(sound)
			bad[i] ^= 0x10
			require.NoError(t, os.WriteFile(path, bad, 0o600))
			require.NotNil(t, open(t, dir, nil).Testify("m", false).Fault, "byte %d of %s", i, path)
		}
		require.NoError(t, os.WriteFile(path, sound, 0o600))
	}
}

func TestZerosInASaveDoNotMakeDamagePassForATornWrite(t *testing.T) {
	dir := t.TempDir()
	_, l := filled(t, dir, &mirror.Standing{Live: true}, 3)
	path := segmentsIn(t, dir)[0]
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = l.Write(salt.Encode(mirror.Save{Hard: mirror.Hard{Term: 1, Commit: 3}, After: at(3), Entries: []mirror.Entry{{Term: 1, Data: make([]byte, 1100)}}}))
	require.NoError(t, err)
	_, err = salt.ReadAnswer(l)
	require.NoError(t, err)
	require.Equal(t, at(4), open(t, dir, nil).Testify("m", false).Disk.Log.Last)
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Greater(t, len(sound), len(before))
	for i := len(before); i < len(sound); i += 11 {
		bad := slices.Clone(sound)
		bad[i] ^= 0x11
		require.NoError(t, os.WriteFile(path, bad, 0o600))
		require.NotNil(t, open(t, dir, nil).Testify("m", false).Fault, "byte %d", i)
	}
}

func TestAnAnsweredSaveThatTurnsToZerosIsDamage(t *testing.T) {
	dir := t.TempDir()
	_, l := filled(t, dir, &mirror.Standing{Live: true}, 3)
	path := segmentsIn(t, dir)[0]
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = l.Write(salt.Encode(mirror.Save{Hard: mirror.Hard{Term: 1, Commit: 3}, After: at(3), Entries: []mirror.Entry{{Term: 1, Data: bytes.Repeat([]byte{7}, 2000)}}}))
	require.NoError(t, err)
	_, err = salt.ReadAnswer(l)
	require.NoError(t, err)
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, zeros := range [][2]int{{1024, 1536}, {len(before), 1024}, {len(before), len(sound)}, {0, len(sound)}} {
		bad := slices.Clone(sound)
		clear(bad[zeros[0]:zeros[1]])
		require.NoError(t, os.WriteFile(path, bad, 0o600))
		require.NotNil(t, open(t, dir, nil).Testify("m", false).Fault, "bytes %v", zeros)
	}
	filled(t, dir, &mirror.Standing{Live: true}, 3)
	require.Nil(t, open(t, dir, nil).Testify("m", false).Fault, "its member mends it")
}

func TestATornSaveIsCutOff(t *testing.T) {
	dir := t.TempDir()
	filled(t, dir, &mirror.Standing{Live: true}, 3)
	path := segmentsIn(t, dir)[0]
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	whole := slices.Concat(sound, salt.Wrap(bytes.Repeat([]byte{7}, 2000)))
	for _, torn := range [][]byte{whole[:len(sound)+3], whole[:1024], whole[:len(whole)-1]} {
		require.NoError(t, os.WriteFile(path, torn, 0o600))
		said := open(t, dir, nil).Testify("m", false)
		require.Nil(t, said.Fault)
		require.Equal(t, at(3), said.Disk.Log.Last)
	}
}

func TestAMissingSegmentIsDamageAndTheMemberMendsIt(t *testing.T) {
	dir, live := t.TempDir(), &mirror.Standing{Live: true}
	filled(t, dir, live, 40)
	require.NoError(t, os.Remove(segmentsIn(t, dir)[1]))
	require.Equal(t, fleet.Damaged, open(t, dir, live).Testify("m", false).Fault.Reason)
	filled(t, dir, live, 3)
	require.Equal(t, at(3), open(t, dir, live).Testify("m", false).Disk.Log.Last)
}

func TestNoSaveCountsOnDeletedFiles(t *testing.T) {
	dir := t.TempDir()
	k, l := filled(t, dir, &mirror.Standing{Live: true}, 3)
	require.NoError(t, os.Remove(segmentsIn(t, dir)[0]))
	_, err := l.put(4)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err))
	require.Equal(t, fleet.Damaged, k.Testify("m", true).Fault.Reason)
}

func TestOnlyTheNewestLinkIsHeardAndOnlyInOrder(t *testing.T) {
	k, old := filled(t, t.TempDir(), &mirror.Standing{Live: true}, 3)
	newer, err := connect(t, k)
	require.NoError(t, err)
	_, err = old.put(4)
	require.Error(t, err)
	_, err = newer.put(5)
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err))
	require.Equal(t, at(3), k.Testify("m", false).Disk.Log.Last)
}

func TestTrimmingKeepsWhatABaseLacksAndEndsWithTheSeal(t *testing.T) {
	dir, standing := t.TempDir(), &mirror.Standing{Live: true}
	k, l := filled(t, dir, standing, 100)
	answer, err := l.put(101)
	require.NoError(t, err)
	require.True(t, answer.Full)

	standing.Spare = 80
	require.NoError(t, k.Review(t.Context()))
	answer, err = l.put(102)
	require.NoError(t, err)
	require.False(t, answer.Full)
	require.InDelta(t, 70, int(answer.Base), 10)

	said := k.Testify("m", true)
	standing.Spare = 102
	require.NoError(t, k.Review(t.Context()))
	again := open(t, dir, standing)
	require.Equal(t, said, again.Testify("m", false))
	var tail bytes.Buffer
	require.NoError(t, again.ReadTail("m", at(80), at(82), &tail))
	for save, err := range saves.ReadTail(&tail, at(80), at(82)) {
		require.NoError(t, err)
		require.Equal(t, []mirror.Entry{{Term: 1, Data: []byte("value 81")}, {Term: 1, Data: []byte("value 82")}}, save.Entries)
	}
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(again.ReadTail("m", at(2), at(82), io.Discard)))
}

func TestADeletedMirrorIsJudgedAfresh(t *testing.T) {
	dir, standing := t.TempDir(), &mirror.Standing{Live: true}
	k, _ := filled(t, dir, standing, 3)
	*standing = mirror.Standing{}
	require.NoError(t, k.Review(t.Context()))
	require.Nil(t, k.Testify("m", true).Fault, "what the ledger can't explain is kept")
	standing.Unwanted = true
	require.NoError(t, k.Review(t.Context()))
	_, err := connect(t, k)
	require.Equal(t, fleet.Denied, fleet.ReasonOf(err))
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

// FuzzSegment gives the reader any file, with or without sound checksums around the same bytes.
func FuzzSegment(f *testing.F) {
	dir := f.TempDir()
	filled(f, dir, &mirror.Standing{Live: true}, 5)
	sound, err := os.ReadFile(segmentsIn(f, dir)[0])
	require.NoError(f, err)
	head, _ := salt.Cut(sound)
	save, _ := salt.Cut(sound[len(head):])
	f.Add(sound, save.Payload(), save.Payload())
	f.Add([]byte(head), save.Payload(), []byte{1, 0, 9, 1, 9, 0, 2, 0, 1, 'x'})
	f.Fuzz(func(t *testing.T, raw, one, two []byte) {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, "m.1.log"), slices.Concat(raw, salt.Wrap(one), salt.Wrap(two)), 0o600))
		k := open(t, dir, nil)
		said := k.Testify("m", true)
		if said.Fault != nil {
			return
		}
		for _, log := range append(said.Earlier, said.Disk.Log) {
			var tail bytes.Buffer
			require.NoError(t, k.ReadTail("m", log.Base, log.Last, &tail))
			for _, err := range saves.ReadTail(&tail, log.Base, log.Last) {
				require.NoError(t, err, "it must hand over every entry that it testified to")
			}
		}
	})
}
