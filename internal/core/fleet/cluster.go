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
	Labels   Labels      `json:"labels,omitempty"`
	// Pool has the only machines that it may use.
	Pool Pool `json:"pool,omitzero"`
	// Layout has a zone, rack or machine for each first member.
	Layout   []string `json:"layout,omitempty"`
	Tuning   Tuning   `json:"tuning,omitzero"`
	Limits   Limits   `json:"limits,omitzero"`
	ClientCA ClientCA `json:"clientCA,omitempty"`
	// Mirror, if set, replaces the fleet's policy.
	Mirror MirrorPolicy `json:"mirror,omitempty"`
	// Retention, if set, is how far back it can be restored, in place of the fleet's count of backups.
	Retention time.Duration `json:"retention,omitempty"`
	// Seed is a backup to build the first generation from, in place of an empty source.
	Seed *Backup `json:"seed,omitempty"`
}

// Tuning is the part of a spec that etcd takes when a member starts. Zero values are the defaults.
type Tuning struct {
	QuotaBytes int64 `json:"quotaBytes,omitempty"`
	// Compaction is how long history is kept. Zero leaves compaction to the tenant.
	Compaction time.Duration `json:"compaction,omitempty"`
	// RequestBytes and TxnOps bound a request. WatchProgress is how often an idle watch that asks is told the revision.
	RequestBytes  int64         `json:"requestBytes,omitempty"`
	TxnOps        int64         `json:"txnOps,omitempty"`
	WatchProgress time.Duration `json:"watchProgress,omitempty"`
	// LogLevel is one of LogLevels.
	LogLevel string `json:"logLevel,omitempty"`
	// Retry is `gateway: retry`. It lets gateways end the clients' TLS, and send their calls again at another member.
	Retry bool `json:"retry,omitzero"`
	// Outdated is set only in what an agent says of a member: it runs another program than a restart would.
	Outdated bool `json:"outdated,omitempty"`
}

// LogLevels are those of a member's etcd.
var LogLevels = []string{"debug", "info", "warn", "error"}

// Gateways are the values of a spec's `gateway`. The first is the default.
var Gateways = []string{"pass", GatewayRetry}

// GatewayRetry is the one that sets Retry.
const GatewayRetry = "retry"

// Gateway returns the spec's `gateway`, or nothing for the default.
func (t Tuning) Gateway() string {
	if t.Retry {
		return GatewayRetry
	}
	return ""
}

// The most that a tuning may allow a request. etcd advises against more than 10 MiB.
const MaxRequestBytes, MaxTxnOps = 10 << 20, 100_000

// Fresh returns the tuning of a member that has just started.
func (t Tuning) Fresh() Tuning {
	t.Outdated = false
	return t
}

// Cluster is a cluster's record in the ledger. Every write to it is a compare-and-swap.
//
// The parts are embedded, so the stored JSON is flat, as every release reads it. Cluster must have no
// UnmarshalJSON: the ledger finds a later release's fields by strict decoding, which does not reach through one.
type Cluster struct {
	UID  ClusterUID `json:"uid"`
	Spec Spec       `json:"spec"`
	State
	Status
}

// State is what has been decided about a cluster. Only the methods in transitions.go change its phase.
type State struct {
	Generation Generation `json:"generation"`
	Phase      Phase      `json:"phase"`
	// Opened is the last generation that clients could see. Only its volumes are evidence.
	Opened Generation `json:"opened"`
	// Openings says when the last few generations opened.
	Openings []OpenedAt `json:"openings,omitempty"`
	// Origin is what the newest certificate decided.
	Origin  Origin    `json:"origin,omitzero"`
	Members []Member  `json:"members"`
	Retired []Retired `json:"retired,omitempty"`
	// Setbacks are the machines that have lately failed a try.
	Setbacks Setbacks `json:"setbacks,omitempty"`
	// Lineage is the generation that named the etcd cluster, if the current one's source kept running.
	Lineage Generation `json:"lineage,omitempty"`
	// Mirrors has those of this generation, and those of closed ones that may still be needed.
	Mirrors []Mirror `json:"mirrors,omitempty"`
	// VotersChanged is an entry by which the last change of the voters had been applied.
	VotersChanged Index `json:"votersChanged,omitempty"`
	// Seats are the machines picked for the first members, of a new cluster or an inherited one, until those are on record.
	Seats []MachineID `json:"seats,omitempty"`
	// History numbers the history that the cluster is on, by the revision that it began at. Each override begins one above
	// every earlier revision, and so does a cluster that reuses a name. The database has the number too. The first is zero.
	History Revision `json:"minRevision,omitempty"`
	// LeapPast is set by a rebuild of the ledger, above every revision that a forgotten decision may have given out.
	LeapPast Revision `json:"leapPast,omitempty"`
	// Unconverted is found only in records of release 9e8158b, until Convert.
	Unconverted Revision `json:"headroom,omitempty"`
	// Baseless is a generation whose source changed its database outside the log, until the backup store has a
	// snapshot from then or later. No mirror that has had entries is destroyed meanwhile (rule 15).
	Baseless Generation `json:"baseless,omitempty"`
	// FenceThrough is the last generation that an override or a rebuild gave up. No lease covers it (rule 11).
	FenceThrough Generation `json:"fenceThrough,omitempty"`
	// LeaseBound is what an override waits out.
	LeaseBound LeaseBound `json:"leaseBound,omitzero"`
	// Losses are what its overrides gave up.
	Losses Losses `json:"losses,omitempty"`
	// SkipTo is the least that the next generation may be. A rebuild sets it above any that it may have missed.
	SkipTo Generation `json:"skipTo,omitempty"`
	// Skipped are the generations that rebuilds showed never to have opened, and may have missed.
	Skipped []Gap `json:"skipped,omitempty"`
	// Lapsed are the generations of overrides that were withdrawn before they opened. They are as void.
	Lapsed Gaps `json:"lapsed,omitempty"`
	// Made is the ticket of the order that made it, which ranks the clusters of one name. It is zero in those of release 2d3517c.
	Made Ticket `json:"made,omitzero"`
	// Namesakes are later clusters of its name that were found after it had served in their place. Their volumes are left alone.
	Namesakes []ClusterUID `json:"namesakes,omitzero"`
	// Serial is the last number used for a volume or member ID.
	Serial uint32 `json:"serial"`
	// Proposal is the one membership change that may be in flight.
	Proposal *Proposal `json:"proposal,omitempty"`
	// Override is a data-loss override that has not been carried out yet.
	Override *Override `json:"override,omitempty"`
	// Will reserves the next generation for one survivor (rule 23).
	Will *Will `json:"will,omitzero"`
	// Contested are the generations that wills reserved, and that were closed before any heir's certificate was recorded.
	// One leaves the list when that is found in a log of its own. The slice is replaced, never changed.
	Contested []Generation `json:"contested,omitzero"`
	// Verified are the members whose hashes were last found equal, and that had read and checked all of their rows.
	Verified []MemberID `json:"verified,omitempty"`
	// Dispute says how copies that are each sound were found to differ. No member answers clients, and
	// none is replaced, until a person names the one to keep.
	Dispute string `json:"dispute,omitempty"`
	// ClearedBy is an entry by which the last override had cleared the CORRUPT alarm, if there was one.
	ClearedBy Index `json:"clearedBy,omitempty"`
	// Hold is set while the record may be an old one, or the cluster may lack what the backup store has (rule 16).
	Hold *Hold `json:"unproved,omitempty"`
	// Sighted is what has been seen of the cluster while it is unproved.
	Sighted Sighted `json:"sighted,omitzero"`
	// Inherited is set while the record only stands for a cluster that another fleet left in the backup store.
	Inherited bool `json:"inherited,omitzero"`
	// StandbyCluster is the last one that has followed this cluster from another fleet (rule 26).
	StandbyCluster StandbyCluster `json:"standbyCluster,omitzero"`
	// Pause stops all work on the cluster.
	Pause *Pause `json:"pause,omitempty"`
	Recovery
	Deletion
}

// Status is what people are told about a cluster. No safety rule rests on it.
type Status struct {
	// Blocked is why the cluster waits.
	Blocked *Block `json:"blocked,omitempty"`
	// DownSince is when the quorum was first missed, if the cluster has since been blocked or closed, or is paused.
	// In a dispute it is when the cluster stopped answering.
	DownSince time.Time `json:"downSince,omitzero"`
	// StartUnknown is set if DownSince is only a guess, as in Span.
	StartUnknown bool `json:"startUnknown,omitzero"`
	// Outages are the last few times that no member served.
	Outages []Outage `json:"outages,omitempty"`
}

// Recovery is what is known only until a generation opens. Each member's Findings are part of it.
type Recovery struct {
	// Guessed is set by a rebuild of the ledger that may have missed an override.
	Guessed bool `json:"guessed,omitempty"`
	// Provisional is set while an override that has been decided can still give way.
	Provisional *Provisional `json:"provisional,omitempty"`
}

// Findings are what a recovery has learnt about one member. They end with it.
type Findings struct {
	// Short is set if its own mirror was seen to hold more than its volume.
	Short bool `json:"short,omitempty"`
	// Failed is the last generation that it failed to begin as the source.
	Failed Generation `json:"failed,omitempty"`
}

// Deletion is how far a cluster's deletion has come. It is zero until a person orders one.
type Deletion struct {
	Deleting bool `json:"deleting,omitempty"`
	// LastWritesOwed is set until the store has the writes that followed the last backup. Nothing is destroyed meanwhile.
	LastWritesOwed bool `json:"lastWritesOwed,omitzero"`
	// Fenced is set once enough members are sealed.
	Fenced bool `json:"fenced,omitempty"`
	// ConfirmedStopped is the person's word that the other members are off.
	ConfirmedStopped bool `json:"confirmedStopped,omitempty"`
	// Partial is set if the order rested on that word, since some copies could not be read.
	Partial *PartialDeletion `json:"partial,omitzero"`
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
	// Former is its ID in the generation that last opened, while a later one has not. Origin.After is that generation.
	Former MemberID `json:"former,omitempty"`
	// Fresh is set until a volume that was created for this member has run. Only then may it be
	// initialised from nothing.
	Fresh bool `json:"fresh,omitempty"`
	// Want is the zone, rack or machine where a fresh volume should go.
	Want string `json:"want,omitempty"`
	// Seat is the machine that was picked for a new member, until it has run.
	Seat MachineID `json:"seat,omitempty"`
	// Machine, Address and Starts are as of when it last entered the membership or moved.
	Machine MachineID `json:"machine,omitempty"`
	Address Address   `json:"address,omitzero"`
	Starts  Starts    `json:"starts,omitempty"`
	Findings
	// CutOff is the last time that a leader was moved for its sake.
	CutOff CutOff `json:"cutOff,omitzero"`
	// Evict asks for the member to be replaced.
	Evict *Eviction `json:"evict,omitempty"`
	// Unwanted is why a person asked for that. A recovery that needs the member drops Evict, and this remains.
	Unwanted string   `json:"unwanted,omitempty"`
	Stranger Obsolete `json:"stranger,omitzero"`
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
	// Unwell is set if it ran and was of no use, which may be the fault of its place.
	Unwell bool `json:"unwell,omitempty"`
	// Away is set if it was only out of reach.
	Away bool `json:"away,omitempty"`
	// Unsound is found only in records of release 2d3517c. Its data is wrong, and is never a source.
	Unsound bool `json:"unsound,omitempty"`
}

// Retired is a volume that no member uses any more.
type Retired struct {
	Volume VolumeID `json:"volume"`
	Member MemberID `json:"member"`
	Why    string   `json:"why"`
	// Unwell and Unsound are as in Eviction, and Fresh as in Member.
	Unwell  bool `json:"unwell,omitempty"`
	Unsound bool `json:"unsound,omitempty"`
	Fresh   bool `json:"fresh,omitempty"`
	// Unwanted and Failed are as in Member, which it may be again.
	Unwanted string     `json:"unwanted,omitempty"`
	Failed   Generation `json:"failed,omitzero"`
	// Unjoined is set if it was a new member, and was given up before it became a voter.
	Unjoined bool `json:"unjoined,omitempty"`
	// Deleting is set before any operator asks for its deletion. A call can't be withdrawn, so it is then never a base.
	Deleting bool `json:"deleting,omitempty"`
	// Keep is set for a volume that an override gave up on, and may hold the lost writes, or that could not be compared.
	Keep bool `json:"keep,omitempty"`
	// Foreign is set if it held another cluster's data when it was detached.
	Foreign bool `json:"foreign,omitempty"`
	// Until is how long it stays, if it agrees with the members in all that a compaction has left to compare.
	Until time.Time `json:"until,omitzero"`
	// Differs is set if its copy is sound, and is not what the members have.
	Differs  *Difference `json:"differs,omitempty"`
	Stranger Obsolete    `json:"stranger,omitzero"`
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
	// Version is the fleet's, and only rises. Release 0.1 stops at settings that have it.
	Version Version `json:"version,omitzero"`
	// Rebalance is nil until somebody has chosen.
	Rebalance *bool       `json:"rebalance,omitempty"`
	Pause     *Pause      `json:"pause,omitempty"`
	Drained   []MachineID `json:"drained,omitempty"`
	// Maintenance is the last that began, until it is ended.
	Maintenance *Maintenance `json:"maintenance,omitzero"`
	// Mirror is the policy of each cluster that has none of its own.
	Mirror MirrorPolicy `json:"mirror,omitempty"`
	// SuspectAfter is as in Policy.
	SuspectAfter time.Duration `json:"suspectAfter,omitzero"`
	// LongestLease is the longest that any operator has granted.
	LongestLease time.Duration `json:"longestLease,omitempty"`
	// Wardens mint leases while there is no ledger.
	Wardens WardenSets `json:"wardens,omitzero"`
	// Unsealed are the clusters that were deleted with no majority sealed. No lease ever covers them.
	Unsealed []ClusterUID `json:"unsealed,omitempty"`
	// Revoked are the identities, as ROLE/NAME, that no operator answers.
	Revoked []string `json:"revoked,omitempty"`
	// MarkedStores are the IDs of the backup stores that have been marked, and must not be again.
	MarkedStores []string `json:"markedStores,omitempty"`
	// DoubtedStores are those of which a rebuild could not tell that. Such a place is marked only once it shows a cluster.
	DoubtedStores []string `json:"doubtedStores,omitzero"`
}

// Identity returns what the member's volume must say of itself.
func (c Cluster) Identity(m Member) Identity {
	id := Identity{UID: c.UID, Volume: m.Volume, Member: m.ID}
	if c.Lineage != 0 {
		return id.In(c.Seated(), c.Lineage)
	}
	return id
}

// Member returns the member on a volume, to read or change, or nil.
func (c *Cluster) Member(v VolumeID) *Member {
	if i := slices.IndexFunc(c.Members, func(m Member) bool { return m.Volume == v }); i >= 0 {
		return &c.Members[i]
	}
	return nil
}

// Clone returns a copy whose fields, members, mirrors and retired volumes can be assigned freely.
func (c Cluster) Clone() Cluster {
	c.Members, c.Retired, c.Mirrors = slices.Clone(c.Members), slices.Clone(c.Retired), slices.Clone(c.Mirrors)
	return c
}

// Settled reports whether the record shows an open generation at full size, with nothing under way.
func (c Cluster) Settled() bool {
	unsettled := slices.ContainsFunc(c.Members, func(m Member) bool { return m.Role != Voter || m.Evict != nil })
	down := !c.DownSince.IsZero() && c.Dispute == "" // a dispute waits for a person, and needs no look
	return c.Phase == Open && len(c.Members) == c.Spec.Members && !unsettled && c.Blocked == nil && c.Override == nil && !down && !c.Deleting && !c.Will.Unsettled()
}

// WhyNoLastBackup says why the cluster is deleted without one, or is empty. One whose record is unproved may still serve.
func (c Cluster) WhyNoLastBackup(serves bool) string {
	switch {
	case c.Deleting:
		return "its deletion had begun already"
	case !serves && (c.Blocked != nil || c.Hold != nil):
		return "it is blocked"
	case c.Opened == 0:
		return "it never opened"
	}
	return ""
}

// IsVerified reports whether every voter's keys were found equal to the others'.
func (c Cluster) IsVerified() bool {
	return !slices.ContainsFunc(c.Members, func(m Member) bool { return m.Role == Voter && !slices.Contains(c.Verified, m.ID) })
}

// AwaitsComparison reports whether some voter's keys have yet to be compared with the others'.
func (c Cluster) AwaitsComparison() bool { return c.Dispute == "" && !c.IsVerified() }

// Unsound reports whether the member's data is on record as wrong.
func (m Member) Unsound() bool { return m.Evict != nil && m.Evict.Unsound }

// HasLearner reports whether a member is catching up.
func (c Cluster) HasLearner() bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Role == Learner })
}

// HasRetired reports whether the volume is on record as retired.
func (c Cluster) HasRetired(v VolumeID) bool {
	return slices.ContainsFunc(c.Retired, func(r Retired) bool { return r.Volume == v })
}
