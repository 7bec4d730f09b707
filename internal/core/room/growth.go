package room

import "time"

// forgetGrowth is about how long growth counts against a database, while its disk has room.
const forgetGrowth = 24 * time.Hour

// Growth follows how much one database has lately taken of its disk. Each member keeps its own, so no agent or operator is needed.
type Growth struct {
	// settled is the part of the file that no longer counts.
	settled int64
}

// GrowthFrom counts all beyond that size.
func GrowthFrom(fileBytes int64) Growth { return Growth{fileBytes} }

// After returns it as it is some time later. Nothing is forgotten on a short disk, or patience would fill that.
func (g Growth) After(d time.Duration, fileBytes int64, disk Disk) Growth {
	g.settled = min(g.settled, fileBytes)
	if !disk.Short() {
		g.settled += int64(float64(fileBytes-g.settled) * min(float64(d)/float64(forgetGrowth), 1))
	}
	return g
}

// Stops reports whether a database with so many bytes in use must take no more. Pages that a compaction has freed cost the disk nothing to fill.
func (g Growth) Stops(usedBytes int64, disk Disk) bool {
	return disk.Overdrawn(usedBytes-g.settled, Choice)
}

// Resumes reports whether it may go on. The margin keeps the alarm from flapping.
func (g Growth) Resumes(usedBytes int64, disk Disk) bool {
	return !g.Stops(usedBytes, disk.lessMargin())
}
