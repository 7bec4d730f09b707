package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// naive is the register with no help for the search.
var naive = porcupine.Model{
	Init: func() any { return Cell{} },
	Step: func(state, input, _ any) (bool, any) {
		cell, o := state.(Cell), input.(Op)
		if !o.Wrote {
			return cell == o.Saw && (o.Kind != Swap || o.Expect != cell.Revision), cell
		}
		return o.Revision > cell.Revision && (o.Kind != Swap || o.Expect == cell.Revision), Cell{o.Token, o.Revision}
	},
}

// overlapping returns sound requests for one key, each of which overlaps up to spread others on either side.
func overlapping(r *rand.Rand, n, spread int) []Op {
	s := newStore()
	for range n {
		o := s.do([]Kind{Put, Swap, Get, Get, Get}[r.IntN(5)], "a")
		o.Start -= time.Duration(r.Int64N(int64(spread) * int64(time.Second)))
		o.End += time.Duration(r.Int64N(int64(spread) * int64(time.Second)))
	}
	return s.Ops
}

// naiveAfterOverride is the same register, beginning as whatever is seen first.
var naiveAfterOverride = porcupine.Model{
	Init: func() any { return nil },
	Step: func(state, input, _ any) (bool, any) {
		if o := input.(Op); state == nil && o.Wrote {
			return true, Cell{o.Token, o.Revision}
		} else if state == nil {
			state = o.Saw
		}
		return naive.Step(state, input, nil)
	},
}

func TestTheGuidedSearchAgreesWithTheNaiveOne(t *testing.T) {
	r, verdicts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	afterOverride := 0
	for range 20_000 {
		ops := overlapping(r, 10, 3)
		o, other := &ops[r.IntN(len(ops))], ops[r.IntN(len(ops))]
		switch r.IntN(4) {
		case 0:
			o.Saw = other.Saw
		case 1:
			o.Start, o.End = other.Start, other.End
		case 2:
			o.Kind, o.Expect = Swap, other.Revision
		}
		want, kept := porcupine.CheckOperations(naive, operations(ops)), thin(ops)
		require.Equal(t, want, porcupine.CheckOperations(model(kept, false), operations(kept)), "%+v", ops)
		verdicts[want]++
		if ops = ops[3:]; porcupine.CheckOperations(model(thin(ops), true), operations(thin(ops))) {
			require.True(t, porcupine.CheckOperations(naiveAfterOverride, operations(ops)), "after an override: %+v", ops)
			afterOverride++
		}
	}
	require.Greater(t, min(verdicts[true], verdicts[false], afterOverride), 2000)
}

func TestHundredsOfConcurrentRequestsAreDecidedEitherWay(t *testing.T) {
	h := &History{Ops: overlapping(rand.New(rand.NewPCG(3, 4)), 2000, 300)}
	var v Verdict
	checkLinearizable(h, time.Minute, &v)
	require.Empty(t, v.Findings)

	h.Ops = append(h.Ops, Op{Kind: Get, Key: "a", Answered: true, Start: time.Hour, End: 2 * time.Hour})
	checkLinearizable(h, time.Minute, &v)
	require.Equal(t, []Breach{NotLinearizable}, breaches(v))
}
