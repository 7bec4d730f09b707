package word

import (
	"context"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// askAgainAfter bounds how long an agent can be wrong about a neighbour whose member saw no change, as when a machine is given another rack.
const askAgainAfter = time.Minute

// Company stands for whom a member works with. It changes when its generation, peers, their addresses or its mirrors do.
type Company uint64

var companySeed = maphash.MakeSeed()

// CompanyOf returns that of a member in this state.
func CompanyOf(id fleet.Identity, peers fleet.Membership, mirrors []message.MirrorStatus) Company {
	var h maphash.Hash
	h.SetSeed(companySeed)
	maphash.WriteComparable(&h, id)
	for _, peer := range peers {
		maphash.WriteComparable(&h, peer.ID)
		for _, url := range peer.URLs {
			maphash.WriteComparable(&h, url)
		}
	}
	for _, m := range mirrors {
		maphash.WriteComparable(&h, m.ID)
	}
	return Company(h.Sum64())
}

// Interpreter works out what a word means for each member on a machine. It asks an operator where their neighbours
// are whenever those have changed, so that it seldom has to when a word comes. It is safe for concurrent use.
type Interpreter struct {
	// Members returns those that run.
	Members func() map[fleet.VolumeID]Company
	// Ask calls api.FindNeighbours, at the named operator first if there is one.
	Ask func(ctx context.Context, first fleet.OperatorID, of []fleet.VolumeID) (map[fleet.VolumeID]detect.Neighbours, error)
	// Tell passes the meaning on to the members.
	Tell func(map[fleet.VolumeID]message.Down)

	refreshing sync.Mutex

	mu    sync.Mutex
	known map[fleet.VolumeID]surroundings
	// inUse is set once any word has come, and news is when the last came that was no rehearsal.
	inUse bool
	news  time.Time
}

// surroundings are a member's neighbours, as they were asked for while it had that company.
type surroundings struct {
	detect.Neighbours
	company Company
	// until is when to ask again in any case.
	until time.Time
}

// Interpret tells the members that the tidings concern. Any whose neighbours are in doubt is told once the word's signer has named them.
func (in *Interpreter) Interpret(ctx context.Context, from fleet.OperatorID, t Tidings) {
	in.mu.Lock()
	in.inUse = true
	if len(t.News) > 0 {
		in.news = time.Now()
	}
	in.mu.Unlock()
	if len(t.News) == 0 {
		return
	}
	known, doubtful := in.sort(func(surroundings) bool { return true })
	in.tell(t, known)
	in.tell(t, in.learn(ctx, from, doubtful))
}

// Refresh asks about the members whose neighbours have changed. It is due about every second. It leaves the operators
// alone while a word counts, and returns at once if its last call has not.
func (in *Interpreter) Refresh(ctx context.Context) {
	in.mu.Lock()
	due := in.inUse && time.Since(in.news) > Life
	in.mu.Unlock()
	if !due || !in.refreshing.TryLock() {
		return
	}
	defer in.refreshing.Unlock()
	_, doubtful := in.sort(func(s surroundings) bool { return time.Now().Before(s.until) })
	in.learn(ctx, "", doubtful)
}

// sort divides the members into those whose neighbours are known and recent enough, and the rest. It forgets those that have gone.
func (in *Interpreter) sort(recent func(surroundings) bool) (known map[fleet.VolumeID]detect.Neighbours, doubtful map[fleet.VolumeID]Company) {
	members := in.Members()
	known = make(map[fleet.VolumeID]detect.Neighbours, len(members))
	in.mu.Lock()
	defer in.mu.Unlock()
	for id, s := range in.known {
		if company, runs := members[id]; !runs {
			delete(in.known, id)
		} else if company == s.company && recent(s) {
			known[id] = s.Neighbours
		}
	}
	maps.DeleteFunc(members, func(id fleet.VolumeID, _ Company) bool { _, has := known[id]; return has })
	return known, members
}

// learn returns nothing if no operator answers. Those members then wait for their own time-outs.
func (in *Interpreter) learn(ctx context.Context, first fleet.OperatorID, members map[fleet.VolumeID]Company) map[fleet.VolumeID]detect.Neighbours {
	if len(members) == 0 {
		return nil
	}
	found, err := in.Ask(ctx, first, slices.Collect(maps.Keys(members)))
	if err != nil {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.known == nil {
		in.known = map[fleet.VolumeID]surroundings{}
	}
	until := time.Now().Add(askAgainAfter - rand.N(askAgainAfter/2)) // or agents that start together would always ask together
	for id, neighbours := range found {
		in.known[id] = surroundings{neighbours, members[id], until}
	}
	return found
}

func (in *Interpreter) tell(t Tidings, members map[fleet.VolumeID]detect.Neighbours) {
	words := map[fleet.VolumeID]message.Down{}
	for id, neighbours := range members {
		if down, concerned := t.For(neighbours); concerned {
			words[id] = down
		}
	}
	if len(words) > 0 {
		in.Tell(words)
	}
}
