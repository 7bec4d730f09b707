package fleet

import (
	"slices"
	"time"
)

// MirrorID names a mirror. It is random, so that no late command can be taken for another mirror's.
type MirrorID string

// MirrorPolicy says which voters are mirrored. The zero value defers to the fleet's, or else is MirrorExposed.
type MirrorPolicy string

// The policies. Each gives a lone voter a mirror (rule 15).
const (
	MirrorExposed MirrorPolicy = "exposed" // the fewest that keep a majority's evidence outside any one place
	MirrorAll     MirrorPolicy = "all"
	MirrorNone    MirrorPolicy = "none"
)

// MirrorState is where a mirror is in its life. It only moves forward (rule 12).
type MirrorState string

// The states.
const (
	Attaching MirrorState = "attaching" // its member may be waiting for it
	InForce   MirrorState = "in-force"  // it holds all that its member has promised, and is evidence
	Released  MirrorState = "released"  // its member may stop waiting for it
	Idle      MirrorState = "idle"      // no member is told of it, as when a keeper showed it and no decision explains it
	Discarded MirrorState = "discarded" // its keeper may delete it (rule 18)
)

// Mirror is the ledger's record of a synchronous copy of one member's log.
type Mirror struct {
	ID MirrorID `json:"id"`
	// Of is the member, in the one generation that the mirror serves.
	Of     Identity    `json:"of"`
	Keeper MachineID   `json:"keeper"`
	State  MirrorState `json:"state"`
	// From is the entry that it begins after: the one wanted while it is attaching, and then the one it got.
	From Index `json:"from,omitempty"`
	// Keep is set for a mirror that may hold lost writes, as when an override gave up on it.
	Keep bool `json:"keep,omitempty"`
	// Bypassed is set if a recovery went on without reading it, and may have missed writes for that.
	Bypassed *Bypass `json:"bypassed,omitempty"`
}

// Bypass is a recovery that did not read a mirror. It is replaced, and never changed, since copies of a record share it.
type Bypass struct {
	// By began from the history Kept. It is zero if that recovery had its majority without the mirror's member.
	By   Generation `json:"by"`
	Kept Log        `json:"kept"`
	// Unsalvaged is set from when the mirror is found to have more, until a person has been given those writes.
	Unsalvaged bool `json:"unsalvaged,omitempty"`
}

// WasNeeded reports whether a recovery that did not read it could have gone otherwise if it had.
func (m Mirror) WasNeeded() bool { return m.Bypassed != nil && m.Bypassed.By != 0 }

// Unsalvaged reports whether it holds writes that a recovery missed, and that no person has seen.
func (m Mirror) Unsalvaged() bool { return m.Bypassed != nil && m.Bypassed.Unsalvaged }

// HasUnsalvaged reports whether any mirror does.
func (c Cluster) HasUnsalvaged() bool { return slices.ContainsFunc(c.Mirrors, Mirror.Unsalvaged) }

// NoteSalvaged ends that for the mirrors that a generation bypassed, and reports whether there were any.
func (c *Cluster) NoteSalvaged(by Generation) (found bool) {
	for i, m := range c.Mirrors {
		if m.Unsalvaged() && m.Bypassed.By == by {
			c.Mirrors[i].Bypassed, found = &Bypass{By: by, Kept: m.Bypassed.Kept}, true
		}
	}
	return found
}

// Awaited reports whether its member must wait for it.
func (m Mirror) Awaited() bool { return m.State == Attaching || m.State == InForce }

// Mirror returns the mirror with that ID, to read or change, or nil.
func (c *Cluster) Mirror(id MirrorID) *Mirror {
	if i := slices.IndexFunc(c.Mirrors, func(m Mirror) bool { return m.ID == id }); i >= 0 {
		return &c.Mirrors[i]
	}
	return nil
}

// InForce returns the mirrors that are in force for a generation.
func (c Cluster) InForce(g Generation) []Mirror {
	return slices.DeleteFunc(slices.Clone(c.Mirrors), func(m Mirror) bool { return m.State != InForce || m.Of.Generation() != g })
}

// MirrorLink tells a member where one of its mirrors is.
type MirrorLink struct {
	ID     MirrorID  `json:"id"`
	Keeper MachineID `json:"keeper"`
	// Address is the keeper's host:port.
	Address string `json:"address"`
}

// maxReleased bounds the releases that a member remembers. One that it has forgotten can only make it
// wait for a mirror again, until the ledger releases that again.
const maxReleased = 32

// MirrorNotes are what a member, or its agent, has been told of its mirrors in one generation.
type MirrorNotes struct {
	Waits    []MirrorLink `json:"waits,omitempty"`
	Released []MirrorID   `json:"released,omitempty"`
}

// Merge adds other notes. Whatever their order, a mirror is waited for until it is released, and never after.
func (n MirrorNotes) Merge(other MirrorNotes) (merged MirrorNotes) {
	for _, id := range slices.Concat(n.Released, other.Released) {
		if !slices.Contains(merged.Released, id) {
			merged.Released = append(merged.Released, id)
		}
	}
	for _, link := range slices.Concat(n.Waits, other.Waits) {
		if i := slices.IndexFunc(merged.Waits, func(l MirrorLink) bool { return l.ID == link.ID }); i >= 0 && link.Address != "" {
			merged.Waits[i] = link
		} else if i < 0 && !slices.Contains(merged.Released, link.ID) {
			merged.Waits = append(merged.Waits, link)
		}
	}
	merged.Released = merged.Released[max(0, len(merged.Released)-maxReleased):]
	return merged
}

// Equal reports whether two notes say the same, in the same order.
func (n MirrorNotes) Equal(other MirrorNotes) bool {
	return slices.Equal(n.Waits, other.Waits) && slices.Equal(n.Released, other.Released)
}

// Names reports whether the mirror is waited for.
func (n MirrorNotes) Names(id MirrorID) bool {
	return slices.ContainsFunc(n.Waits, func(l MirrorLink) bool { return l.ID == id })
}

// MirrorTestimony is what a keeper found in a mirror.
type MirrorTestimony struct {
	ID      MirrorID  `json:"id"`
	Machine MachineID `json:"machine"`
	// Of is zero if the keeper has no such mirror, or can't read whose it is.
	Of Identity `json:"of,omitzero"`
	// Sealed says that a durable mark refuses all further saves.
	Sealed bool `json:"sealed,omitempty"`
	// Fault is why it counts for nothing: Empty, Damaged or Unchecked.
	Fault *Refusal `json:"fault,omitempty"`
	// Disk is set if Fault is nil. A mirror has no database: Applied is only the entry that Membership
	// and Removed are as of, and Revision is zero.
	Disk *Disk `json:"disk,omitempty"`
	// Earlier are the entries that it still has from before a snapshot, oldest first. They can be part
	// of a tail, and say nothing of the member.
	Earlier []Log `json:"earlier,omitempty"`
	// Quiet is at least how long its member has sent it no save. It is a hint, and goes into no certificate.
	Quiet time.Duration `json:"quiet,omitzero"`
	// Served says that it has held a client's write of its own generation, which therefore opened. It goes into no certificate.
	Served bool `json:"served,omitzero"`
	// Unused says that it is a standby which is intact, and has taken no save. Fault is then Empty.
	Unused bool `json:"unused,omitzero"`
	// Certificate is that of its generation, if an heir began that (rule 23). It goes into no other certificate.
	Certificate *Certificate `json:"certificate,omitzero"`
	// Ending is added by an operator whose planner asked for it.
	Ending *Ending `json:"-"`
}

// ShowsNothing reports whether the keeper has said that it holds nothing of the mirror. Nil testimony says no such thing.
func (t *MirrorTestimony) ShowsNothing() bool {
	return t != nil && t.Fault != nil && t.Fault.Reason == Empty
}

// Ending is what the certificates say of a generation's end. It is zero if they say nothing, or an override gave it up.
type Ending struct {
	// By went on from the history Kept.
	By   Generation
	Kept Log
	// Abandoned says that the generation was taken never to have opened.
	Abandoned bool
	// Certain says that it acknowledged nothing past Kept.
	Certain bool
}

// MirrorWitness is a mirror on record and what it said.
type MirrorWitness struct {
	Mirror
	// Testimony is nil if its keeper is out of reach.
	Testimony *MirrorTestimony `json:"testimony,omitempty"`
}

// Stretch is a run of the history's entries, and the sealed log that has them.
type Stretch struct {
	// One of Volume and Mirror is set. Machine is where it testified.
	Volume  VolumeID  `json:"volume,omitempty"`
	Mirror  MirrorID  `json:"mirror,omitempty"`
	Machine MachineID `json:"machine"`
	// The entries are those that follow After, up to Last.
	After Position `json:"after"`
	Last  Position `json:"last"`
}
