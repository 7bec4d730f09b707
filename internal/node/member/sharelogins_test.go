package member

import (
	"encoding/base64"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"requorum/internal/lab/slow"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/member/peering"
)

// userTicks is the CPU that the member's own code has used, in the kernel's ticks.
func (p *process) userTicks() (ticks int) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.cmd.Process.Pid))
	require.NoError(p.c.t, err)
	require.NoError(p.c.t, errOf(fmt.Sscan(strings.Fields(string(stat))[13], &ticks)))
	return ticks
}

func TestAPasswordIsHashedOnceInItsCluster(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	first, told, restarted := members[0], members[1], members[2]
	costly, err := bcrypt.GenerateFromPassword([]byte("right"), bcrypt.DefaultCost+3)
	require.NoError(t, err)
	require.NoError(t, errOf(first.client().UserAdd(c.context(), "app", "cheap")))
	change := &pb.AuthUserChangePasswordRequest{Name: "app", HashedPassword: base64.StdEncoding.EncodeToString(costly)}
	require.NoError(t, errOf(pb.NewAuthClient(first.dial(c.tenant)).UserChangePassword(c.context(), change)))
	c.enableAuth(first.client())
	logIn := func(p *process) (ticks int) {
		before := p.userTicks()
		require.NoError(t, errOf(p.client().Authenticate(c.context(), "app", "right")))
		return p.userTicks() - before
	}
	awaitKnown := func(p *process) {
		ask := logins.MatchesRequest{Ref: peering.RefOf(first.Identity, p.Identity.Member), WantAll: true}
		require.Eventually(t, func() bool {
			known, _ := logins.SwapMatches.Call(c.context(), first.peerClient(), p.Address.Peer, ask)
			return len(known) == 1
		}, soon/2, 20*time.Millisecond)
	}
	hashing := logIn(first)
	awaitKnown(told)
	restarted.kill()
	serve(time.Hour, restarted.run())
	awaitKnown(restarted)
	first.signal(syscall.SIGSTOP)
	for _, p := range []*process{told, restarted} {
		kv := pb.NewKVClient(p.dial(c.user("root")))
		eventually(t, func() error { return errOf(kv.Put(c.context(), &pb.PutRequest{Key: key})) })
		require.Less(t, logIn(p), hashing/2)
		require.ErrorIs(t, errOf(p.client().Authenticate(c.context(), "app", "wrong")), rpctypes.ErrAuthFailed)
	}
}
