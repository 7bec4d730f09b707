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
