package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

func TestAPeersWordCountsOnlyIfItHeardTheMachineLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mine, theirs := testHints(t), testHints(t)
		vouched := func() bool {
			mine.takeWord(time.Now(), theirs.vouch([]fleet.MachineID{"m"}))
			return mine.reports["m"].vouchedFor()
		}
		mine.take("m", api.Report{Full: true}, true)
		time.Sleep(api.ReportEvery)
		theirs.take("m", api.Report{Full: true}, true)
		time.Sleep(time.Second)
		require.False(t, vouched(), "a dying machine's last report may reach only one replica")
		theirs.take("m", api.Report{}, true)
		require.True(t, vouched())
		time.Sleep(vouchTrusted)
		require.False(t, vouched(), "it may have died since")
	})
}

func TestTheReplicasThatReachTheMostMachinesDoTheWork(t *testing.T) {
	p := &peers{o: &Operator{id: "op0"}, pulses: map[fleet.OperatorID]pulse{
		"op1": {api.Pulse{Able: true, CutOff: 1}, time.Now().Add(time.Hour)},
		"op2": {api.Pulse{Able: true, CutOff: 4}, time.Now().Add(time.Hour)},
	}}
	for cutOff, want := range map[int][]fleet.OperatorID{0: {"op0"}, 1: {"op0", "op1"}, 2: {"op1"}} {
		alive, _ := p.recount(true, cutOff)
		require.Equal(t, want, alive)
	}
}
