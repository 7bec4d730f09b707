package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatTheMachinesSayOfALedger(t *testing.T) {
	h := LedgerHistory{Fleet: "f", Starts: []LedgerStart{{"first", 10}, {"second", 20}}, Revision: 30}
	floors := map[rune]*LedgerFloor{
		'y': {"f", "first", 19}, 'r': {"f", "before a rebuild", 9}, 'o': {"other fleet", "first", 99}, '0': {},
		'n': {"f", "first", 20}, 'N': {"f", "second", 31},
	}
	for _, c := range []struct {
		zones          []string
		waited         time.Duration
		old, confirmed bool
	}{
		{zones: nil, confirmed: true},
		{zones: []string{"yr..", "o0..", "...."}, confirmed: true},
		{zones: []string{"yyyy", "y...", "...."}},
		{zones: []string{"yyyy", "...."}},
		{zones: []string{"yy..", "...."}, waited: ZonesPatience, confirmed: true},
		{zones: []string{"y...", "...."}, waited: time.Hour},
		{zones: []string{"yyyy", "yyyn"}, confirmed: true},
		{zones: []string{"yyyN", "yyyn"}, old: true},
	} {
		var holders []Holder
		for i, zone := range c.zones {
			for _, said := range zone {
				holders = append(holders, Holder{Zone(rune('a' + i)), floors[said]})
			}
		}
		standing := h.Judge(holders, c.waited)
		require.Equal(t, []bool{c.old, c.confirmed}, []bool{standing.Old != "", standing.Confirmed}, "%+v", c)
	}
}
