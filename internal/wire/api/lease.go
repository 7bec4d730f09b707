package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What a member answers for its own agent, on its control port, from before etcd boots.
var (
	// PushLease hands on the machine's lease, if its list does not fence this member. It returns when the gate
	// has it. An earlier deadline than the one held changes nothing, except that it marks the
	// generation as opened.
	PushLease = rpc.New[Lease, rpc.None]("member/lease", pki.Agent)
	// FollowMember is a stream, read with Open and a json.Decoder. It sends the state at once, again
	// as soon as the member boots, gets a leader or a lease, or is promoted, and every FollowEvery.
	FollowMember = rpc.New[fleet.Identity, Followed]("member/follow", pki.Agent)
)

// FollowEvery is how often a member that is not paused or stuck sends its state to its agent.
const FollowEvery = 500 * time.Millisecond

// Uptime is a reading of CLOCK_BOOTTIME. All processes of a machine share that clock. It keeps
// running while a process is paused or the machine is suspended, but a paused VM's may stand still.
type Uptime = fleet.Uptime

// Now reads the machine's clock.
func Now() Uptime { return Uptime(kernel.Uptime()) }

// Lease lets a member serve.
type Lease struct {
	Identity fleet.Identity `json:"identity"`
	// Until is at most Duration after the agent asked for it.
	Until    Uptime        `json:"until"`
	Duration time.Duration `json:"duration"`
}
