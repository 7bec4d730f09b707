package healing

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
)

// Under load, two copies become wrong alike, with sums to match, while the third is away. They agree with
// each other and with any copy made of them, and the tenant compacts. The right copy must outlive that, the
// cluster must shut, and a person must be able to go on from it. The drill reads every value back.
func TestTheLastRightCopyIsNeitherDeletedNorOverwritten(t *testing.T) {
	sc := drilltest.Scenario(t, `
fleet:
  rebalance: false
  lease: 6s
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 1}
  clusters:
    - {name: replaced, layout: [z0r0, z1r0, z2r0], compaction: 1h}
    - {name: behind, layout: [z0r1, z1r1, z2r1], compaction: 1h}
groups:
  - {name: replaced, data: 1MB}
  - {name: behind, data: 1MB}
`)
	sc.Groups[0].Outcome, sc.Groups[1].Outcome = drill.Overridden, drill.Overridden
	play(t, sc, cases{"replaced": rightCopyIsReplaced, "behind": rightCopyFallsBehind}.step(t))
}

func rightCopyIsReplaced(p patient) {
	right := p.leaveOneRight(func(m drill.Member) error { return p.d.Fleet.Kill(p.ctx, string(m.Machine), "unreachable") })
	p.resume()
	p.until("the wrong copies are whole, and agree", func() bool {
		r := p.record()
		return r.HasRetired(right.Volume) && r.Settled() && r.IsVerified()
	})
	require.NoError(p, p.d.Fleet.Revive(p.ctx, string(right.Machine)))
	p.until("a person is asked", func() bool {
		r := p.record()
		require.True(p, r.HasRetired(right.Volume), "the right copy was deleted")
		return r.Dissenter(right.Volume) != nil
	})
	p.shut()
	require.Regexp(p, `(?s)was replaced.*"[^"]*preload/.*differ in 1 key.*keep `+string(right.Volume)+` --reason 'WHY' --accept-data-loss`, p.command("diff", "replaced"))
	p.keepsRight(right, "was replaced, and lacks the writes after")
}

func rightCopyFallsBehind(p patient) {
	// More than a member keeps in its log, and than it applies between two trims of that.
	const writers, writes = 100, 21_000
	right := p.leaveOneRight(func(m drill.Member) error { return syscall.Kill(m.PID, syscall.SIGSTOP) })
	p.Cleanup(func() { signal(syscall.SIGCONT, right) })
	var written atomic.Int64
	var group sync.WaitGroup
	stable := p.dial("")
	for range writers {
		group.Go(func() {
			for written.Load() < writes && p.ctx.Err() == nil {
				if _, err := p.do(stable, clientv3.OpDelete("no such key")); err == nil {
					written.Add(1)
				}
			}
		})
	}
	group.Wait()
	signal(syscall.SIGCONT, right)
	p.shut() // with no operator at work
	p.resume()
	p.until("a person is asked", func() bool {
		look, err := p.d.Admin.Assess(p.ctx, p.name)
		return err == nil && slices.ContainsFunc(look.Volumes, func(v message.VolumeLine) bool { return v.Volume == right.Volume && v.Disputed != nil })
	})
	require.Regexp(p, `(?s)has not caught up.*"[^"]*preload/.*keep `+string(right.Volume)+` --reason 'WHY' --accept-data-loss`, p.command("diff", "behind", "--limit", "100000"))
	p.keepsRight(right, "has not caught up")
}

// leaveOneRight pauses the cluster's healing, takes one follower away, and makes the two others wrong alike.
func (p patient) leaveOneRight(takeAway func(drill.Member) error) drill.Member {
	p.whole()
	p.pause()
	right := p.follower()
	wrong := slices.DeleteFunc(p.members(drill.All), func(m drill.Member) bool { return m.Volume == right.Volume })
	p.preloaded()
	require.NoError(p, p.d.Harm(p.ctx, []drill.Member{right}, func() error { return takeAway(right) }))
	require.NoError(p, p.d.Corrupt(p.ctx, wrong, drill.WrongSound))
	stable := p.dial("")
	p.until("the wrong copies compact", func() bool {
		reply, err := p.do(stable, clientv3.OpGet("any"))
		if err == nil {
			_, err = stable.Compact(p.ctx, reply.Get().Header.Revision, clientv3.WithCompactPhysical())
		}
		return err == nil
	})
	p.command("backup", string(p.name))
	return right
}

func (p patient) preloaded() {
	p.until("each database has the first values", func() bool {
		return !slices.ContainsFunc(p.members(drill.All), func(m drill.Member) bool {
			content, _ := os.ReadFile(etcddir.DatabasePath(volume.DataDir(m.Dir)))
			return !bytes.Contains(content, []byte("preload/"))
		})
	})
}

// shut waits until the alarm is raised, and checks that nobody is answered.
func (p patient) shut() {
	p.until("the alarm is raised", func() bool {
		return slices.ContainsFunc(p.onRecord(), func(m drill.Member) bool {
			if m.ClientURL == "" {
				return false
			}
			ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
			defer cancel()
			client := p.dial(m.ClientURL)
			defer client.Close()
			status, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
			return err == nil && strings.Contains(fmt.Sprint(status.Errors), "CORRUPT")
		})
	})
	require.False(p, p.answers(p.dial("")))
}

func (p patient) keepsRight(right drill.Member, warning string) {
	keep := []string{"keep", string(right.Volume), "--reason", "the others are wrong"}
	out, err := p.try(keep...)
	require.Error(p, err)
	wrong := p.backups(p.record().UID)[0]
	require.Contains(p, out, warning)
	p.d.KeepBehind(p.record(), func() fleet.Revision {
		var given fleet.Override
		require.NoError(p, json.Unmarshal([]byte(p.command(append(keep, "--accept-data-loss", "-o", "json")...)), &given))
		return given.Block.GuaranteedRevision
	})
	var after fleet.Cluster
	p.until("it goes on from the right copy", func() bool { after = p.record(); return after.Dispute == "" && after.Settled() })
	require.Equal(p, right.Volume, after.Origin.Source)
	require.NotContains(p, p.backups(after.UID), wrong, "a snapshot of a wrong copy is still offered")
	p.command("audit")
}
