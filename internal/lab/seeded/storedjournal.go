package seeded

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
)

// storedJournal is what the backup store has been told of the cluster.
type storedJournal []journal.Entry

func (j storedJournal) with(kind journal.Kind, c fleet.RecordCopy) storedJournal {
	heading := journal.Heading{Number: journal.Next(j), Version: c.Version, Kind: kind}
	return append(slices.Clip(j), journal.Entry{Heading: heading, Copy: &c})
}

// decided is the record that a rebuild goes by.
func (j storedJournal) decided() *fleet.RecordCopy { return journal.Replay(j).Decided }
