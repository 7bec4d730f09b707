package fleet

import (
	"hash/crc32"
	"slices"
	"time"
)

// A will reserves a cluster's next generation for one survivor, the heir, so that the heir's agent can recover the
// cluster with no further write of the ledger (rule 23). This file has every change of a will's stage:
//
//	Drafted --> Made --> InEffect --> (recorded, as the next generation opens)
//	   |         |        |    |
//	   +---------+--------+    +--> Contested --> (the heir's generation is seated)
//	        (dropped)                   |                  ^
//	                                    +------> Void -----+
//
// One idea makes it safe. The heir needs both of its standbys to open, so sealing either one stops it, or shows what it wrote.

// WillID names a will. It is random, so that no late word can be taken for another will's.
type WillID string

// Tenure names one process of a member under one run of its agent. The agent draws a new one whenever either starts,
// and whenever a survey of the ledger reads the volume. Whatever was promised in the name of the old one is then void.
type Tenure string

// WillStage is how far a will has come.
type WillStage string

// The stages.
const (
	// WillDrafted lets the keepers make the standbys. Nothing rests on it.
	WillDrafted WillStage = "drafted"
	// WillMade means that both keepers have synced their standbys, and that neither makes one again.
	WillMade WillStage = "made"
	// WillInEffect lets the heir act. The open generation gets no release, permit or change of members, and the next may be open.
	WillInEffect WillStage = "in-effect"
	// WillContested means that both generations are closed, and that nobody knows yet whether the heir's opened.
	WillContested WillStage = "contested"
	// WillVoid means that the heir's generation never opened, and never will.
	WillVoid WillStage = "void"
)

// Will is part of a cluster's record. It is replaced, and never changed, since copies of a record share it.
type Will struct {
	ID    WillID    `json:"id"`
	Stage WillStage `json:"stage"`
	// Heir is the survivor, as it will be in the generation that is reserved for it.
	Heir Identity `json:"heir"`
	// Voters and Mirrors are those of the open generation. The will stands only while the record has the same.
	Voters  []WillVoter  `json:"voters"`
	Mirrors []WillMirror `json:"mirrors,omitempty"`
	// Standbys are two empty mirrors for the heir in its own generation.
	Standbys []WillMirror `json:"standbys"`
}

// WillVoter is a voter as a will knows it.
type WillVoter struct {
	Volume VolumeID `json:"volume"`
	Member MemberID `json:"member"`
	Site   Site     `json:"site"`
	Starts Starts   `json:"starts"`
	// Tenure is set for the voters outside the place that holds the majority. The heir is one, and asks only these to testify.
	Tenure Tenure `json:"tenure,omitempty"`
}

// HeirOrder ranks the survivors of a cluster when nothing else tells them apart. The first becomes the heir, and gateways send
// their clients to it from the start, so that those wait for no other member. It is a hash, which spreads heirs over the zones.
func (a Address) HeirOrder() int { return int(crc32.ChecksumIEEE([]byte(a.Peer))) }

// WillMirror is a mirror in force, or a standby, and where its keeper is.
type WillMirror struct {
	ID MirrorID `json:"id"`
	// Of is the volume of its member.
	Of   VolumeID `json:"of"`
	Site Site     `json:"site"`
}

// At reports whether there is a will, and it is at one of the stages.
func (w *Will) At(stages ...WillStage) bool { return w != nil && slices.Contains(stages, w.Stage) }

// Unsettled reports whether the heir's generation may be open, though the record does not say so.
func (w *Will) Unsettled() bool { return w.At(WillInEffect, WillContested) }

// Voter returns the voter on a volume, or the zero one.
func (w *Will) Voter(v VolumeID) (none WillVoter) {
	if i := slices.IndexFunc(w.Voters, func(voter WillVoter) bool { return voter.Volume == v }); i >= 0 {
		return w.Voters[i]
	}
	return none
}

// HeirsMachine is where the heir runs.
func (w *Will) HeirsMachine() MachineID { return w.Voter(w.Heir.Volume).Site.Machine }

// HasStandby reports whether there is a will, and it names that standby on that keeper.
func (w *Will) HasStandby(id MirrorID, keeper MachineID) bool {
	return w != nil && slices.ContainsFunc(w.Standbys, func(s WillMirror) bool { return s.ID == id && s.Site.Machine == keeper })
}

// Exposed returns the voters that the will does not count on to survive.
func (w *Will) Exposed() (members []MemberID) {
	for _, voter := range w.Voters {
		if voter.Tenure == "" {
			members = append(members, voter.Member)
		}
	}
	slices.Sort(members)
	return members
}

// Machines returns those that the heir calls, and its own: the survivors', and the keepers of the mirrors and standbys.
func (w *Will) Machines() (machines []MachineID) {
	for _, voter := range w.Voters {
		if voter.Tenure != "" {
			machines = append(machines, voter.Site.Machine)
		}
	}
	for _, m := range slices.Concat(w.Mirrors, w.Standbys) {
		machines = append(machines, m.Site.Machine)
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

// StandbyMirrors returns the standbys as the record lists them once the heir's generation has begun.
func (w *Will) StandbyMirrors() (mirrors []Mirror) {
	for _, s := range w.Standbys {
		mirrors = append(mirrors, Mirror{ID: s.ID, Of: w.Heir, Keeper: s.Site.Machine, State: Attaching})
	}
	return mirrors
}

// Covers reports whether the will is the way out of a loss. The loss must take a majority of the voters, and leave
// the heir, both standbys, and a running voter or a mirror to speak for each of a majority.
func (w *Will) Covers(lost func(Site) bool) bool {
	var taken, witnesses int
	for _, voter := range w.Voters {
		if lost(voter.Site) {
			taken++
		}
		mirrored := slices.ContainsFunc(w.Mirrors, func(m WillMirror) bool { return m.Of == voter.Volume && !lost(m.Site) })
		if mirrored || voter.Tenure != "" && !lost(voter.Site) {
			witnesses++
		}
	}
	spared := !lost(w.Voter(w.Heir.Volume).Site) && !slices.ContainsFunc(w.Standbys, func(s WillMirror) bool { return lost(s.Site) })
	return spared && min(taken, witnesses) >= Majority(len(w.Voters))
}

// MayHaveWill reports whether the cluster is open, with no change of members under way and nothing in doubt. After a rebuild of
// the ledger that holds only once a generation has begun, since until then the record may not know which mirrors are in force.
// A mirror that is attaching or released is no obstacle, since it is no evidence.
func (c *Cluster) MayHaveWill() bool {
	changing := c.Proposal != nil || slices.ContainsFunc(c.Members, func(m Member) bool { return m.Role != Voter || m.Short })
	return c.ServesOwnHistory() && c.Blocked == nil && c.SkipTo == 0 && !changing
}

// WillStands reports whether the record is still as its will describes it. One that does not stand never takes
// effect, so no writer of the record need remember to drop it.
func (c *Cluster) WillStands() bool {
	w := c.Will
	return w != nil && c.MayHaveWill() && w.Heir.Generation() == c.NextGeneration() &&
		slices.EqualFunc(c.Members, w.Voters, func(m Member, v WillVoter) bool { return m.ID == v.Member && m.Machine == v.Site.Machine }) &&
		slices.EqualFunc(c.InForce(c.Generation), w.Mirrors, func(m Mirror, named WillMirror) bool { return m.ID == named.ID })
}

// StageWill moves the will on to a stage.
func (c *Cluster) StageWill(stage WillStage) {
	c.Will = new(*c.Will)
	c.Will.Stage = stage
}

// WillAllows returns why a certificate is not one that the heir may make under the will in effect, or nil. It allows
// only a hot recovery of the named process, from running voters and the mirrors on record.
func (c *Cluster) WillAllows(cert Certificate) *Refusal {
	w, found, origin := c.Will, cert.Case, cert.Origin
	if !w.At(WillInEffect) {
		return Refuse(Mismatch, "%s has no will in effect", c.Spec.Name)
	}
	heir := w.Voter(w.Heir.Volume)
	isHeir := func(witness Witness) bool {
		t := witness.Testimony
		return witness.Volume == heir.Volume && t != nil && t.Machine == heir.Site.Machine && t.Starts == heir.Starts
	}
	atRest := func(witness Witness) bool { return witness.Testimony != nil && !witness.Testimony.Running }
	unlisted := func(m MirrorWitness) bool {
		on := c.Mirror(m.ID)
		return m.Testimony != nil && (on == nil || on.State != m.State || on.Of != m.Of)
	}
	switch {
	case found.UID != c.UID || found.Closing != c.Generation || found.Opened != c.Opened || cert.Generation != w.Heir.Generation():
		return Refuse(Mismatch, "the certificate is not of the generation that will %s reserves", w.ID)
	case cert.Override != nil || !origin.Hot || origin.Kind() != SameHistory || origin.Source != heir.Volume || !slices.ContainsFunc(found.Witnesses, isHeir):
		return Refuse(Denied, "will %s allows only a hot recovery from start %d of %s", w.ID, heir.Starts, heir.Volume)
	case slices.ContainsFunc(found.Witnesses, atRest) || slices.ContainsFunc(found.Mirrors, unlisted):
		return Refuse(Denied, "an heir may count only running voters and the mirrors on record")
	}
	return nil
}

// joinsHeir reports whether a will is in effect, and its heir may have given one of the other survivors that identity.
func (c *Cluster) joinsHeir(id Identity) bool {
	w := c.Will
	return w.At(WillInEffect) && id.Volume != w.Heir.Volume && w.Voter(id.Volume).Tenure != "" &&
		id.Member.Generation() == w.Heir.Generation() && id.LineageOf() == w.Heir.LineageOf()
}

// endWill goes with the close of a generation. A will in effect may have begun the next one, so that is closed too. It is
// void, like that of an override which lapsed, unless SeatHeir is called.
func (c *Cluster) endWill() {
	switch {
	case c.Will.At(WillDrafted, WillMade):
		c.Will = nil
	case c.Will.At(WillInEffect):
		c.StageWill(WillContested)
		c.Generation = c.Will.Heir.Generation()
		c.Lapsed = append(slices.Clip(c.Lapsed), Gap{After: c.Opened, Before: c.Generation + 1})
		c.Contested = append(slices.Clip(c.Contested), c.Generation)
		c.Mirrors = slices.Concat(c.Mirrors, c.Will.StandbyMirrors())
	}
}

// SeatHeir puts the heir's generation on record as one that began and is closed, once a sealed log has shown that it began.
// The origin has only what the will says, so that no safety rule depends on finding the heir's certificate.
func (c *Cluster) SeatHeir() {
	w, closed := c.Will, c.Generation
	c.forgetVoid()
	c.Will, c.Generation, c.Lineage, c.VotersChanged = nil, w.Heir.Generation(), w.Heir.LineageOf(), 0
	var voters Membership
	for i := range c.Members {
		m := &c.Members[i]
		voters, m.Former = append(voters, Peer{ID: m.ID}), m.ID
		if m.Volume != w.Heir.Volume {
			c.Renumber(m)
		}
	}
	c.Origin = Origin{Source: w.Heir.Volume, After: c.Opened, Memberships: []Membership{voters.Sorted()}}
	c.Generation = closed // an override may have taken later numbers, and lapsed
}

// HeirMayHaveOpened settles a contested will. The heir's generation is then the last that opened, and is closed.
func (c *Cluster) HeirMayHaveOpened(now time.Time) {
	heir := c.Will.Heir
	c.endHoldForHeir()
	c.SeatHeir()
	for i, m := range c.Mirrors {
		if m.Of == heir { // no client was answered unless both had the write
			c.Mirrors[i].State = InForce
		}
	}
	closed := c.Generation
	c.Generation, c.Opened = heir.Generation(), heir.Generation()
	c.NoteOpening(now)
	c.Generation = closed
}

// HeirNeverOpens settles a contested will the other way. The generation before the heir's is then recovered like any other.
func (c *Cluster) HeirNeverOpens() {
	c.endHoldForHeir()
	c.StageWill(WillVoid)
}

// endHoldForHeir also withdraws an override that was given for that hold.
func (c *Cluster) endHoldForHeir() {
	if c.Hold.Kind() == HeldForHeir {
		c.Hold, c.Blocked, c.Override = nil, nil, nil
	}
}

// forgetVoid takes the heir's generation out of those that lapsed.
func (c *Cluster) forgetVoid() {
	reserved := c.Will.Heir.Generation()
	var lapsed Gaps
	for _, gap := range c.Lapsed {
		if gap.Has(reserved) {
			gap.After = reserved
		}
		if gap.After+1 < gap.Before {
			lapsed = append(lapsed, gap)
		}
	}
	c.Lapsed = lapsed
}

// ForgetWill is for a record that is about to be made again from the volumes. Those say whether an heir has acted, and
// reading them ends every tenure. So a contested will must not pass for a generation that is known to be void.
func (c *Cluster) ForgetWill() {
	if c.Will.At(WillContested) {
		c.forgetVoid()
		c.Mirrors = slices.DeleteFunc(slices.Clone(c.Mirrors), func(m Mirror) bool { return m.Of == c.Will.Heir })
		if c.Generation == c.Will.Heir.Generation() {
			c.Generation = c.Opened
		}
	}
	c.endHoldForHeir()
	c.Will = nil
}
