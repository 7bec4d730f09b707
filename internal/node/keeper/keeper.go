// Package keeper holds mirrors of other machines' members on this machine's own disk (rules 12 and 13).
// Each mirror has its own files and its own lock, so a busy one holds up no other.
package keeper

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/room"
	"requorum/internal/durable"
	"requorum/internal/wire/saves"
)

const (
	defaultSegmentBytes = 4 << 20
	// defaultFullBytes holds ten minutes of the busiest tenant, which is longer than an 8 GB learner takes.
	defaultFullBytes = 1 << 30
	// A mirror must reach back to where the archive ends, some seconds ago. So it keeps its last reserveEntries
	// though every member has them, in one reservePart of its limit at most: 40 s of the busiest tenant.
	reserveEntries, reservePart = 20_000, 16
	// A mirror of fewSegments is too small for a successor to take less.
	fewSegments = 4
)

var (
	validID  = regexp.MustCompile(`^[0-9a-z-]{1,64}$`)
	fileName = regexp.MustCompile(`^([0-9a-z-]{1,64})\.(?:(\d{1,9})\.log|sealed)$`)
)

// Config is what a keeper is opened with.
type Config struct {
	Dir     string
	Machine fleet.MachineID
	// Ask returns each mirror's standing, from a ledger read that begins after the call.
	Ask func(context.Context, []mirror.Ref) ([]mirror.Standing, error)
	// Floors asks agents for their members' floors. It may be nil.
	Floors func(_ context.Context, _ fleet.ClusterUID, agents []string) fleet.Floors
	// SegmentBytes and FullBytes are the size of one file and a mirror's limit. Zero is the default.
	SegmentBytes, FullBytes int64
	// MayFill reports whether mirrors may be written ahead with filler, which release 0.1 takes for damage. Nil is never.
	MayFill func() bool
	// Disk measures the one that Dir is on. Nil is the default.
	Disk func() room.Disk
}

// Keeper is safe for concurrent use.
type Keeper struct {
	config Config
	syncs  syncTimes

	mu      sync.Mutex
	mirrors map[fleet.MirrorID]*kept
}

// kept is one mirror. The ledger's answer dies with it.
type kept struct {
	mu sync.Mutex
	files
	// live is the ledger's word, as read since this value was made.
	live mirror.Standing
	// heir is the machine that the ledger last named as the one that may seal it.
	heir fleet.MachineID
	// ended is set once a seal is asked for, even if the mark can't be made, and on deletion.
	ended bool
	// link is the newest connection, and the only one that is heard.
	link io.Closer
	// crowds is set if, when it last began a segment or was trimmed, it had more than its share of a short disk.
	crowds bool
	// heard is when a save last ended. It is zero until one has, since the keeper started.
	heard    time.Time
	expected atomic.Pointer[expectation]
}

// Open returns a keeper for the mirrors in a directory. Each is read in the background, under its lock.
func Open(c Config) (*Keeper, error) {
	c.SegmentBytes, c.FullBytes = cmp.Or(c.SegmentBytes, defaultSegmentBytes), cmp.Or(c.FullBytes, defaultFullBytes)
	if c.MayFill == nil {
		c.MayFill = func() bool { return false }
	}
	if c.Disk == nil {
		c.Disk = func() room.Disk { return durable.DiskOf(c.Dir) }
	}
	if err := errors.Join(os.MkdirAll(c.Dir, 0o700), durable.Sync(filepath.Dir(c.Dir))); err != nil {
		return nil, err
	}
	names, err := os.ReadDir(c.Dir)
	if err != nil {
		return nil, err
	}
	k, segments := &Keeper{config: c, mirrors: map[fleet.MirrorID]*kept{}}, map[*kept][]int{}
	for _, name := range names {
		if found := fileName.FindStringSubmatch(name.Name()); found != nil {
			m := k.make(mirror.Ref{ID: fleet.MirrorID(found[1])})
			if n, err := strconv.Atoi(found[2]); err == nil {
				segments[m] = append(segments[m], n)
			} else {
				m.ended = true // its mark is synced again before anyone is told of it
			}
		}
	}
	for m, numbers := range segments {
		m.mu.Lock()
		go func() {
			defer m.mu.Unlock()
			m.load(numbers)
			if m.fault != nil {
				slog.Warn("a mirror counts for nothing", "mirror", m.ref.ID, "why", m.fault)
			}
		}()
	}
	return k, nil
}

// make returns the mirror with that ID. A new one has no files until its first save.
func (k *Keeper) make(ref mirror.Ref) *kept {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.mirrors[ref.ID] == nil {
		k.mirrors[ref.ID] = &kept{files: files{dir: k.config.Dir, ref: ref, salt: saves.SaltOf(ref.ID), segmentBytes: k.config.SegmentBytes, mayFill: k.config.MayFill}}
	}
	return k.mirrors[ref.ID]
}

func (k *Keeper) find(id fleet.MirrorID) *kept {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.mirrors[id]
}

func (k *Keeper) all() []*kept {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Values(k.mirrors))
}

// Testify says what a mirror holds, after sealing it if asked. Only a closed generation's may be sealed.
func (k *Keeper) Testify(id fleet.MirrorID, seal bool) fleet.MirrorTestimony {
	t := fleet.MirrorTestimony{ID: id, Machine: k.config.Machine, Fault: fleet.Refuse(fleet.Empty, "%s holds no mirror %s", k.config.Machine, id)}
	m := k.find(id)
	if m == nil {
		return t
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if seal {
		m.end()
	}
	m.recheck()
	if len(m.segments) == 0 && m.fault == nil {
		return t
	}
	t.Of, t.Fault = m.ref.Of, m.fault
	if m.ended {
		if err := m.seal(); err != nil && t.Fault == nil {
			t.Fault = fleet.Refuse(fleet.Unchecked, "it can't be sealed: %v", err)
		}
	}
	t.Sealed = m.sealed
	if !m.ended && !m.heard.IsZero() {
		t.Quiet = time.Since(m.heard)
	}
	if t.Fault == nil {
		t.Disk, t.Earlier, t.Served, t.Certificate = m.state.Disk(m.ref.Of), m.state.Earlier, m.served, m.state.Certificate
	}
	if t.Disk == nil && t.Fault == nil {
		t.Fault = fleet.Refuse(fleet.Empty, "mirror %s was never aligned", id)
	}
	if m.unused() && m.ended == m.sealed {
		t.Of, t.Unused = fleet.Identity{}, true // it must not pass for a sign that the heir's generation has begun
	}
	return t
}

// List testifies for every mirror, and seals none.
func (k *Keeper) List() (all []fleet.MirrorTestimony) {
	k.mu.Lock()
	ids := slices.Sorted(maps.Keys(k.mirrors))
	k.mu.Unlock()
	for _, id := range ids {
		all = append(all, k.Testify(id, false))
	}
	return all
}

// end refuses the member from now on.
func (m *kept) end() {
	m.ended = true
	m.hear(nil)
}

// hear makes a link the only one. The one before may be blocked on a silent peer, so it is closed aside.
func (m *kept) hear(link io.Closer) {
	if m.link != nil {
		go m.link.Close()
	}
	m.link = link
}

// Delete destroys a mirror. Its member, if it asks again, has a new one made and judged.
func (k *Keeper) Delete(id fleet.MirrorID) error {
	if m := k.find(id); m != nil {
		return k.delete(m)
	}
	return nil
}

func (k *Keeper) delete(m *kept) error { return k.deleteIf(m, func() bool { return true }) }

// deleteIf checks the condition under the mirror's lock.
func (k *Keeper) deleteIf(m *kept, still func() bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if k.find(m.ref.ID) != m || !still() {
		return nil
	}
	m.end()
	if err := m.remove(); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.mirrors, m.ref.ID)
	return nil
}

// Review asks the ledger about every mirror, and drops what is no longer needed. Call it every few seconds.
func (k *Keeper) Review(ctx context.Context) error {
	var mirrors []*kept
	var refs []mirror.Ref
	var unused []bool // a standby that is made later may be of a will that this read is too early to show
	for _, m := range k.all() {
		m.mu.Lock()
		mirrors, refs, unused = append(mirrors, m), append(refs, m.ref), append(unused, m.unused())
		m.mu.Unlock()
	}
	standings, err := k.ask(ctx, refs)
	if err != nil && k.config.Floors != nil {
		var trimming errgroup.Group
		for _, m := range mirrors {
			trimming.Go(func() error { return k.spareUnasked(ctx, m) })
		}
		return errors.Join(err, trimming.Wait())
	}
	for i, standing := range standings {
		m := mirrors[i]
		m.noteHeir(standing.Heir)
		switch {
		case standing.Unwanted || !standing.Live && m.neverCame():
			err = errors.Join(err, k.delete(m))
		case standing.Unnamed && unused[i]:
			err = errors.Join(err, k.deleteIf(m, m.unused))
		case standing.Live:
			err = errors.Join(err, k.spare(m, standing))
		}
	}
	return err
}

// spareUnasked goes by the ledger's last word, and the floors that the agents give now.
func (k *Keeper) spareUnasked(ctx context.Context, m *kept) error {
	m.mu.Lock()
	standing, uid := m.live, m.ref.Of.UID
	m.mu.Unlock()
	if !standing.Live {
		return nil
	}
	return k.spare(m, standing.Raised(k.config.Floors(ctx, uid, standing.Agents)))
}

func (k *Keeper) ask(ctx context.Context, refs []mirror.Ref) ([]mirror.Standing, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	standings, err := k.config.Ask(ctx, refs)
	if err != nil {
		return nil, err
	} else if len(standings) != len(refs) {
		return nil, fleet.Refuse(fleet.Invalid, "the ledger answered for %d mirrors of %d", len(standings), len(refs))
	}
	return standings, nil
}

// spare trims a mirror, unless it has testified: a certificate may name any entry that it showed.
func (k *Keeper) spare(m *kept, standing mirror.Standing) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recheck()
	if m.ended || m.fault != nil {
		return nil
	}
	m.live = standing
	defer k.measure(m)
	short := k.config.Disk().Short() || m.bytes() >= k.config.FullBytes/2 // or it would soon be full
	return m.trim(m.state.Spares(standing.Drops(short)), k.config.FullBytes/reservePart)
}

// measure reports whether a mirror must not grow, since the members beside it need what is left of the disk. Well before that it
// counts as full, and is replaced if there is a ledger. Large mirrors get to both points first. It needs the mirror's lock.
func (k *Keeper) measure(m *kept) (mustStop bool) {
	disk := k.config.Disk()
	m.crowds = m.bytes() > fewSegments*k.config.SegmentBytes && disk.Overdrawn(m.bytes(), room.Choice)
	return m.crowds && disk.Overdrawn(m.bytes(), room.Recovery)
}
