// Package diskshare decides how much of a machine's disk each of its users may take.
//
// A cloud disk answers at once while it is under its cap, and above that makes everybody wait. A small sync then waits as
// long as the bulk write that caused the jam. The only cure is to keep the sum of all work under the cap. So a Gauge finds
// out what the disk can do (gauge.go), Divide shares a little less than that out, and a Pacer holds each user to its share.
//
// The package is told the time, as a duration since any fixed moment. Package budget runs it on a machine.
package diskshare

import (
	"cmp"
	"math"
	"slices"
)

// Cost is work for a disk, in bytes. A small request counts as Request bytes.
type Cost int64

// Request is the cost of one small request. A common cloud disk does 3,000 of those in a second, or moves 125 MB.
const Request Cost = commonDisk / 3000

// CostOf is the cost of moving so many bytes in so many requests.
func CostOf(bytes int64, requests int) Cost { return max(Cost(bytes), Cost(requests)*Request) }

// Rate is a cost per second. As a limit or a share, zero means that there is none.
type Rate int64

// Least returns the stricter of two limits.
func Least(a, b Rate) Rate {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// Class is a kind of user.
type Class int

const (
	// Tenant is a member's log and database, or a mirror.
	Tenant Class = iota
	// Urgent is a boot, a restore, or a copy for a cluster that one more failure would hurt.
	Urgent
	// Awaited is any other job that somebody waits for, such as a routine copy or a defragmentation.
	Awaited
	// Standing is work that always comes round again: scrubs, backups and compactions. All of it together counts as one user.
	Standing
	classes
)

var (
	// weights are the sizes of the shares, among users that want more than they can have.
	weights = [classes]float64{Tenant: 4, Urgent: 8, Awaited: 4, Standing: 1}
	// leastShares keep work going on a disk that is slow for some reason which no pacing can cure.
	leastShares = [classes]Rate{Tenant: 4e6, Urgent: 32e6, Awaited: 32e6, Standing: 8e6}
)

const (
	// standingPart is the most of a disk that standing work takes, even if nobody else wants it.
	standingPart = 0.38
	// A user that takes eager of its share is assumed to want more.
	eager = 0.75
)

// Use is what one user has lately taken.
type Use struct {
	Class Class
	Way   Way
	// Share is the one under which Rate was measured.
	Rate, Share Rate
}

// Shares has the most that one user of each class may take.
type Shares [classes]Rate

// Divide shares a disk out. Whoever uses less than its share keeps all of that, and the others divide the rest by their weights.
// So a tenant's ordinary writes have the first claim. Standing work gets only its least share while a job that somebody
// waits for is busy.
func Divide(disk Disk, uses []Use) (shares Shares) {
	var all, standing []demand
	var standingWants float64
	var awaited Rate
	for _, u := range uses {
		d := demand{u.Class, float64(u.Rate)}
		if u.Share > 0 && d.wants >= eager*float64(u.Share) {
			d.wants = math.Inf(1)
		}
		if u.Class == Standing {
			standing, standingWants = append(standing, d), standingWants+d.wants
		} else {
			all = append(all, d)
		}
		if u.Class == Urgent || u.Class == Awaited {
			awaited += u.Rate
		}
	}
	forStanding := Rate(standingPart * float64(disk.Capacity))
	if awaited >= heavy {
		// Two readers can fill a disk and stall nobody's sync. It then has no limit, and would serve them alike.
		forStanding = leastShares[Standing]
	}
	if disk.Limit > 0 {
		all = append(all, demand{Standing, min(standingWants, float64(forStanding))})
		for class := range classes {
			shares[class] = max(shareOf(class, disk.Limit, all), leastShares[class])
		}
		forStanding = max(min(forStanding, shares[Standing]), leastShares[Standing])
	}
	shares[Standing] = shareOf(Standing, forStanding, standing)
	return shares
}

type demand struct {
	class Class
	wants float64
}

func (d demand) perWeight() float64 { return d.wants / weights[d.class] }

func byAppetite(a, b demand) int { return cmp.Compare(a.perWeight(), b.perWeight()) }

// shareOf is what the largest user of a class would get if it wanted all that it can have, or a new one if the class has none.
func shareOf(class Class, limit Rate, demands []demand) Rate {
	others := slices.SortedFunc(slices.Values(demands), byAppetite)
	for i, d := range slices.Backward(others) {
		if d.class == class {
			others = slices.Delete(others, i, i+1)
			break
		}
	}
	left, weight := float64(limit), weights[class]
	for _, d := range others {
		weight += weights[d.class]
	}
	for _, d := range others {
		if d.perWeight() > left/weight {
			break
		}
		left, weight = left-d.wants, weight-weights[d.class]
	}
	return Rate(left / weight * weights[class])
}
