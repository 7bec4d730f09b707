package adoption

import "requorum/internal/core/fleet"

// Link is a random name for one entry that was fed to a copy.
type Link uint64

// Copy is what a database notes of itself while it follows an old cluster.
type Copy struct {
	// Of is the only cluster that the note keeps shut. Another that is restored from its backups takes writes.
	Of fleet.ClusterUID `json:"of"`
	// Standby is set if it follows another fleet's archive, and so passes no call on (rule 26).
	Standby bool `json:"standby,omitzero"`
	Link    Link `json:"link"`
	// At is the last old entry that it has. Its term is zero while a gap after it is partly filled.
	At fleet.Position `json:"at"`
	// Entry is where Link is in the copy's own log.
	Entry fleet.Index `json:"entry"`
}

// Mark goes with each request that is fed to a copy. It names the one before, so that each is applied once
// and in order, whoever proposes it and however often.
type Mark struct {
	After Link           `json:"after"`
	Link  Link           `json:"link"`
	At    fleet.Position `json:"at"`
	// Opens ends the following. The copy's leader proposes it only after the link that it names, so any other mark voids one
	// that is on its way. It is always applied, as in release ddde32ba, whose openings name none.
	Opens bool `json:"opens,omitzero"`
}

// Take returns the note after a marked request, which is that entry of the copy's log, if it is to be applied.
// The note may reach the disk before the request's changes do, so the same entry is taken again after a crash.
func (c Copy) Take(m Mark, entry fleet.Index) (_ Copy, taken bool) {
	if m.After != c.Link && (m.Link != c.Link || entry != c.Entry) {
		return c, false
	}
	return Copy{Of: c.Of, Standby: c.Standby, Link: m.Link, At: m.At, Entry: entry}, true
}
