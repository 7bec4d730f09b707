package agent

import (
	"context"
	"errors"
	"sync"
	"time"
)

// unwantedAfter is how long a download goes on with nobody waiting for it. An operator that takes over asks again well before.
const unwantedAfter = 30 * time.Second

var errUnwanted = errors.New("no operator waits for it any more")

// askers counts the calls that wait for a volume's rewrite.
type askers struct {
	mu    sync.Mutex
	count int
	left  time.Time
}

func (k *askers) join() (leave func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.count++
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.count, k.left = k.count-1, time.Now()
	}
}

func (k *askers) gone() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.count == 0 && time.Since(k.left) > unwantedAfter
}

// whileWanted ends a download that the cluster has given up on, since it takes the disk from its neighbours.
func (k *askers) whileWanted(ctx context.Context, download func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sleep(ctx, beat) {
			if k.gone() {
				cancel(errUnwanted)
			}
		}
	}()
	err := download(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
