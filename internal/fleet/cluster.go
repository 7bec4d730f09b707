package fleet

import (
	"slices"
	"time"
)

// Spec is what a tenant asked for.
type Spec struct {
	Name     ClusterName `json:"name"`
	Members  int         `json:"members"`
	Priority int         `json:"priority,omitempty"`
	// Layout has a zone, rack or machine for each first member.
	Layout []string `json:"layout,omitempty"`
	Tuning Tuning   `json:"tuning,omitzero"`
	// Seed is a backup to build the first generation from, in place of an empty source.
	Seed *Backup `json:"seed,omitempty"`
}

// Tuning is the part of a spec that etcd takes when a member starts. Zero values are the defaults.
type Tuning struct {
	QuotaBytes int64 `json:"quotaBytes,omitempty"`
	// Compaction is how long history is kept. Zero leaves compaction to the tenant.
	Compaction time.Duration `json:"compaction,omitempty"`
}

// Phase is where a generation is in its life.
type Phase string

// A cluster begins in generation 0, Closing: its first generation is a recovery from nothing.
const (
	Opening Phase = "Opening" // decided, with its gates shut
	Open    Phase = "Open"
	Closing Phase = "Closing" // gets no permit, lease or membership change
)

// Cluster is a cluster's record in the ledger. Every write to it is a compare-and-swap.
type Cluster struct {
	UID        ClusterUID `json:"uid"`
	Spec       Spec       `json:"spec"`
	Generation Generation `json:"generation"`
	Phase      Phase      `json:"phase"`
	// Opened is the last generation that clients could see. Only its volumes are evidence.
	Opened Generation `json:"opened"`
	// Openings says when the last few generations opened, for people. No step depends on it.
	Openings []OpenedAt `json:"openings,omitempty"`
	// Origin is what the newest certificate decided.
	Origin  Origin    `json:"origin,omitzero"`
	Members []Member  `json:"members"`
	Retired []Retired `json:"retired,omitempty"`
	// Seats are the machines picked for the first members, until those are on record.
	Seats []MachineID `json:"seats,omitempty"`
	// MinRevision is the last that an override moved the revision to.
	MinRevision Revision `json:"minRevision,omitempty"`
	// Serial is the last number used for a volume or member ID.
	Serial uint32 `json:"serial"`
	// Proposal is the one membership change that may be in flight.
	Proposal *Proposal `json:"proposal,omitempty"`
	// Override is a data-loss override that has not been carried out yet.
	Override *Override `json:"override,omitempty"`
	// Blocked is why the cluster waits, for people. No step depends on it.
	Blocked *Block `json:"blocked,omitempty"`
	// DownSince is when the quorum was first missed, if the cluster has since been blocked or closed.
	// It too is only for people.
	DownSince time.Time `json:"downSince,omitzero"`
	// Verified are the members whose hashes were last found equal.
	Verified []MemberID `json:"verified,omitempty"`
	// Dispute is set while the copies differ and no majority agrees. No member answers clients, and
	// it needs a person.
	Dispute string `json:"dispute,omitempty"`
	// Rulings grows with each change in who may answer, so that members can put those in order.
	Rulings uint64 `json:"rulings,omitempty"`
	// Unproved is set by a rebuild of the ledger while the cluster's volumes don't prove its state.
	// The rest of the record may then be old, and no step is taken on it.
	Unproved *Block `json:"unproved,omitempty"`
	// Pause stops all work on the cluster.
	Pause    *Pause `json:"pause,omitempty"`
	Deleting bool   `json:"deleting,omitempty"`
}

// NewCluster returns the record of a cluster that has yet to be created.
func NewCluster(uid ClusterUID, spec Spec) Cluster {
	return Cluster{UID: uid, Spec: spec, Phase: Closing}
}

// Role is a member's part in the current generation, as last confirmed by a leader.
type Role string

// The roles, in the order that a member takes them.
const (
	Joining Role = "joining" // not in the membership yet
	Learner Role = "learner"
	Voter   Role = "voter"
)

// Member is a volume and the etcd member that runs, or will run, on it.
type Member struct {
	Volume VolumeID `json:"volume"`
	ID     MemberID `json:"id"`
	Role   Role     `json:"role"`
	// Former is its ID in the generation that last opened, while a later one has not.
	Former MemberID `json:"former,omitempty"`
	// Fresh is set until a volume that was created for this member has run. Only then may it be
	// initialised from nothing.
	Fresh bool `json:"fresh,omitempty"`
	// Want is the zone, rack or machine where a fresh volume should go.
	Want string `json:"want,omitempty"`
	// Seat is the machine that was picked for a first member, until it has run.
	Seat MachineID `json:"seat,omitempty"`
	// Machine, Address and Starts are as of when it last entered the membership or moved.
	Machine MachineID `json:"machine,omitempty"`
	Address Address   `json:"address,omitzero"`
	Starts  Starts    `json:"starts,omitempty"`
	// Copied is set from when it is given the leader's database until that is found equal to all the
	// others. Meanwhile, that it agrees with the leader shows nothing.
	Copied bool `json:"copied,omitempty"`
	// Overwrites is its volume's count at the last comparison. A change means that it was copied since.
	Overwrites Overwrites `json:"overwrites,omitempty"`
	// Side is, during a dispute, the same number for all whose keys are the same. Zero is unknown.
	Side int `json:"side,omitempty"`
	// Doubted is set while its keys may have come from a wrong copy. It is barred until a comparison.
	Doubted bool `json:"doubted,omitempty"`
	// CutOff is the last time that a leader was moved for its sake.
	CutOff CutOff `json:"cutOff,omitzero"`
	// Evict asks for the member to be replaced.
	Evict *Eviction `json:"evict,omitempty"`
}

// CutOff says that a follower and a leader could not exchange entries.
type CutOff struct {
	From MemberID  `json:"from"`
	Term Term      `json:"term,omitempty"`
	At   time.Time `json:"at"`
}

// Eviction asks the planner to replace a member: add a learner, catch it up, remove, promote.
type Eviction struct {
	Why string `json:"why"`
	// To is the zone, rack or machine for its replacement; empty for the best place.
	To string `json:"to,omitempty"`
	// Unsound means that its data is wrong: it answers no client, and is never a source.
	Unsound bool `json:"unsound,omitempty"`
}

// Retired is a volume that no member uses any more.
type Retired struct {
	Volume VolumeID `json:"volume"`
	Member MemberID `json:"member"`
	Why    string   `json:"why"`
	// Keep is set for a volume that an override gave up on. It may hold the lost writes.
	Keep bool `json:"keep,omitempty"`
	// Side is the member's, until the dispute ends.
	Side int `json:"side,omitempty"`
}

// Pause is a person's order to leave a cluster, or the fleet, alone.
type Pause struct {
	By     string    `json:"by"`
	Reason string    `json:"reason"`
	Until  time.Time `json:"until"`
}

// Active reports whether the pause is in force. A nil pause is not.
func (p *Pause) Active(now time.Time) bool { return p != nil && now.Before(p.Until) }

// Settings are the fleet-wide choices, kept in the ledger.
type Settings struct {
	Rebalance bool        `json:"rebalance"`
	Pause     *Pause      `json:"pause,omitempty"`
	Drained   []MachineID `json:"drained,omitempty"`
	// LongestLease is the longest that any operator has granted.
	LongestLease time.Duration `json:"longestLease,omitempty"`
}

// Identity returns what the member's volume must say of itself.
func (c Cluster) Identity(m Member) Identity {
	return Identity{UID: c.UID, Volume: m.Volume, Member: m.ID}
}

// Member returns the member on a volume, to read or change, or nil.
func (c *Cluster) Member(v VolumeID) *Member {
	if i := slices.IndexFunc(c.Members, func(m Member) bool { return m.Volume == v }); i >= 0 {
		return &c.Members[i]
	}
	return nil
}

// Clone returns a copy whose fields, members and retired volumes can be assigned freely.
func (c Cluster) Clone() Cluster {
	c.Members, c.Retired = slices.Clone(c.Members), slices.Clone(c.Retired)
	return c
}

// Settled reports whether the record shows an open generation at full size, with nothing under way.
func (c Cluster) Settled() bool {
	unsettled := slices.ContainsFunc(c.Members, func(m Member) bool { return m.Role != Voter || m.Evict != nil })
	return c.Phase == Open && len(c.Members) == c.Spec.Members && !unsettled && c.Blocked == nil && c.DownSince.IsZero() && !c.Deleting
}

// IsVerified reports whether every voter's keys were found equal to the others'.
func (c Cluster) IsVerified() bool {
	return !slices.ContainsFunc(c.Members, func(m Member) bool { return m.Role == Voter && !slices.Contains(c.Verified, m.ID) })
}

// HasLearner reports whether a member is catching up.
func (c Cluster) HasLearner() bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Role == Learner })
}

// HasRetired reports whether the volume is on record as retired.
func (c Cluster) HasRetired(v VolumeID) bool {
	return slices.ContainsFunc(c.Retired, func(r Retired) bool { return r.Volume == v })
}
