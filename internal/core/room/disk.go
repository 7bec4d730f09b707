// Package room says what fits on a machine, in bytes of disk and memory, and who gives way when either runs short.
//
// One rule runs through it. A machine keeps a reserve, and nobody takes more than a third of what is left of that.
// So large takers are stopped early, and small ones go on even on a disk that something else has nearly filled
// (journal/decisions/sharing-a-disk.md). Safety rests on none of it, and a machine that has not been measured takes anything.
package room

// Purpose is why bytes are wanted.
type Purpose uint8

const (
	// Choice is a new cluster, a move or a tenant's growth, which can do without.
	Choice Purpose = iota
	// Regrowth is a further copy for a cluster that is short of a voter. It leaves the disk's reserve alone too,
	// but an estimate of memory does not hold it up.
	Regrowth
	// Recovery is a copy for a cluster that is down, or has only one. The reserve is kept for those.
	Recovery
)

const (
	// The reserve is a tenth of a disk. It is at least leastReserve, or else a third. mostReserve holds one
	// database of the default quota.
	leastReserve, mostReserve = 1 << 30, 16 << 30
	// Growth of under one blamePart of the reserve is never stopped. All of a machine's members together can't fill it that way.
	blamePart = 128
)

// Disk is the file system that a machine's volumes share. The zero value has not been measured.
type Disk struct {
	Size int64 `json:"size"`
	Free int64 `json:"free"`
}

// Reserve is what is kept free for recoveries, backups and the members' logs.
func (d Disk) Reserve() int64 { return min(max(d.Size/10, min(d.Size/3, leastReserve)), mostReserve) }

// Short reports whether little more than the reserve is free. Only then may a database be kept from growing.
func (d Disk) Short() bool { return d.lessMargin().Free < d.Reserve() }

func (d Disk) lessMargin() Disk { return Disk{d.Size, d.Free - d.Free/5} }

// Spare is the most that may be taken.
func (d Disk) Spare(p Purpose) int64 {
	if p == Recovery { // the neighbours' logs still need some
		return max(d.Free-d.Reserve()/4, d.Free/3*2, 0)
	}
	return spare(d.Free, d.Reserve())
}

func spare(free, reserve int64) int64 { return max(free-reserve, free/3, 0) }

// Takes reports whether so many more bytes may be written.
func (d Disk) Takes(bytes int64, p Purpose) bool { return d.Size == 0 || bytes <= d.Spare(p) }

// Overdrawn reports whether one who has written so much has taken more than it may.
func (d Disk) Overdrawn(written int64, p Purpose) bool {
	d.Free += written
	return written > d.Reserve()/blamePart && !d.Takes(written, p)
}
