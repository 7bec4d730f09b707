package healing

import (
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/drill/traffic"
)

// Under load, a leader whose sums are right differs from a follower, and the third voter is wrong alike.
// Nobody may be answered while every process is restarted and the quorum is lost. A person then keeps the
// right copy, and the drill reads every value back.
func TestNoCopyAnswersWhileAPersonIsAwaited(t *testing.T) {
	sc := drilltest.Scenario(t, `
fleet: {rebalance: false, lease: 6s, clusters: [{name: split}]}
groups: [{name: split, data: 1MB}]
`)
	sc.Groups[0].Outcome = drill.Overridden
	play(t, sc,
		cases{"split": func(p patient) { p.whole(); p.pause() }}.step(t),
		drill.Step{Do: drill.Corrupt, Damage: drill.WrongSound, Members: drill.Followers, Count: 1},
		cases{"split": awaitsAPerson}.step(t))
}

func awaitsAPerson(p patient) {
	wrong, right := p.dispute()
	began := time.Now()
	p.until("no copy answers", func() bool {
		return !slices.ContainsFunc(p.onRecord(), func(m drill.Member) bool { return p.answers(p.dial(m.ClientURL)) })
	})
	answered := p.pester()
	p.shownAsDisputed()
	require.Regexp(p, `(?s)"[^"]*preload/.*The copies differ in 1 key.*keep `+string(right.Volume), p.command("diff", "split"))

	p.restart(drill.MemberProcess)
	p.shownAsDisputed()
	p.restart(drill.MemberProcess, drill.AgentProcess, drill.OperatorProcess)
	p.shownAsDisputed()

	// The right copy and one more lose their machines, which would force any other cluster.
	before := p.record()
	lost := slices.DeleteFunc(p.onRecord(), func(m drill.Member) bool { return m.Volume == wrong.Volume })
	require.NoError(p, p.d.Harm(p.ctx, lost, func() error {
		for _, m := range lost {
			require.NoError(p, p.d.Fleet.Kill(p.ctx, string(m.Machine), "keep"))
		}
		return nil
	}))
	p.until("the right copy runs on another machine", func() bool {
		return new(p.record()).Member(right.Volume).Machine != before.Member(right.Volume).Machine
	})
	p.shownAsDisputed()
	time.Sleep(watchFor)
	require.Equal(p, before.Serial, p.record().Serial, "nothing is replaced or forced without a person")
	require.Zero(p, answered(), "calls that were answered in %s of dispute", time.Since(began))

	began = time.Now()
	p.d.Keep(before, func() { p.command("keep", string(right.Volume), "--reason", "the leader's value is wrong") })
	stable := p.dial("")
	p.until("it answers again", func() bool { return p.answers(stable) })
	p.measure("answers again", began)
	after := p.replaced(wrong.Volume, began)
	require.NotNil(p, after.Member(right.Volume))
	require.True(p, after.HasRetired(wrong.Volume), "the copy that was given up is kept")
	p.command("audit")
	p.until("it is healthy", func() bool { return strings.Contains(p.command("list"), string(message.Healthy)) })
}

// The chosen copy's machine dies, so the choice lapses and a generation begins from another copy. The first is
// then only a joiner, and must still be read and kept.
func TestACopyIsKeptAfterItsChoiceHasLapsed(t *testing.T) {
	sc := drilltest.Scenario(t, `
fleet: {rebalance: false, lease: 6s, clusters: [{name: split}]}
groups: [{name: split, data: 1MB}]
`)
	sc.Groups[0].Outcome = drill.Overridden
	play(t, sc,
		cases{"split": func(p patient) { p.whole(); p.pause() }}.step(t),
		drill.Step{Do: drill.Corrupt, Damage: drill.WrongSound, Members: drill.Followers, Count: 1},
		cases{"split": choiceLapses}.step(t))
}

func choiceLapses(p patient) {
	wrong, right := p.dispute()
	keep := []string{"keep", string(right.Volume), "--reason", "the leader's value is wrong"}
	kept := func() bool { _, err := p.try(keep...); return err == nil }
	before := p.record()
	p.pause()
	p.until("the right copy is chosen", kept)
	require.NoError(p, p.d.Harm(p.ctx, []drill.Member{right}, func() error { return p.d.Fleet.Kill(p.ctx, string(right.Machine), "unreachable") }))
	p.resume()
	p.until("a generation opens without it", func() bool { return p.record().Opened > before.Generation })
	require.NotEmpty(p, p.record().Dispute)
	require.NoError(p, p.d.Fleet.Revive(p.ctx, string(right.Machine)))
	p.until("both sides are read", func() bool {
		out, _ := p.try("diff", "split")
		return strings.Contains(out, "The copies differ in 1 key") && strings.Contains(out, "keep "+string(right.Volume))
	})
	p.d.Keep(p.record(), func() { p.until("the right copy is chosen again", kept) })
	require.NotNil(p, new(p.replaced(wrong.Volume, time.Now())).Member(right.Volume))
	p.command("audit")
	out, err := p.try("salvage", "split")
	require.Error(p, err, "no log shows what the other side holds")
	require.Contains(p, out, "the copies were in dispute")
}

// dispute waits for the altered member to shut the cluster, which it does at its start and with no operator at work.
// It then puts the right copy in the minority.
func (p patient) dispute() (wrong, right drill.Member) {
	p.until("it runs again", func() bool {
		wrong = p.members(drill.Previous)[0]
		return wrong.PID != 0
	})
	require.False(p, p.answers(p.dial(wrong.ClientURL)), "the wrong copy answers")
	p.shut()
	others := slices.DeleteFunc(p.members(drill.All), func(m drill.Member) bool { return m.Volume == wrong.Volume })
	p.preloaded()
	require.NoError(p, p.d.Corrupt(p.ctx, others[1:], drill.WrongSound))
	p.crown(wrong.Volume)
	p.resume()
	p.until("a person is asked", func() bool { return p.record().Dispute != "" })
	return wrong, others[0]
}

// onRecord leaves out the retired volumes, which a dispute keeps.
func (p patient) onRecord() []drill.Member {
	r := p.record()
	return slices.DeleteFunc(p.members(drill.All), func(m drill.Member) bool { return r.Member(m.Volume) == nil })
}

// pester reads and compares-and-swaps at the stable address and at each member's own, wherever that
// is by now. Its result stops it, and says how many calls were answered.
func (p patient) pester() (stop func() int64) {
	var answered, asked atomic.Int64
	var callers sync.WaitGroup
	var ended atomic.Bool
	ops := []clientv3.Op{
		clientv3.OpGet("any", clientv3.WithSerializable()),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("any"), "<", 0)}, []clientv3.Op{clientv3.OpPut("any", "")}, nil),
	}
	tenant, err := p.d.Admin.Tenant(p.ctx, p.name)
	require.NoError(p, err)
	config, err := tenant.TLS()
	require.NoError(p, err)
	callers.Go(func() {
		for known := map[string]bool{}; !ended.Load(); time.Sleep(pollEvery) {
			urls := slices.Clone(tenant.Endpoints)
			members, _ := p.d.Members(p.ctx, p.name, drill.All) // a failure only delays the news of a move
			for _, m := range members {
				urls = append(urls, m.ClientURL)
			}
			for _, url := range slices.DeleteFunc(urls, func(url string) bool { return url == "" || known[url] }) {
				known[url] = true
				for _, op := range ops {
					client, err := traffic.Dial([]string{url}, config)
					if err != nil {
						p.Error(err)
						return
					}
					callers.Go(func() {
						defer client.Close()
						for ; !ended.Load(); time.Sleep(pollEvery / 10) {
							if _, err := p.do(client, op); err == nil {
								answered.Add(1)
							}
							asked.Add(1)
						}
					})
				}
			}
		}
	})
	end := func() { ended.Store(true); callers.Wait() }
	p.Cleanup(end)
	return func() int64 {
		end()
		require.Positive(p, asked.Load())
		p.Logf("%d of %d calls were answered", answered.Load(), asked.Load())
		return answered.Load()
	}
}

// restart kills the fleet's processes of some roles at once, and waits until every member runs again.
func (p patient) restart(roles ...string) {
	running, err := p.d.Fleet.Ps(p.ctx)
	require.NoError(p, err)
	before := p.onRecord()
	require.NoError(p, p.d.Harm(p.ctx, before, func() error {
		for _, process := range running {
			if process.PID > 0 && slices.Contains(roles, process.Role) {
				_ = syscall.Kill(process.PID, syscall.SIGKILL) // it may have ended with its parent
			}
		}
		return nil
	}))
	p.until("every member runs again", func() bool {
		return !slices.ContainsFunc(p.onRecord(), func(m drill.Member) bool { return m.PID == 0 || slices.Contains(before, m) })
	})
}

// shownAsDisputed waits until the operator has looked, and checks what it tells a person.
func (p patient) shownAsDisputed() {
	p.Helper()
	p.until("a person is asked", func() bool {
		look, err := p.d.Admin.Assess(p.ctx, p.name)
		return err == nil && strings.Contains(look.Conclusion, "answers no client, and needs a person")
	})
	time.Sleep(callTimeout) // long enough for a gate that opened to be found
	require.Regexp(p, `(?s)COPIES DIFFER.*Writable +0 .*Disputed +1`, p.command("status"))
	require.Regexp(p, `(?s)split is Disputed.*requorum diff split.*requorum keep`, p.command("explain", "split"))
}

func (p patient) command(args ...string) string {
	p.Helper()
	out, err := p.try(args...)
	require.NoError(p, err, out)
	return out
}

func (p patient) try(args ...string) (string, error) {
	out, err := exec.CommandContext(p.ctx, drilltest.Binary(p), append(args, "--dir", p.d.Fleet.Dir)...).CombinedOutput()
	p.Logf("requorum %s\n%s", strings.Join(args, " "), out)
	return string(out), err
}
