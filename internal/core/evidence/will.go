package evidence

import "requorum/internal/core/fleet"

// Estate is what was read after a will was contested, which closed the heir's generation (rule 6).
type Estate struct {
	Will fleet.Will
	// Heir is the testimony of the heir's volume, and Standbys that of each standby. Nil is for one that is out of reach.
	Heir     *fleet.Testimony
	Standbys map[fleet.MirrorID]*fleet.MirrorTestimony
	Floors   fleet.Floors
}

// Succession is what an estate shows of the heir's generation. The zero value shows nothing.
type Succession uint8

// The findings.
const (
	Unsettled Succession = iota
	// MayHaveOpened means that the generation began with all of the last one's writes, so only its own logs are evidence.
	MayHaveOpened
	// NeverOpens means that a sealed log which the opening needs has not reached it.
	NeverOpens
	// NeverOpensUnlessUndone means that only the heir's volume says so, and was read at rest. It may have gone back, and a
	// standby would show that, so the finding counts only after rule 12's wait for a keeper.
	NeverOpensUnlessUndone
)

// Probate says whether a contested will's generation opened. A standby that is missing or damaged shows nothing.
func Probate(e Estate) Succession {
	reserved := e.Will.Heir.Generation()
	began := func(committed fleet.Position) bool { return committed.Term.Generation() >= reserved }
	if began(e.Floors[e.Will.Heir.FloorKey()].Commit) {
		return MayHaveOpened
	}
	found := Unsettled
	if t := e.Heir; e.ShowsHeir() {
		named := e.Will.Voter(t.Volume)
		switch {
		case began(t.Disk.Commit):
			return MayHaveOpened
		case t.SealedThrough < reserved || t.Undone != "" || t.Starts < named.Starts:
		case t.Running && t.Machine == named.Site.Machine && t.Starts == named.Starts:
			found = NeverOpens
		default:
			found = NeverOpensUnlessUndone
		}
	}
	for _, s := range e.Will.StandbyMirrors() {
		t := e.Standbys[s.ID]
		used := identifyMirror(fleet.Case{UID: s.Of.UID}, fleet.MirrorWitness{Mirror: s, Testimony: t}) == nil
		switch {
		case used && began(t.Disk.Commit):
			return MayHaveOpened
		case t != nil && t.Sealed && (used || t.Unused):
			found = NeverOpens
		}
	}
	return found
}

// ShowsHeir reports whether the heir's volume has been read, and is intact and its own, in either generation.
func (e Estate) ShowsHeir() bool {
	t, heir := e.Heir, e.Will.Heir
	return t != nil && t.Fault == nil && identify(*t, heir.In(t.Identity.Generation(), heir.LineageOf())) == nil
}
