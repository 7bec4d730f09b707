// Package wire is the calls between the simulation's own parts. No operator may make them.
package wire

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/world"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What a disk host answers for the scheduler. Each is idempotent. A volume that has no directory is
// refused with fleet.Empty, and a machine that can't take part with fleet.OutOfReach.
var (
	// Detach leaves the volume on the host's shelf.
	Detach = rpc.New[Move, rpc.None]("host/detach", pki.Platform)
	// Fetch copies a volume from the shelf of the host From to this one's, and returns the bytes moved.
	Fetch = rpc.New[Move, int64]("host/fetch", pki.Platform)
	// Export streams a shelved volume.
	Export = rpc.New[Move, rpc.None]("host/export", pki.Platform)
	// Attach takes the volume from the shelf.
	Attach = rpc.New[Move, rpc.None]("host/attach", pki.Platform)
	// Place gives the volume's member an address, and lets it run.
	Place = rpc.New[Move, fleet.Address]("host/place", pki.Platform)
	// Drop deletes a shelved volume.
	Drop = rpc.New[Move, rpc.None]("host/drop", pki.Platform)
)

// Move is a step in the life of a volume.
type Move struct {
	// Sequence rises with each request, so that a host can refuse one that has been overtaken.
	Sequence uint64          `json:"sequence"`
	Volume   fleet.VolumeID  `json:"volume"`
	Machine  fleet.MachineID `json:"machine,omitempty"`
	// From is the host that has the volume, and Former the machine that had it last.
	From   string          `json:"from,omitempty"`
	Former fleet.MachineID `json:"former,omitempty"`
	// Stable is for Place to pass on.
	Stable string `json:"stable,omitempty"`
	// Owner is as in scheduling.Call.
	Owner fleet.ClusterUID `json:"owner,omitempty"`
	// New has Attach make an empty directory. Discard has Detach keep nothing.
	New     bool         `json:"new,omitempty"`
	Discard bool         `json:"discard,omitempty"`
	Limits  world.Limits `json:"limits"`
}

// What else a host answers.
var (
	// Poll tells the host the limits in force, and returns its state.
	Poll = rpc.New[*world.Limits, HostState]("host/poll", pki.Platform)
	Ps   = rpc.New[rpc.None, []proc.Process]("host/ps", pki.Platform)
	// Inflict returns when it began to stop processes, if it stopped any.
	Inflict = rpc.New[Fault, time.Time]("host/fault", pki.Platform)
	// Stop ends all of a host's processes, and then the host's own.
	Stop = rpc.New[rpc.None, rpc.None]("host/stop", pki.Platform)
)

// HostState is the truth about a host's machines.
type HostState struct {
	// Dir is the host's directory. A copy of it has the same address and credentials.
	Dir string `json:"dir,omitempty"`
	// Conditions has the machines and operators that a fault has hit.
	Conditions map[string]Condition `json:"conditions,omitempty"`
	// Exits counts, by the name of its log, each process's exits that no fault caused.
	Exits map[string]int `json:"exits,omitempty"`
	// BytesCopied is the size of the snapshots that its members have received from their peers since
	// Started, in nanoseconds of its own clock.
	BytesCopied int64 `json:"bytesCopied,omitempty"`
	Started     int64 `json:"started"`
	// Unlimited is as in Counters.
	Unlimited int64 `json:"unlimited,omitempty"`
}

// Condition is what has been done to a machine. The zero value is a healthy one.
type Condition struct {
	Dead        bool             `json:"dead,omitempty"`
	Paused      bool             `json:"paused,omitempty"`
	Unreachable bool             `json:"unreachable,omitempty"`
	Lost        []fleet.VolumeID `json:"lost,omitempty"`
}

// Silent reports whether the machine does nothing.
func (c Condition) Silent() bool { return c.Dead || c.Paused }

// Action is a kind of fault, or the end of one.
type Action string

// The actions.
const (
	Kill        Action = "kill"
	Revive      Action = "revive"
	Pause       Action = "pause"
	Resume      Action = "resume"
	DelayStatus Action = "delay-status"
	LosePackets Action = "lose-packets"
)

// Fate is what becomes of the volumes of a machine that is killed or paused.
type Fate string

// The fates.
const (
	Keep        Fate = "keep"
	Lose        Fate = "lose"
	Unreachable Fate = "unreachable"
)

// Fault is an action on a zone, rack, machine or operator, or on "all".
type Fault struct {
	Action  Action        `json:"action"`
	Target  string        `json:"target"`
	Volumes Fate          `json:"volumes,omitempty"`
	By      time.Duration `json:"by,omitempty"`
	For     time.Duration `json:"for,omitempty"`
	Percent int           `json:"percent,omitempty"`
	// At, if set, is when it is to strike, by the host's own clock.
	At time.Time `json:"at,omitzero"`
}

// What the scheduler answers besides the orchestrator's interface.
var (
	// Enforce switches the world's limits on, for good.
	Enforce = rpc.New[rpc.None, rpc.None]("sim/enforce", pki.Platform)
	// Refresh returns once the scheduler has polled these hosts.
	Refresh = rpc.New[[]string, rpc.None]("sim/refresh", pki.Platform)
	Slow    = rpc.New[Slowdown, rpc.None]("sim/slow", pki.Platform)
	Count   = rpc.New[rpc.None, SchedulerState]("sim/count", pki.Platform)
)

// Slowdown divides the scheduler's rates and multiplies its latencies.
type Slowdown struct {
	Factor float64       `json:"factor"`
	For    time.Duration `json:"for"`
}

// SchedulerState says whether the limits are on, and what has been counted.
type SchedulerState struct {
	Enforced bool     `json:"enforced"`
	Counters Counters `json:"counters"`
}

// Counters are totals since each part started. Calls include the refused ones.
type Counters struct {
	Calls    map[scheduling.Verb]int64 `json:"calls"`
	Refusals map[scheduling.Verb]int64 `json:"refusals"`
	// FirstCalls has when the first call for each cluster came, since the limits came on.
	FirstCalls map[fleet.ClusterName]time.Time `json:"firstCalls,omitempty"`
	// BytesMoved and MoveTime are for copying volumes between hosts, which real volumes don't need.
	// MoveDelay is the part of MoveTime by which attaches outlasted their latency.
	BytesMoved int64         `json:"bytesMoved"`
	MoveTime   time.Duration `json:"moveTime"`
	MoveDelay  time.Duration `json:"moveDelay"`
	// Overrun is the time by which all calls together outlasted their latency, and WorstOverrun the
	// most for one. They are the simulation's own cost, MoveDelay included.
	Overrun      time.Duration `json:"overrun"`
	WorstOverrun time.Duration `json:"worstOverrun"`
	// BytesCopied is the size of the snapshots that members have received from their peers.
	BytesCopied     int64 `json:"bytesCopied"`
	BackupBytesRead int64 `json:"backupBytesRead"`
	// Unlimited counts the large volumes that could not be held to their own speed.
	Unlimited int64 `json:"unlimited,omitempty"`
}
