package operator

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/wire/rpc"
)

// resendAfter is how long a recovery's command may go unanswered before it is sent again. It is above
// api.AlignWait, which a sound call may take, and below the second that the planner waits for a freeze.
const resendAfter = 750 * time.Millisecond

// insist is ask for a command that does no harm if repeated. If a cluster is down for it, a lost
// request or reply does not cost the whole limit. A thorough reading is rightly slow, and is asked for once.
func insist[Req, Reply any](ctx context.Context, s plan.Step, limit time.Duration, m rpc.Method[Req, Reply], c *http.Client, addr string, req Req) (Reply, error) {
	urgent := s.Class == admission.Down || s.NoteMirrors != nil // an attach holds the lane that a release needs
	if !urgent || s.Testify != nil && s.Testify.Thorough {
		return ask(ctx, limit, m, c, addr, req)
	}
	return resend(ctx, limit, new(progress), func(ctx context.Context) (Reply, error) { return m.Call(ctx, c, addr, req) })
}

// resend makes a call under a time limit, and again after each wait with no answer and no progress. A slow
// call looks like a lost one, so the earlier ones go on, and the waits grow. The first answer ends them all.
func resend[T any](ctx context.Context, limit time.Duration, p *progress, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	type outcome struct {
		reply T
		err   error
	}
	var copied atomic.Pointer[outcome]
	send := func() {
		reply, err := call(ctx)
		// A copy that could not get through says nothing of the first, which ends with ctx at the latest.
		if _, refused := errors.AsType[*fleet.Refusal](err); refused || err == nil {
			copied.CompareAndSwap(nil, &outcome{reply, err})
			cancel()
		}
	}
	p.note()
	defer time.AfterFunc(resendAfter, func() {
		for wait := resendAfter; ctx.Err() == nil; {
			if p.idle() >= wait {
				wait += wait / 2
				p.note()
				go send()
			}
			select {
			case <-ctx.Done():
			case <-time.After(wait - p.idle()):
			}
		}
	}).Stop()
	reply, err := call(ctx)
	if o := copied.Load(); o != nil {
		return o.reply, o.err
	}
	return reply, err
}

// progress has when a call was last sent, or one of its streams last moved.
type progress struct{ last atomic.Pointer[time.Time] }

func (p *progress) note() { p.last.Store(new(time.Now())) }

func (p *progress) idle() time.Duration { return time.Since(*p.last.Load()) }

func (p *progress) Write(b []byte) (int, error) {
	p.note()
	return len(b), nil
}

func (p *progress) watch(r io.Reader) io.Reader { return io.TeeReader(r, p) }
