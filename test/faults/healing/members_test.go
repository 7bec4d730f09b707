package healing

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill"
)

// watchFor is several times as long as the operator takes to move a leader.
const watchFor = 12 * time.Second

func TestBadLeadersAndSickMembers(t *testing.T) {
	run(t, `
fleet:
  rebalance: false
  clusters: [{name: stalled}, {name: starved}, {name: all-starved}, {name: lost}, {name: crashing}, {name: twice, members: 5}, {name: stuck}]
traffic: {writesPerSecond: 140}
groups: [{name: twice, data: 4MB, generation: same}, {name: stuck, data: 4MB}]
`, cases{
		"stalled": func(p patient) {
			leader, before, began := p.leader(), p.record(), time.Now()
			signal(syscall.SIGSTOP, leader)
			p.deposed(leader, began)
			starts := before.Member(leader.Volume).Starts
			p.until("it is restarted", func() bool { return new(p.record()).Member(leader.Volume).Starts > starts })
			p.measure("full size", began)
			require.Equal(p, starts+1, new(p.whole()).Member(leader.Volume).Starts, "one restart is enough")
		},
		"starved": func(p patient) {
			leader, began := p.leader(), time.Now()
			p.starve(leader)
			p.deposed(leader, began)
			p.staysPut()
		},
		"all-starved": func(p patient) {
			stop := p.starve(p.members(drill.All)...)
			time.Sleep(watchFor)
			stop()
			require.Zero(p, p.steps("hand-over")+p.steps("restart"))
		},
		"lost": func(p patient) {
			lost, began := p.follower(), time.Now()
			p.wipe(lost)
			p.replaced(lost.Volume, began)
		},
		"crashing": func(p patient) {
			sick, began := p.follower(), time.Now()
			p.until("it is given up", func() bool {
				signal(syscall.SIGKILL, p.members(string(sick.Machine))...)
				m := new(p.record()).Member(sick.Volume)
				return m == nil || m.Evict != nil
			})
			p.replaced(sick.Volume, began)
		},
		"twice": func(p patient) {
			first, before, began := p.follower(), p.record(), time.Now()
			p.wipe(first)
			p.newcomer(before)
			second := p.leader()
			p.wipe(second)
			require.Nil(p, new(p.replaced(second.Volume, began)).Member(first.Volume))
		},
		"stuck": func(p patient) {
			leaver, before, began := p.follower(), p.record(), time.Now()
			p.replace(leaver.Volume)
			joiner := p.newcomer(before)
			p.until("the joiner is given up", func() bool {
				for _, m := range p.members(string(joiner.Machine)) {
					if m.Volume == joiner.Volume {
						signal(syscall.SIGSTOP, m)
					}
				}
				m := new(p.record()).Member(joiner.Volume)
				return m == nil || m.Evict != nil
			})
			require.Nil(p, new(p.replaced(joiner.Volume, began)).Member(leaver.Volume))
		},
	}.step(t))
}

// staysPut checks that a slow member which has lost the lead does not set off further moves.
func (p patient) staysPut() {
	time.Sleep(watchFor)
	require.LessOrEqual(p, p.steps("hand-over"), 1)
}
