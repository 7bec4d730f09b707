package sums

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"requorum/internal/core/diskshare"
	"requorum/internal/node/boltfile"
)

func (s *store) sendCopy(order Order) (boltfile.State, []byte) {
	c := s.backend.(*Backend).Copy()
	defer c.Close()
	var stream bytes.Buffer
	require.NoError(s.t, c.Send(&stream, order, diskshare.Urgent))
	return c.State(), stream.Bytes()
}

// boltRows are what bbolt itself finds in a file that passes its check.
func boltRows(t *testing.T, path string) (rows []string) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.View(func(tx *bbolt.Tx) error {
		require.NoError(t, <-tx.Check())
		return tx.ForEach(func(name []byte, b *bbolt.Bucket) error {
			rows = append(rows, string(name))
			return b.ForEach(func(key, value []byte) error {
				rows = append(rows, string(key), string(value))
				return nil
			})
		})
	}))
	return rows
}

// inEachOrder runs a test for a copy in the order of revisions, and for one in the file's.
func inEachOrder(t *testing.T, test func(*testing.T, Order)) {
	for name, order := range map[string]Order{"by revision": {}, "by page": {Swept: 1}} {
		t.Run(name, func(t *testing.T) { test(t, order) })
	}
}

func TestACopyHasEveryRowAndNoFreePage(t *testing.T) { inEachOrder(t, testACopyHasEveryRow) }

func testACopyHasEveryRow(t *testing.T, order Order) {
	for _, size := range [][2]int{{1, 10}, {40_000, 300}, {60, 100_000}} { // inline, three levels deep, and overflowing
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			from, to := newPath(t), filepath.Join(t.TempDir(), databaseName)
			source := summed(t, from).fill(size[0], size[1]).fill(size[0], size[1])
			<-source.compact(source.Rev())
			state, stream := source.sendCopy(order)
			used, sent := source.backend.SizeInUse(), filepath.Join(t.TempDir(), databaseName)
			content, err := os.ReadFile(from) // the next commit's digest has another count of free pages
			require.NoError(t, errors.Join(err, os.WriteFile(sent, content, 0o600)))
			source.close()

			var file, again, passedOn bytes.Buffer
			var pieces []boltfile.Piece
			table, head, err := Unpack(state, order, bytes.NewReader(stream), &file, t.TempDir(), func(p boltfile.Piece) { pieces = append(pieces, p) })
			require.NoError(t, err)
			for _, p := range pieces {
				again.Write(p.Bytes)
				again.Write(file.Bytes()[p.At:][:p.Length])
			}
			_, _, err = Unpack(state, order, &again, &passedOn, "", func(boltfile.Piece) {})
			require.NoError(t, err)
			require.True(t, bytes.Equal(file.Bytes(), passedOn.Bytes()))
			copy(file.Bytes(), head)
			require.NoError(t, os.WriteFile(to, file.Bytes(), 0o600))
			indexed, err := table.TakeIndex()
			require.NoError(t, err)
			defer indexed.Close()
			require.EqualValues(t, size[0], indexed.Keys())
			require.LessOrEqual(t, int64(file.Len()), used+pageBytes)
			require.Equal(t, boltRows(t, sent), boltRows(t, to))
			read, err := Open(to)
			require.NoError(t, err)
			require.Equal(t, read, table)

			summed(t, to).fill(size[0], size[1]).close()
			require.NoError(t, Scrub(to))
			require.NotEmpty(t, boltRows(t, to))
		})
	}
}

func TestACopyThatWasChangedOrCutOnItsWayIsRefused(t *testing.T) { inEachOrder(t, testAChangedCopy) }

func testAChangedCopy(t *testing.T, order Order) {
	source := summed(t, newPath(t)).fill(2000, 100)
	defer source.close()
	state, stream := source.sendCopy(order)
	unpack := func(stream []byte) error {
		_, _, err := Unpack(state, order, bytes.NewReader(stream), io.Discard, "", func(boltfile.Piece) {})
		return err
	}
	for _, text := range []string{"value0001234", "text-lease.", ownName} {
		changed := bytes.Clone(stream)
		changed[bytes.Index(changed, []byte(text))+len(text)-1]++
		requireDamaged(t, unpack(changed), text)
	}
	for _, kept := range []int{0, pageBytes, len(stream) - pageBytes, len(stream) - 1} {
		require.Error(t, unpack(stream[:kept]))
	}
}
