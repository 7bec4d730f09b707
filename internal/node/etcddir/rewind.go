package etcddir

import (
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// Point is an entry of a log, and the revision that the database had after it.
type Point struct {
	Applied  fleet.Position `json:"applied"`
	Revision fleet.Revision `json:"revision"`
}

// ReadPoint returns where a directory's database was at its last commit. Its member may be running.
func ReadPoint(dataDir string) (Point, error) {
	db, err := etcddb.Read(walfile.Locate(dataDir).DB())
	if err != nil {
		return Point{}, err
	}
	return Point{db.Applied, db.Revision}, nil
}

// asOf describes the directory as if it had committed nothing after a point.
func (c contents) asOf(p Point) contents {
	d := *c.disk
	d.Applied, d.Commit, d.Revision = p.Applied, p.Applied, p.Revision
	c.disk = &d
	return c
}

// rewind makes a source from a copy of the database as it was at t.From, and the entries that follow that in the origin's log.
func (t Target) rewind(job etcddb.Settlement, from contents) (newLog, error) {
	if err := copyFile(from.db.Path, job.Database); err != nil {
		return newLog{}, err
	}
	if err := etcddb.Rewind(job.Database, t.From.Revision); err != nil {
		return newLog{}, err
	}
	job.From, job.Tail, job.Reaches = from.log(), walfile.After(from.disk.Log, t.From.Applied), t.Origin.Revision
	return t.rebuild(job, from, t.From.Applied)
}
