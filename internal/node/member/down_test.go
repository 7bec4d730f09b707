package member

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// leaderFirst waits until the members agree on a leader, and returns them with that one first.
func leaderFirst(members []*process) (ordered []*process) {
	eventually(members[0].c.t, func() error {
		leader := members[0].state().Leader
		i := slices.IndexFunc(members, func(p *process) bool { return p.Identity.Member == leader })
		if i < 0 || slices.ContainsFunc(members, func(p *process) bool { s := p.state(); return s.Leader != leader || s.Alarm }) {
			return fmt.Errorf("not all follow %s", leader)
		}
		ordered = slices.Concat(members[i:], members[:i])
		return nil
	})
	return ordered
}

// sooner stops the leader and others, tells the rest so, and waits for what one of them should then do. It must come
// about before any time-out could explain it. A busy machine may be too slow for that, and has more tries.
func sooner(t *testing.T, members []*process, stopped int, done func(down, left []*process) bool) {
	eventually(t, func() error {
		members = leaderFirst(members)
		var word message.Down
		began := time.Now()
		for _, p := range members[:stopped] {
			p.signal(syscall.SIGSTOP)
			defer p.signal(syscall.SIGCONT)
			word.Members = append(word.Members, p.Identity.Member)
		}
		for _, p := range members[stopped:] {
			// The word on the first rack to fall comes last.
			for _, piece := range []message.Down{word, {Members: word.Members[:1]}} {
				require.NoError(t, errOf(api.NoteDown.Call(t.Context(), p.c.agent, p.Address.Control, piece)))
			}
		}
		for time.Since(began) < detect.Timeout*7/10 {
			if done(members[:stopped], members[stopped:]) && time.Since(began) < detect.Timeout*7/10 {
				return nil
			}
			time.Sleep(5 * time.Millisecond)
		}
		return fmt.Errorf("nothing came of %+v in time", word)
	})
}

func TestALeaderThatIsSaidToBeDownIsReplacedBeforeTheTimeOut(t *testing.T) {
	t.Parallel()
	_, members := whole(t)
	sooner(t, members, 1, func(down, left []*process) bool {
		leader := left[0].state().Leader
		return leader != 0 && leader != down[0].Identity.Member
	})
}

func TestASurvivorOfAMajorityThatIsSaidToBeDownRaisesItsAlarmAndTellsTheGateway(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	gateway, said := rpc.NewClient(c.issue(pki.Platform, "gateway"), pki.Member), map[*process]*atomic.Value{}
	for _, p := range members {
		news := new(atomic.Value)
		said[p] = news
		go api.FollowNews(t.Context(), gateway, p.Address.Control, api.ReadyRequest{Cluster: "shop"}, func(n api.News) { news.Store(n) }) //nolint:errcheck // it ends with the test
	}
	sooner(t, members, 2, func(down, left []*process) bool {
		news, _ := said[left[0]].Load().(api.News)
		return left[0].state().Alarm && news.Readiness == api.IsWaiting && slices.Contains(news.Down, down[0].Address.Peer) && slices.Contains(news.Down, down[1].Address.Peer)
	})
	leaderFirst(members) // they were only stalled, and the alarm ends
}
