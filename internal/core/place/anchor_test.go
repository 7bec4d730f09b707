package place

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheStoresDutyLetsARestartedMachineCount(t *testing.T) {
	type outcome struct{ reads, decides, takesOver bool }
	for _, c := range []struct {
		now, was Duty
		names    string
		want     outcome
	}{
		{NoDuty, NoDuty, "op0* a1* store", outcome{}},
		{NoDuty, NoDuty, "op0 a1 b1", outcome{true, true, true}},
		{InWrites, NoDuty, "op0* a1* store", outcome{}},
		{NoDuty, InWrites, "op0 a1 b1", outcome{reads: true}},
		{InTakeovers, InTakeovers, "op0* a1* store", outcome{true, true, false}},
		{InTakeovers, InTakeovers, "op0 a1 b1", outcome{true, true, false}},
		{InTakeovers, InTakeovers, "op0 a1* b1", outcome{}},
		{InWrites, InWrites, "op0* a1* store", outcome{true, true, true}},
		{InWrites, InWrites, "op0* op1* op2* a1 b1", outcome{true, true, false}},
	} {
		v := View{History: history, Places: Record{Now: siteOf("a1 b1", true).Ideal(nil)}, Heirs: threeHeirs, Anchor: Anchor{Now: c.now, Was: c.was}}
		replies := repliesOf(c.names)
		claim := Claim{Self: "op0", Replies: replies, Read: func([]byte) (View, bool) { return v, true }}
		require.Equal(t, c.want, outcome{v.Stands(replies, 0), v.Held(replies) > 0, claim.Judge() == nil}, "%+v", c)
		require.Equal(t, c.want.decides, len(v.Away(replies)) == 0, "%+v", c)
	}
}

func TestTheStoreHasADutyOnlyInASmallSiteThatLacksAZone(t *testing.T) {
	for _, c := range []struct {
		machines, holders, answering string
		want                         Duty
	}{
		{"a1 b1", "a1 b1", "a1 b1 store", NoDuty},
		{"a1 b1", "a1 b1", "a1 store", InWrites},
		{"a1 b1 c1", "a1 b1 c1", "a1 b1 store", NoDuty},
		{"a1 b1 c1", "a1 b1", "a1 b1 store", InTakeovers},
		{"a1 b1 c1", "a1 b1", "a1 b1", NoDuty},
		{"a1 b1 c1", "a1 b1", "a1 store", InWrites},
		{"a1 a2 b1 b2 c1", "a1 a2 b1 b2", "a1 a2 b1 b2 store", NoDuty},
		{"a1 a2 b1 b2 c1", "a1 a2 b1 b2", "a1 a2 store", InWrites},
		{"a1 a2 a3 b1 b2 b3 c1", "a1 a2 a3 b1 b2 b3", "a1 a2 a3 store", NoDuty},
	} {
		gone := func(holder Holder) bool { return repliesOf(c.answering)[holder].Blank() }
		require.Equal(t, c.want, siteOf(c.machines, true).Duty(siteOf(c.holders, true).Ideal(nil), gone), "%+v", c)
	}
}
