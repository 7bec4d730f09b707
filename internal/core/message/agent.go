package message

import (
	"time"

	"requorum/internal/core/fleet"
)

// VolumeRef names a volume and the cluster that it should belong to.
type VolumeRef struct {
	UID    fleet.ClusterUID `json:"uid"`
	Volume fleet.VolumeID   `json:"volume"`
}

// VolumeState is an agent's view of a volume.
type VolumeState struct {
	// Mounted is false if the machine has no such directory.
	Mounted bool `json:"mounted"`
	// Address is set if the member is placed on this machine.
	Address fleet.Address `json:"address,omitzero"`
	// Identity, Starts and SealedThrough are zero if there is no manifest.
	Identity      fleet.Identity   `json:"identity,omitzero"`
	Starts        fleet.Starts     `json:"starts,omitempty"`
	SealedThrough fleet.Generation `json:"sealedThrough,omitempty"`
	// Opened is the last generation that the volume knows to have opened, from its copy of the record.
	Opened fleet.Generation `json:"opened,omitempty"`
	// Aside is the member that the volume was, while an override that was built on it has yet to open.
	Aside fleet.Identity `json:"aside,omitzero"`
	// Running is set while there is a process, even a paused one, or the agent is about to restart it.
	Running bool `json:"running,omitempty"`
	// Tenure is set while a member runs, if the agent can be an heir (rule 23).
	Tenure fleet.Tenure `json:"tenure,omitzero"`
	// Tuning is what the running member was started with.
	Tuning fleet.Tuning `json:"tuning,omitzero"`
	// Scrubbing is set while a large database is read in full for thorough testimony, and may yet finish.
	Scrubbing bool `json:"scrubbing,omitempty"`
	// Crashes counts the member's exits since it last ran for a while.
	Crashes int `json:"crashes,omitempty"`
	// Fault is why the last start or restart was refused: Empty, Damaged, Foreign, RolledBack or
	// Unchecked. The agent checks again every few seconds, and clears it when it no longer holds.
	Fault *fleet.Refusal `json:"fault,omitempty"`
	// LogOwner is set if the manifest is lost or damaged, and the log can be read.
	LogOwner fleet.LogOwner `json:"logOwner,omitzero"`
	// Mirrors is all that the manifest and the agent have noted for Identity.
	Mirrors fleet.MirrorNotes `json:"mirrors,omitzero"`
	// Floors are all that this agent has heard of for the cluster.
	Floors fleet.Floors `json:"floors,omitempty"`
}

// TestifyRequest asks what a volume holds.
type TestifyRequest struct {
	VolumeRef
	// Seal, unless zero, first kills the member and seals the volume through this generation. It is
	// refused if the volume belongs to a later one. Another cluster's or volume's manifest is left
	// as it is. With zero nothing changes, and the member may be running.
	Seal fleet.Generation `json:"seal,omitempty"`
	// Freeze lets a member that runs and answers be sealed without being killed (rule 13).
	Freeze bool `json:"freeze,omitempty"`
	// Tenure is set by an heir. The request is refused unless it is the volume's present one.
	Tenure fleet.Tenure `json:"tenure,omitzero"`
	// PutBack, with a seal, makes the volume that member again if it is the one that an override set aside.
	PutBack fleet.MemberID `json:"putBack,omitzero"`
	// Thorough reads the whole database too. An override gives up every volume but one, so that one
	// had better boot. It is refused as Busy while a large one is being read.
	Thorough bool     `json:"thorough,omitempty"`
	Promised Promised `json:"promised,omitzero"`
}

// Promised is a promise that a member was heard to have made, perhaps on another machine. Its volume must hold it (rule 7).
type Promised struct {
	UID     fleet.ClusterUID `json:"uid"`
	Member  fleet.MemberID   `json:"member"`
	Promise fleet.Promise    `json:"promise"`
}

// PromisedBy leaves out the generation: a member that is carried keeps its log.
func PromisedBy(id fleet.Identity, p fleet.Promise) Promised { return Promised{id.UID, id.Member, p} }

// Merge returns the higher of one member's promises. If they are two members', it returns the news, unless that is empty.
func (p Promised) Merge(news Promised) Promised {
	if news == (Promised{}) || p.UID == news.UID && p.Member == news.Member && p.Promise.Keeps(news.Promise) {
		return p
	}
	return news
}

// RewriteRequest makes a volume into the member To. It first seals the volume through the
// generation before To's. It does nothing if the volume is To already, and is refused if the volume
// is in, or sealed through, To's generation or a later one.
type RewriteRequest struct {
	Kind fleet.RewriteKind `json:"kind"`
	// From is the member that the volume must now be; zero if it must have no data.
	From fleet.MemberID `json:"from,omitempty"`
	To   fleet.Identity `json:"to"`
	// Origin is the generation's. A source with data must end exactly at Origin.Log.Last; with
	// Origin.MinRevision set, its log may be damaged after that.
	Origin fleet.Origin `json:"origin"`
	// PeerURL is the source's own.
	PeerURL string `json:"peerURL,omitempty"`
	// KeepFrom asks for the entries after this index to be kept, for the archive and for those who join warm.
	KeepFrom fleet.Index `json:"keepFrom,omitempty"`
	// Shared is the index up to which the data of a warm rewrite is known to have Origin's history. A
	// later commit is refused with fleet.Diverged unless Origin.Log still has that very entry.
	Shared fleet.Index `json:"shared,omitempty"`
}

// Permit allows one start. It is spent when the volume's start counter moves past Starts.
type Permit struct {
	Identity fleet.Identity `json:"identity"`
	Starts   fleet.Starts   `json:"starts"`
	// Floor is merged with the agent's own.
	Floor    fleet.Floor    `json:"floor"`
	Promised Promised       `json:"promised,omitzero"`
	Tuning   fleet.Tuning   `json:"tuning,omitzero"`
	Limits   fleet.Limits   `json:"limits,omitzero"`
	ClientCA fleet.ClientCA `json:"clientCA,omitempty"`
	// Standby is the fate of its cluster's standby in another fleet, if it has had one.
	Standby fleet.StandbyFate `json:"standby,omitzero"`
	// Mirrors are merged with the agent's own and the manifest's.
	Mirrors fleet.MirrorNotes `json:"mirrors,omitzero"`
	// Unopened spares a request for a lease that would be refused.
	Unopened bool `json:"unopened,omitempty"`
}

// AlarmAfter is how long a voter must have heard no majority before it says so. It is etcd's election
// time-out, so that a blip which etcd would ignore costs no generation.
const AlarmAfter = time.Second

// CarryRequest takes a member from one generation to a later one. It does nothing new if repeated.
type CarryRequest struct {
	// From is what the frozen member is now. To has the same volume and member ID.
	From fleet.Identity `json:"from"`
	To   fleet.Identity `json:"to"`
	// Origin is the certificate's: its Tail, which PutTail has stored, and its Opening entries.
	Origin  fleet.Origin      `json:"origin"`
	Mirrors fleet.MirrorNotes `json:"mirrors,omitzero"`
	// Certificate is set by an heir, since the ledger does not have it yet. The volume and each mirror keep it, from
	// before their first entry of the generation (rule 23).
	Certificate *fleet.Certificate `json:"certificate,omitzero"`
	// StandbysFrom is as in the heir's word.
	StandbysFrom fleet.Index `json:"standbysFrom,omitzero"`
}
