package fleet

import (
	"slices"
	"time"
)

// Maintenance is a person's word that a place will be off for a while, and come back with its disks.
type Maintenance struct {
	Place    string      `json:"place"`
	Machines []MachineID `json:"machines"`
	By       string      `json:"by"`
	Until    time.Time   `json:"until"`
}

// Active reports whether it is in force. A nil one is not.
func (m *Maintenance) Active(now time.Time) bool { return m != nil && now.Before(m.Until) }

// Covers reports whether it is in force for a machine. Machines must be sorted.
func (m *Maintenance) Covers(id MachineID, now time.Time) bool { return m.Active(now) && m.Has(id) }

// Has is Covers at any time.
func (m *Maintenance) Has(id MachineID) bool {
	_, found := slices.BinarySearch(m.Machines, id)
	return found
}
