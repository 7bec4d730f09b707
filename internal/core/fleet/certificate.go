package fleet

import "time"

// Origin is the history that a generation begins with.
type Origin struct {
	// Source is the volume that restarts as the only voter.
	Source VolumeID `json:"source"`
	// Log is the source's log once it has the tail. It is zero for an empty source or a backup.
	Log Log `json:"log,omitzero"`
	// Tail takes the source from an entry that it has to Log.Last. It is empty if the source is the freshest.
	Tail []Stretch `json:"tail,omitempty"`
	// Hot is set if the source keeps running. Its log then goes on with an empty entry and Opening, all
	// in the generation's first term.
	Hot     bool     `json:"hot,omitempty"`
	Opening []Change `json:"opening,omitempty"`
	// After is the generation whose writes it keeps. It is zero in records of release 2d3517c.
	After Generation `json:"after,omitempty"`
	// Backup, if set, is restored onto the source.
	Backup *Backup `json:"backup,omitempty"`
	// Archived, if set, is where the archived entries that follow Backup end, and Log begins. The source applies
	// those and the tail, and so loses nothing. Backup has no Key if they begin at the cluster's first.
	Archived Position `json:"archived,omitzero"`
	// Memberships are those that may have been the last committed one.
	Memberships []Membership `json:"memberships,omitempty"`
	// Committed is the highest entry known to be committed, which the source had to hold.
	Committed Position `json:"committed,omitzero"`
	// Revision is set by an override, which guaranteed every write up to it, and up to Committed.
	Revision Revision `json:"revision,omitempty"`
	// Bytes is the size of the source's database, which its boot is timed by.
	Bytes int64 `json:"bytes,omitempty"`
	// MinRevision is set by an override: the revision moves to it, and older history is compacted.
	MinRevision Revision `json:"minRevision,omitempty"`
	// Resum is set by an override whose source is Altered: its rows are taken as they are.
	Resum bool `json:"resum,omitempty"`
	// Revoke is set by an override, and by no other recovery.
	Revoke Revocation `json:"revoke,omitzero"`
	// Unwaited is found only in records of release 9e8158b.
	Unwaited bool `json:"unwaited,omitzero"`
}

// OriginKind says how a generation's revisions relate to those that clients saw before it.
type OriginKind uint8

const (
	// SameHistory goes on from every acknowledged write, or is the first history of its name.
	SameHistory OriginKind = iota
	// NewHistory starts above every earlier revision. It is an override's, or that of a new cluster that reuses a name.
	NewHistory
)

// Kind is the one place that reads the kind from the stored fields, which old certificates have too.
func (o Origin) Kind() OriginKind {
	if o.MinRevision != 0 {
		return NewHistory
	}
	return SameHistory
}

// End is the last entry that the generation keeps of the history before it.
func (o Origin) End() Position {
	if o.Backup != nil && !o.FromArchive() {
		return o.Backup.Applied
	}
	return o.Log.Last
}

// OriginAfter returns what a cluster went on from when its generation g ended, or zero if no certificate says.
// Of several, all but the last were abandoned.
func OriginAfter(uid ClusterUID, g Generation, certificates []Certificate) (last Origin) {
	for _, c := range certificates {
		if c.Case.UID == uid && c.Origin.After == g {
			last = c.Origin
		}
	}
	return last
}

// Certificate is the immutable record of why a generation was created.
type Certificate struct {
	Cluster    ClusterName `json:"cluster"`
	Generation Generation  `json:"generation"`
	At         time.Time   `json:"at"`
	By         OperatorID  `json:"by"`
	// DownSince is when the operator first saw no quorum.
	DownSince time.Time `json:"downSince,omitzero"`
	// StartUnknown is set if that is only a guess, as in Span.
	StartUnknown bool `json:"startUnknown,omitzero"`
	// Rules is the version of the rules that it was judged by. The first, which 2d3517c had, is stored as zero.
	Rules int `json:"rules,omitempty"`
	// Case is everything that the verdict was reached from, so that it can be reached again.
	Case     Case      `json:"case"`
	Origin   Origin    `json:"origin"`
	Why      string    `json:"why"`
	Override *Override `json:"override,omitempty"`
}

// Case is the whole input of a verdict.
type Case struct {
	UID ClusterUID `json:"uid"`
	// Opened is the generation whose writes must be kept; Closing is the one being closed.
	Opened  Generation `json:"opened"`
	Closing Generation `json:"closing"`
	// Earlier is the origin of Closing, if that generation never opened.
	Earlier *Origin `json:"earlier,omitempty"`
	// Lapsed are the generations since Opened that an override began, and gave way in. No log of theirs counts.
	Lapsed    Gaps      `json:"lapsed,omitempty"`
	Witnesses []Witness `json:"witnesses"`
	// Older are volumes that are no evidence, and can only be a base or hold part of a tail: retired
	// ones, and those that have yet to rejoin. Some are among the witnesses too.
	Older []Witness `json:"older,omitempty"`
	// Kept are the volumes that were set aside, as by an earlier override. Only an override can use one.
	Kept []Witness `json:"kept,omitempty"`
	// Disputed is set if sound copies were found to differ, and nobody has chosen among them.
	Disputed bool `json:"disputed,omitempty"`
	// Mirrors are those in force when their generations closed. Only Opened's are evidence.
	Mirrors []MirrorWitness `json:"mirrors,omitempty"`
	// Base, if set, is the only volume that may be the source. It is the heir, under a will.
	Base VolumeID `json:"base,omitzero"`
	// Archive is the base of last resort. It is set only if it was needed.
	Archive *Archive `json:"archive,omitempty"`
	// Backups from before History were given up, or may have been. An override must leap past it, and past LeapPast.
	History  Revision `json:"minRevision,omitempty"`
	LeapPast Revision `json:"leapPast,omitempty"`
	// Unconverted is found only in certificates of release 9e8158b. No verdict rests on it.
	Unconverted Revision `json:"headroom,omitempty"`
	// Floors are those of Opened's members, past and present.
	Floors Floors `json:"floors,omitempty"`
}

// Witness is a volume on record and what it said.
type Witness struct {
	Volume VolumeID `json:"volume"`
	// Member is its ID in the generation that last opened; zero if it had none.
	Member MemberID `json:"member"`
	// Unsound is set if its data was found to differ from the other members'.
	Unsound bool `json:"unsound,omitempty"`
	// Short is set if its own mirror was seen to hold more than it.
	Short bool `json:"short,omitempty"`
	// StillShort is set if it also lacks what the earlier decision found. Being rewritten as a joiner does not mend that.
	StillShort bool `json:"stillShort,omitempty"`
	// Shares is set for an older volume if all that it committed is known to be in the cluster's history.
	Shares bool `json:"shares,omitempty"`
	// Crashing is set while its member is taken to fail at each start, so that it is no source.
	// Failure is why, if it is its rewrite that fails.
	Crashing bool     `json:"crashing,omitempty"`
	Failure  *Refusal `json:"failure,omitempty"`
	// Failed is as in Member. Its log counts, and it is the base only if none that failed earlier, or never, can be.
	Failed Generation `json:"failed,omitempty"`
	// Gone is set if the storage system says that the volume is destroyed.
	Gone bool `json:"gone,omitempty"`
	// Testimony is nil if the volume is gone or out of reach.
	Testimony *Testimony `json:"testimony,omitempty"`
}

// Backup names a snapshot in the backup store.
type Backup struct {
	Key      string    `json:"key"`
	SHA256   string    `json:"sha256"`
	Bytes    int64     `json:"bytes"`
	Applied  Position  `json:"applied"`
	Revision Revision  `json:"revision"`
	At       time.Time `json:"at"`
	// Became is set if it stands for the database that a generation made of it. Applied, Revision and At are then that one's.
	Became Beginning `json:"became,omitzero"`
}

// Survivor is a volume that an override would not use.
type Survivor struct {
	Volume VolumeID `json:"volume"`
	Last   Position `json:"last"`
	// Unusable says what is wrong with it, if it is not just older than the backup.
	Unusable string `json:"unusable,omitempty"`
}

// Block says why a cluster can't be recovered without loss, and what an override would keep.
type Block struct {
	// Plan identifies this evidence. An override must name it.
	Plan string `json:"plan"`
	// Cause is the commonest reason among the volumes that don't count; Why is one sentence.
	Cause Reason `json:"cause"`
	Why   string `json:"why"`
	// Missing are the volumes that would help, and Need is how many of them it takes.
	Missing []VolumeID `json:"missing,omitempty"`
	Need    int        `json:"need"`
	// Source or Backup is what an override would rebuild from. Both are unset if nothing is left.
	Source VolumeID `json:"source,omitempty"`
	Backup *Backup  `json:"backup,omitempty"`
	// Altered says that nothing is left but a Source with some wrong row, which nobody can name.
	Altered bool `json:"altered,omitempty"`
	// Superseded says that what is left is from before an earlier override, or of some other history, and so guarantees nothing.
	Superseded bool `json:"superseded,omitempty"`
	// Disputed says that the copies were found to differ, and that what is left may be of the wrong side.
	Disputed bool `json:"disputed,omitempty"`
	// Passed is the freshest volume in reach, if there is one and no Source.
	Passed *Survivor `json:"passed,omitempty"`
	// Every write up to Guaranteed, and GuaranteedRevision, survives an override.
	Guaranteed         Position `json:"guaranteed"`
	GuaranteedRevision Revision `json:"guaranteedRevision"`
	// Reach is the latest entry that was known of. A commit beyond it makes the override lapse.
	Reach Position `json:"reach,omitzero"`
	// LostEntries and LostRevisions are known to be lost by an override. They are lower bounds.
	LostEntries   uint64 `json:"lostEntries"`
	LostRevisions int64  `json:"lostRevisions"`
	// RolledBack are volumes that lack something which they or their mirrors once had, and which may have been committed. It is only for people.
	RolledBack []VolumeID `json:"rolledBack,omitempty"`
}
