package scheduler

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/sim/layout"
)

// A record is all that the scheduler knows of a volume.
type record struct {
	orchestrator.Volume
	// Home is the host that has its directory; empty until it is first attached. Former is the
	// machine that had it last.
	Home   string          `json:"home,omitempty"`
	Former fleet.MachineID `json:"former,omitempty"`
	// Leaving is written before a move to or from a machine, and cleared with its outcome. If there
	// is none, the volume is detached from that machine before anything else is done with it.
	Leaving fleet.MachineID `json:"leaving,omitempty"`
	// Strays are hosts that may have a copy to delete.
	Strays   []string                  `json:"strays,omitempty"`
	Attempts map[orchestrator.Verb]int `json:"attempts,omitempty"`
	// Deleted is set for a volume that is Gone on request, and so is no longer listed.
	Deleted bool `json:"deleted,omitempty"`

	counted fleet.MachineID // the machine whose room it was last published as using
}

type meta struct {
	Format   int    `json:"format"`
	Starts   uint64 `json:"starts"`
	Enforced bool   `json:"enforced"`
}

const metaBucket, volumeBucket, endpointBucket = "meta", "volumes", "endpoints"

// A journal is the state that outlives the scheduler's process. Its owner changes it under guard,
// and saves what changed after letting go, so that no sync holds up other calls.
type journal struct {
	db           *bbolt.DB
	guard        sync.Locker
	meta         meta
	volumes      map[fleet.VolumeID]*record
	endpoints    map[fleet.ClusterName]int // numbered as they were made
	nextEndpoint int

	batchMu sync.Mutex
	open    *batch
}

func openJournal(path string, guard sync.Locker) (*journal, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: 5 * time.Second})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	j := &journal{db: db, guard: guard, volumes: map[fleet.VolumeID]*record{}, endpoints: map[fleet.ClusterName]int{}}
	err = db.Update(func(tx *bbolt.Tx) error {
		metas := map[string]meta{metaBucket: {Format: layout.Format}}
		if err := load(tx, metaBucket, metas); err != nil {
			return err
		}
		j.meta = metas[metaBucket]
		if err := layout.CheckFormat(j.meta.Format); err != nil {
			return err
		}
		return errors.Join(load(tx, volumeBucket, j.volumes), load(tx, endpointBucket, j.endpoints))
	})
	if j.meta.Starts++; err == nil {
		err = j.saveMeta()
	}
	if err != nil {
		j.close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, n := range j.endpoints {
		j.nextEndpoint = max(j.nextEndpoint, n+1)
	}
	return j, nil
}

func load[K ~string, V any](tx *bbolt.Tx, name string, into map[K]V) error {
	bucket, err := tx.CreateBucketIfNotExists([]byte(name))
	if err != nil {
		return err
	}
	return bucket.ForEach(func(key, text []byte) error {
		var value V
		err := json.Unmarshal(text, &value)
		into[K(key)] = value
		return err
	})
}

func (j *journal) close() { _ = j.db.Close() } // every save was synced

func (j *journal) saveMeta() error {
	return j.save(metaBucket, metaBucket, func() any { return j.meta })
}

func (j *journal) saveVolume(id fleet.VolumeID) error {
	return j.save(volumeBucket, string(id), func() any { return j.volumes[id] })
}

func (j *journal) saveEndpoint(cluster fleet.ClusterName) error {
	saved := false
	err := j.db.View(func(tx *bbolt.Tx) error {
		saved = tx.Bucket([]byte(endpointBucket)).Get([]byte(cluster)) != nil
		return nil
	})
	if err != nil || saved {
		return err
	}
	return j.save(endpointBucket, string(cluster), func() any { return j.endpoints[cluster] })
}

// A batch is the saves that share one commit.
type batch struct {
	values map[[2]string]func() any
	commit func() error
}

// save writes a value as it is when its batch runs, so the newest always wins. A batch stays open
// for as long as the one before it takes, which bbolt's own Batch does not: on a slow disk its
// commits queue up one behind the other.
func (j *journal) save(bucket, key string, value func() any) error {
	j.batchMu.Lock()
	if j.open == nil {
		b := &batch{values: map[[2]string]func() any{}}
		b.commit = sync.OnceValue(func() error { return j.db.Update(func(tx *bbolt.Tx) error { return j.write(tx, b) }) })
		j.open = b
	}
	b := j.open
	b.values[[2]string{bucket, key}] = value
	j.batchMu.Unlock()
	err := b.commit()
	j.seal(b) // in case the transaction never began
	return err
}

func (j *journal) seal(b *batch) {
	j.batchMu.Lock()
	defer j.batchMu.Unlock()
	if j.open == b {
		j.open = nil
	}
}

func (j *journal) write(tx *bbolt.Tx, b *batch) error {
	j.seal(b)
	j.guard.Lock()
	defer j.guard.Unlock()
	for at, value := range b.values {
		bucket, key := tx.Bucket([]byte(at[0])), []byte(at[1])
		text, err := json.Marshal(value())
		if err == nil && string(text) == "null" {
			err = bucket.Delete(key)
		} else if err == nil {
			err = bucket.Put(key, text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
