package meter

import (
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"requorum/client"
	"requorum/internal/control/ledger"
	"requorum/internal/core/activity"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
)

func second(n int) time.Time { return time.Unix(int64(1_800_000_000+n), 0) }

// wrote is an answer with one run, which began at some second.
func wrote(began int, writes int64) api.Activity {
	r := activity.Reading{Run: activity.Run{UID: "u", Began: second(began).UnixNano()}, Cluster: "shop"}
	r.Writes = writes
	return api.Activity{Readings: []activity.Reading{r}}
}

type answers = map[fleet.MachineID]api.Activity

func TestTotalsOnlyGrowAndRatesLeaveOutALateMachine(t *testing.T) {
	var c calls
	requireWrites := func(total, lately int64) {
		t.Helper()
		require.Equal(t, []int64{total, lately}, []int64{c.clusters["u"].Writes, c.lately().clusters["u"].Writes})
	}
	c.take(second(0), answers{"a": wrote(-100, 1000), "b": wrote(-99, 2000)})
	require.Empty(t, c.clusters, "that was before this operator")
	c.take(second(15), answers{"a": wrote(-100, 1010)})
	requireWrites(10, 10)
	c.take(second(30), answers{"a": wrote(20, 5), "b": wrote(-99, 2100)}) // a's member has restarted
	requireWrites(115, 5)
	c.take(second(31), answers{"a": wrote(20, 6), "b": {}}) // b's agent has
	requireWrites(116, 6)
	c.take(second(45), answers{"a": wrote(20, 6), "b": wrote(-99, 2101)})
	requireWrites(117, 1)
	require.Equal(t, second(31), c.lately().from)
}

func TestCallsMayBeMissingOnlyIfARunEndedUnheard(t *testing.T) {
	var m Meter
	machines := map[fleet.MachineID]plan.Machine{"a": {}}
	requireBooked := func(writes int64, cutShort bool) {
		t.Helper()
		readings, doubted := m.readingsOf(ledger.UsagePageOf("u"), machines)
		require.Len(t, readings, 1)
		require.Equal(t, writes, readings[0].Writes)
		require.Equal(t, cutShort, doubted["u"])
	}
	m.calls.take(second(0), answers{"a": wrote(0, 7)})
	m.calls.take(second(15), answers{})
	requireBooked(7, false)
	machines["a"] = plan.Machine{Silent: true}
	requireBooked(7, true)
	machines["a"] = plan.Machine{}
	m.calls.take(second(30), answers{"a": {}}) // it has rebooted
	requireBooked(7, true)
}

// threeMachines has databases of 100 bytes, and has lost the machine "dead".
type threeMachines struct{ World }

func (threeMachines) DatabaseBytes(*fleet.Cluster) int64       { return 100 }
func (threeMachines) MachineOf(fleet.VolumeID) fleet.MachineID { return "" }
func (threeMachines) Machines() map[fleet.MachineID]plan.Machine {
	return map[fleet.MachineID]plan.Machine{"dead": {Silent: true}}
}

func TestAClusterLacksWhatItsLiveMembersDoNotHold(t *testing.T) {
	m := Meter{World: threeMachines{}}
	sight := func(_ fleet.MachineID, v fleet.VolumeID) (s detect.Sighting) {
		if v != "new" {
			s.Bytes = 90
		}
		return s
	}
	c := &fleet.Cluster{Spec: fleet.Spec{Members: 3}}
	c.Members = []fleet.Member{{Volume: "kept", ID: 1, Machine: "a"}, {Volume: "lost", Machine: "dead"}}
	require.EqualValues(t, 200, m.Lacks(c, nil, sight))
	c.Members = append(c.Members, fleet.Member{Volume: "new", Machine: "b"})
	require.EqualValues(t, 200, m.Lacks(c, nil, sight))
	shown := m.describe(c, "b", activity.Copy{Volume: "new", From: 1, Bytes: 30, Rate: 7})
	require.Equal(t, client.Copy{Volume: "new", Machine: "b", Source: "kept", SourceMachine: "a", Bytes: 30, TotalBytes: 100, BytesPerSecond: 7, SecondsLeft: 10}, shown)
	require.EqualValues(t, 170, m.Lacks(c, []client.Copy{shown}, sight))
}

func TestARecoveryEndsWhenItServes(t *testing.T) {
	var r recoveries
	r.count(fleet.Timeline{Stages: []fleet.StageEnd{{Stage: fleet.StageLastHeard, At: second(0)}, {Stage: fleet.StageServing, At: second(2)}, {Stage: fleet.StageOpened, At: second(9)}}})
	var got dto.Metric
	require.NoError(t, r.whole.Write(&got))
	require.InDelta(t, 2, got.GetHistogram().GetSampleSum(), 0)
}
