package orchestrator

import (
	"context"
	"encoding/json"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// Table is room in the ledger for a platform that has no store of its own. No row is ever deleted.
type Table interface {
	// Rows reads linearizably those that were written after a version. It has all that were written
	// up to through, and perhaps later ones.
	Rows(ctx context.Context, after int64) (rows []Row, through int64, err error)
	// PutRow writes a row if it is still at row.Version, which is zero for a new one, and returns its
	// new version. It refuses with fleet.Mismatch otherwise.
	PutRow(ctx context.Context, row Row) (int64, error)
	// FleetVersion says which fields a row may have.
	FleetVersion() fleet.Version
	// ListChange lists what the caller has done among the events of a cluster, or with no name those of the fleet.
	ListChange(ctx context.Context, cluster fleet.ClusterName, what string)
	// Clusters reads linearizably which names have a record.
	Clusters(ctx context.Context) (map[fleet.ClusterName]bool, error)
	// Mirrored reads linearizably the clusters that have a mirror on each machine, but for released ones.
	Mirrored(ctx context.Context) (map[fleet.MachineID][]fleet.ClusterName, error)
	// Needs reads linearizably what a machine does for the operators that those which stay could not take on without it. That is empty if nothing.
	Needs(ctx context.Context, machine fleet.MachineID, stays func(fleet.MachineID) bool) (duty string, _ error)
}

// Row is a key of a Table, with its value.
type Row struct {
	Key     string          `json:"key"`
	Value   json.RawMessage `json:"value"`
	Version int64           `json:"version"`
}

// Unrecorded is a Scheduler whose records are in a Table. While the ledger is lost its listings may
// lack anything, so a rebuild must ask for a census.
type Unrecorded interface {
	Census(ctx context.Context) (Census, error)
}

// Census is all that can be found without the ledger.
type Census struct {
	Machines []scheduling.Machine
	Volumes  []scheduling.Volume
	// Unlisted counts the machines that did not say what they have. Each may have a volume of any cluster.
	Unlisted int
	// Known has every machine that is on record or was heard from, removed ones too. RowOf returns the row
	// that puts a volume on record, as destroyed if it is Gone. Both are nil on a platform that has records of its own.
	Known map[fleet.MachineID]bool
	RowOf func(scheduling.Volume) Row
	// Absent has the volumes that their machines left out when they last said what they have. One may be new, or on a disk that is away.
	Absent map[fleet.VolumeID]bool
}

// TakeCensus lists all that any platform has, with or without a ledger.
func TakeCensus(ctx context.Context, s Scheduler) (c Census, err error) {
	if unrecorded, ok := s.(Unrecorded); ok {
		return unrecorded.Census(ctx)
	}
	if c.Volumes, err = s.Volumes(ctx); err == nil {
		c.Machines, err = s.Machines(ctx)
	}
	return c, err
}

// EveryMachine is the machines of a census, for a caller that needs no volumes.
func EveryMachine(ctx context.Context, s Scheduler) ([]scheduling.Machine, error) {
	if unrecorded, ok := s.(Unrecorded); ok {
		c, err := unrecorded.Census(ctx)
		return c.Machines, err
	}
	return s.Machines(ctx)
}

// Lagging is a Scheduler that lists its machines from a copy of a Table.
type Lagging interface {
	// CatchUp returns when that copy has every row that was written before the call.
	CatchUp(ctx context.Context) error
}

// JoinedMachines lists all that had joined before the call, at whichever operator. It needs the ledger.
func JoinedMachines(ctx context.Context, s Scheduler) ([]scheduling.Machine, error) {
	if lagging, ok := s.(Lagging); ok {
		if err := lagging.CatchUp(ctx); err != nil {
			return nil, err
		}
	}
	return s.Machines(ctx)
}
