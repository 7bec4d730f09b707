package room

const (
	// A member is ended when under one lastPart of the memory is free, or lastBytes on a large machine.
	lastPart, lastBytes = 16, 1 << 30
	// One that has less than a culpritPart of it, or leastCulprit, is not the cause, and its end would not help.
	culpritPart, leastCulprit = 64, 128 << 20
)

// Memory is what a machine's members share: the host's, or less if a control group limits them. Free counts
// the page cache. The zero value has not been measured.
type Memory struct {
	Size int64 `json:"size"`
	Free int64 `json:"free"`
}

// Reserve is what is kept free for recoveries and for large replies.
func (m Memory) Reserve() int64 { return 2 * m.last() }

func (m Memory) last() int64 { return min(m.Size/lastPart, lastBytes) }

// Short reports whether some of the reserve is in use.
func (m Memory) Short() bool { return m.Free < m.Reserve() }

// Spare is the most that may be taken by choice.
func (m Memory) Spare() int64 { return spare(m.Free, m.Reserve()) }

// Takes reports whether that is enough.
func (m Memory) Takes(bytes int64) bool { return m.Size == 0 || bytes <= m.Spare() }

// Margin is how much more may be used before a member must be ended.
func (m Memory) Margin() int64 { return m.Free - m.last() }

// Ends reports whether the largest member, which has so many bytes of its own, must go before the kernel ends them all.
func (m Memory) Ends(largest int64) bool {
	return m.Margin() < 0 && largest >= max(m.Size/culpritPart, leastCulprit)
}

// MemberLimit is the most that the kernel should let one member have.
func (m Memory) MemberLimit() int64 { return m.Size / 4 * 3 }
