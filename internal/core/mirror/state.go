// Package mirror is what a mirror holds, and how a member and its keeper change that (rule 12). It is
// pure, so that the seeded simulation runs the same decisions as the product.
package mirror

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
)

// Entry is a Raft entry. Its index follows from its place, and only the member reads Kind and Data.
type Entry struct {
	Term fleet.Term
	Kind uint8
	Data []byte
}

// Hard is Raft's term, vote and commit index.
type Hard struct {
	Term   fleet.Term     `json:"term"`
	Vote   fleet.MemberID `json:"vote"`
	Commit fleet.Index    `json:"commit"`
}

// Config is the membership, and the IDs that can never return to it, as of a committed entry.
type Config struct {
	At         fleet.Position   `json:"at"`
	Membership fleet.Membership `json:"membership"`
	Removed    []fleet.MemberID `json:"removed,omitempty"`
}

// Save is one atomic change: the log becomes what it was up to After, and then Entries.
type Save struct {
	// Hard is the last known, even if it has not changed. etcd alone would never sync a commit index.
	Hard    Hard
	After   fleet.Position
	Entries []Entry
	// Changes are the membership changes among Entries or, with Config, all that follow it.
	Changes []fleet.LoggedChange
	// Config is set by an alignment and by an installed snapshot. Only those may leave a gap.
	Config *Config
	// Certificate is set by an alignment, in a generation that an heir began (rule 23).
	Certificate *fleet.Certificate
}

// Last is the entry that the log ends at after the save.
func (s Save) Last() fleet.Position {
	if n := len(s.Entries); n > 0 {
		return fleet.Position{Term: s.Entries[n-1].Term, Index: s.After.Index + fleet.Index(n)}
	}
	return s.After
}

// State is a member's Raft state without the entries' contents. The member and each of its keepers
// keep one. The zero value is a mirror that was never aligned.
type State struct {
	Hard Hard      `json:"hard"`
	Log  fleet.Log `json:"log"`
	// Earlier are the entries from before each gap. A lagging base may still need them (rule 15).
	Earlier []fleet.Log          `json:"earlier,omitempty"`
	Config  *Config              `json:"config,omitempty"`
	Changes []fleet.LoggedChange `json:"changes,omitempty"`
	// Certificate is the last that any save had.
	Certificate *fleet.Certificate `json:"certificate,omitzero"`
}

// Takes returns why the save does not continue this state, or nil if it does.
func (s State) Takes(save Save) *fleet.Refusal {
	if save.Config == nil && (s.Config == nil || !s.Log.Has(save.After)) {
		return fleet.Refuse(fleet.Mismatch, "the save follows %v, and the mirror ends at %v", save.After, s.Log.Last)
	}
	return nil
}

// Apply returns the state after a save.
func (s State) Apply(save Save) State {
	if s.Log.Has(save.After) {
		s.Log = s.Log.Through(save.After.Index)
	} else {
		s.Earlier = keepEntries(append(slices.Clip(s.Earlier), s.Log), func(l fleet.Log) fleet.Log { return l.Through(save.After.Index) })
		s.Log = fleet.LogAt(save.After)
	}
	for _, e := range save.Entries {
		s.Log = s.Log.Append(e.Term)
	}
	kept := slices.DeleteFunc(slices.Clone(s.Changes), func(c fleet.LoggedChange) bool { return c.Index > save.After.Index })
	if save.Config != nil {
		s.Config, kept = save.Config, nil
	}
	// A database can be ahead of its log, and is then sent changes that it has applied already.
	s.Changes = slices.DeleteFunc(append(kept, save.Changes...), func(c fleet.LoggedChange) bool {
		return s.Config != nil && c.Index <= s.Config.At.Index
	})
	s.Hard, s.Certificate = save.Hard, cmp.Or(save.Certificate, s.Certificate)
	return s
}

// Trim returns the state without the entries up to an index, which must be committed.
func (s State) Trim(i fleet.Index) State {
	s.Log, s.Earlier = s.Log.After(i), keepEntries(s.Earlier, func(l fleet.Log) fleet.Log { return l.After(i) })
	return s
}

// Spares returns the last entry that a keeper may drop, when every other member has the history up to
// spare. A deposed leader's mirror may have other entries there, and a log's base passes for committed.
func (s State) Spares(spare fleet.Index) fleet.Index { return min(spare, s.Hard.Commit) }

// keepEntries cuts each log, and leaves out those that have no entry left.
func keepEntries(logs []fleet.Log, cut func(fleet.Log) fleet.Log) (kept []fleet.Log) {
	for _, l := range logs {
		l = cut(l)
		if l.Last != l.Base {
			kept = append(kept, l)
		}
	}
	return kept
}

// Has reports whether the state has every entry that follows after, up to last.
func (s State) Has(after, last fleet.Position) bool {
	return after.Index <= last.Index &&
		slices.ContainsFunc(append(slices.Clip(s.Earlier), s.Log), func(l fleet.Log) bool { return l.Has(after) && l.Has(last) })
}

// Disk is the state as evidence for a member. It is nil for a mirror that was never aligned.
func (s State) Disk(of fleet.Identity) *fleet.Disk {
	if s.Config == nil {
		return nil
	}
	commit, _ := s.Log.At(min(max(s.Hard.Commit, s.Log.Base.Index), s.Log.Last.Index))
	if s.Config.At.Index > commit.Index {
		commit = s.Config.At
	}
	return &fleet.Disk{
		EtcdCluster: of.EtcdCluster(), Member: of.Member, Log: s.Log, Written: s.Log.Last, Commit: commit,
		Applied: s.Config.At, Membership: s.Config.Membership, Removed: s.Config.Removed, Changes: s.Changes,
	}
}
