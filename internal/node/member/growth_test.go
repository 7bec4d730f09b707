package member

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/durable"
	"requorum/internal/lab/slow"
	"requorum/internal/node/fatal"
)

// smallDisk is a file beside a data directory. It has the size of a disk that holds only the database.
const smallDisk = "small-disk"

// heldAlarm is set in the environment of a member that stops for so long before it raises an alarm. It first makes the file that alarmIsHeld names.
const heldAlarm, alarmIsHeld = "TEST_HELD_ALARM", "TEST_ALARM_IS_HELD"

func init() {
	if hold, err := time.ParseDuration(os.Getenv(heldAlarm)); err == nil {
		vetEntry = func(r *pb.InternalRaftRequest, kv mvcc.KV, leases lease.Lessor) error {
			if r.GetAlarm().GetAction() == pb.AlarmRequest_ACTIVATE && os.WriteFile(os.Getenv(alarmIsHeld), nil, 0o600) == nil {
				time.Sleep(hold)
			}
			return fatal.Entry(r, kv, leases)
		}
	}
	diskOf = func(dir string) room.Disk {
		text, _ := os.ReadFile(filepath.Join(dir, "..", smallDisk))
		size, unset := strconv.ParseInt(string(text), 10, 64)
		db, err := os.Stat(datadir.ToBackendFileName(dir))
		if unset != nil || err != nil {
			return durable.DiskOf(dir)
		}
		return room.Disk{Size: size, Free: size - db.Size()}
	}
}

func TestADatabaseThatOutgrowsItsShareOfTheDiskIsStoppedWithNoOperator(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const size = 120 << 20
	p := newCluster(t).form(1)[0]
	require.NoError(t, os.WriteFile(filepath.Join(p.dataDir(), "..", smallDisk), fmt.Append(nil, size), 0o600))
	p.kill()
	serve(time.Hour, p.run())
	client, ctx, value := p.client(), p.c.bulkContext(), strings.Repeat("v", 1<<20)
	var err error
	written := 0
	for ; err == nil && written < size>>20; written++ {
		_, err = client.Put(ctx, fmt.Sprint("k", written), value)
	}
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.Greater(t, written, size>>20/3)
	_, err = client.Defragment(ctx, p.Address.ClientURL())
	require.ErrorContains(t, err, "too little room")

	p.kill()
	serve(time.Hour, p.run())
	p.await(func(s message.MemberState) bool { return s.NoSpace && s.OutOfDisk })

	client = p.client()
	deleted, err := client.Delete(ctx, "k", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = client.Compact(ctx, deleted.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	p.c.put(client, "k", "it goes on by itself")
}

func TestADisksAlarmThatIsOnlyInTheLogOutlastsACrash(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const size = 120 << 20
	p := newCluster(t).form(1)[0]
	require.NoError(t, os.WriteFile(filepath.Join(p.dataDir(), "..", smallDisk), fmt.Append(nil, size), 0o600))
	restart := func(hold time.Duration) {
		p.kill()
		cmd := p.command()
		cmd.Env = append(cmd.Env, fmt.Sprint(heldAlarm, "=", hold), alarmIsHeld+"="+filepath.Join(p.c.dir, alarmIsHeld))
		p.launch(cmd).state()
	}
	restart(time.Hour)
	serve(time.Hour, p)
	filling, stop := context.WithCancel(p.c.bulkContext())
	defer stop()
	go func(client *clientv3.Client) {
		for i, value := 0, strings.Repeat("v", 1<<20); filling.Err() == nil; i++ {
			_, _ = client.Put(filling, fmt.Sprint("k", i), value)
		}
	}(p.client())
	require.Eventually(t, func() bool { return errOf(os.Stat(filepath.Join(p.c.dir, alarmIsHeld))) == nil }, 10*soon, askAgain)
	stop()
	p.await(func(s message.MemberState) bool { return s.Floor.Commit.Index > s.Applied }) // the alarm is the next entry, and is synced

	restart(upkeepEvery)
	p.await(func(s message.MemberState) bool { return s.NoSpace && s.OutOfDisk })
}
