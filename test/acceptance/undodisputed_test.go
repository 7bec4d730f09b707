package acceptance

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/message"
)

func TestARestoreOfADisputedClusterSaysThatItMayNotBeUndone(t *testing.T) {
	t.Parallel()
	u := up(t, storedIn(t.TempDir(), 24))
	etcd := u.etcd()
	point := u.put(etcd, "first")
	u.run("backup", "shop")
	u.put(etcd, "later")
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: 1}
	go func() { // the gates may shut before it is answered
		_, _ = pb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(t.Context(), alarm, grpc.WaitForReady(true))
	}()
	u.await(message.Disputed, 1)

	out, err := exec.CommandContext(t.Context(), u.binary, "restore", "shop", "--to-revision", fmt.Sprint(point), "--accept-data-loss", "--reason", "they differ", "--dir", u.dir).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "salvage shop")
}
