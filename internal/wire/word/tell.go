package word

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

const (
	// mostOnRoute bounds a relay's calls and a word's size. A larger rack has several routes.
	mostOnRoute = 32
	// The second relay is called if the first has not answered within secondAfter. Both are given up on
	// after tellWait, which leaves time to tell those machines directly before their members' own time-outs.
	secondAfter, tellWait = detect.AnswerWait, detect.Timeout / 2
	// rehearseEvery is well within the minute for which an unused connection is kept. A route that has changed, or that
	// missed a machine, is rehearsed again after firstRetry, which doubles.
	rehearseEvery, firstRetry = 30 * time.Second, time.Second
	// rehearsalsAtOnce spreads out the handshakes of a large fleet's first rehearsals.
	rehearsalsAtOnce = 16
)

// Teller is an operator's end. It is safe for concurrent use.
type Teller struct {
	Credentials *pki.Credentials
	Agents      *http.Client
	// Now reads the clock that the operator answers reports with.
	Now func() Moment

	mu     sync.Mutex
	routes map[routeID]route
	// signed is the stamp of the last word.
	signed int64
}

type routeID struct {
	rack fleet.Place
	part int
}

// route is the way to some machines of one rack. Its slices are replaced, never changed.
type route struct {
	to []Recipient
	// reached are those that the last rehearsal did.
	reached []fleet.MachineID
	// rehearsed is when that was, and rest is how long after it the next is due.
	rehearsed time.Time
	rest      time.Duration
}

// relays are the last of the machines, since the first ones beat for the rack.
func (r route) relays() []Recipient { return r.to[max(0, len(r.to)-2):] }

func (r route) machines() []fleet.MachineID { return machinesOf(r.to) }

// Rehearse takes the living machines of each rack, and tries the few routes that have waited longest. It returns when those have answered.
func (t *Teller) Rehearse(ctx context.Context, racks map[fleet.Place][]Recipient) {
	wanted := map[routeID][]Recipient{}
	for rack, machines := range racks {
		slices.SortFunc(machines, func(a, b Recipient) int { return cmp.Compare(a.Machine, b.Machine) })
		for part, to := range slices.Collect(slices.Chunk(machines, mostOnRoute)) {
			wanted[routeID{rack, part}] = to
		}
	}
	var rehearsals sync.WaitGroup
	for _, id := range t.due(wanted) {
		rehearsals.Go(func() { t.rehearse(ctx, id, route{to: wanted[id]}) })
	}
	rehearsals.Wait()
}

// due drops the routes that are not wanted, and returns the next to rehearse.
func (t *Teller) due(wanted map[routeID][]Recipient) (ids []routeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.routes, func(id routeID, _ route) bool { return wanted[id] == nil })
	for id, to := range wanted {
		r := t.routes[id]
		if since := time.Since(r.rehearsed); since >= r.rest || since >= firstRetry && !slices.Equal(r.to, to) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b routeID) int { return t.routes[a].rehearsed.Compare(t.routes[b].rehearsed) })
	return ids[:min(len(ids), rehearsalsAtOnce)]
}

// rehearse tries a route. The one that it replaces serves until then.
func (t *Teller) rehearse(ctx context.Context, id routeID, r route) {
	ctx, cancel := context.WithTimeout(ctx, rehearsalWait+detect.Timeout)
	defer cancel()
	missed := t.try(ctx, r)
	r.reached = slices.DeleteFunc(r.machines(), func(id fleet.MachineID) bool { return slices.Contains(missed, id) })
	t.mu.Lock()
	defer t.mu.Unlock()
	r.rehearsed, r.rest = time.Now(), rehearseEvery
	if last := t.routes[id]; len(missed) > 0 && slices.Equal(last.reached, r.reached) && slices.Equal(last.to, r.to) {
		r.rest = min(2*last.rest, rehearseEvery)
	} else if len(missed) > 0 {
		r.rest = firstRetry
	}
	if t.routes == nil {
		t.routes = map[routeID]route{}
	}
	t.routes[id] = r
}

// Tell sends the tidings to every rack but those that are down. It returns
// the machines that it expects to reach, and a function that waits, and then lists those of them whose relays have not answered.
func (t *Teller) Tell(ctx context.Context, tidings Tidings, down detect.Down) (expected map[fleet.MachineID]bool, missed func() []fleet.MachineID) {
	t.mu.Lock()
	routes := maps.Clone(t.routes)
	t.mu.Unlock()
	maps.DeleteFunc(routes, func(id routeID, r route) bool { return down[id.rack] || len(r.reached) == 0 })
	results := make(chan []fleet.MachineID, len(routes))
	for _, r := range routes {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, tellWait)
			defer cancel()
			if t.send(ctx, tidings, r) {
				results <- nil
			} else {
				results <- r.reached
			}
		}()
	}
	expected = map[fleet.MachineID]bool{}
	for _, r := range routes {
		for _, id := range r.reached {
			expected[id] = true
		}
	}
	return expected, func() (all []fleet.MachineID) {
		for range routes {
			all = append(all, <-results...)
		}
		return all
	}
}

// try gives an empty word to both relays. It returns the machines that any relay which answers has missed, or all if neither does.
func (t *Teller) try(ctx context.Context, r route) (missed []fleet.MachineID) {
	signed, err := word{Tidings{}, t.moment(), r.to}.sign(t.Credentials)
	if err != nil {
		return r.machines()
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	answered := false
	for _, to := range r.relays() {
		calls.Go(func() {
			unreached, err := relay.Call(ctx, t.Agents, to.Agent, signed)
			mu.Lock()
			defer mu.Unlock()
			missed, answered = append(missed, unreached...), answered || err == nil
		})
	}
	if calls.Wait(); !answered {
		return r.machines()
	}
	return missed
}

// send gives a word to the first relay, and to the second if that one fails or is slow. It reports whether either took it.
func (t *Teller) send(ctx context.Context, tidings Tidings, r route) (taken bool) {
	signed, err := word{tidings, t.moment(), r.to}.sign(t.Credentials)
	if err != nil {
		return false
	}
	relays := r.relays()
	answers := make(chan error, len(relays))
	for called, failed := 0, 0; failed < len(relays); {
		var slow <-chan time.Time
		if called < len(relays) {
			go func(agent string) {
				_, err := relay.Call(ctx, t.Agents, agent, signed)
				answers <- err
			}(relays[called].Agent)
			called, slow = called+1, time.After(secondAfter)
		}
		select {
		case <-slow:
		case err := <-answers:
			if err == nil {
				return true
			}
			failed++
		}
	}
	return false
}

// moment returns one that no other word has.
func (t *Teller) moment() Moment {
	m := t.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.signed = max(t.signed+1, m.Stamp)
	return Moment{m.Run, t.signed}
}
