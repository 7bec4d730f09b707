package disks

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim/disk"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
)

// victim is a stopped member's volume, and what a fault may put in its place.
type victim struct {
	dir string
	// earlier is a copy of it from a few seconds ago. sibling and stranger are like copies of
	// another volume of its cluster, and of another tenant's.
	earlier, sibling, stranger string
}

// kind is a way for a volume to be bad.
type kind struct {
	name string
	// reason is what must be said of it. It is empty if the volume is still sound.
	reason fleet.Reason
	spoil  func(victim) error
	// logCounts is set if the volume's log is still evidence (rule 7).
	logCounts bool
	// mend, if set, ends a fault that has not harmed the data.
	mend func(victim) error
}

func damage(name drill.Damage, reason fleet.Reason) kind {
	return kind{name: string(name), reason: reason, spoil: func(v victim) error { return name.Apply(v.dir) }}
}

var kinds = []kind{
	{name: "empty", reason: fleet.Empty, spoil: func(v victim) error { return disk.Empty(v.dir) }},
	{name: "not-mounted", reason: fleet.OutOfReach,
		spoil: func(v victim) error { return os.Rename(v.dir, v.earlier+".away") },
		mend:  func(v victim) error { return os.Rename(v.earlier+".away", v.dir) }},
	{name: "rolled-back", reason: fleet.RolledBack, spoil: func(v victim) error { return disk.Overwrite(v.dir, v.earlier) }},
	{name: "copied-twice", reason: fleet.Foreign, spoil: func(v victim) error { return disk.Overwrite(v.dir, v.sibling) }},
	{name: "swapped", reason: fleet.Foreign, spoil: func(v victim) error { return disk.Overwrite(v.dir, v.stranger) }},
	// Not even a seal can be written.
	standIn("full", func(dir string) string { return filepath.Join(dir, ".manifest.spare") }, func(path string) error { return os.Symlink("/dev/full", path) }),
	// Opening a pipe blocks until it has a writer.
	standIn("hanging", volume.ManifestPath, func(path string) error { return syscall.Mkfifo(path, 0o600) }),
	standIn("unreadable", logDir, func(path string) error { return os.Symlink(filepath.Base(path), path) }),
	{name: "torn-log", spoil: tearLog},
	damage(drill.FlipLog, fleet.Damaged),
	{name: "cut-log", reason: fleet.RolledBack, spoil: cutLog},
	damage(drill.NoLog, fleet.Damaged),
	damage(drill.BadDatabase, fleet.Damaged),
	damage(drill.NoDatabase, fleet.Damaged),
	{name: "bad-page", reason: fleet.Damaged, logCounts: true, spoil: func(v victim) error { return spoilOldPage(v.dir) }},
	damage(drill.BadManifest, fleet.Damaged),
	damage(drill.NoManifest, fleet.Damaged),
}

// standIn puts something that fails in the place of a file, which says nothing about the data.
func standIn(name string, file func(dir string) string, create func(path string) error) kind {
	return kind{
		name: name, reason: fleet.Unchecked,
		spoil: func(v victim) error {
			return errors.Join(os.Rename(file(v.dir), file(v.dir)+".real"), create(file(v.dir)))
		},
		mend: func(v victim) error {
			path := file(v.dir)
			// Whoever waits to read a pipe is given what the file holds.
			text, _ := os.ReadFile(path + ".real")
			if err := errors.Join(os.Rename(path, path+".false"), os.Rename(path+".real", path)); err != nil {
				return err
			}
			if pipe, err := os.OpenFile(path+".false", os.O_WRONLY|syscall.O_NONBLOCK|syscall.O_NOFOLLOW, 0); err == nil {
				_, _ = pipe.Write(text)
				_ = pipe.Close()
			}
			return os.Remove(path + ".false")
		},
	}
}

func logDir(dir string) string { return filepath.Join(volume.DataDir(dir), "member", "wal") }

// newestSegment returns the last file of a volume's log, its content, and where its records end.
func newestSegment(dir string) (path string, content []byte, end int, _ error) {
	paths, _ := filepath.Glob(filepath.Join(logDir(dir), "*.wal"))
	if len(paths) == 0 {
		return "", nil, 0, fmt.Errorf("%s has no log", dir)
	}
	path = slices.Max(paths)
	content, err := os.ReadFile(path)
	for end+8 <= len(content) {
		word := binary.LittleEndian.Uint64(content[end:])
		if word == 0 {
			break
		}
		end += 8 + int(word&(1<<56-1)) + int(word>>56&7)
	}
	return path, content, min(end, len(content)), err
}

// tearLog adds a record of which only the first sectors reached the disk.
func tearLog(v victim) error {
	path, content, end, err := newestSegment(v.dir)
	if err != nil {
		return err
	}
	const sector, payload = 512, 4087 // with its other fields, the record needs no padding
	record, err := proto.Marshal(&walpb.Record{Type: new(wal.EntryType), Crc: new(uint32(1 << 14)), Data: bytes.Repeat([]byte{0x5a}, payload)})
	frame := append(binary.LittleEndian.AppendUint64(nil, uint64(len(record))), record...)
	copy(content[end:], frame[:2*sector-end%sector])
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}

// cutLog ends the log where it ended earlier, at a record's boundary, so that it looks whole.
func cutLog(v victim) error {
	earlier, _, then, err := newestSegment(v.earlier)
	if err != nil {
		return err
	}
	for {
		path, content, _, err := newestSegment(v.dir)
		if err != nil {
			return err
		}
		if filepath.Base(path) == filepath.Base(earlier) {
			clear(content[then:])
			return os.WriteFile(path, content, 0o600)
		}
		if err := os.Remove(path); err != nil { // it was begun since
			return err
		}
	}
}

func TestALogIsCutBackAcrossItsSegments(t *testing.T) {
	record := append(binary.LittleEndian.AppendUint64(nil, 8), "an entry"...)
	write := func(dir string, records ...int) {
		log := logDir(dir)
		require.NoError(t, os.MkdirAll(log, 0o700))
		for i, n := range records {
			require.NoError(t, os.WriteFile(filepath.Join(log, fmt.Sprint(i, ".wal")), append(bytes.Repeat(record, n), make([]byte, 64)...), 0o600))
		}
	}
	v := victim{dir: t.TempDir(), earlier: t.TempDir()}
	write(v.earlier, 2)
	write(v.dir, 3, 1)
	require.NoError(t, cutLog(v))
	path, _, end, err := newestSegment(v.dir)
	require.NoError(t, err)
	require.Equal(t, []any{"0.wal", 2 * len(record)}, []any{filepath.Base(path), end})
}

// spoilOldPage zeroes the page with the first preloaded key, which a recovery has no reason to read.
func spoilOldPage(dir string) error {
	path, key := etcddir.DatabasePath(volume.DataDir(dir)), []byte("preload/000000000")
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !bytes.Contains(content, key) {
		return fmt.Errorf("%s has no preloaded data yet", path)
	}
	for size, at := os.Getpagesize(), bytes.Index(content, key); at >= 0; at = bytes.Index(content, key) {
		clear(content[at/size*size:][:size])
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0) // in place, since a paused member may have it mapped
	if err != nil {
		return err
	}
	if _, err := f.Write(content); errors.Join(err, f.Close()) != nil {
		return fmt.Errorf("%s could not be written: %w", path, err)
	}
	if _, err := etcddir.Read(volume.DataDir(dir)); err != nil {
		return fmt.Errorf("the damage was meant to escape an ordinary read: %w", err)
	}
	return nil
}
