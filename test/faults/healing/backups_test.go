package healing

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
)

func TestOverridesFromBackups(t *testing.T) {
	sc := drilltest.Scenario(t, `
fleet:
  rebalance: false
  backups: {every: 6s}
  clusters: [{name: only}, {name: fresher}]
`)
	sc.Groups = []drill.Group{{Name: "only", Data: 4e6, Outcome: drill.Overridden}, {Name: "fresher", Data: 4e6, Outcome: drill.Overridden}}
	var only, fresher fleet.Revision
	play(t, sc, cases{
		"only": func(p patient) {
			only = p.backedUp()
			p.wipe(p.members(drill.All)...)
		},
		"fresher": func(p patient) {
			others := append([]drill.Member{p.leader()}, p.members(drill.Followers)...)
			survivor := others[2]
			p.pause() // or the survivor would be restarted, and catch up
			signal(syscall.SIGSTOP, survivor)
			fresher = p.backedUp()
			p.wipe(others[:2]...)
			signal(syscall.SIGKILL, survivor)
			p.resume()
		},
	}.step(t), cases{
		"only": func(p patient) { p.restore(only) },
		"fresher": func(p patient) {
			p.restore(fresher)
			require.Len(p, p.whole().Retired, 3, "what it gave up on is kept")
		},
	}.step(t))
}

// backedUp makes a write, and returns its revision a little after a backup has it.
func (p patient) backedUp() (saved fleet.Revision) {
	p.until("a write is taken", func() bool {
		reply, err := p.do(p.d.Client(p.name), clientv3.OpPut("saved", "yes"))
		if err == nil {
			saved = fleet.Revision(reply.Put().Header.Revision)
		}
		return err == nil
	})
	uid := p.record().UID
	p.until("it is backed up", func() bool {
		found := p.backups(uid)
		return len(found) > 0 && found[0].Revision >= saved
	})
	time.Sleep(2 * time.Second)
	return saved
}

// restore checks what a person is told, and overrides. The checker holds the result to that word.
func (p patient) restore(saved fleet.Revision) {
	var told message.Assessment
	p.until("the plan offers the backup", func() bool {
		var err error
		told, err = p.d.Admin.Assess(p.ctx, p.name)
		return err == nil && told.Block != nil && told.Block.Backup != nil
	})
	require.GreaterOrEqual(p, told.GuaranteedRevision, saved)
	require.Equal(p, told.Block.Backup.Revision, told.GuaranteedRevision)
	p.Logf("the plan says that at least %d entries are lost", told.Block.LostEntries)
	began := time.Now()
	require.NoError(p, p.d.Override(p.ctx, p.name, false))
	p.until("it has the write", func() bool {
		reply, err := p.do(p.d.Client(p.name), clientv3.OpGet("saved"))
		return err == nil && reply.Get().Count == 1
	})
	p.measure("restored", began)
	require.NotNil(p, p.record().Origin.Backup)
}
