package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAProofGetsLongerOnlyIfEveryVoterIsSlow(t *testing.T) {
	const usual, slow = time.Second - forReply, 200 * time.Millisecond
	for name, c := range map[string]struct {
		latencies [3]time.Duration
		dead      []fleet.MachineID
		want      time.Duration
	}{
		"all are quick":         {want: usual},
		"one is quick":          {latencies: [3]time.Duration{slow, slow, 0}, want: usual},
		"all are slow":          {latencies: [3]time.Duration{slow, 2 * slow, 3 * slow}, want: usual + 8*slow},
		"all hang":              {latencies: [3]time.Duration{time.Hour, time.Hour, time.Hour}, want: longestProof},
		"the quick one is dead": {latencies: [3]time.Duration{slow, slow, 0}, dead: []fleet.MachineID{"c"}, want: usual + 8*slow},
		"most are dead":         {latencies: [3]time.Duration{slow, slow, slow}, dead: []fleet.MachineID{"b", "c"}, want: usual},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			g.pass()
			for i, m := range g.record.Members {
				g.sightings[m.Machine].Latency = c.latencies[i]
			}
			g.lose(detect.Late, c.dead...)
			g.step(News{})
			g.beginLook()
			leader := g.record.Members[0]
			g.step(take[AskAgent](g)[0].Answer(AgentWord{
				Volume: &message.VolumeState{Running: true, Address: leader.Address},
				Member: &message.MemberState{Booted: true, Leader: leader.ID, Latency: c.latencies[0]},
			}, nil))
			require.Equal(t, c.want, one[AskMember](g).Prove)
		})
	}
}
