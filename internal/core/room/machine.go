package room

const (
	// An empty member has emptyDisk of log files, and emptyMemory of its own.
	emptyDisk, emptyMemory = 8 << 20, 12 << 20
	// keptLog is about what a member keeps of its log once it has written that much.
	keptLog = 96 << 20
	// With values of 1 KB, the checksums, the collector's slack and the cached index take one indexPart of a database's size.
	indexPart = 20
	// A full machine weighs as much as fullLoad members, and each loadBytes that it has yet to receive as one.
	fullLoad, loadBytes = 40, 2 << 30
)

// Need is an amount of both.
type Need struct {
	Disk   int64 `json:"disk"`
	Memory int64 `json:"memory"`
}

// ForMember is the least that a member with a database of that size needs.
func ForMember(databaseBytes int64) Need {
	return Need{Disk: emptyDisk + databaseBytes + min(databaseBytes, keptLog), Memory: emptyMemory + databaseBytes/indexPart}
}

// LargeDatabase is the size from which a copy keeps a disk busy for seconds.
const LargeDatabase = 256 << 20

// Large reports whether this is the need of a member with a large database.
func (n Need) Large() bool { return n.Disk >= ForMember(LargeDatabase).Disk }

// Plus returns the sum with so many of another.
func (n Need) Plus(count int, each Need) Need {
	return Need{n.Disk + int64(count)*each.Disk, n.Memory + int64(count)*each.Memory}
}

// Beyond is how much of each is lacking. It is zero if there is enough.
func (n Need) Beyond(have Need) Need {
	return Need{max(n.Disk-have.Disk, 0), max(n.Memory-have.Memory, 0)}
}

// Machine is a machine's bytes, as its agent last measured them.
type Machine struct {
	Disk   Disk   `json:"disk,omitzero"`
	Memory Memory `json:"memory,omitzero"`
	// Coming is what the members that have been placed on it have yet to receive, and Going is what those
	// that are being replaced will give back. An operator adds both.
	Coming Need `json:"coming,omitzero"`
	Going  Need `json:"going,omitzero"`
}

// filled is the machine once all that is coming has arrived.
func (m Machine) filled() Machine {
	m.Disk.Free, m.Memory.Free = max(m.Disk.Free-m.Coming.Disk, 0), max(m.Memory.Free-m.Coming.Memory, 0)
	return m
}

// Fits reports whether one more member may be put on it. Its memory is only an estimate, so that keeps no
// cluster from recovering: see HasMemory.
func (m Machine) Fits(n Need, p Purpose) bool {
	return m.filled().Disk.Takes(n.Disk, p) && (p != Choice || m.HasMemory(n))
}

// HasMemory reports whether the member would leave the others enough.
func (m Machine) HasMemory(n Need) bool { return m.filled().Memory.Takes(n.Memory) }

// Spare is the most that new members may take.
func (m Machine) Spare(p Purpose) Need {
	m = m.filled()
	return Need{m.Disk.Spare(p), m.Memory.Spare()}
}

// Short reports whether some of either reserve is in use.
func (m Machine) Short() bool { return m.Disk.Short() || m.Memory.Short() }

// Ample reports whether both reserves would be whole with one more member, and as much again for it to grow.
func (m Machine) Ample(n Need) bool {
	m.Coming = m.Coming.Plus(2, n)
	return m.Disk.Size > 0 && !m.filled().Short()
}

// Relieved reports whether the machine stays short unless more members leave, and this one is large enough to matter.
func (m Machine) Relieved(by Need) bool {
	const leastPart = 16
	m.Disk.Free, m.Memory.Free = m.Disk.Free+m.Going.Disk, m.Memory.Free+m.Going.Memory
	return m.Disk.Short() && by.Disk >= m.Disk.Reserve()/leastPart || m.Memory.Short() && by.Memory >= m.Memory.Reserve()/leastPart
}

// Load is how full and how busy receiving it is, in units that can be added to its count of members.
func (m Machine) Load() int {
	m = m.filled()
	used := func(size, free int64) int64 { return fullLoad * (size - free) / max(size, 1) }
	return int(max(used(m.Disk.Size, m.Disk.Free), used(m.Memory.Size, m.Memory.Free)) + m.Coming.Disk/loadBytes)
}
