package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/message"
	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// hangingSaves is set in the environment of a member whose saves wait for as long as its volume has a file of that name.
const hangingSaves = "TEST_HANGING_SAVES"

func init() {
	if i := slices.Index(os.Args, "--volume"); os.Getenv(hangingSaves) != "" && i > 0 {
		awaitDisk = func(save func() error) error {
			for _, err := os.Stat(filepath.Join(os.Args[i+1], hangingSaves)); err == nil; _, err = os.Stat(filepath.Join(os.Args[i+1], hangingSaves)) {
				time.Sleep(time.Millisecond)
			}
			return save()
		}
	}
}

// beforeTheTimeOut strikes the leader, and requires that another leads before any time-out could explain it. A busy machine
// may be too slow for that, and has more tries. Each has a new cluster and a longer rest, since slowness teaches members patience.
func beforeTheTimeOut(t *testing.T, strike func(leader *process, others []*process) (mend func() error), variables ...string) {
	for rest := time.Duration(0); ; rest += 5 * time.Second {
		err := func() (err error) {
			_, members := whole(t)
			for _, p := range members {
				defer p.kill()
				if len(variables) > 0 {
					p.kill()
					p.runWith(variables...)
				}
			}
			serve(time.Hour, members...)
			time.Sleep(rest)
			members = leaderFirst(members)
			began, old := time.Now(), members[0].Identity.Member
			mend := strike(members[0], members[1:])
			defer func() { err = errors.Join(err, mend()) }()
			for time.Since(began) < detect.Timeout*7/10 {
				if leader := members[1].state().Leader; leader != 0 && leader != old && time.Since(began) < detect.Timeout*7/10 {
					return nil
				}
				time.Sleep(5 * time.Millisecond)
			}
			return fmt.Errorf("%s was not replaced in time", old)
		}()
		if err == nil || rest > 30*time.Second {
			require.NoError(t, err)
			return
		}
	}
}

func pause(p *process) (resume func() error) {
	p.signal(syscall.SIGSTOP)
	return func() error { return p.cmd.Process.Signal(syscall.SIGCONT) }
}

func TestAFollowerWhoseClientWaitsHasASilentLeaderReplacedAndFailsNoWrite(t *testing.T) {
	t.Parallel()
	beforeTheTimeOut(t, func(leader *process, others []*process) func() error {
		c, client, written := leader.c, others[0].client(), make(chan error)
		c.put(client, "connected", "")
		resume := pause(leader)
		go func() { written <- errOf(client.Put(c.context(), "key", "value")) }()
		return func() error {
			require.NoError(t, <-written)
			return resume()
		}
	})
}

func TestAGatewaysDoubtReplacesOnlyALeaderThatIsSilent(t *testing.T) {
	t.Parallel()
	_, members := whole(t)
	doubt := func(leader *process, others []*process) {
		c, gateway := leader.c, rpc.NewClient(leader.c.issue(pki.Platform, "gateway"), pki.Member)
		for _, p := range others {
			require.NoError(t, errOf(api.Doubt.Call(c.context(), gateway, p.Address.Control, api.DoubtRequest{Cluster: "shop", Peer: leader.Address.Peer})))
		}
	}
	eventually(t, func() error { // on a busy machine the leader may really be silent
		members = leaderFirst(members)
		before := members[0].state().Term
		doubt(members[0], members[1:])
		time.Sleep(detect.Slow)
		if after := members[1].state(); after.Term != before || len(after.Misses) > 0 {
			return fmt.Errorf("a leader that answers was doubted: %+v", after)
		}
		return nil
	})
	beforeTheTimeOut(t, func(leader *process, others []*process) func() error {
		defer doubt(leader, others)
		return pause(leader)
	})
}

func TestALeaderWhoseDiskHangsHasItselfReplacedAndSendsItsClientsAway(t *testing.T) {
	t.Parallel()
	beforeTheTimeOut(t, func(leader *process, _ []*process) func() error {
		c, gateway := leader.c, rpc.NewClient(leader.c.issue(pki.Platform, "gateway"), pki.Member)
		client, file := leader.client(), filepath.Join(leader.Volume, hangingSaves)
		c.put(client, "connected", "")
		require.NoError(t, os.WriteFile(file, nil, 0o600))
		go client.Put(c.context(), "key", "value") //nolint:errcheck // only its wait matters
		ctx, heard := context.WithTimeout(t.Context(), detect.Timeout/2)
		said := make(chan bool, 1)
		go func() {
			var slow bool
			_ = api.FollowNews(ctx, gateway, leader.Address.Control, api.ReadyRequest{Cluster: "shop"}, func(n api.News) { slow = slow || n.Readiness == api.IsSlow })
			said <- slow
		}()
		return func() error {
			defer heard()
			slow := <-said
			require.NoError(t, os.Remove(file))
			if !slow {
				return errors.New("it did not tell the gateway in time")
			}
			return nil
		}
	}, hangingSaves)
}

// A follower forgets a leader that it doubts. If no other is elected, it finds the same one again, often before it has looked.
func TestCallsThatWaitedForALeaderGoOnWhenTheSameOneIsHeardAgain(t *testing.T) {
	t.Parallel()
	var longest []time.Duration
	for range 5 {
		c, members := whole(t)
		members = leaderFirst(members)
		client := members[2].client()
		c.put(client, "connected", "")
		resumeLeader, resumeOther := pause(members[0]), pause(members[1])
		go client.Put(c.context(), "first", "value") //nolint:errcheck // only its wait matters
		members[2].await(func(s message.MemberState) bool { return s.Leader == 0 })
		began := time.Now()
		answered := make(chan error, 1)
		go func() { answered <- errOf(client.Put(c.context(), "last", "value")) }()
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, errors.Join(resumeLeader(), resumeOther(), <-answered))
		longest = append(longest, time.Since(began))
	}
	// A call that nothing woke would wait out exactly livegate.BriefWait. A busy machine makes waits of any length.
	waitedOut := slices.DeleteFunc(slices.Clone(longest), func(d time.Duration) bool { return d < livegate.BriefWait || d > livegate.BriefWait+detect.Unusual })
	require.LessOrEqual(t, len(waitedOut), 1, longest)
}
