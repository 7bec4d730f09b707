package hosts

import (
	"context"
	"sync"
)

// Hurry is a gateway.Config.Stranded. A call that waits for routes is then put to a second operator too, since the
// first may have died with the members, and a call to it would take 6 s to fail.
func (f *Follower) Hurry() {
	select {
	case f.hurried <- struct{}{}:
	default:
	}
}

// askEither is ask, of the usual operator or, once hurried, of the next. It stays with the one that answers.
func (f *Follower) askEither(ctx context.Context) (Routes, int64, error) {
	type answer struct {
		from    int
		next    Routes
		through int64
		err     error
	}
	var calls sync.WaitGroup
	defer calls.Wait() // they read the known routes
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, waiting, hurried := make(chan answer, 2), 0, f.hurried
	ask := func(operator int) {
		waiting++
		calls.Go(func() {
			next, through, err := f.ask(ctx, f.operators[operator], f.through)
			answers <- answer{operator, next, through, err}
		})
	}
	ask(f.asking)
	for {
		select {
		case <-hurried:
			hurried = nil
			ask((f.asking + 1) % len(f.operators))
		case a := <-answers:
			if waiting--; a.err == nil {
				f.asking = a.from
			} else if waiting > 0 {
				continue
			}
			return a.next, a.through, a.err
		}
	}
}
