package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
)

func TestADeletionWaitsForTheLastWritesThoughThePlanNamesNoSurvivor(t *testing.T) {
	t.Parallel()
	later := fleet.Position{Term: takenEnd.Term, Index: takenEnd.Index + 1}
	stray := backup.Segment{After: fleet.Position{Term: takenEnd.Term, Index: 70}, Last: fleet.Position{Term: takenEnd.Term, Index: 80}, Revision: 20, At: time.Now()}
	unproved := func(cause fleet.Reason) func(*message.Assessment) {
		return func(a *message.Assessment) { a.Record.Hold = &fleet.Hold{Cause: cause} }
	}
	// stopped has a silent copy that the person confirms is off, beside a survivor with an entry that may count.
	stopped := func(committed fleet.Position) func(*message.Assessment) {
		return func(a *message.Assessment) {
			a.Record.ConfirmedStopped, a.Committed.Commit = true, committed
			a.Held = message.Held{Last: fleet.Position{Term: takenEnd.Term, Index: 90}, Unknown: a.Record.Copies()[:1]}
		}
	}
	for name, test := range map[string]struct {
		change  func(*message.Assessment)
		doubted bool
		refusal string
	}{
		"the store has all":           {change: func(*message.Assessment) {}},
		"no copy is left":             {change: func(a *message.Assessment) { a.Held.Last = fleet.Position{} }, doubted: true},
		"unproved, and all were read": {change: unproved(fleet.Empty)},
		"a silent copy":               {change: func(a *message.Assessment) { a.Held.Unknown = a.Record.Copies()[:1] }, refusal: "[a.1] can't be read"},
		"an entry that may count":     {change: func(a *message.Assessment) { a.Held.Last = later }, refusal: "can't restore that far"},
		"a segment with no base":      {change: func(a *message.Assessment) { a.Held.Last, a.Committed.Commit = stray.Last, stray.Last }, refusal: "can't restore that far"},
		"one that is not uploaded":    {change: func(a *message.Assessment) { a.Committed.Commit = later }, refusal: errTailUnread.Error()},
		"one that is off":             {change: stopped(takenEnd)},
		"off, but a mirror is silent": {change: func(a *message.Assessment) { stopped(takenEnd)(a); a.Held.Unknown[0].Mirror = "m" }, refusal: "can't be read"},
		"off, and not uploaded":       {change: stopped(later), refusal: errTailUnread.Error()},
		"off, and nothing is certain": {change: stopped(fleet.Position{}), refusal: "can't restore that far"},
		"off, but none is silent":     {change: func(a *message.Assessment) { stopped(takenEnd)(a); a.Held.Unknown = nil }, refusal: "can't restore that far"},
		"a silent machine":            {change: unproved(fleet.OutOfReach), refusal: "not proved"},
		"behind its store":            {change: unproved(fleet.Behind), refusal: "not proved"},
		"a guessed generation":        {change: func(a *message.Assessment) { unproved(fleet.Empty)(a); a.Record.Guessed = true }, refusal: "not known to go on"},
		"another's history":           {change: func(*message.Assessment) {}, doubted: true, refusal: "another history"},
		"no longer blocked":           {change: func(a *message.Assessment) { a.Block = nil }, refusal: "being recovered"},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			o := takeOver(t)
			o.inventory = new(inventory)
			if !test.doubted {
				require.NoError(t, o.backups.NoteSameHistory(t.Context(), takenCluster, takenEnd))
			}
			look := message.Assessment{Record: o.bed.Record("a"), Block: &fleet.Block{Plan: "p", Cause: fleet.OutOfReach}, Held: message.Held{Last: takenEnd}}
			look.Record.Blocked = look.Block
			test.change(&look)
			if look.Held.Last == stray.Last {
				require.NoError(t, o.backups.PutSegment(t.Context(), takenCluster, new(stray), backup.Contents{}))
			}
			if err := o.archiveHeld(t.Context(), look); test.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.refusal)
			}
		}))
	}
}
