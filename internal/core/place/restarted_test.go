package place

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// repliesOf has the named holders at the history's end. A star marks one that has restarted.
func repliesOf(names string) Replies {
	replies := Replies{}
	for word := range strings.FieldsSeq(names) {
		name := strings.TrimSuffix(word, "*")
		holder := Holder{Machine: fleet.MachineID(name)}
		if name == "store" {
			holder = TheStore
		} else if strings.HasPrefix(name, "op") {
			holder = Holder{Operator: fleet.OperatorID(name)}
		}
		replies[holder] = Kept{ID: name, Floor: history.Floor(), Restarted: word[len(name):]}
	}
	return replies
}

var threeHeirs = Heirs{IDs: map[fleet.OperatorID]string{"op0": "op0", "op1": "op1", "op2": "op2"}, Store: true, Since: 1}

func TestNothingRestsOnOneRestartedHolder(t *testing.T) {
	v := View{History: history, Places: Record{Now: siteOf("a1 b1 c1", true).Ideal(nil)}, Heirs: threeHeirs}
	type outcome struct{ reads, decides, takesOver bool }
	for names, want := range map[string]outcome{
		"op0 a1 b1":              {true, true, false},
		"op0 a1 b1*":             {},
		"op0 a1 b1 store":        {true, true, true},
		"op0* a1* b1* store":     {true, true, false},
		"op0* a1* b1* c1* store": {true, true, true},
		"op0* op1* op2* a1* b1*": {},
	} {
		replies := repliesOf(names)
		claim := Claim{Self: "op0", Replies: replies, Read: func([]byte) (View, bool) { return v, true }}
		require.Equal(t, want, outcome{v.Stands(replies, 0), v.Held(replies) > 0, claim.Judge() == nil}, names)
	}
}

func TestNoStartRestsOnARestartedOperatorWhileAnotherIsAway(t *testing.T) {
	set := siteOf("a1 b1", true).Ideal(nil)
	set["operator op2"] = []Holder{{Operator: "op2"}}
	v := View{History: history, Places: Record{Now: set}, Heirs: threeHeirs}
	for names, want := range map[string][]Name{
		"op0* op2* a1* store":    {"operator op2", "zone b"},
		"op0* op2 a1* store":     nil,
		"op2* a1* b1* store":     nil,
		"op0* op1* op2* a1* b1*": nil,
	} {
		require.Equal(t, want, v.Unread(repliesOf(names)), names)
	}
}

func TestOnlyOneDiskSpeaksForAnOperatorsPlace(t *testing.T) {
	set := siteOf("a1 b1", true).Ideal(nil)
	op2 := Holder{Operator: "op2"}
	set["operator op2"] = []Holder{op2}
	replies := repliesOf("b1")
	replies[op2] = Kept{ID: "successor", Floor: history.Floor()}
	require.Zero(t, View{History: history, Places: Record{Now: set}, Heirs: threeHeirs}.Held(replies))

	require.Equal(t, NoDisk, threeHeirs.Next("op2", "successor", history.Revision))
	struck := Heirs{IDs: map[fleet.OperatorID]string{"op2": NoDisk}, Since: 5}
	require.Equal(t, NoDisk, struck.Next("op2", "successor", 4))
	require.Equal(t, "successor", struck.Next("op2", "successor", 5))
}
