package scheduler

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/durable"
	"requorum/internal/lab/sim/layout"
)

// maxAppended bounds the lines that are added before the journal is written afresh.
const maxAppended = 500_000

// sector is the least that a disk writes at once.
const sector = 512

// A record is all that the scheduler knows of a volume.
type record struct {
	scheduling.Volume
	// Home is the host that has its directory; empty until it is first attached. Former is the
	// machine that had it last.
	Home   string          `json:"home,omitempty"`
	Former fleet.MachineID `json:"former,omitempty"`
	// Leaving is written before a move to or from a machine, and cleared with its outcome. If there
	// is none, the volume is detached from that machine before anything else is done with it.
	Leaving fleet.MachineID `json:"leaving,omitempty"`
	// Strays are hosts that may have a copy to delete.
	Strays   []string                `json:"strays,omitempty"`
	Attempts map[scheduling.Verb]int `json:"attempts,omitempty"`
	// Deleted is set for a volume that is Gone on request, and so is no longer listed.
	Deleted bool `json:"deleted,omitempty"`

	counted fleet.MachineID // the machine whose room it was last published as using
}

type meta struct {
	Format   int    `json:"format"`
	Starts   uint64 `json:"starts"`
	Enforced bool   `json:"enforced"`
}

// An entry is a line of the journal. It replaces the earlier ones about the same thing.
type entry struct {
	Meta *meta `json:"meta,omitempty"`
	// A Volume with no Record has been forgotten.
	Volume   fleet.VolumeID    `json:"volume,omitempty"`
	Record   *record           `json:"record,omitempty"`
	Cluster  fleet.ClusterName `json:"cluster,omitempty"`
	Endpoint int               `json:"endpoint,omitempty"`
}

// A journal is the state that outlives the scheduler's process. Its owner changes it under guard,
// and saves what changed after letting go, so that the disk holds up no other call.
type journal struct {
	guard        sync.Locker
	meta         meta
	volumes      map[fleet.VolumeID]*record
	endpoints    map[fleet.ClusterName]int // numbered as they were made
	nextEndpoint int

	path string
	// durable has each save wait for a sync.
	durable bool

	syncing sync.Mutex // taken before writing
	synced  int

	writing            sync.Mutex // taken before guard
	file               *os.File
	written, lastFresh int
	// torn is set after a failed write. Nothing is appended until the file has been written afresh.
	torn bool

	savedEndpoints sync.Map
}

func openJournal(path string, guard sync.Locker, synced bool) (*journal, error) {
	j := &journal{
		guard: guard, meta: meta{Format: layout.Format}, volumes: map[fleet.VolumeID]*record{}, endpoints: map[fleet.ClusterName]int{},
		path: path, durable: synced,
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	number, end := 0, 0
	for line := range bytes.Lines(text) {
		number, end = number+1, end+len(line)
		if torn(line, end, len(text)) {
			continue
		}
		if err := j.replay(line); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, number, err)
		}
	}
	// An empty journal says that every volume is gone, so only the first start may have one.
	begun := path + ".begun"
	if _, err := os.Stat(begun); j.meta.Starts == 0 && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing or has lost its first line, and only it says where the volumes are: put it back", path)
	}
	j.meta.Starts++
	if err := j.rewrite(); err != nil {
		return nil, err
	}
	return j, durable.WriteFile(begun, nil, 0o600)
}

// torn reports whether a loss of power explains a broken line, which ends at an offset in the file. After
// the last sync, the file may stop anywhere, and sectors that were not written read as zeros.
func torn(line []byte, end, size int) bool {
	if end == size && (line[0] == 0 || !bytes.HasSuffix(line, []byte{'\n'})) {
		return true
	}
	lastZero := bytes.LastIndexByte(line, 0)
	return lastZero >= 0 && (end-len(line)+lastZero+1)%sector == 0
}

func (j *journal) replay(line []byte) error {
	var e entry
	switch err := json.Unmarshal(line, &e); {
	case err != nil:
		return err
	case e.Meta != nil:
		j.meta = *e.Meta
	case e.Record != nil:
		j.volumes[e.Volume] = e.Record
	case e.Volume != "":
		delete(j.volumes, e.Volume)
	default:
		j.endpoints[e.Cluster], j.nextEndpoint = e.Endpoint, max(j.nextEndpoint, e.Endpoint+1)
	}
	return layout.CheckFormat(j.meta.Format)
}

// rewrite durably replaces the file with one line for each thing.
func (j *journal) rewrite() error {
	var text bytes.Buffer
	out := json.NewEncoder(&text)
	j.guard.Lock()
	err := out.Encode(entry{Meta: &j.meta})
	for id, r := range j.volumes {
		err = errors.Join(err, out.Encode(entry{Volume: id, Record: r}))
	}
	for cluster, n := range j.endpoints {
		err = errors.Join(err, out.Encode(entry{Cluster: cluster, Endpoint: n}))
	}
	j.guard.Unlock()
	j.torn = true
	if err == nil {
		err = renameio.WriteFile(j.path, text.Bytes(), 0o600, renameio.WithTempDir(filepath.Dir(j.path)))
	}
	if err != nil {
		return err
	}
	j.close()
	j.file, err = os.OpenFile(j.path, os.O_WRONLY|os.O_APPEND, 0)
	err = errors.Join(err, durable.Sync(filepath.Dir(j.path)))
	j.torn, j.lastFresh = err != nil, j.written
	return err
}

func (j *journal) close() { _ = j.file.Close() } // a failed write was reported when it was made

func (j *journal) saveMeta() error { return j.save(func() entry { return entry{Meta: &j.meta} }) }

func (j *journal) saveVolume(id fleet.VolumeID) error {
	return j.save(func() entry { return entry{Volume: id, Record: j.volumes[id]} })
}

func (j *journal) saveEndpoint(cluster fleet.ClusterName) error {
	if _, saved := j.savedEndpoints.Load(cluster); saved {
		return nil
	}
	err := j.save(func() entry { return entry{Cluster: cluster, Endpoint: j.endpoints[cluster]} })
	if err == nil {
		j.savedEndpoints.Store(cluster, true)
	}
	return err
}

// save appends an entry as it is at that moment, so the newest always comes last.
func (j *journal) save(current func() entry) error {
	j.writing.Lock()
	j.guard.Lock()
	line, err := json.Marshal(current())
	j.guard.Unlock()
	j.written++
	if err == nil && !j.torn {
		_, err = j.file.Write(append(line, '\n'))
		j.torn = err != nil
	}
	mine, mustSync := j.written, j.durable || j.torn
	j.writing.Unlock()
	if err != nil || !mustSync {
		return err
	}
	return j.syncThrough(mine)
}

// flush syncs whatever has been saved.
func (j *journal) flush() error {
	j.writing.Lock()
	written := j.written
	j.writing.Unlock()
	return j.syncThrough(written)
}

// syncThrough returns once a line is durable. All who wait meanwhile share the next sync.
func (j *journal) syncThrough(line int) (err error) {
	j.syncing.Lock()
	defer j.syncing.Unlock()
	if j.synced >= line {
		return nil
	}
	j.writing.Lock()
	if j.torn || j.written-j.lastFresh > maxAppended {
		err = j.rewrite()
	}
	file, written := j.file, j.written
	j.writing.Unlock()
	if err = errors.Join(err, file.Sync()); err == nil {
		j.synced = written
	}
	return err
}
