package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// sightingsPatience is less than an operator waits for the machine. A member that takes longer is taken to have no clients.
const sightingsPatience = 3 * time.Second

// runningMembers returns the control address of each member that runs.
func (a *agent) runningMembers() map[fleet.VolumeID]string {
	members := map[fleet.VolumeID]string{}
	a.locked(func() {
		for id, s := range a.slots {
			if s.proc != nil {
				members[id] = s.proc.Address.Control
			}
		}
	})
	return members
}

// learn passes a rotation's state on to the running members, which read it from their directories. Each other member
// gets it before it starts. The loops that renew certificates notice it by themselves.
func (a *agent) learn(trust pki.Trust) {
	if trust.Rotation == 0 {
		return
	}
	err := a.Credentials.Learn(trust)
	for id := range a.runningMembers() {
		err = errors.Join(err, a.credentialsOf(id).Learn(trust))
	}
	if err != nil {
		slog.Error("can't note the rotation of the fleet's authority", "err", err)
	}
}

func (a *agent) hearTrust(ctx context.Context, news api.TrustNews) (report api.TrustReport, _ error) {
	if caller := rpc.Caller(ctx); caller.Role != pki.Operator {
		return report, fleet.Refuse(fleet.Denied, "the certificate of %s may not tell a machine whom to trust", caller)
	}
	a.learn(news.Trust)
	if !a.Credentials.Follows(news.Trust) {
		report.Behind = []string{"machine/" + string(a.machine)}
	}
	ctx, cancel := context.WithTimeout(ctx, sightingsPatience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for id, address := range a.runningMembers() {
		if !a.credentialsOf(id).Follows(news.Trust) {
			report.Behind = append(report.Behind, "member/"+string(id))
		}
		if news.Trust.UnderWay() {
			asking.Go(func() {
				its, _ := api.TellTrust.Call(ctx, a.members, address, news)
				mu.Lock()
				defer mu.Unlock()
				report.Sightings = append(report.Sightings, its.Sightings...)
			})
		}
	}
	asking.Wait()
	return report, nil
}
