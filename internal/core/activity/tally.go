// Package activity describes what members are doing, for people to see: the calls that they answer, how long those
// take, and the copies that they receive. Only a rollout decides anything by it.
package activity

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// Buckets is how many a Histogram has. Their bounds rise by a factor of √2, from 0.25 ms to about 8 s, and the last has none.
const Buckets = 32

// Bounds has the upper bound of each bucket but the last.
var Bounds = func() (bounds [Buckets - 1]time.Duration) {
	for i := range bounds {
		bounds[i] = time.Duration(250*math.Pow(2, float64(i)/2)) * time.Microsecond
	}
	return bounds
}()

// Histogram counts how long some things took.
type Histogram struct {
	// Took is the sum of their times. It may wrap around, so only differences of it mean anything.
	Took   time.Duration
	Counts [Buckets]int64
}

// MarshalText packs it, since an operator reads tens of thousands at a time.
func (h Histogram) MarshalText() ([]byte, error) {
	used := Buckets
	for used > 0 && h.Counts[used-1] == 0 {
		used--
	}
	packed := binary.AppendVarint(nil, int64(h.Took))
	for _, count := range h.Counts[:used] {
		packed = binary.AppendVarint(packed, count)
	}
	return base64.RawStdEncoding.AppendEncode(nil, packed), nil
}

// UnmarshalText unpacks it.
func (h *Histogram) UnmarshalText(text []byte) error {
	packed, err := base64.RawStdEncoding.AppendDecode(nil, text)
	var numbers [1 + Buckets]int64
	for i := 0; err == nil && len(packed) > 0; i++ {
		number, size := binary.Varint(packed)
		if size <= 0 || i == len(numbers) {
			return errors.New("a histogram is cut short, or has too many buckets")
		}
		numbers[i], packed = number, packed[size:]
	}
	*h = Histogram{time.Duration(numbers[0]), [Buckets]int64(numbers[1:])}
	return err
}

// Add counts one more.
func (h *Histogram) Add(took time.Duration) {
	bucket, _ := slices.BinarySearch(Bounds[:], took)
	h.Counts[bucket]++
	h.Took += took
}

// Count is how many there were.
func (h Histogram) Count() (n int64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// Mean is zero if there were none.
func (h Histogram) Mean() time.Duration { return mean(h.Took, h.Count()) }

func mean(sum time.Duration, count int64) time.Duration { return sum / time.Duration(max(count, 1)) }

// Quantile estimates the time within which a share of them ended. It is never above the last bound.
func (h Histogram) Quantile(share float64) time.Duration {
	rank, lower := share*float64(h.Count()), time.Duration(0)
	if rank == 0 {
		return 0
	}
	for i, upper := range Bounds {
		in := float64(h.Counts[i])
		if rank <= in {
			return lower + time.Duration(float64(upper-lower)*rank/in)
		}
		rank, lower = rank-in, upper
	}
	return lower
}

func (h *Histogram) plus(other *Histogram, sign int64) {
	h.Took += time.Duration(sign) * other.Took
	for i, count := range other.Counts {
		h.Counts[i] += sign * count
	}
}

// Counts are what a tenant is billed by.
type Counts struct {
	// Reads and Writes are the single calls that were answered, even if with an error of the caller's own making.
	Reads  int64 `json:"reads,omitzero"`
	Writes int64 `json:"writes,omitzero"`
	// Failed are those that were refused, that timed out, or that the cluster was unable to answer.
	Failed int64 `json:"failed,omitzero"`
	// BackupBytes were written to the backup store.
	BackupBytes int64 `json:"backupBytes,omitzero"`
}

// Plus adds other counts.
func (c Counts) Plus(other Counts) Counts {
	return Counts{c.Reads + other.Reads, c.Writes + other.Writes, c.Failed + other.Failed, c.BackupBytes + other.BackupBytes}
}

// Beyond returns what these have that earlier ones lack. None is below zero.
func (c Counts) Beyond(earlier Counts) Counts {
	return Counts{max(c.Reads-earlier.Reads, 0), max(c.Writes-earlier.Writes, 0), max(c.Failed-earlier.Failed, 0), max(c.BackupBytes-earlier.BackupBytes, 0)}
}

// Saves adds up what some entries waited for while they were saved to a member's log.
type Saves struct {
	Entries int64 `json:"entries"`
	// Disk is their wait for the volume, and Mirror their further wait for the mirrors.
	Disk   time.Duration `json:"disk"`
	Mirror time.Duration `json:"mirror,omitzero"`
}

func (s *Saves) plus(other Saves, sign int64) {
	s.Entries += sign * other.Entries
	s.Disk += time.Duration(sign) * other.Disk
	s.Mirror += time.Duration(sign) * other.Mirror
}

// MeanDisk is how long an entry waited for the volume.
func (s Saves) MeanDisk() time.Duration { return mean(s.Disk, s.Entries) }

// Tally is the work of one member or of many, over some time.
type Tally struct {
	Counts
	// ReadTimes and WriteTimes are from a call's arrival to its answer. They leave out calls that wait for
	// something else by their nature, such as a lock.
	ReadTimes  Histogram `json:"readTimes,omitzero"`
	WriteTimes Histogram `json:"writeTimes,omitzero"`
	// Queued is the part of those writes' time in which they waited for their turns.
	Queued time.Duration `json:"queued,omitzero"`
	// Saved are all saves, and Led are those that a leader made.
	Saved Saves `json:"saved,omitzero"`
	Led   Saves `json:"led,omitzero"`
	// MirrorTimes are from when a save was sent to a mirror until that had synced it.
	MirrorTimes Histogram `json:"mirrorTimes,omitzero"`
}

// Add adds another tally to this one.
func (t *Tally) Add(other *Tally) {
	t.Counts = t.Plus(other.Counts)
	t.plusTimes(other, 1)
}

// Since returns the work that was done after an earlier tally of the same members.
func (t Tally) Since(earlier *Tally) Tally {
	t.Counts = t.Beyond(earlier.Counts)
	t.plusTimes(earlier, -1)
	return t
}

func (t *Tally) plusTimes(other *Tally, sign int64) {
	t.ReadTimes.plus(&other.ReadTimes, sign)
	t.WriteTimes.plus(&other.WriteTimes, sign)
	t.MirrorTimes.plus(&other.MirrorTimes, sign)
	t.Queued += time.Duration(sign) * other.Queued
	t.Saved.plus(other.Saved, sign)
	t.Led.plus(other.Led, sign)
}

// Split says where a write's time goes. Its parts add up to the mean.
type Split struct {
	// Queue is the wait for a turn at the member that took the call.
	Queue time.Duration `json:"queue"`
	// Disk is the wait for the leader's volume, and Mirror is the further wait for its mirrors.
	Disk   time.Duration `json:"disk"`
	Mirror time.Duration `json:"mirror"`
	// Peers is the rest: the network, the followers' saves, and applying the entry.
	Peers time.Duration `json:"peers"`
}

// Split is for the tally of a whole cluster. No write is followed from member to member, which would cost every call.
// Each waits for the leader's save, so the mean of those stands for it, as far as the writes' own time allows.
func (t *Tally) Split() (s Split) {
	s.Queue = mean(t.Queued, t.WriteTimes.Count())
	left := max(t.WriteTimes.Mean()-s.Queue, 0)
	s.Disk = min(t.Led.MeanDisk(), left)
	s.Mirror = min(mean(t.Led.Mirror, t.Led.Entries), left-s.Disk)
	s.Peers = left - s.Disk - s.Mirror
	return s
}

// A Run is one process's counting for one cluster, from its first count on. Its tally only grows, so whoever
// remembers the last that it saw of a run can count each call once, however many readings are lost or repeated.
type Run struct {
	UID fleet.ClusterUID `json:"uid"`
	// Began is in nanoseconds of Unix time, by its machine's clock. It tells the run from the cluster's others.
	Began int64 `json:"began"`
}

// Reading is a run's tally so far.
type Reading struct {
	Run
	Cluster fleet.ClusterName `json:"cluster"`
	Tally
}
