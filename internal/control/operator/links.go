package operator

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
)

// An agent whose certificate is refused is asked again after refusedWait.
const refusedWait = time.Minute

// keepEach keeps run going for each thing for as long as that is wanted.
func keepEach[T comparable](ctx context.Context, wanted func() []T, run func(context.Context, T)) {
	running := map[T]context.CancelFunc{}
	every(ctx, detect.Timeout/2, func() {
		stale := running
		running = map[T]context.CancelFunc{}
		for _, one := range wanted() {
			running[one] = stale[one]
			delete(stale, one)
			if running[one] == nil {
				life, stop := context.WithCancel(ctx)
				running[one] = stop
				go run(life, one)
			}
		}
		for _, stop := range stale {
			stop()
		}
	})
}

// keepLink dials again only once the machine has been heard, so that one death or break ends one link.
func (h *hints) keepLink(ctx context.Context, id fleet.MachineID, link func(agent string) error) {
	var ended time.Time
	var pause time.Duration
	every(ctx, detect.Beat, func() {
		now := time.Now()
		if s := h.judge.Of(id, now); s.State != detect.Heard || now.Add(-s.Age).Before(ended) {
			return
		}
		err := link(h.machine(id).Agent)
		slog.Debug("a link to a machine ended", "machine", id, "why", err)
		ended = time.Now()
		switch {
		case rpc.BadCertificate(err):
			ended = ended.Add(refusedWait)
		case errors.Is(err, io.EOF) && ended.Sub(now) < detect.Timeout: // an agent that keeps hanging up would cost a handshake each time
			ended, pause = ended.Add(pause), min(2*pause+detect.Beat, refusedWait)
		default:
			pause = 0
		}
	})
}
