package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/bubble"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
)

func TestJoiningAgainKeepsWhatIsLeftOut(t *testing.T) {
	bubble.Run(t, testJoiningAgainKeepsWhatIsLeftOut)
}

func testJoiningAgainKeepsWhatIsLeftOut(t *testing.T) {
	o := newOnCall(t)
	hosts.Enrol.Handle(o.Mux, func(_ context.Context, e hosts.Enrolment) (out hosts.Enrolled, err error) {
		out.Signed, err = o.Authority.Sign(e.PublicKey, pki.Identity{Role: pki.Agent, Name: "any"})
		return out, err
	})
	token, err := hosts.NewToken(o.Authority, []string{o.Address}, "dana", time.Hour)
	require.NoError(t, err)
	var said string
	join := func(code int, dir string, flags ...string) hosts.Part {
		said = o.run(code, append([]string{"join", dir, "--token-file", o.file(string(token))}, flags...)...)
		part, err := hosts.Site(dir).Read()
		require.NoError(t, err)
		return part
	}

	dir := t.TempDir()
	want := join(0, dir, "--zone=a", "--host=127.0.0.2", "--name=first", "--rack=r7", "--port=8400", "--capacity=50")
	want.Machine.Host = "127.0.0.3"
	require.Equal(t, want, join(0, dir, "--zone=a", "--host=127.0.0.3", "--confirm-stopped"))
	for _, another := range []string{"--name=second", "--tag"} {
		require.Equal(t, want, join(exitUsage, dir, "--zone=a", "--host=127.0.0.3", another))
		require.Contains(t, said, "--name first")
	}

	dir = t.TempDir()
	want = join(0, dir, "--gateway", "--name=clients", "--zone=b", "--bind=127.0.0.2", "--shared-port=2379")
	want.Gateway.Zone = "c"
	require.Equal(t, want, join(0, dir, "--gateway", "--zone=c"))
}
