package agent

import (
	"context"
	"net/http"
	"sync"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

const shareTimeout = 2 * time.Second

// sharer gives this machine's floors to the other agents of the same clusters, so that they survive
// both this machine and the operators (rule 7).
type sharer struct {
	client *http.Client
	mu     sync.Mutex
	peers  map[string]*peer
}

type peer struct {
	// busy is set while a call is in flight, and only that call uses has.
	busy bool
	has  map[fleet.Identity]fleet.Floor
}

func newSharer(creds *pki.Credentials) *sharer {
	return &sharer{client: rpc.NewClient(creds, pki.Agent), peers: map[string]*peer{}}
}

// shareFloors sends each agent what it lacks, in one call.
func (a *agent) shareFloors() {
	owed := map[string]map[fleet.Identity]fleet.Floor{}
	a.locked(func() {
		for _, s := range a.slots {
			id := s.identity()
			floor := a.floors.member(id)
			for _, addr := range a.floors.agents(id.UID) {
				if owed[addr] == nil {
					owed[addr] = map[fleet.Identity]fleet.Floor{}
				}
				owed[addr][id] = floor
			}
		}
	})
	sh := a.sharer
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for addr := range sh.peers {
		if owed[addr] == nil {
			delete(sh.peers, addr)
		}
	}
	for addr, floors := range owed {
		if sh.peers[addr] == nil {
			sh.peers[addr] = new(peer)
		}
		if p := sh.peers[addr]; !p.busy {
			if news := p.lacks(floors); len(news) > 0 {
				p.busy = true
				go sh.send(a.life, addr, p, news, floors)
			}
		}
	}
}

func (p *peer) lacks(floors map[fleet.Identity]fleet.Floor) map[fleet.ClusterUID]fleet.Floors {
	news := map[fleet.ClusterUID]fleet.Floors{}
	for id, floor := range floors {
		if p.has[id] != floor {
			if news[id.UID] == nil {
				news[id.UID] = fleet.Floors{}
			}
			news[id.UID][id.Member] = floor
		}
	}
	return news
}

func (sh *sharer) send(ctx context.Context, addr string, p *peer, news map[fleet.ClusterUID]fleet.Floors, all map[fleet.Identity]fleet.Floor) {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	if _, err := api.ShareFloors.Call(ctx, sh.client, addr, news); err != nil {
		all = nil // it may have lost what it had, too
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	p.busy, p.has = false, all
}

func (a *agent) hearFloors(_ context.Context, news map[fleet.ClusterUID]fleet.Floors) (rpc.None, error) {
	for uid, floors := range news {
		for member, floor := range floors {
			a.floors.raise(fleet.Identity{UID: uid, Member: member}, floor)
		}
	}
	return rpc.None{}, nil
}
