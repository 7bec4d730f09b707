package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"requorum/internal/core/fleet"
)

// archiveTop holds every archive. It sorts after any cluster's name, so a listing of the snapshots can
// stop short of it: it has thousands of objects for each of those.
const archiveTop = "~log/"

func (c Cluster) archivePrefix() string { return archiveTop + c.prefix() }

// archiveKeyAt sorts just before the keys of the segments that end at a position.
func (c Cluster) archiveKeyAt(p fleet.Position) string {
	return fmt.Sprintf("%s%016x-%016x", c.archivePrefix(), uint64(p.Term), uint64(p.Index))
}

// Segment is one object of a cluster's archived log. Its key says all of this, so a listing shows what can be restored.
type Segment struct {
	After, Last fleet.Position
	// Revision had been reached by Last, and Last had been committed by At.
	Revision fleet.Revision
	At       time.Time
	// Untimed covers the times that its marks can't tell apart. It may reach back past the segment before.
	Untimed fleet.Interval
	// Bytes is its size in the store. Only a listing gives it.
	Bytes int64
	sum   []byte
	// branch is its writer's.
	branch Branch
	// bridge is set for one that leads into an override's history.
	bridge bool
}

// Contents are a segment's entries, and when some of them were seen to be committed. They are
// stored in Go's gob encoding, so their fields' names are part of the format.
type Contents struct {
	Entries [][]byte
	Marks   []Mark
	// Crossing is set only in a bridge.
	Crossing *Crossing
	// StoredBy is set by the store, to the writer's mark.
	StoredBy string
}

// Mark says that an entry had been committed by a time.
type Mark struct {
	Index fleet.Index
	At    time.Time
	// Since is when none of the entries after the mark before had been. It is zero if that is not known.
	Since time.Time
}

// NewMark is as exact as a segment's key, so that the time which a listing gives includes the segment's last entry.
func NewMark(index fleet.Index, at time.Time) Mark {
	return Mark{Index: index, At: at.UTC().Truncate(time.Microsecond)}
}

const (
	segmentName, untimedName, segmentSuffix = "%016x-%016x-%016x-%016x-%016x-%016x-%x", "-%x-%x", ".v1.gz"
	segmentSumBytes                         = 16
)

func (g Segment) key(c Cluster) string {
	name := fmt.Sprintf(segmentName, uint64(g.Last.Term), uint64(g.Last.Index), uint64(g.After.Term), uint64(g.After.Index), int64(g.Revision), g.At.UnixMicro(), g.sum)
	if !g.Untimed.To.IsZero() {
		name += fmt.Sprintf(untimedName, max(g.Untimed.From.UnixMicro(), 0), g.Untimed.To.UnixMicro())
	}
	name += branchTag(g.branch)
	if g.bridge {
		return c.archivePrefix() + name + bridgeSuffix
	}
	return c.archivePrefix() + name + segmentSuffix
}

// parseSegment reports whether a key is a segment's.
func parseSegment(c Cluster, key string) (g Segment, _ bool) {
	var at, from, to int64
	_, err := fmt.Sscanf(strings.TrimPrefix(key, c.archivePrefix()), segmentName+untimedName, &g.Last.Term, &g.Last.Index, &g.After.Term, &g.After.Index, &g.Revision, &at, &g.sum, &from, &to)
	if g.At = time.UnixMicro(at).UTC(); err == nil { // most have no untimed part
		g.Untimed = fleet.Interval{From: time.UnixMicro(from).UTC(), To: time.UnixMicro(to).UTC()}
	}
	g.bridge, g.branch = strings.HasSuffix(key, bridgeSuffix), branchIn(strings.TrimPrefix(key, c.archivePrefix()))
	return g, g.key(c) == key
}

// continues reports whether the segment has the entry that follows p. An override reuses indexes, but
// begins at a later term than any before it, so the terms tell its history from the one that it gave up.
func (g Segment) continues(p fleet.Position) bool {
	return g.After.Index <= p.Index && p.Index < g.Last.Index && g.After.Term <= p.Term && p.Term <= g.Last.Term &&
		(g.After.Index < p.Index || g.After == p)
}

// Segments returns a cluster's archive, in the order of its history. It leaves out those known to be damaged,
// so that a chain takes another with the same entries, or ends where mirrors may take over.
func (s *Store) Segments(ctx context.Context, c Cluster) ([]Segment, error) {
	sound, _, err := s.segments(ctx, c, fleet.Position{})
	return sound, err
}

// Latest returns the newest snapshot, if there is one, and the segments that end at it or later. If none does, it
// returns the earlier ones, so the last segment is always where the archive ends.
func (s *Store) Latest(ctx context.Context, c Cluster) (base fleet.Backup, _ []Segment, _ error) {
	if newest, err := s.Newest(ctx, c); err != nil {
		return base, nil, err
	} else if newest != nil {
		base = *newest
	}
	sound, _, err := s.segments(ctx, c, base.Applied)
	if err == nil && len(sound) == 0 && base.Key != "" {
		sound, err = s.Segments(ctx, c)
	}
	return base, sound, err
}

// segments returns those that end at a position or later.
func (s *Store) segments(ctx context.Context, c Cluster, from fleet.Position) (sound, damaged []Segment, _ error) {
	objects, err := s.listArchive(ctx, c, from)
	sound, damaged = objects.segments(c)
	return sound, damaged, err
}

func (objects listing) segments(c Cluster) (sound, damaged []Segment) {
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		// One that was written again since its mark has been repaired.
		mark := objects[key+damagedSuffix]
		switch g, ok := parseSegment(c, key); {
		case !ok || g.bridge:
		case mark == nil || objects[key].ModTime.After(mark.ModTime):
			g.Bytes = objects[key].Size
			sound = append(sound, g)
		default:
			damaged = append(damaged, g)
		}
	}
	return sound, damaged
}

func (s *Store) listArchive(ctx context.Context, c Cluster, from fleet.Position) (listing, error) {
	objects, err := s.objectsIn(ctx, span{prefix: c.archivePrefix(), after: c.archiveKeyAt(from)})
	if err == nil && len(objects) == 0 {
		err = s.marked(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("list the archive of %s: %w", c.Name, err)
	}
	objects.dropLeftBehind(c.archivePrefix())
	return objects, nil
}

// packer is kept, since it has a megabyte of tables, which is far more than most segments. An agent
// collects its garbage too often for a pool to keep one.
var packer struct {
	sync.Mutex
	*gzip.Writer
}

func pack(to io.Writer, contents Contents) error {
	packer.Lock()
	defer packer.Unlock()
	if packer.Writer == nil {
		packer.Writer, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	}
	packer.Reset(to)
	return errors.Join(gob.NewEncoder(packer.Writer).Encode(contents), packer.Close())
}

// roughSize is enough for most contents when they are packed. A buffer that grew to it would leave as much garbage again.
func (c Contents) roughSize() int {
	const header, perEntry = 1024, 16
	size := header
	for _, entry := range c.Entries {
		size += len(entry) + perEntry
	}
	return size
}

// PutSegment stores one durably, and gives it its checksum.
func (s *Store) PutSegment(ctx context.Context, c Cluster, g *Segment, contents Contents) error {
	branch, err := s.ArchiveBranch(ctx, c)
	if err != nil {
		return err
	}
	return s.PutSegmentOn(ctx, c, branch, g, contents)
}

// PutSegmentOn is PutSegment for a writer that knows its branch. It waits for no listing.
func (s *Store) PutSegmentOn(ctx context.Context, c Cluster, branch Branch, g *Segment, contents Contents) error {
	g.branch = branch
	if s.dir != "" { // a bucket can't come unmounted, and Segments has seen its mark
		if err := s.marked(ctx); err != nil {
			return err
		}
	}
	var packed, whole bytes.Buffer
	contents.StoredBy = s.writersMark(ctx)
	packed.Grow(contents.roughSize())
	if err := pack(&packed, contents); err != nil {
		return err
	}
	encrypted, size, err := s.encrypt(ctx, c, &packed, int64(packed.Len()))
	if err != nil {
		return err
	}
	stored := packed.Bytes()
	if encrypted != &packed {
		whole.Grow(int(size) + bytes.MinRead)
		if _, err := whole.ReadFrom(encrypted); err != nil {
			return err
		}
		stored = whole.Bytes()
	}
	sum := sha256.Sum256(stored)
	g.sum = sum[:segmentSumBytes]
	// A chain would take a bad one before the retry's. After any other error it may be whole, and another leader may go on from it.
	if err = s.write(ctx, g.key(c), stored); errors.Is(err, errWrongSize) {
		err = errors.Join(err, s.remove(ctx, g.key(c)))
	} else if err == nil {
		err = s.keepIfOwner(ctx, g.key(c))
	}
	return err
}

// ReadSegment refuses with Damaged if the segment keeps failing its checksum. One that is wrong in the store,
// and not just on the way here, is marked so that it is not offered again.
func (s *Store) ReadSegment(ctx context.Context, c Cluster, g Segment) (contents Contents, _ error) {
	var before []byte
	inStore := true
	for range maxDownloads {
		packed, err := s.readAll(ctx, g.key(c))
		if bytesRead.Add(int64(len(packed))); err != nil {
			return contents, err
		}
		if sum := sha256.Sum256(packed); !bytes.Equal(sum[:segmentSumBytes], g.sum) {
			inStore, before = inStore && int64(len(packed)) == g.Bytes && (before == nil || bytes.Equal(before, sum[:])), sum[:]
			continue
		}
		var r io.Reader = bytes.NewReader(packed)
		if bytes.HasPrefix(packed, []byte(ageIntro)) {
			r, err = s.decrypt(ctx, g.key(c), bytes.NewReader(packed))
		}
		if err == nil {
			r, err = gzip.NewReader(r)
		}
		if err == nil {
			err = gob.NewDecoder(r).Decode(&contents)
		}
		return contents, err
	}
	refusal := fleet.Refuse(fleet.Damaged, "%s does not match its checksum, so nothing from entry %d to the next snapshot can be restored", g.key(c), g.After.Index+1)
	if inStore {
		s.markDamaged(ctx, g.key(c), refusal)
	}
	return contents, refusal
}

// prunedAtOnce bounds the memory that it takes to prune weeks of segments.
const prunedAtOnce = 5 * deletionsPerBatch

// pruneArchive deletes the segments that come before a snapshot.
func (s *Store) pruneArchive(ctx context.Context, c Cluster, oldest fleet.Backup, spare func(fleet.Position) bool) error {
	isStale := func(key string) bool {
		g, ok := parseSegment(c, strings.TrimSuffix(key, damagedSuffix))
		return ok && g.Last.Compare(oldest.Applied) <= 0 && !spare(g.Last)
	}
	stale := span{prefix: c.archivePrefix(), before: c.archiveKeyAt(fleet.Position{Term: oldest.Applied.Term, Index: oldest.Applied.Index + 1}), limit: prunedAtOnce}
	s.pruneVersions(ctx, stale, isStale)
	for {
		objects, err := s.objectsIn(ctx, stale)
		if err != nil || len(objects) == 0 {
			return err
		}
		keys := slices.Sorted(maps.Keys(objects))
		stale.after = keys[len(keys)-1]
		if err := s.removeMany(ctx, slices.DeleteFunc(keys, func(key string) bool { return !isStale(key) })); err != nil || !stale.isFull(objects) {
			return err
		}
	}
}
