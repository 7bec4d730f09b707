package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/turns"
	"requorum/internal/wire/api"
)

// leaveFree gives the member a disk with so many bytes beside its database.
func (p *process) leaveFree(bytes int64) {
	db, err := os.Stat(etcddir.DatabasePath(p.dataDir()))
	require.NoError(p.c.t, err)
	require.NoError(p.c.t, renameio.WriteFile(filepath.Join(p.dataDir(), "..", smallDisk), fmt.Append(nil, db.Size()+bytes), 0o600))
}

func TestATenantCannotEndTheAlarmThatGuardsADisk(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	short, client := members[0], members[0].client()
	short.leaveFree(1 << 20)
	eventually(t, func() error {
		_, err := client.Put(c.context(), "k", strings.Repeat("v", 1<<20))
		if s := short.state(); !s.NoSpace || !s.OutOfDisk {
			time.Sleep(100 * time.Millisecond)
			return fmt.Errorf("it goes on: %w", err)
		}
		return nil
	})
	for _, p := range members {
		disarm := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: uint64(short.Identity.Member)}
		alarms := pb.NewMaintenanceClient(p.dial(c.tenant))
		require.Eventually(t, func() bool { return errors.Is(errOf(alarms.Alarm(c.context(), disarm)), errShortDisk) }, soon, 100*time.Millisecond)
	}
	short.leaveFree(1 << 40)
	c.put(client, "k", "it goes on by itself")
}

func TestADefragmentationOnAShortDiskWaitsForItsNeighbours(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p, machine := c.create(fleet.AsSource), t.TempDir()
	p.Promises = filepath.Join(machine, "promises", "shop")
	require.NoError(t, os.Mkdir(filepath.Dir(p.Promises), 0o700))
	serve(time.Hour, p.run())
	client := p.client()
	defragment := func() error { return errOf(client.Defragment(c.context(), p.Address.ClientURL())) }
	c.put(client, "k", strings.Repeat("v", 1<<20))
	eventually(t, defragment) // which commits
	p.leaveFree(100 << 20)
	neighbours, taken := turns.Try(machine, turns.Within, false)
	require.True(t, taken)
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, errOf(client.Defragment(brief, p.Address.ClientURL())))
	neighbours.End()
	eventually(t, defragment)
}

func TestADefragmentationThatLackedRoomIsDueOnceThereIsSome(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	c.tuning.QuotaBytes = 16 << 20
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	eventually(t, func() error {
		if _, err := client.Put(c.context(), "k", strings.Repeat("v", 1<<20)); !p.state().NoSpace {
			return fmt.Errorf("it is not full: %w", err)
		}
		return nil
	})
	eventually(t, func() error { return errOf(client.Delete(c.context(), "k")) })
	eventually(t, func() error {
		if _, err := client.Compact(c.context(), int64(p.state().Revision)); !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		return nil
	})
	bloated := func(s message.MemberState) bool { return s.Bloated }
	defragment := func() error {
		return errOf(api.Defragment.Call(c.context(), c.operator, p.Address.Control, p.Identity))
	}
	p.await(bloated)

	p.leaveFree(0)
	// It may have said so from before it was full, and has nothing to gain until the compaction's pages are free.
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.ErrorContains(t, defragment(), "too little room") }, soon, 10*time.Millisecond)
	p.leaveFree(1 << 40)
	p.await(bloated)
	require.NoError(t, defragment())
	c.put(client, "k", "it goes on by itself")
}

func TestEachAlarmHasItsOwnAge(t *testing.T) {
	var ages alarmAges
	began := time.Now()
	look := func(after time.Duration, members ...uint64) []fleet.MemberID {
		var raised []*pb.AlarmMember
		for _, id := range members {
			raised = append(raised, &pb.AlarmMember{MemberID: id, Alarm: pb.AlarmType_NOSPACE})
		}
		return ages.beyond(time.Minute, raised, began.Add(after))
	}
	require.Empty(t, look(0, 1))
	require.Equal(t, []fleet.MemberID{1}, look(61*time.Second, 1, 2))
	ages.applied(&pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
	require.Equal(t, []fleet.MemberID{2}, look(122*time.Second, 1, 2))
}

func TestATenantCannotEndTheAlarmOfAShortMemberThatIsSilent(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	client, silent := members[0].client(), members[2]
	alarms := pb.NewMaintenanceClient(members[0].dial(c.tenant))
	change := func(action pb.AlarmRequest_AlarmAction) (err error) {
		require.Eventually(t, func() bool {
			_, err = alarms.Alarm(c.context(), &pb.AlarmRequest{Action: action, Alarm: pb.AlarmType_NOSPACE, MemberID: uint64(silent.Identity.Member)})
			return status.Code(err) != codes.Unavailable
		}, soon, askAgain)
		return err
	}
	silent.leaveFree(1 << 20)
	require.Eventually(t, func() bool {
		_, _ = client.Put(c.context(), "k", strings.Repeat("v", 1<<20)) // until it is refused
		return members[0].state().NoSpace
	}, soon, 100*time.Millisecond)
	silent.signal(syscall.SIGSTOP)
	require.NoError(t, unix.Waitid(unix.P_PID, silent.cmd.Process.Pid, nil, unix.WSTOPPED|unix.WNOWAIT, nil))
	var result error
	if err := change(pb.AlarmRequest_DEACTIVATE); status.Code(err) != codes.ResourceExhausted {
		result = cmp.Or(err, errors.New("the alarm was ended"))
	}
	known.Bug{Name: "a-tenant-ends-a-silent-members-alarm", Symptom: "the alarm was ended"}.Always(t, result)

	silent.leaveFree(1 << 40)
	silent.signal(syscall.SIGCONT)
	members[0].await(func(s message.MemberState) bool { return !s.NoSpace })
	silent.kill()
	require.NoError(t, change(pb.AlarmRequest_ACTIVATE)) // as etcd does at the quota
	require.NoError(t, change(pb.AlarmRequest_DEACTIVATE), "a dead member's alarm for the quota")
}
