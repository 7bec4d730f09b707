package plan

import (
	"fmt"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// Verdict is a decision in one word.
type Verdict string

// The verdicts.
const (
	None    Verdict = "none"
	Repair  Verdict = "repair"
	Recover Verdict = "recover"
	Blocked Verdict = "blocked"
)

// Decision is what to do about an observation.
type Decision struct {
	// Record, if set, replaces the observed record by compare-and-swap, together with Certificate.
	// Forget deletes it instead. The steps may be taken only if that succeeds.
	Record      *fleet.Cluster
	Certificate *fleet.Certificate
	Forget      bool
	// Found is an heir's certificate that never reached the ledger. It is stored with the record too.
	Found *fleet.Certificate
	// Steps are all that is wanted now. They may run at once, in any order, late or twice.
	Steps []Step
	// Memory goes into the next call.
	Memory Memory
	// WantsArchive asks for the observation to be decided on again with Archive set, if it was not.
	WantsArchive bool
	// Due, unless zero, is when the first grace that is running ends.
	Due time.Time
	// Refusal says why the observation's Finding does not apply, if it does not.
	Refusal *fleet.Refusal

	// The rest is for people.
	Verdict    Verdict
	Conclusion string
	Block      *fleet.Block
	Problems   map[fleet.VolumeID]*fleet.Refusal
}

// Step is one call. Exactly one of the fields after HeadStart is set.
type Step struct {
	Volume fleet.VolumeID
	// Machine is the agent to call, or the one that the scheduler call names.
	Machine fleet.MachineID
	// Member is where a call to the volume's member goes: where the look asked it.
	Member fleet.Address
	Class  admission.Class
	// Version is the one that a scheduler call expects of the volume.
	Version uint64
	// Unawaited is set if few of the cluster's calls wait for it, or none.
	Unawaited bool
	// Then are wanted as soon as this one has succeeded.
	Then []Step
	// HeadStart is for admission, as the class is.
	HeadStart time.Duration

	Schedule scheduling.Verb
	// Apart is the call's, and goes with a Create or an Attach.
	Apart []fleet.VolumeID
	// Owner goes with a Delete. The agent on Machine must first find that the volume has no other cluster's data.
	Owner fleet.ClusterUID
	// Unused lets a volume be detached from a machine that answers, since no member will run on it.
	Unused  bool
	Testify *message.TestifyRequest
	Rewrite *message.RewriteRequest
	Run     *message.Permit
	Restart *message.Permit
	Renew   bool
	// Stop and Feed go to the agent, and Fill to the member on Volume.
	Stop *message.Permit
	Feed *fleet.Identity
	Fill *message.FillRequest
	// Carry, and a Rewrite whose origin has a tail, are made after that is relayed to Machine.
	Carry       *message.CarryRequest
	NoteMirrors *message.MirrorsRequest
	// TestifyMirror and DeleteMirror go to the keeper on Machine, and have no Volume.
	TestifyMirror *message.TestifyMirrorRequest
	DeleteMirror  fleet.MirrorID
	// Standby goes to a keeper too, and Word to the agent of the heir on Volume.
	Standby *message.StandbyRequest
	Word    *message.Word
	// EndingOf has the operator add that generation's Ending to the mirror's testimony.
	EndingOf   fleet.Generation
	Compare    *CompareRequest
	CompareOld *CompareOldRequest
	// RaiseAlarm and ClearAlarm are about etcd's CORRUPT alarm, and go to the member on Volume.
	RaiseAlarm, ClearAlarm *fleet.Identity
	// Defragment and Admit go there too.
	Defragment *fleet.Identity
	Admit      *message.AdmitRequest
	// StoreLastWrites names a deleted cluster's sealed volume. The operator notes on the record that it is done.
	StoreLastWrites *fleet.Identity
	// Propose and HandOver go to the member on Volume, which leads.
	Propose  *message.ProposeRequest
	HandOver *message.HandOverRequest
}

// Call is the scheduler call of a step with Schedule set.
func (s Step) Call() scheduling.Call {
	return scheduling.Call{Verb: s.Schedule, Volume: s.Volume, Machine: s.Machine, Version: s.Version, Apart: s.Apart}
}

// Mirror is the one that a call to a keeper names, or "".
func (s Step) Mirror() fleet.MirrorID {
	if s.TestifyMirror != nil {
		return s.TestifyMirror.ID
	}
	if s.Standby != nil {
		return s.Standby.ID
	}
	return s.DeleteMirror
}

// Kind names the step in one word.
func (s Step) Kind() string {
	switch {
	case s.Schedule != "":
		return string(s.Schedule)
	case s.Testify != nil && s.Testify.Seal != 0:
		return "seal"
	case s.Testify != nil:
		return "read"
	case s.Rewrite != nil:
		return "rewrite"
	case s.Run != nil:
		return "run"
	case s.Restart != nil:
		return "restart"
	case s.Stop != nil:
		return "stop"
	case s.Feed != nil:
		return "feed"
	case s.Fill != nil:
		return "fill"
	case s.RaiseAlarm != nil:
		return "raise-alarm"
	case s.ClearAlarm != nil:
		return "clear-alarm"
	case s.Defragment != nil:
		return "defragment"
	case s.Admit != nil:
		return "tell whom to admit"
	case s.StoreLastWrites != nil:
		return "store the last writes of"
	case s.Compare != nil:
		return "compare"
	case s.CompareOld != nil:
		return "compare the retired"
	case s.Carry != nil:
		return "carry"
	case s.NoteMirrors != nil:
		return "note the mirrors of"
	case s.TestifyMirror != nil && s.TestifyMirror.Seal:
		return "seal mirror"
	case s.TestifyMirror != nil:
		return "read mirror"
	case s.DeleteMirror != "":
		return "delete mirror"
	case s.Standby != nil:
		return "make standby"
	case s.Word != nil:
		return "send the word to"
	case s.Renew:
		return "renew"
	case s.Propose != nil:
		return "propose"
	}
	return "hand-over"
}

func (s Step) String() string {
	s.Volume = s.Volume.Short()
	switch {
	case s.Propose != nil:
		return fmt.Sprintf("propose %s %v through %s", s.Propose.Proposal.Kind, s.Propose.Proposal.Member, s.Volume)
	case s.Rewrite != nil:
		return fmt.Sprintf("rewrite %s as %s on %s", s.Volume, s.Rewrite.Kind, s.Machine)
	case s.Mirror() != "":
		return fmt.Sprintf("%s %s on %s", s.Kind(), s.Mirror(), s.Machine)
	case s.Machine == "":
		return fmt.Sprintf("%s %s", s.Kind(), s.Volume)
	}
	return fmt.Sprintf("%s %s on %s", s.Kind(), s.Volume, s.Machine)
}
