package etcddir

import "requorum/internal/core/fleet"

// BeginAgain makes a snapshot file into one of the database that a generation's source made of it, whose log began after first.
func BeginAgain(path string, first fleet.Position, b fleet.Beginning) error {
	db, err := readDatabase(path)
	if err != nil {
		return err
	}
	if db.applied.Index+1 != first.Index {
		return damaged("the snapshot ends at %s, and generation %d began at %s", db.applied, b.Generation, first)
	}
	c := &Copy{db: db, Disk: &fleet.Disk{Log: fleet.LogAt(first), Applied: first}}
	inPlace := func(_, _ string) error { return nil }
	return c.writeSnapshot(path, beginningOf(b), inPlace)
}

func beginningOf(b fleet.Beginning) settlement {
	return settlement{MinRevision: b.MinRevision, Revoke: b.Revoke, ForgetKept: true, NewHistory: true}
}

// Beginning returns where a member's log begins, if that is in the first term of a generation, as a source's
// does that was made from a snapshot. Otherwise it is zero.
func Beginning(dataDir string) (fleet.Position, error) {
	m := locate(dataDir)
	names, err := m.segments()
	if err != nil || len(names) == 0 || names[0] != (segmentName{}) {
		return fleet.Position{}, err
	}
	h, err := m.scan(names[:1], 0)
	if base := logOf(h).Base; base.Term == base.Term.Generation().FirstTerm() {
		return base, ignoreDamage(err) // a write in progress can look like damage
	}
	return fleet.Position{}, ignoreDamage(err)
}
