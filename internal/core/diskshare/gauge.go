package diskshare

import (
	"math"
	"time"
)

const (
	// commonDisk is what a disk is assumed to do in a second, until it has shown otherwise.
	commonDisk = 125_000_000
	// A disk that delivers less than leastCapacity is sick or busy with somebody else's work, and pacing would not cure that.
	leastCapacity Rate = 16e6
	// used is the part of its capacity that a disk is held to. The rest absorbs bursts, and the file system's own writes.
	used = 0.85

	// A jam is a row of stalls, at most jamGap apart, that has lasted for jamLength. So a single hiccup or burst changes nothing.
	// Stalls within settling of a new limit are blamed on the work that was already queued.
	jamGap, jamLength, settling = time.Second, 300 * time.Millisecond, 300 * time.Millisecond
	// A jam within againWithin of the last shows that the limit is still too high.
	againWithin = 10 * time.Second
	// The limit rises with the fourth power of the time since the last jam, and has doubled after doubling. So it
	// stays under a real cap for about 40 s, and a disk that only had a bad moment is free again after forgotten.
	doubling, forgotten = time.Minute, 2 * time.Minute
	// A cap is cured by asking less of the disk than it delivered. If that has failed mostCures times, each within
	// cureWithin, the stalls have another cause, such as a starved CPU. They then teach nothing for distrustFor.
	mostCures, cureWithin, distrustFor = 3, 30 * time.Second, 2 * time.Minute
	// The best second that a disk has had loses half of its weight in halfLife.
	halfLife = time.Minute
)

// Disk is what is known of a disk.
type Disk struct {
	// Capacity is what it can do, as far as is known.
	Capacity Rate
	// Limit is what all of its users together are held to. It is zero unless the disk has lately been jammed.
	Limit Rate
}

// A Gauge learns a disk's capacity from what it delivers while it is jammed. Its zero value knows nothing.
// It holds no pointers, so that processes can share it.
type Gauge struct {
	// capacity was measured in the jam that ended at met.
	capacity Rate
	met      time.Duration
	// untried is set if only standing work was heavy then. That is always held to a part of the disk, so it shows little of the whole.
	untried bool
	// delivered is the rate in that jam. failedCures counts the jams in a row that came though users kept to a
	// limit below the rate of the one before.
	delivered   Rate
	failedCures int
	// Until distrustTo, a jam only renews the limit, at the assumed capacity.
	distrustTo time.Duration
	assumed    Rate
	// best is the highest rate over a whole second, fading. second is the one that is being measured.
	best   Rate
	second span
	// jam is measured from the first of its stalls, and stalled is the time of the last.
	jam     span
	stalled time.Duration
}

// span is the work that a disk has done since some moment.
type span struct {
	since time.Duration
	cost  Cost
}

func (s span) rate(now time.Duration) Rate { return RateOf(s.cost, now-s.since) }

// RateOf is the rate of so much work in so much time.
func RateOf(c Cost, in time.Duration) Rate {
	return Rate(float64(c) / max(in, time.Millisecond).Seconds())
}

// Period is what a disk has done in a short time.
type Period struct {
	Done Cost
	// Stalled is set if a tenant's sync was held up by somebody else's work (see Blames).
	Stalled bool
	// Pressing is the most that one tenant or one class of job takes, apart from standing work.
	Pressing Rate
	// Paced is set if the heaviest user goes at the pace of its share (see Keeps).
	Paced bool
	// together is set for the gauge of reads and writes together.
	together bool
}

// Keeps reports whether a user goes at about the pace of its share. One that gets much less is held back by something else,
// such as the disk. One that takes much more is of a kind that is only counted.
func Keeps(rate, share Rate) bool {
	return share > 0 && math.Abs(float64(rate-share)) <= (1-eager)*float64(share)
}

// After returns the gauge at the end of a period.
func (g Gauge) After(now time.Duration, p Period) Gauge {
	g.second.cost += p.Done
	g.jam.cost += p.Done
	if g.untried && p.Pressing >= heavy {
		g.capacity, g.untried, g.stalled = 0, false, 0
	}
	if length := now - g.second.since; length >= time.Second {
		faded := Rate(float64(g.best) * math.Exp2(-length.Seconds()/halfLife.Seconds()))
		g.best, g.second = max(faded, g.second.rate(now)), span{since: now}
	}
	if !p.Stalled || g.capacity > 0 && now-g.met <= settling {
		return g
	}
	if now-g.stalled > jamGap {
		g.jam = span{since: now}
	}
	if g.stalled = now; now-g.jam.since < jamLength {
		return g
	}
	g.stalled = 0
	delivered := g.jam.rate(now)
	if delivered < leastCapacity {
		return g
	}
	if now-g.met > cureWithin {
		g.failedCures = 0
	} else if limit := g.Disk(now).Limit; p.Paced && limit > 0 && limit < g.delivered {
		g.failedCures++
	}
	g.delivered = delivered
	if g.failedCures >= mostCures && now >= g.distrustTo {
		// A real jam will not be heeded meanwhile, so the disk is kept well under its best.
		g.distrustTo, g.assumed = now+distrustFor, max(g.best/2, commonDisk)
		if p.together { // each way has its own gauge for that
			g.assumed = max(g.best, commonDisk)
		}
	}
	if now < g.distrustTo {
		g.capacity, g.met, g.untried, g.failedCures = g.assumed, now, false, 0
		return g
	}
	// A disk delivers less than it can if the stalls have another cause. So its best second is believed at first, and
	// pacing takes no more than half of that away.
	shown := g.best
	if g.capacity > 0 && now-g.met < againWithin {
		shown, delivered = g.best/2, min(delivered, g.Disk(now).Limit)
	}
	g.untried = p.Pressing < heavy
	g.capacity, g.met = max(delivered, shown, leastCapacity), now
	return g
}

// Disk returns what is known at a moment.
func (g Gauge) Disk(now time.Duration) Disk {
	calm := now - g.met
	if g.capacity == 0 || calm > forgotten {
		return Disk{Capacity: max(g.best, commonDisk)}
	}
	risen := float64(g.capacity) * (1 + math.Pow(calm.Seconds()/doubling.Seconds(), 4))
	return Disk{Capacity: min(Rate(risen), max(g.capacity, g.best, commonDisk)), Limit: Rate(used * risen)}
}

const (
	// A sync of up to smallSync bytes has stalled if it takes leastStall, and stallTimes as long as a quick one on that disk.
	smallSync, leastStall, stallTimes = 64 << 10, 25 * time.Millisecond, 4
	// A stall is blamed on a user that takes at least heavy, and blameTimes as much as the tenant whose sync it was.
	heavy, blameTimes = 12e6, 3
)

// Blames reports whether a stall of a tenant's is put down to the others, who are described by the most that one class
// of job or one tenant takes. A tenant that only slows itself down is left alone.
func Blames(victim, largest Rate) bool { return largest >= heavy && largest >= blameTimes*victim }

// SyncTimes follows the time of one user's quick syncs.
type SyncTimes struct{ quick time.Duration }

// Stalled takes the time of a sync, and reports whether it was held up.
func (s *SyncTimes) Stalled(bytes int64, took time.Duration) bool {
	if bytes > smallSync {
		return false
	}
	stalled := s.quick > 0 && took > max(leastStall, stallTimes*s.quick)
	if s.quick == 0 || took < s.quick {
		s.quick = took
	} else {
		s.quick += s.quick / 50 // so that it follows a disk that has become slower for good
	}
	return stalled
}
