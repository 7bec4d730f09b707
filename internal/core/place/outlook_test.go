package place

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestWhatTheLedgerOutlives(t *testing.T) {
	heirs := map[fleet.OperatorID]string{"op0": "x", "op1": "y", "op2": "z"}
	takesOver := Outlook{Answers: true, TakesOver: true, Fragile: true}
	for _, c := range []struct {
		machines, dead string
		heirs          Heirs
		want           Outlook
	}{
		{"a1 b1 c1", "a1 op0 store", Heirs{IDs: heirs, Store: true}, Outlook{Answers: true, Fragile: true}},
		{"a1 b1 c1", "a1 op0", Heirs{IDs: heirs, Store: true}, Outlook{Answers: true}},
		{"a1 b1 b2 b3", "a1 op0 op2", Heirs{IDs: heirs, Store: true}, Outlook{Answers: true, TakesOver: true}},
		{"a1 b1 c1", "a1 op0 op1", Heirs{IDs: heirs, Store: true}, takesOver},
		{"a1 b1 c1", "op0 op1 store", Heirs{IDs: heirs, Store: true}, takesOver},
		{"a1 b1 c1", "a1 b1 op0 op1", Heirs{IDs: heirs, Store: true}, Outlook{Lacks: []Name{"zone a", "zone b"}}},
		{"a1 b1", "a1 op0 op2", Heirs{IDs: heirs, Store: true}, takesOver},
		{"a1 b1", "a1 op0 op2", Heirs{IDs: heirs}, Outlook{Lacks: []Name{Store, "zone a"}}},
		{"a1 b1", "a1 op0 op2", Heirs{}, Outlook{}},
		{"a1 b1", "b1 store", Heirs{IDs: heirs, Store: true}, Outlook{Answers: true, Lacks: []Name{Store, "zone b"}}},
		{"a1 b1", "b1 op1 store", Heirs{IDs: heirs, Store: true}, Outlook{Lacks: []Name{Store, "zone b"}}},
	} {
		v := View{History: history, Places: Record{Now: siteOf(c.machines, true).Ideal(nil)}, Heirs: c.heirs}
		lives := func(h Holder) bool {
			return !slices.ContainsFunc(strings.Fields(c.dead), func(name string) bool {
				return name == string(h.Machine)+string(h.Operator) || name == "store" && h.Store
			})
		}
		require.Equal(t, c.want, v.Foresee(lives, strings.Count(c.dead, "op") < 2), "%+v", c)
	}
}
