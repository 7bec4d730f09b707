package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/message"
)

func TestUnderAnAgentThatRaisesNoBoundAnyLeaseIsGrantedAndNoBoundIsClaimed(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	p := members[2]
	p.kill()
	cmd := p.command()
	cmd.Args = append(cmd.Args, "--fixed-volumes=false")
	require.Zero(t, p.launch(cmd).await(func(s message.MemberState) bool { return s.Booted }).LeaseBound)
	serve(time.Hour, p)
	client := p.client()
	eventually(t, func() error { return errOf(client.Grant(c.context(), 1_000_000)) })
}

// The race detector is the judge. A grant that an election has lost is checked again, beside its call.
func TestAGrantCanBeCheckedAgainAsItsCallEnds(t *testing.T) {
	m, checked := &member{Config: Config{Unbounded: true}, node: new(node)}, make(chan error)
	_, err := m.withinLeaseBound(func(ctx context.Context, _ any) (any, error) {
		go func() { checked <- checkLast(ctx) }()
		return nil, context.DeadlineExceeded
	})(t.Context(), &pb.LeaseGrantRequest{TTL: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, <-checked)
}
