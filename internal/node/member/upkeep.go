package member

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"

	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	upkeepEvery = 2 * time.Second
	// orphanWait is how long the leader leaves an alarm that names no member it knows of, such as one that a person raised.
	orphanWait = time.Minute
	// The rest after a defragmentation that failed doubles from leastRest to mostRest.
	leastRest, mostRest = 15 * time.Second, time.Hour
)

// upkeep is what the member last found of its database's size.
type upkeep struct {
	tight, bloated atomic.Bool
	// busy lasts until it takes clients again, so that no other member begins.
	busy atomic.Bool
	// restUntil is the api.Uptime before which it is not tried again after a failure, such as a full disk.
	restUntil atomic.Int64
	// rest is how long that was. turn guards it.
	rest time.Duration
	// defragmenting keeps the client port closed. turn admits one request at a time.
	defragmenting, turn sync.Mutex
	// rewriting is held by any defragmentation, the tenant's too, from its look at the volume's room.
	rewriting sync.Mutex
	// packedAt is the revision that history was compacted to when a peer last had it defragment. rewriting guards it.
	packedAt *fleet.Revision
}

func (m *member) room() fleet.Room {
	db := m.node.sums.Backend() // which, unlike the server's own, never waits for an install
	return fleet.Room{File: db.Size(), Used: db.SizeInUse(), Quota: m.Tuning.Quota()}
}

// watchRoom says when a defragmentation pays, and lets puts go on once there is room for them.
func (m *member) watchRoom(ctx context.Context) {
	halfFreeSince := time.Now()
	m.checkGrowth(ctx)
	for last := time.Now(); pace.NextChore(ctx); {
		if time.Since(last) < upkeepEvery {
			continue
		}
		last = time.Now()
		full := m.node.alarmed(pb.AlarmType_NOSPACE)
		if full {
			m.node.sums.Backend().ForceCommit() // bbolt counts pages as free only some commits later, and no put makes any
		}
		aged := m.node.alarmAges.beyond(orphanWait, m.node.Alarms(), last)
		m.checkGrowth(ctx)
		if m.node.sums.Backend().NeedsScrubForRoom() {
			m.scrubForRoom()
		}
		room := m.room()
		if !room.HalfFree() {
			halfFreeSince = last
		}
		m.upkeep.tight.Store(room.Tight())
		m.upkeep.bloated.Store(room.Bloated(last.Sub(halfFreeSince)) && api.Now() > api.Uptime(m.upkeep.restUntil.Load()) && m.copyFits())
		if full && room.Ample() && !m.growth.stopped.Load() {
			m.disarm(ctx, aged)
		}
	}
}

// disarm ends this member's own NOSPACE alarm. One that still lacks room raises its own at the next put.
func (m *member) disarm(ctx context.Context, aged []fleet.MemberID) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	members, db := m.node.membership(), m.room()
	for _, a := range m.node.Alarms() {
		id := fleet.MemberID(a.MemberID)
		orphan := !slices.ContainsFunc(members, func(p fleet.Peer) bool { return p.ID == id })
		// So far from the quota, only the disk that a removed member has left can have been the cause.
		replaced := m.node.leads() && m.node.IsIDRemoved(a.MemberID) && db.File <= db.Quota/2
		own := id == m.node.id() || id == m.Identity.Member // etcd's services raise it under the ID that the process began with
		if a.Alarm != pb.AlarmType_NOSPACE || !own && !replaced && (!orphan || !m.node.leads() || !slices.Contains(aged, id)) {
			continue
		}
		if _, err := m.node.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: a.MemberID, Alarm: a.Alarm}); err == nil {
			slog.Info("there is room again, so puts may go on", "alarmOf", id)
		}
	}
}

// defragment passes by etcd's own, which keeps the server locked throughout.
func (n *node) defragment() error { return n.sums.Backend().Defrag() }

// defragment gives its clients to the other members first, since the copy keeps its disk busy.
// It goes on voting and applying meanwhile. It returns when it takes clients again.
func (m *member) defragment(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
	if err := m.expectBooted(id); err != nil {
		return none, err
	}
	m.upkeep.turn.Lock()
	defer m.upkeep.turn.Unlock()
	if before := m.room(); !before.HalfFree() && !before.Bloated(0) { // a repeat
		return none, nil
	}
	// Its clients are not moved for a defragmentation that can't begin.
	turn, taken := m.tryDefragmentTurn()
	if !taken {
		return none, fleet.Refuse(fleet.Busy, "another member on its machine is being defragmented")
	}
	defer turn.End()
	if !m.copyFits() {
		m.upkeep.bloated.Store(false)
		return none, errNoRoomToDefragment
	}
	m.upkeep.busy.Store(true)
	defer m.upkeep.busy.Store(false)
	defer m.upkeep.bloated.Store(false)
	m.upkeep.defragmenting.Lock()
	m.stop(context.WithoutCancel(ctx))
	m.closeClientPort(context.WithoutCancel(ctx)) // also if the gate is shut just now, since it ends tenants' downloads
	// A backup that has stalled ends within that time. One that is only slow must not keep the client port closed.
	err := m.withRoom(context.WithoutCancel(ctx), 2*bodyTimeout, m.node.defragment)
	m.upkeep.defragmenting.Unlock()
	turn.End()
	if err != nil {
		m.upkeep.rest = min(max(2*m.upkeep.rest, leastRest), mostRest)
		m.upkeep.restUntil.Store(int64(api.Now().Add(m.upkeep.rest)))
		return none, err
	}
	m.upkeep.rest = 0
	// The operator withdraws its call once it sees that this has begun.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*stayAway)
	defer cancel()
	return none, pace.Poll(ctx, func() (bool, error) { return m.clients.Load() != nil, nil })
}

// metricsHandler serves etcd's own to a viewer. They hold no key, so they need no gate and no quorum.
func metricsHandler() http.Handler {
	mux := http.NewServeMux()
	etcdhttp.HandleMetrics(mux)
	return rpc.ForViewers(mux)
}
