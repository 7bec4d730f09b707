package gateway

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"requorum/internal/wire/tcp"
)

// answerWait is how much longer than finishWait a slow member may take over its last calls. By then etcd has given them up itself.
const answerWait = 6 * time.Second

// errAskedToLeave ends the connections of a member that has asked their clients to dial again.
var errAskedToLeave = errors.New("its client was asked to dial again")

// A link is one client's connection to its member.
type link struct {
	net.Conn
	to     *backend
	opened time.Time
	// answered is when the member last sent anything, as the time since opened.
	answered atomic.Int64
	onAnswer func()
	// sent counts the member's bytes since the link was last weighed. The pool's lock guards invited.
	sent    atomic.Int64
	invited bool
}

func (l *link) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	if n > 0 {
		l.answered.Store(int64(time.Since(l.opened)))
		l.sent.Add(int64(n))
		l.to.unanswered.heard()
		if !l.to.answering.Load() {
			l.to.answering.Store(true)
		}
		if l.onAnswer != nil {
			l.onAnswer()
		}
	}
	return n, err
}

func (l *link) Write(p []byte) (int, error) {
	l.to.unanswered.sent(len(p))
	return l.Conn.Write(p)
}

func (l *link) quiet() time.Duration { return time.Since(l.opened) - time.Duration(l.answered.Load()) }

// carry passes bytes both ways for as long as the link lasts.
func (l *link) carry(life context.Context, client net.Conn) {
	ctx, end := l.lasting(life)
	defer end()
	tcp.Join(ctx, client, l)
}

// lasting returns a context that ends with life. But a client that was asked to leave stays while its answers are still coming.
func (l *link) lasting(life context.Context) (_ context.Context, done func()) {
	ctx, end := context.WithCancel(context.Background())
	stop := context.AfterFunc(life, func() {
		defer end()
		last, cancel := context.WithTimeout(ctx, answerWait)
		defer cancel()
		for errors.Is(context.Cause(life), errAskedToLeave) && l.quiet() < finishWait && last.Err() == nil {
			sleep(last, finishWait-l.quiet())
		}
	})
	return ctx, func() {
		stop()
		end()
	}
}
