package healing

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/api"
	"requorum/internal/drill"
	"requorum/internal/drill/drilltest"
	"requorum/internal/drill/traffic"
	"requorum/internal/etcddir"
	"requorum/internal/fleet"
	"requorum/internal/sim/disk"
	"requorum/internal/volume"
)

// Under load, two originals differ, and the third voter is a copy of one. Nobody may be answered while
// every process is restarted and the cluster is forced, and the drill then reads every value back.
func TestNoCopyAnswersWhileAPersonIsAwaited(t *testing.T) {
	run(t, `
fleet: {rebalance: false, lease: 6s, clusters: [{name: split}]}
groups: [{name: split, data: 1MB}]
`,
		cases{"split": func(p patient) { p.whole(); p.pause() }}.step(t),
		drill.Step{Do: drill.Corrupt, Damage: drill.WrongValue, Members: drill.Followers, Count: 1},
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
	require.Regexp(p, `(?s)"[^"]*preload/.*The copies differ in 1 key.*replace `+string(right.Volume), p.command("diff", "split"))
	p.savesAFormerDatabase(right)

	p.restart(drill.MemberProcess)
	p.shownAsDisputed()
	p.restart(drill.MemberProcess, drill.AgentProcess, drill.OperatorProcess)
	p.shownAsDisputed()

	// The right copy and one more lose their machines, so the cluster is forced.
	before := p.record()
	lost := slices.DeleteFunc(p.onRecord(), func(m drill.Member) bool { return m.Volume == wrong.Volume })
	require.NoError(p, p.d.Harm(p.ctx, lost, func() error {
		for _, m := range lost {
			require.NoError(p, p.d.Fleet.Kill(p.ctx, string(m.Machine), "keep"))
		}
		return nil
	}))
	p.until("a new generation is at full size", func() bool { r := p.record(); return r.Opened > before.Opened && r.Settled() })
	p.shownAsDisputed()
	forced := p.record().Generation
	time.Sleep(watchFor)
	require.Equal(p, forced, p.record().Generation, "barred gates are no loss of quorum")
	require.Zero(p, answered(), "calls that were answered in %s of dispute", time.Since(began))

	began = time.Now()
	p.until("the choice is taken", func() bool {
		// After an election, a side is compared again first.
		out, err := p.try("replace", string(wrong.Volume), "--wrong-data", "--reason", "its value is wrong")
		require.True(p, err == nil || strings.Contains(out, "try again once they run"), out)
		return err == nil
	})
	stable := p.dial("")
	p.until("it answers again", func() bool { return p.answers(stable) })
	p.measure("answers again", began)
	require.NotNil(p, new(p.replaced(wrong.Volume, began)).Member(right.Volume))
	p.until("it is healthy", func() bool { return strings.Contains(p.command("list"), string(api.Healthy)) })
}

// dispute loses the third copy while the altered one leads. An election changes only which side its
// replacement is on, since a copy outvotes nobody.
func (p patient) dispute() (wrong, right drill.Member) {
	wrong = p.altered()
	p.crown(wrong.Volume)
	others := slices.DeleteFunc(p.members(drill.All), func(m drill.Member) bool { return m.Volume == wrong.Volume })
	p.wipe(others[1])
	p.resume()
	p.until("a person is asked", func() bool {
		r := p.record()
		require.False(p, slices.ContainsFunc(r.Members, fleet.Member.Unsound), "one original was condemned on the word of the other and a copy")
		return r.Dispute != ""
	})
	return wrong, others[0]
}

// savesAFormerDatabase gives a member what a snapshot would have left, since a barred cluster takes no
// writes that could put it so far behind.
func (p patient) savesAFormerDatabase(m drill.Member) {
	dataDir, saved := volume.DataDir(m.Dir), p.TempDir()
	require.NoError(p, disk.Copy(filepath.Join(dataDir, "member", "snap"), filepath.Join(saved, "snap")))
	database, err := os.ReadFile(filepath.Join(saved, "snap", "db"))
	require.NoError(p, err)
	require.NoError(p, os.WriteFile(filepath.Join(dataDir, "former.7.db"), database, 0o600))
	file := filepath.Join(saved, string(m.Volume)+"-7.db")
	require.Contains(p, p.command("diff", "split", "--save", saved), "import NAME "+file)
	_, _, err = etcddir.ReadSnapshot(file)
	require.NoError(p, err)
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

// shownAsDisputed waits until the operator has seen a quorum, and checks what it tells a person.
func (p patient) shownAsDisputed() {
	p.Helper()
	p.until("the barred voters have a quorum", func() bool {
		look, err := p.d.Admin.Assess(p.ctx, p.name)
		return err == nil && strings.Contains(look.Conclusion, "answers no client, and needs a person")
	})
	time.Sleep(callTimeout) // long enough for a gate that opened to be found
	require.Regexp(p, `(?s)COPIES DIFFER.*Writable +0 .*Disputed +1`, p.command("status"))
	require.Regexp(p, `(?s)split is Disputed.*requorum diff split.*--wrong-data`, p.command("explain", "split"))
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
