package cli

import (
	"context"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestACommandThatRunsOnOrFailsRenewsItsCertificate(t *testing.T) {
	for _, command := range [][]string{{"console"}, {"status", "--watch"}, {"explain", "absent"}} {
		t.Run(command[0], bubble.Subtest(func(t *testing.T) {
			o := newOnCall(t)
			api.SignCertificate.Handle(o.Mux, func(ctx context.Context, req api.SignRequest) (pki.Signed, error) {
				return o.Authority.Renew(req.PublicKey, rpc.CallerCertificate(ctx))
			})
			keys, brief := pki.Dir(filepath.Join(o.Dir, "access", "viewer")), *o.Authority
			left := func() time.Duration { _, end := keys.Deadlines(); return time.Until(end) }
			// A starved machine can miss the last third of a short life, so each try has a longer one.
			for brief.Life = 3 * time.Second; brief.Life < time.Minute; brief.Life *= 4 {
				require.NoError(t, brief.Issue(keys, pki.Identity{Role: pki.Viewer, Name: "wall"}))
				due, _ := keys.Deadlines()
				time.Sleep(time.Until(due))
				ctx, stop := context.WithCancel(t.Context())
				ended := make(chan int, 1)
				go func() { ended <- execute(ctx, append([]string{"--dir", o.Dir}, command...), io.Discard, io.Discard) }()
				for left() > 0 && left() < time.Hour {
					time.Sleep(20 * time.Millisecond)
				}
				stop()
				if <-ended; left() > time.Hour {
					return
				}
			}
			t.Fatal("every certificate ran out")
		}))
	}
}
