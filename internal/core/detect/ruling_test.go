package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// healedRegion has had some packets lost for long enough, and none for the last ten seconds.
func healedRegion(loss func(fleet.Zone, fleet.Site) float64) *region {
	r := newRegion(3, 0)
	r.pass(3 * time.Second)
	r.loss = loss
	r.pass(15 * time.Second)
	r.loss = across("", 0.0)
	r.pass(10 * time.Second)
	return r
}

func TestARestartedOperatorKeepsAVerdictForAsLongAsTheOthers(t *testing.T) {
	for restarted := range 3 {
		r := healedRegion(across("z1", 0.2))
		r.judges[restarted] = NewJudge(Default, r.now)
		other := r.judges[(restarted+1)%3]
		require.Equal(t, []Verdict{{Health: Sick, Zone: "z1"}}, r.pass(time.Second))
		require.Empty(t, r.pass(15*time.Second), "it ended early")
		for other.Verdict().Health == Sick && r.now.Sub(r.judges[restarted].began) < firstHold {
			r.pass(Beat)
		}
		r.pass(3 * time.Second)
		for _, j := range r.judges {
			require.Equal(t, Well, j.Verdict().Health, "operator %d restarted", restarted)
		}
	}
}

func TestARestartedOperatorKeepsAVerdictOnAMachine(t *testing.T) {
	r := newRegion(3, 0)
	r.pass(3 * time.Second)
	var machine fleet.MachineID
	for _, id := range r.judges[1].Sampled() {
		if r.judges[2].places.to[id] != nil {
			machine = id
		}
	}
	r.loss = lossWhere(func(_ fleet.Zone, to fleet.Site) bool { return to.Machine == machine })
	r.pass(15 * time.Second)
	r.loss = across("", 0.0)
	r.pass(10 * time.Second)
	require.Equal(t, []fleet.MachineID{machine}, r.judges[1].Verdict().Machines)

	r.judges[0] = NewJudge(Default, r.now)
	require.Equal(t, []Verdict{{Machines: []fleet.MachineID{machine}}}, r.pass(10*time.Second))
	r.pass(firstHold)
	require.Empty(t, r.judges[0].Verdict().Machines)
}

func TestOperatorsWhoseVerdictsDifferAgreeOnWhichZoneIsLeftOut(t *testing.T) {
	for holders := range 4 {
		r := newRegion(3, 0)
		r.pass(3 * time.Second)
		for _, j := range r.judges[:holders] {
			j.places.verdict, j.places.upheld, j.places.hold = Verdict{Health: Sick, Zone: "z1"}, r.now, firstHold
		}
		r.pass(time.Second)
		for _, j := range r.judges {
			require.Equal(t, holders >= 2, j.MostFindSick("z1"))
			require.False(t, j.MostFindSick("z0"))
		}
	}
}
