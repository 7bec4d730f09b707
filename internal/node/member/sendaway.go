package member

import (
	"context"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
	"requorum/internal/wire/rpc"
)

// sendClientsAway is for a member whose machine is about to be turned off. Unlike a stop it leaves the port open, since
// that may take a while, and the member will do if the others fail meanwhile.
func (m *member) sendClientsAway(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
	s := m.clients.Load()
	if err := m.expectBooted(id); err != nil || s == nil {
		return none, err
	}
	_, _ = m.noteSick(ctx, detect.Grace) // which never fails, and makes the gateways prefer the others
	pace.Sleep(ctx, noticeWait)
	for _, conn := range s.listener.conns.Range {
		go conn.(*clientConn).askToRedial()
	}
	pace.Sleep(ctx, finishWait)
	return none, nil
}
