package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreOfAnotherCopysHistoryKeepsNoEntryForCertain(t *testing.T) {
	own := Position{Term: Generation(1).FirstTerm(), Index: 20}
	stored := &Backup{Applied: Position{Term: own.Term, Index: 60}, Revision: 50}
	given := Case{Opened: 1, Witnesses: []Witness{{Volume: "c.1"}}}
	rewritten := LogAt(Position{Term: Generation(2).FirstTerm(), Index: 61})
	var losses Losses
	for _, c := range []Certificate{
		{Generation: 2, Case: given, Origin: Origin{Backup: stored}, Override: &Override{Restore: true, Block: Block{Cause: Behind}}},
		{Generation: 3, Case: given, Origin: Origin{Log: rewritten}, Override: &Override{}},
		{Generation: 4, Case: given, Origin: Origin{Backup: stored}, Override: &Override{}},
	} {
		losses = losses.After(c)
		require.True(t, losses[0].Lacks(own, own.Index), c.Generation)
		require.Zero(t, losses[0].KeptRevision)
	}
}
