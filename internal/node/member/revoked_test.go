package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAMemberTurnsAwayAClientThatNoFileNames(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	p := members[0]
	read := func(kv pb.KVClient) error { return errOf(kv.Range(c.context(), &pb.RangeRequest{Key: []byte("k")})) }
	open := pb.NewKVClient(p.dial(c.tenant))
	eventually(t, func() error { return read(open) })

	agent := rpc.NewClient(c.issue(pki.Agent, string(p.Machine)), pki.Member)
	require.NoError(t, errOf(api.PushRevoked.Call(c.context(), agent, p.Address.Control, pki.Revoked{c.tenant.Identity.String()})))
	require.Error(t, read(open))
	require.Error(t, read(pb.NewKVClient(p.dial(c.tenant))))
}
