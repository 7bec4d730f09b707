package member

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
)

// survivor is a standIn that can find out that it has no leader.
type survivor struct {
	standIn
	leaderless atomic.Bool
}

func (e *survivor) View() gate.View {
	v := e.standIn.View()
	v.Leader = !e.leaderless.Load()
	return v
}

func TestAnIdleStreamOutlivesAnOutageWheneverThatBegins(t *testing.T) {
	const outage = 8 * time.Second
	for begins := time.Minute; begins < time.Minute+4*livegate.StreamCheckEvery; begins += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			e := &survivor{standIn: standIn{commitTime: time.Millisecond}}
			g := livegate.New(e)
			require.NoError(t, g.Grant(1, api.Now(), time.Hour))
			lose := func() {
				e.detached.Store(true)
				time.Sleep(time.Second)
				e.leaderless.Store(true)
				g.Wake()
			}
			err := g.Stream(nil, &caller{}, nil, func(_ any, s grpc.ServerStream) error {
				time.Sleep(begins)
				lose()
				time.Sleep(outage - time.Second)
				e.detached.Store(false)
				e.leaderless.Store(false)
				g.Wake()
				time.Sleep(time.Minute)
				require.NoError(t, s.Context().Err(), "the outage began at %v", begins)

				lost := time.Now()
				lose()
				<-s.Context().Done()
				require.LessOrEqual(t, time.Since(lost), time.Second+livegate.StreamCheckEvery+livegate.StreamPatience)
				return nil
			})
			require.ErrorContains(t, err, gate.ErrNoLeader.Error())
			time.Sleep(livegate.BarrierLife)
		})
	}
}
