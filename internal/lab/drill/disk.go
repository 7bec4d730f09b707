package drill

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/disk"
	"requorum/internal/node/sums"
	"requorum/internal/node/volume"
)

// Damage is a way to corrupt a volume.
type Damage string

// The kinds of damage.
const (
	FlipLog     Damage = "flip-log"     // inverts 16 bytes in the middle of the newest segment
	TearLog     Damage = "tear-log"     // zeroes its last few bytes, as a write that never finished
	CutLog      Damage = "cut-log"      // zeroes its later half
	NoLog       Damage = "no-log"       // removes the log
	BadDatabase Damage = "bad-database" // inverts every byte of the database
	NoDatabase  Damage = "no-database"
	BadManifest Damage = "bad-manifest"
	NoManifest  Damage = "no-manifest"
	WrongValue  Damage = "wrong-value" // changes one preloaded value, and leaves the database well formed
	WrongSound  Damage = "wrong-sound" // does that and then sums it afresh, as a bug in applying an entry would leave it
)

var damages = []Damage{FlipLog, TearLog, CutLog, NoLog, BadDatabase, NoDatabase, BadManifest, NoManifest, WrongValue, WrongSound}

// exitWait bounds the wait for a signal to take effect.
const exitWait = 10 * time.Second

// Apply damages the volume in dir.
func (k Damage) Apply(dir string) error {
	member := filepath.Join(volume.DataDir(dir), "member")
	log, database := filepath.Join(member, "wal"), filepath.Join(member, "snap", "db")
	invert := func(b []byte) {
		for i := range b {
			b[i] = ^b[i]
		}
	}
	switch k {
	case NoLog:
		return disk.Remove(log)
	case NoDatabase:
		return os.Remove(database)
	case NoManifest:
		return os.Remove(volume.ManifestPath(dir))
	case BadDatabase:
		return edit(database, invert)
	case WrongValue:
		return alterValue(database)
	case WrongSound:
		return errors.Join(alterValue(database), sums.Resum(database))
	case BadManifest:
		return edit(volume.ManifestPath(dir), invert)
	}
	segments, _ := filepath.Glob(filepath.Join(log, "*.wal")) // none is the error
	if len(segments) == 0 {
		return fmt.Errorf("%s has no log", dir)
	}
	return edit(slices.Max(segments), func(b []byte) {
		// A segment is preallocated, so its end is where the zeroes begin.
		switch used := bytes.TrimRight(b, "\x00"); k {
		case FlipLog:
			invert(b[len(used)/2:][:min(16, len(used)/2)])
		case TearLog:
			clear(used[max(len(used)-5, 0):])
		default:
			clear(used[len(used)/2:])
		}
	})
}

func alterValue(database string) error {
	db, err := bbolt.Open(database, 0, &bbolt.Options{Timeout: exitWait, NoFreelistSync: true})
	if err != nil {
		return err
	}
	return errors.Join(db.Update(func(tx *bbolt.Tx) error {
		keys := tx.Bucket([]byte("key"))
		cursor := keys.Cursor()
		for k, record := cursor.First(); k != nil; k, record = cursor.Next() {
			if bytes.Contains(record, []byte("preload/")) {
				record = bytes.Clone(record)
				record[len(record)-1]++ // a record ends with its value
				return keys.Put(k, record)
			}
		}
		return fmt.Errorf("%s has no preloaded key yet", database)
	}), db.Close())
}

// edit changes a file in place, so that a process that has it open sees the change.
func edit(path string, change func([]byte)) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	change(content)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Close())
}

// halt sends a signal that stops or ends a process, and waits until it has.
func halt(pid int, sig syscall.Signal) error {
	if err := send(pid, sig); err != nil || pid == 0 {
		return err
	}
	states := "ZX"
	if sig == syscall.SIGSTOP {
		states += "T"
	}
	for deadline := time.Now().Add(exitWait); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if stat := procStat(pid); stat == nil || bytes.ContainsAny(stat[statState], states) {
			return nil
		}
	}
	return fmt.Errorf("process %d ignored %s", pid, sig)
}

// frozen runs do while a member writes nothing, so that a copy is one that a crash could have left.
func frozen(m Member, running []sim.Process, do func() error) error {
	if slices.ContainsFunc(running, func(p sim.Process) bool { return p.PID == m.PID && p.Paused }) {
		return do()
	}
	if err := halt(m.PID, syscall.SIGSTOP); err != nil {
		return err
	}
	return errors.Join(do(), send(m.PID, syscall.SIGCONT))
}

// damage carries out a step on volumes. Their agents are stopped meanwhile, so that no member is
// restarted between its death and the damage.
func (d *Drill) damage(s Step, clusters []*cluster, running []sim.Process, hit map[*cluster][]Member) (victims []fleet.VolumeID, err error) {
	members, machines := flatten(hit), machinesOf(hit)
	if i := slices.IndexFunc(members, func(m Member) bool { return m.Dir == "" }); i >= 0 {
		return nil, fmt.Errorf("%s is attached to no machine", members[i].Volume)
	}
	if s.Do == Swap && len(clusters)%2 != 0 {
		return nil, errors.New("swap needs a group with an even number of clusters")
	}
	if s.Do != Save && !s.Live {
		for _, p := range running {
			if p.Role == AgentProcess && !p.Paused && slices.Contains(machines, p.Machine) {
				err = errors.Join(err, halt(p.PID, syscall.SIGSTOP))
				defer func() { err = errors.Join(err, send(p.PID, syscall.SIGCONT)) }()
			}
		}
		// All die before any is waited for, so that the rest don't carry on without the first.
		for _, m := range members {
			err = errors.Join(err, send(m.PID, syscall.SIGKILL))
		}
		for _, m := range members {
			err = errors.Join(err, halt(m.PID, syscall.SIGKILL))
		}
	}
	for i, c := range clusters {
		for j, m := range hit[c] {
			if s.Do != Swap {
				err = errors.Join(err, d.spoil(s, m, hit[c], running))
			} else if others := hit[clusters[i^1]]; i%2 == 0 && j < len(others) {
				err = errors.Join(err, unix.Renameat2(unix.AT_FDCWD, m.Dir, unix.AT_FDCWD, others[j].Dir, unix.RENAME_EXCHANGE))
			}
		}
	}
	return volumesOf(members), err
}

func (d *Drill) spoil(s Step, m Member, chosen []Member, running []sim.Process) error {
	saved := filepath.Join(d.options.Dir, "drill", "saved", string(m.Volume))
	switch s.Do {
	case Wipe:
		return disk.Empty(m.Dir)
	case Delete:
		return disk.Remove(m.Dir)
	case Corrupt:
		return s.Damage.Apply(m.Dir)
	case Save:
		return frozen(m, running, func() error { return errors.Join(os.MkdirAll(saved, 0o700), disk.Overwrite(saved, m.Dir)) })
	case Rollback:
		return disk.Overwrite(m.Dir, saved)
	}
	for _, v := range d.attached(m.Volume.Cluster()) {
		if other := d.member(v, running); !slices.Contains(volumesOf(chosen), v) {
			return frozen(other, running, func() error { return disk.Overwrite(m.Dir, other.Dir) })
		}
	}
	return fmt.Errorf("%s has no other member to copy", m.Volume.Cluster())
}
