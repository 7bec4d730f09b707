package reconcile

import (
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

// Effect is something for the driver to do or to know. It is one of the types in this file.
type Effect any

// None is the answer of a call that has only an outcome.
type None = struct{}

// Calls to the ledger, the other operators and the backup store. The driver knows how long each may take.
type (
	// ReadRecord is a linearizable read.
	ReadRecord struct{ Call[*Record] }
	// ReadFloors reads the last checkpoint.
	ReadFloors struct {
		Call[fleet.Floors]
		UID fleet.ClusterUID
	}
	// AskOperators brings the floors that the other operators have heard into the view.
	AskOperators struct {
		Call[None]
		UID fleet.ClusterUID
	}
	// WasDeleted asks whether a person has deleted a member's cluster.
	WasDeleted struct {
		Call[bool]
		Identity fleet.Identity
	}
	// FindDeleted asks which deleted cluster a log is of. The answer is empty if there is none.
	FindDeleted struct {
		Call[fleet.ClusterUID]
		Log fleet.LogOwner
	}
	// Write is a compare-and-swap. It is answered with the record as it was stored.
	Write struct {
		Call[*Record]
		Next        *Record
		Certificate *fleet.Certificate
		// Found is as in plan.Decision.
		Found *fleet.Certificate
	}
	// Forget deletes the record, if it is still that version.
	Forget struct {
		Call[None]
		Record *Record
	}
	// TellStore comes before a Write, which waits for it. Choice is for the end of a dispute, Override for the
	// opening of an override's generation, and First for that of a new cluster. Again is set if the last one failed.
	TellStore struct {
		Call[None]
		Was, Next                      *Record
		Choice, Override, First, Again bool
	}
	// FindBackup asks what an override could fall back on.
	FindBackup struct {
		Call[*fleet.Backup]
		Cluster *fleet.Cluster
	}
	// FindArchive asks what a cluster with no database could be rebuilt on. If it has to wait, Turn yields.
	FindArchive struct {
		Call[*fleet.Archive]
		Cluster *fleet.Cluster
		Turn    CallID
	}
)

// Calls to agents, members and the scheduler.
type (
	// AskAgent asks about a volume, and about its member if Identity names one.
	AskAgent struct {
		Call[AgentWord]
		Machine  fleet.MachineID
		Identity fleet.Identity
	}
	// AskMember asks for a member's state. Unless Prove is zero, it first tries for so long to commit an entry.
	AskMember struct {
		Call[*message.MemberState]
		Address  fleet.Address
		Identity fleet.Identity
		Prove    time.Duration
	}
	// AskPromise asks what a member noted on a machine that its volume has left.
	AskPromise struct {
		Call[fleet.Promise]
		Machine  fleet.MachineID
		Identity fleet.Identity
	}
	// ClearForDeletion has an agent check whose data a deletion would destroy.
	ClearForDeletion struct {
		Call[None]
		Machine fleet.MachineID
		Volume  message.VolumeRef
	}
	// RelayTail copies the entries that a source lacks from the logs that have them to its machine. The driver
	// gives Progress while bytes move.
	RelayTail struct {
		Call[None]
		Machine fleet.MachineID
		To      fleet.Identity
		Tail    []fleet.Stretch
	}
	// Command makes the one call that a step names, to its agent or member. Record is the one that the step
	// followed from or, for a Renew, the last that was acted on.
	Command struct {
		Call[Reply]
		Step   plan.Step
		Record *Record
	}
	// Schedule calls the scheduler, and brings its reply into the view. Turn is released when the call leaves the
	// scheduler's own queue.
	Schedule struct {
		Call[None]
		Request scheduling.Call
		Turn    CallID
		Record  *Record
	}
)

// AgentWord is an agent's answer. Member is nil unless the member answered it at once.
type AgentWord struct {
	Volume *message.VolumeState
	Member *message.MemberState
}

// Reply is what a Command found, if its kind finds anything.
type Reply struct {
	Testimony  *fleet.Testimony
	Mirror     *fleet.MirrorTestimony
	Member     *message.MemberState
	Comparison *plan.Comparison
	Likeness   *plan.Likeness
	Heir       *message.HeirReply
}

// Turns at what the operator's clusters share. A turn is known by the ID of the call that asked for it. It is held
// from the answer until Release, which also takes it out of its queue if it has yet to come.
type (
	// AwaitTurn is answered when the request may go.
	AwaitTurn struct {
		Call[None]
		Resource Resource
		Request  admission.Request
	}
	// Release may come twice.
	Release struct{ Turn CallID }
	// Yield says that a look now only waits for machines that seem to be dead. That costs sockets, and no CPU.
	Yield struct{ Turn CallID }
	// HoldWhileCopying stands in for Release. The driver keeps the turn until the new learner has received the data.
	HoldWhileCopying struct {
		Turn     CallID
		Address  fleet.Address
		Identity fleet.Identity
	}
	// BackOff gives no turn at a resource for a while.
	BackOff struct {
		Resource Resource
		Pause    time.Duration
	}
)

// What changes the view.
type (
	// AwaitSilence is answered when a machine falls silent.
	AwaitSilence struct {
		Call[None]
		Machine fleet.MachineID
	}
	// Unanswered says that a request to a machine's agent did not get through.
	Unanswered struct{ Machine fleet.MachineID }
	// RaiseFloors passes on those that a look has found.
	RaiseFloors struct {
		UID    fleet.ClusterUID
		Floors fleet.Floors
	}
	// Hurry says that the cluster has taken a step toward a hot recovery, or out of a stall.
	Hurry struct{}
	// Recount moves the cluster from one count of the load to another.
	Recount struct{ From, To Standing }
)

// Cancel says that a call's answer is no longer wanted. The call may still take effect.
type Cancel struct{ Call CallID }

// What has happened, for logs, checks and housekeeping.
type (
	// Decided has a decision, before any of it is done. Looked is false if its observation was an earlier one,
	// with the replies since.
	Decided struct {
		Seen     *plan.Observation
		Version  Version
		Decision *plan.Decision
		Looked   bool
	}
	// Recorded says that the ledger has taken the decision that was made at that time.
	Recorded struct {
		Before, After *Record
		At            time.Time
	}
	// Passed ends a pass. Acted is set if its steps were asked for.
	Passed struct {
		Acted bool
		Err   error
	}
	// StepEnded is given for a step that was begun, unless it was given up.
	StepEnded struct {
		Step         *plan.Step
		Record       *Record
		Waited, Took time.Duration
		Err          error
	}
	// Observed is the end of an Inspect.
	Observed struct {
		Seen *plan.Observation
		Err  error
	}
	// Finished is the last effect. Every call has been cancelled, and every turn released.
	Finished struct{}
)
