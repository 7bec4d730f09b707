package hosts

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
)

// The kinds of row, by the start of their keys.
const machineRow, volumeRow, portRow = "machine/", "volume/", "port/"

type machineRecord struct {
	Machine
	// Key is the SHA-256 of its public key.
	Key     []byte `json:"key"`
	Removed bool   `json:"removed,omitempty"`
	// Since is when it took these settings, in Unix microseconds. It orders them where a rebuild's versions don't.
	Since int64 `json:"since,omitzero"`
}

// after returns the record as it is written in place of another, which may be zero.
func (m machineRecord) after(was machineRecord) machineRecord {
	m.Since = max(was.Since+1, time.Now().UnixMicro())
	return m
}

func recordOf(m Machine, publicKey []byte) machineRecord {
	sum := sha256.Sum256(publicKey)
	return machineRecord{Machine: m, Key: sum[:]}
}

// stage is how far a volume is through its life. It only rises.
type stage int

const (
	inUse stage = iota + 1
	deleting
	deleted
)

type volumeRecord struct {
	Machine fleet.MachineID `json:"machine"`
	Port    int             `json:"port"`
	Stage   stage           `json:"stage"`
}

// versioned is a record as the ledger had it at one version, which is zero if it has none.
type versioned[T any] struct {
	value   T
	version int64
}

// registry is an operator's copy of the rows. It is also kept on the operator's disk, since a rebuild
// of the ledger must find the machines and their volumes without one.
type registry struct {
	path string

	// saving orders the writes of the file. saved is the count of changes in it.
	saving sync.Mutex
	saved  int64

	mu       sync.RWMutex
	table    orchestrator.Table
	rows     map[string]orchestrator.Row
	machines map[fleet.MachineID]versioned[machineRecord]
	volumes  map[fleet.VolumeID]versioned[volumeRecord]
	ports    map[fleet.ClusterName]int
	// changed is closed and replaced whenever a row changes, and changes counts those times.
	changed chan struct{}
	changes int64
	// through is the version up to which the copy has every row, and read is when the latest sync began that has ended well.
	through int64
	read    time.Time
}

func openRegistry(path string) (*registry, error) {
	r := &registry{
		path: path, rows: map[string]orchestrator.Row{}, machines: map[fleet.MachineID]versioned[machineRecord]{},
		volumes: map[fleet.VolumeID]versioned[volumeRecord]{}, ports: map[fleet.ClusterName]int{}, changed: make(chan struct{}),
	}
	rows, err := readRows(path)
	if err != nil {
		return nil, err
	}
	return r, r.learn(rows...)
}

// learn keeps the later of two versions of each row.
func (r *registry) learn(rows ...orchestrator.Row) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, row := range rows {
		if row.Version <= r.rows[row.Key].Version {
			continue
		}
		if own := r.rows[row.Key]; undoes(row, own) {
			row.Value = own.Value // which restore gives back to the ledger
		}
		if err := r.index(row); err != nil {
			return fmt.Errorf("the ledger's row %s is damaged, or from a later release: %w", row.Key, err)
		}
		r.rows[row.Key] = row
		close(r.changed)
		r.changed, r.changes = make(chan struct{}), r.changes+1
	}
	return nil
}

// undoes reports whether a row lacks a removal, a deletion or a machine's later settings that another has. Only a
// stale copy can have put it there, after a rebuild of the ledger.
func undoes(row, other orchestrator.Row) bool {
	if bytes.Equal(row.Value, other.Value) {
		return false
	}
	var a, b struct {
		Removed bool  `json:"removed"`
		Stage   stage `json:"stage"`
		Since   int64 `json:"since"`
	}
	if json.Unmarshal(row.Value, &a) != nil || json.Unmarshal(other.Value, &b) != nil || a.Removed {
		return false
	}
	return b.Removed || b.Stage > a.Stage || b.Since > a.Since
}

func (r *registry) index(row orchestrator.Row) error {
	// An operator must not write a row back without a field that it does not know.
	strict := json.NewDecoder(bytes.NewReader(row.Value))
	strict.DisallowUnknownFields()
	kind, name, _ := strings.Cut(row.Key, "/")
	switch kind + "/" {
	case machineRow:
		m := versioned[machineRecord]{version: row.Version}
		if err := strict.Decode(&m.value); err != nil {
			return err
		}
		r.machines[fleet.MachineID(name)] = m
	case volumeRow:
		v := versioned[volumeRecord]{version: row.Version}
		if err := strict.Decode(&v.value); err != nil {
			return err
		}
		r.volumes[fleet.VolumeID(name)] = v
	case portRow:
		var cluster fleet.ClusterName
		var port int
		if _, err := fmt.Sscan(name, &port); errors.Join(err, strict.Decode(&cluster)) != nil {
			return errors.New("it is not a port and a cluster")
		}
		if former := holderOf(r.rows[row.Key]); r.ports[former] == port {
			delete(r.ports, former)
		}
		if other := r.ports[cluster]; other == 0 || r.rows[fmt.Sprint(portRow, other)].Version > row.Version {
			r.ports[cluster] = port
		}
	}
	return nil
}

var errNoLedger = errors.New("this operator's ledger has not started")

func (r *registry) ledger() (orchestrator.Table, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.table == nil {
		return nil, errNoLedger
	}
	return r.table, nil
}

// sync returns when the copy reflects a linearizable read that began after the call.
func (r *registry) sync(ctx context.Context) error {
	table, err := r.ledger()
	if err != nil {
		return err
	}
	r.mu.RLock()
	after, began := r.through, time.Now()
	r.mu.RUnlock()
	rows, through, err := table.Rows(ctx, after)
	if err == nil {
		err = r.learn(rows...)
	}
	if err == nil {
		r.mu.Lock()
		r.through = max(r.through, through)
		if began.After(r.read) {
			r.read = began
		}
		r.mu.Unlock()
	}
	return err
}

// readWithin reports whether the copy was up to date a short while ago.
func (r *registry) readWithin(within time.Duration) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return time.Since(r.read) < within
}

// put writes a row if it is still at a version. Either way, the copy then has the row as it is.
func (r *registry) put(ctx context.Context, key string, version int64, record any) error {
	table, err := r.ledger()
	if err != nil {
		return err
	}
	row := orchestrator.Row{Key: key, Version: version}
	if row.Value, err = json.Marshal(record); err != nil {
		return err
	}
	if row.Version, err = table.PutRow(ctx, row); fleet.ReasonOf(err) == fleet.Mismatch {
		if failed := r.sync(ctx); failed != nil {
			return failed
		}
	}
	if err != nil {
		return err
	}
	return r.learn(row)
}

// restore gives a ledger that was rebuilt the rows that it has lost, or has only as they once were.
func (r *registry) restore(ctx context.Context) error {
	table, err := r.ledger()
	if err != nil {
		return err
	}
	r.mu.RLock()
	own := maps.Clone(r.rows) // before the reading, which then has each of these unless it is lost
	r.mu.RUnlock()
	rows, _, err := table.Rows(ctx, 0)
	if err != nil {
		return err
	}
	stored := make(map[string]orchestrator.Row, len(rows))
	for _, row := range rows {
		stored[row.Key] = row
	}
	for key, row := range own {
		if there := stored[key]; there.Version < row.Version || undoes(there, row) {
			if err := r.put(ctx, key, there.Version, row.Value); err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
				return err
			}
		}
	}
	return r.learn(rows...)
}

// save writes the copy to the disk, if it has changed.
func (r *registry) save() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.mu.RLock()
	changes := r.changes
	if changes == r.saved {
		r.mu.RUnlock()
		return nil
	}
	rows := slices.Collect(maps.Values(r.rows))
	r.mu.RUnlock()
	err := writeRows(r.path, rows)
	if err == nil {
		r.saved = changes
	}
	return err
}

func (r *registry) machine(id fleet.MachineID) versioned[machineRecord] {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.machines[id]
}

func (r *registry) volume(id fleet.VolumeID) versioned[volumeRecord] {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.volumes[id]
}
