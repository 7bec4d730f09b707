package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
