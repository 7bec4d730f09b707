package detect

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

const (
	// firstRestarts is how many members an operator restarts on a new release before one has come back.
	firstRestarts = 1
	// A restart has failed once its member is being replaced, or has not served for failedAfter.
	failedAfter = 2 * time.Minute
	// That time is not counted while a boot goes on past LongBoot, as one does that must read a whole database. The planner
	// judges such a boot by its progress, and replaces the member if it makes none.
	LongBoot = 30 * time.Second
	// retryAfter is how long a failure stops the others after its cluster is whole again. Its cause may have been its own.
	retryAfter = 10 * time.Minute
	// A member that has come back is followed for retryAfter more, since a release may crash only at its first periodic job.
	// It has failed after all if it starts relapses more times. Once may be a reboot, or a new quota.
	relapses = 2
)

// Rollout follows the restarts of members on a new release, by their reports alone. It begins with one, allows another
// at once for each that comes back, and stops at a failure. The zero value has seen none.
type Rollout struct {
	restarts map[fleet.ClusterName][]restart
	// returned counts those that have come back, since there were last none to wait for.
	returned int
}

// A restart is that of a voter that was seen running an earlier program.
type restart struct {
	volume fleet.VolumeID
	// from and to are when it was first and last seen missing. from moves on for as long as it boots.
	from, to time.Time
	failed   bool
	// back is set once it has served. first is its start counter then, and latest the highest since.
	back          bool
	first, latest fleet.Starts
}

// Review returns the rollout as of now. A cluster that is paused or being deleted holds up no other.
func (r Rollout) Review(now time.Time, clusters []*fleet.Cluster, sight Sight) Rollout {
	next := Rollout{restarts: map[fleet.ClusterName][]restart{}}
	for _, open := range r.restarts {
		if slices.ContainsFunc(open, func(one restart) bool { return !one.back }) {
			next.returned = r.returned
		}
	}
	for _, c := range clusters {
		if c.Deleting || c.Pause.Active(now) {
			continue
		}
		var open []restart
		for _, m := range c.Members {
			if seen := sight(m.Machine, m.Volume); m.Role == fleet.Voter && seen.Running && seen.Tuning.Outdated {
				open = append(open, restart{volume: m.Volume})
			}
		}
		for _, one := range r.restarts[c.Spec.Name] {
			if slices.ContainsFunc(open, func(waiting restart) bool { return waiting.volume == one.volume }) {
				continue
			}
			if followed, pending := one.follow(now, c, sight); pending {
				open = append(open, followed)
				next.returned += count(followed.back && !one.back)
			}
		}
		if len(open) > 0 {
			next.restarts[c.Spec.Name] = open
		}
	}
	return next
}

// follow blames the release for nothing that a silent machine explains.
func (r restart) follow(now time.Time, c *fleet.Cluster, sight Sight) (_ restart, pending bool) {
	if r.back {
		return r.followReturned(now, c, sight)
	}
	m := c.Member(r.volume)
	votes := m != nil && m.Role == fleet.Voter
	if votes && sight(m.Machine, m.Volume).Serving {
		starts := sight(m.Machine, m.Volume).Floor.Starts
		return restart{volume: r.volume, to: now, back: true, first: starts, latest: starts}, true
	}
	if accountedFor(c, sight) {
		return r, r.failed && now.Sub(r.to) < retryAfter
	}
	// One that is replaced by choice is missed only for a moment.
	givenUp := !r.from.IsZero() && (!votes || m.Evict != nil)
	if r.from.IsZero() || votes && sight(m.Machine, m.Volume).LongBoot {
		r.from = now
	}
	r.to, r.failed = now, r.failed || givenUp || now.Sub(r.from) >= failedAfter
	return r, true
}

// followReturned watches for crashes. A failure stands for as long as its cluster is short of a voter, like any other.
func (r restart) followReturned(now time.Time, c *fleet.Cluster, sight Sight) (_ restart, pending bool) {
	if m := c.Member(r.volume); m != nil {
		if starts := sight(m.Machine, m.Volume).Floor.Starts; starts > r.latest {
			r.first, r.latest, r.to = cmp.Or(r.first, starts), starts, now
		}
	}
	r.failed = r.latest >= r.first+relapses
	if r.failed && !accountedFor(c, sight) {
		r.to = now
	}
	return r, now.Sub(r.to) < retryAfter
}

// accountedFor reports whether every voter that the cluster should have serves, or is on a silent machine.
func accountedFor(c *fleet.Cluster, sight Sight) bool {
	s := SurveyOf(*c, sight)
	return s.Serving+s.Silent >= c.Spec.Members
}

// Allows is how many more clusters may restart a member now.
func (r Rollout) Allows() int {
	allowed := firstRestarts + r.returned
	for _, open := range r.restarts {
		for _, one := range open {
			if one.failed {
				return 0
			}
			allowed -= count(!one.from.IsZero())
		}
	}
	return max(allowed, 0)
}

// Failed lists the clusters whose restarts have stopped the rollout.
func (r Rollout) Failed() (names []fleet.ClusterName) {
	for name, open := range r.restarts {
		if slices.ContainsFunc(open, func(one restart) bool { return one.failed }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
