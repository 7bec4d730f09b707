package message

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/headroom"
	"requorum/internal/core/strain"
)

// MemberState is a running member's view.
type MemberState struct {
	// Release is that of the member's program. It is set even before etcd runs.
	Release fleet.Version `json:"release,omitzero"`
	// Booted is false until etcd runs; the rest is then zero.
	Booted bool `json:"booted"`
	// At is when a member that its agent follows was in this state.
	At fleet.Uptime `json:"at,omitzero"`
	// Proved is set if the barrier committed. The rest was read after that.
	Proved     bool             `json:"proved,omitempty"`
	Leader     fleet.MemberID   `json:"leader,omitempty"`
	Term       fleet.Term       `json:"term,omitempty"`
	Commit     fleet.Index      `json:"commit,omitempty"`
	Applied    fleet.Index      `json:"applied,omitempty"`
	Revision   fleet.Revision   `json:"revision,omitempty"`
	Membership fleet.Membership `json:"membership,omitempty"`
	// LeaseBound is the bound on its tenant's TTLs that the member relies on.
	// WantedBound is set while a grant waits for a higher one.
	LeaseBound  time.Duration `json:"leaseBound,omitzero"`
	WantedBound time.Duration `json:"wantedBound,omitzero"`
	// LeaseWait comes with Proved. It is the most that is left of the wait after an override, in which no lease is granted or renewed.
	LeaseWait time.Duration `json:"leaseWait,omitzero"`
	// Kept comes with Proved too, and is what the last override kept.
	Kept fleet.KeptRevisions `json:"kept,omitzero"`
	// Leased is set while the member holds a lease, which it needs for its gate to open.
	Leased bool `json:"leased,omitempty"`
	// Tight is set while its database nears its quota, and Bloated while a defragmentation pays.
	Tight   bool `json:"tight,omitempty"`
	Bloated bool `json:"bloated,omitempty"`
	// CertificateEnds is set while a client of the tenant uses one that ends soon.
	CertificateEnds Stamp `json:"certificateEnds,omitzero"`
	// Defragmenting is set from when it sees its clients off for one until it takes them again.
	Defragmenting bool `json:"defragmenting,omitempty"`
	// NoSpace is set while etcd's NOSPACE alarm is raised.
	NoSpace bool `json:"noSpace,omitempty"`
	// OutOfDisk is set while this member keeps it raised, because its database has taken too much of a short disk.
	OutOfDisk bool `json:"outOfDisk,omitempty"`
	// Alarm is set while it is a voter that has heard no majority for AlarmAfter.
	Alarm bool `json:"alarm,omitempty"`
	// Quiet is how long it has heard no leader or, as one, no majority. It names a leader for a second more.
	Quiet time.Duration `json:"quiet,omitempty"`
	// Misses are the peers that it has asked for a sign of life, because a client waits, and whose answers are late.
	Misses []fleet.MemberID `json:"misses,omitempty"`
	// Calls counts the tenant's calls that it has yet to answer.
	Calls int `json:"calls,omitempty"`
	// Limits are those that it holds its clients to, and ClientCA has the tenant's authorities whose clients it admits.
	Limits   fleet.Limits   `json:"limits,omitzero"`
	ClientCA fleet.ClientCA `json:"clientCA,omitempty"`
	// Clients is how they have lately fared.
	Clients headroom.Level `json:"clients,omitzero"`
	// Frozen is set from a freeze until it is carried into another generation.
	Frozen bool `json:"frozen,omitempty"`
	// Mirrors is known before etcd runs.
	Mirrors []MirrorStatus `json:"mirrors,omitempty"`
	// ShutBy is set only before etcd runs. It is the last entry on its volume, if the CORRUPT alarm is up by then.
	ShutBy fleet.Index `json:"shutBy,omitempty"`
	// BootWork is set only before etcd runs. It is in bytes, and grows for as long as the boot makes progress.
	BootWork int64 `json:"bootWork,omitzero"`
	// Floor has no Starts; the agent adds them.
	Floor fleet.Floor `json:"floor,omitzero"`
	// Promise is the last that its volume has synced.
	Promise fleet.Promise `json:"promise,omitzero"`
	// Bytes is the size of its database plus any snapshot that it is receiving.
	Bytes int64 `json:"bytes,omitempty"`
	// Latency is the longest that it has lately had to wait: for a sync, for the CPU, or to apply an entry.
	Latency time.Duration `json:"latency,omitempty"`
	// Laps counts how often its process has logged another few megabytes. Its agent then archives them at once.
	Laps int64 `json:"laps,omitzero"`
	// Sync is how long a sync of its log has lately taken. It is zero if it has made none for two seconds.
	Sync time.Duration `json:"sync,omitzero"`
	// CPU is how much of one core it has lately used.
	CPU strain.Percent `json:"cpu,omitzero"`
	// Stutters is set if it has lately waited long for the CPU time after time.
	Stutters bool `json:"stutters,omitempty"`
	// Laggards are the voters that have for a second acknowledged none of this leader's entries.
	Laggards []fleet.MemberID `json:"laggards,omitempty"`
	// Lagging is set if there are any, or if the member has for as long applied nothing that it could.
	Lagging bool `json:"lagging,omitempty"`
	// Toiling is set while it is at work on one long entry. It is known during the boot too.
	Toiling bool `json:"toiling,omitempty"`
	// Uncompared is set from a start until its copy has been compared with another voter's. Its gate is shut meanwhile.
	Uncompared bool `json:"uncompared,omitempty"`
	// Rejoined is set if it has kept its clients from an earlier generation, and has yet to vote in this one.
	Rejoined bool `json:"rejoined,omitempty"`
	// LogBase is the last entry that it can no longer send to a follower. Only a leader gives it.
	LogBase fleet.Index `json:"logBase,omitempty"`
	// Corrupt is set while etcd's CORRUPT alarm is raised.
	Corrupt bool `json:"corrupt,omitempty"`
	// Barred is set if release 2d3517c barred this member, which it did with no alarm.
	Barred bool `json:"barred,omitempty"`
}

// Age is how long a state waited for an agent that was paused or starved.
func (s MemberState) Age(now fleet.Uptime) time.Duration {
	if s.At == 0 {
		return 0
	}
	return now.Sub(s.At)
}

// ProposeRequest is refused with NotLeader, Mismatch (the membership is not Proposal.From), Busy
// (an earlier change is not applied) or Behind (Proposal.CaughtUp, or the voters that a removal would leave, did not catch up in a second or two).
type ProposeRequest struct {
	Identity fleet.Identity `json:"identity"`
	Proposal fleet.Proposal `json:"proposal"`
}

// AdmitRequest gives a member its cluster's limits, and its tenant's own authorities.
type AdmitRequest struct {
	Identity fleet.Identity `json:"identity"`
	Limits   fleet.Limits   `json:"limits"`
	ClientCA fleet.ClientCA `json:"clientCA,omitempty"`
}

// HandOverRequest names the leader and its successor.
type HandOverRequest struct {
	Identity fleet.Identity `json:"identity"`
	To       fleet.MemberID `json:"to"`
	// Ignore is set in place of To if the member is a follower. It is the leader to take for dead.
	Ignore fleet.MemberID `json:"ignore,omitzero"`
}

// HashReply is comparable with another only if both revisions are equal.
type HashReply struct {
	Hash      uint32         `json:"hash"`
	Revision  fleet.Revision `json:"revision"`
	Compacted fleet.Revision `json:"compacted"`
	// Scrubbed is the lineup for which the member has read every row from its disk and found it sound, or zero.
	Scrubbed Lineup `json:"scrubbed,omitzero"`
}

// Comparable reports whether two hashes are of the same revisions.
func (h HashReply) Comparable(other HashReply) bool {
	return h.Revision == other.Revision && h.Compacted == other.Compacted
}

// Like reports whether two replies show the same keys.
func (h HashReply) Like(other HashReply) bool { return h.Comparable(other) && h.Hash == other.Hash }

// Serving reports whether the member with this ID is a voter with a leader and a lease, and has been compared.
func (s MemberState) Serving(self fleet.MemberID) bool {
	peer, found := s.Membership.Find(self)
	return found && !peer.Learner && s.Leader != 0 && s.Leased && !s.Uncompared
}

// SickAfter is the Latency from which a member is sick: its clients should leave it unless all are as
// sick, it does not count as caught up, and in time it is replaced. It is etcd's election time-out.
const SickAfter = time.Second

// HungAfter is the Latency from which it no longer counts toward a quorum that takes writes.
const HungAfter = 5 * time.Second
