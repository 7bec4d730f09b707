package healing

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/api"
)

func TestAZoneMayStallForAsLongAsTheFleetFileSays(t *testing.T) {
	run(t, `
fleet:
  rebalance: false
  suspectAfter: 1m
  clusters: [{name: exposed, layout: [z0, z0, z1]}]
groups: [{name: exposed, generation: new}]
faults:
  - {at: 5s, do: pause, target: z0}
  - {after: 2s, do: resume, target: z0}
`,
		cases{"exposed": func(p patient) {
			require.EqualValues(p, 1, p.whole().Generation)
			order(p, api.Apply, api.ApplyRequest{SuspectAfter: fleet.DefaultSuspectAfter})
		}}.step(t),
		drill.Step{Do: drill.Kill, Target: "z0"},
	)
}

// No time-out explains a write so soon. A busy machine may be too slow for it, and has more tries.
func TestALeaderWhoseProcessEndsIsReplacedBeforeItIsMissed(t *testing.T) {
	run(t, `fleet: {clusters: [{name: spread}]}`, cases{"spread": func(p patient) {
		p.until("a write follows a leader's end at once", func() bool {
			p.whole()
			leader, client := p.leader(), p.dial(new(p.record()).Member(p.follower().Volume).Address.ClientURL())
			p.until("the follower answers", func() bool { return p.answers(client) })
			began := time.Now()
			signal(syscall.SIGKILL, leader)
			time.Sleep(time.Millisecond)
			_, err := p.do(client, clientv3.OpDelete("none"))
			took := time.Since(began)
			p.Logf("the write took %s: %v", took, err)
			time.Sleep(detect.Grace) // so that its restart is no crash loop
			return err == nil && took < detect.Slow
		})
	}}.step(t))
}

// The client sits on the leader, so only the gateway knows that anybody waits. With six machines in a rack, half of them send
// no beats. No time-out of a gateway or a member explains an answer so soon. A busy machine has more tries.
func TestTheClientsOfAMachineThatFallsSilentGoOnBeforeAnyTimeOut(t *testing.T) {
	run(t, `fleet: {topology: {racksPerZone: 1, machinesPerRack: 6}, clusters: [{name: spread}]}`, cases{"spread": func(p patient) {
		p.until("a client has left its silent leader at once", func() bool {
			p.whole()
			machine, client := string(p.leader().Machine), p.dial("")
			defer client.Close()
			p.until("the leader answers", func() bool { return p.answers(client) })
			require.NoError(p, p.d.Fleet.Pause(p.ctx, machine, sim.Keep))
			began := time.Now()
			_, err := p.do(client, clientv3.OpGet("any")) // which the client repeats on its next connection
			took := time.Since(began)
			p.Logf("with %s silent, the read took %s: %v", machine, took, err)
			require.NoError(p, p.d.Fleet.Resume(p.ctx, machine))
			time.Sleep(2 * detect.Grace) // so that the gateway trusts it again
			return err == nil && took < 2*detect.Slow
		})
	}}.step(t))
}

// Each death takes a leader, a keeper or a majority from some cluster, and no rack or zone ever falls at once.
func TestAZoneThatDiesOneMachineAtATimeLosesNoWrite(t *testing.T) {
	run(t, `
fleet:
  rebalance: false
  topology: {racksPerZone: 1, machinesPerRack: 3}
  clusters: [{name: exposed, count: 3, layout: [z0, z0, z1]}, {name: kept, layout: [z1, z1, z2]}, {name: spread}]
groups: [{name: exposed, generation: any}]
faults:
  - {at: 5s, do: kill, target: z0r0m0}
  - {after: 1500ms, do: kill, target: z0r0m1}
  - {after: 1500ms, do: kill, target: z0}
`)
}
