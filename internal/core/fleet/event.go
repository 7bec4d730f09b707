package fleet

import "time"

// Event is one change that a person or a program made, to a cluster or to the fleet's settings.
type Event struct {
	At      time.Time   `json:"at"`
	By      string      `json:"by"`
	Cluster ClusterName `json:"cluster,omitempty"`
	What    string      `json:"what"`
}

// StoredEvent is a line of the audit trail in the backup store. An event that was stored twice has the same ID both times.
type StoredEvent struct {
	ID string `json:"id"`
	Event
}

// How many events a fleet of version 0.1 keeps of each cluster, and of the fleet.
const ClusterEvents, FleetEvents = 20, 200

// After returns the events that are kept once e has followed them.
func (e Event) After(earlier []Event) []Event {
	keep := ClusterEvents
	if e.Cluster == "" {
		keep = FleetEvents
	}
	return append(earlier[max(len(earlier)+1-keep, 0):len(earlier):len(earlier)], e)
}
