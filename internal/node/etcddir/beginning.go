package etcddir

import (
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
)

// BeginAgain makes a snapshot file into one of the database that a generation's source made of it, whose log began after first.
func BeginAgain(path string, first fleet.Position, b fleet.Beginning) error {
	db, err := etcddb.Read(path)
	if err != nil {
		return err
	}
	if db.Applied.Index+1 != first.Index {
		return fleet.Damage("the snapshot ends at %s, and generation %d began at %s", db.Applied, b.Generation, first)
	}
	c := &Copy{db: db, Disk: &fleet.Disk{Log: fleet.LogAt(first), Applied: first}}
	inPlace := func(_, _ string) error { return nil }
	return c.writeSnapshot(path, beginningOf(b), inPlace)
}

func beginningOf(b fleet.Beginning) etcddb.Settlement {
	return etcddb.Settlement{MinRevision: b.MinRevision, Revoke: b.Revoke, ForgetKept: true, NewHistory: true}
}
