package agent

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/message"
	"requorum/internal/node/member"
	"requorum/internal/wire/rpc"
)

// endMember ends a volume's member, if it is the one that is meant, and returns when it is dead. It seals
// nothing, and the next start needs a permit.
func (a *agent) endMember(s *slot, meant func(message.Permit) bool, end func(*process)) error {
	var p *process
	a.locked(func() {
		if s.watch != nil && meant(*s.watch) {
			s.watch = nil
		}
		p = s.proc
	})
	if p == nil || !meant(message.Permit{Identity: p.Identity(), Starts: p.Starts}) {
		return nil
	}
	end(p)
	select {
	case <-p.ended:
		return nil
	case <-a.life.Done():
		return a.life.Err()
	}
}

// askToEnd lets the member give its lead and its clients to the others first.
func (p *process) askToEnd() {
	p.signal(unix.SIGTERM)
	time.AfterFunc(member.StopWait, p.kill)
}

func (a *agent) stopToMove(ctx context.Context, permit message.Permit) (none rpc.None, _ error) {
	s, release, err := a.use(permit.Identity.Volume)
	if err != nil {
		return none, err
	}
	defer release()
	slog.Info("stopping the member, so that its volume can move", "volume", s.id, "by", rpc.Caller(ctx).String())
	return none, a.endMember(s, func(p message.Permit) bool { return p.Identity == permit.Identity && p.Starts == permit.Starts }, (*process).askToEnd)
}
