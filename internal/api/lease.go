package api

import (
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

// What a member answers for its own agent, on its control port, from before etcd boots.
var (
	// PushLease hands on a lease that the operator granted for this member. It returns when the gate
	// has it. An earlier deadline than the one held changes nothing, except that it marks the
	// generation as opened.
	PushLease = rpc.New[Lease, rpc.None]("member/lease", pki.Agent)
	// FollowMember is a stream, read with Open and a json.Decoder. It sends the state at once, again
	// as soon as the member boots, gets a leader or a lease, or is promoted, and every FollowEvery.
	FollowMember = rpc.New[fleet.Identity, MemberState]("member/follow", pki.Agent)
)

// FollowEvery is how often a member that is not paused or stuck sends its state to its agent.
const FollowEvery = 500 * time.Millisecond

// ProofLife is how long after a member proposed its last committed entry it may still reply to a
// client. A member that is cut off from its disk commits nothing, so it is mute after that (rule 11).
const ProofLife = 4 * time.Second

// Uptime is a reading of CLOCK_BOOTTIME. All processes of a machine share that clock. It never
// steps, and it keeps running while a process is paused or the machine is suspended.
type Uptime time.Duration

// Now reads the machine's clock.
func Now() Uptime {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &t); err != nil {
		panic(err) // no lease can be judged without it
	}
	return Uptime(t.Nano())
}

// Add returns the reading d later.
func (u Uptime) Add(d time.Duration) Uptime { return u + Uptime(d) }

// Sub returns the time from v to u.
func (u Uptime) Sub(v Uptime) time.Duration { return time.Duration(u - v) }

// Lease lets a member serve.
type Lease struct {
	Identity fleet.Identity `json:"identity"`
	// Until is when the agent asked the operator, plus Duration.
	Until    Uptime        `json:"until"`
	Duration time.Duration `json:"duration"`
	// Ruling comes with every lease, so that none opens a gate that should be barred.
	Ruling fleet.Ruling `json:"ruling,omitempty"`
}

// Serving reports whether the member with this ID is a voter with a leader and a lease.
func (s MemberState) Serving(self fleet.MemberID) bool {
	peer, found := s.Membership.Find(self)
	return found && !peer.Learner && s.Leader != 0 && s.Leased
}
