package agent

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	refollowAfter = time.Second
	// maxFollowed bounds the clusters in one stream, at many times what a machine can attach.
	maxFollowed = 1024
)

type floorsByCluster = map[fleet.ClusterUID]fleet.Floors

// sharer exchanges floors with the other agents of this machine's clusters, so that a floor
// survives both its member's machine and the operators (rule 7). There are some fifty such agents,
// so each pair keeps a stream open: a call for each second's news costs several times as much.
type sharer struct {
	client *http.Client
	newest atomic.Pointer[edition]
	// followed is used only on the agent's beat.
	followed map[string]subscription
}

// edition is the floors of this machine's own members at one beat. It never changes.
type edition struct {
	floors   floorsByCluster
	replaced chan struct{}
}

type subscription struct {
	clusters []fleet.ClusterUID
	end      context.CancelFunc
}

func newSharer(creds *pki.Credentials) *sharer {
	sh := &sharer{client: rpc.NewClient(creds, pki.Agent), followed: map[string]subscription{}}
	sh.newest.Store(&edition{replaced: make(chan struct{})})
	return sh
}

// shareFloors publishes this machine's floors, and follows those of the agents that it should.
func (a *agent) shareFloors() {
	own := floorsByCluster{}
	a.locked(func() {
		for _, s := range a.slots {
			id := s.identity()
			if own[id.UID] == nil {
				own[id.UID] = fleet.Floors{}
			}
			own[id.UID][id.FloorKey()] = a.floors.member(id)
		}
	})
	sh := a.sharer
	close(sh.newest.Swap(&edition{own, make(chan struct{})}).replaced)

	wanted := map[string][]fleet.ClusterUID{}
	for _, uid := range slices.Sorted(maps.Keys(own)) {
		for _, addr := range a.floors.agents(uid) {
			wanted[addr] = append(wanted[addr], uid)
		}
	}
	for addr, sub := range sh.followed {
		if !slices.Equal(sub.clusters, wanted[addr]) {
			sub.end()
			delete(sh.followed, addr)
		}
	}
	for addr, clusters := range wanted {
		if _, ok := sh.followed[addr]; !ok {
			ctx, end := context.WithCancel(a.life)
			sh.followed[addr] = subscription{clusters, end}
			go func() {
				for again := true; again; again = sleep(ctx, refollowAfter) {
					a.hearFloors(ctx, addr, clusters)
				}
			}()
		}
	}
}

// hearFloors returns when the stream breaks. A dead agent is the operator's to notice and to report.
func (a *agent) hearFloors(ctx context.Context, addr string, clusters []fleet.ClusterUID) {
	stream, err := api.FollowFloors.Open(ctx, a.sharer.client, addr, clusters)
	if err != nil {
		return
	}
	defer stream.Close()
	for in := json.NewDecoder(stream); ; {
		var news floorsByCluster
		if in.Decode(&news) != nil {
			return
		}
		for _, uid := range clusters {
			for key, floor := range news[uid] {
				a.floors.raise(fleet.Identity{UID: uid, Member: fleet.MemberID(key)}, floor)
			}
		}
	}
}

// askFloors returns what those agents that answer in time say of a cluster. It is for a mirror, and is not kept.
func (a *agent) askFloors(ctx context.Context, uid fleet.ClusterUID, agents []string) fleet.Floors {
	ctx, cancel := context.WithTimeout(ctx, reviewEvery/2)
	defer cancel()
	all := fleet.Floors{}
	for _, addr := range agents {
		if stream, err := api.FollowFloors.Open(ctx, a.sharer.client, addr, []fleet.ClusterUID{uid}); err == nil {
			var news floorsByCluster
			if json.NewDecoder(stream).Decode(&news) == nil {
				all.Merge(news[uid])
			}
			stream.Close()
		}
	}
	return all
}

func (a *agent) tellFloors(ctx context.Context, clusters []fleet.ClusterUID, w http.ResponseWriter) error {
	if len(clusters) > maxFollowed {
		return fleet.Refuse(fleet.Invalid, "one stream has the floors of %d clusters at most, not %d", maxFollowed, len(clusters))
	}
	var sent floorsByCluster
	for out := json.NewEncoder(w); ; {
		now, news := a.sharer.newest.Load(), floorsByCluster{}
		for _, uid := range clusters {
			if !maps.Equal(sent[uid], now.floors[uid]) {
				news[uid] = now.floors[uid]
			}
		}
		if len(news) > 0 && (out.Encode(news) != nil || http.NewResponseController(w).Flush() != nil) {
			panic(http.ErrAbortHandler)
		}
		sent = now.floors
		select {
		case <-now.replaced:
		case <-ctx.Done():
			return nil
		}
	}
}
