package operator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// floorsAsker asks one other replica for floors. The questions that come during a call share the next,
// so a lone one waits for nothing, and a storm makes few calls.
type floorsAsker struct {
	mu     sync.Mutex
	asking bool
	next   []fleet.ClusterUID
	// answered is closed when the call for next has ended.
	answered chan struct{}
}

// ask returns a channel that is closed once a call for the cluster, begun after now, has ended.
func (a *floorsAsker) ask(uid fleet.ClusterUID, call func([]fleet.ClusterUID)) <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.next = append(a.next, uid)
	if a.answered == nil {
		a.answered = make(chan struct{})
	}
	if !a.asking {
		a.asking = true
		go func() {
			for uids, answered := a.take(); uids != nil; uids, answered = a.take() {
				call(uids)
				close(answered)
			}
		}()
	}
	return a.answered
}

func (a *floorsAsker) take() (uids []fleet.ClusterUID, answered chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	uids, answered = a.next, a.answered
	a.next, a.answered, a.asking = nil, nil, uids != nil
	return uids, answered
}

// fetchFloors asks the other replicas directly, in case they heard a report that this one missed.
func (p *peers) fetchFloors(ctx context.Context, uid fleet.ClusterUID) {
	var answers []<-chan struct{}
	p.mu.RLock()
	living := slices.Collect(maps.Keys(p.pulses))
	p.mu.RUnlock()
	for _, id := range slices.DeleteFunc(living, p.o.listener.operatorDown) {
		asker, _ := p.askers.LoadOrStore(id, new(floorsAsker))
		answers = append(answers, asker.(*floorsAsker).ask(uid, func(uids []fleet.ClusterUID) { p.askFloors(context.WithoutCancel(ctx), id, uids) }))
	}
	for _, answered := range answers {
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
}

func (p *peers) askFloors(ctx context.Context, id fleet.OperatorID, uids []fleet.ClusterUID) {
	p.mu.RLock()
	last, living := p.pulses[id]
	p.mu.RUnlock()
	if !living {
		return
	}
	// One that died with the cluster's machines is not waited for beyond the end of its share.
	limit := max(takeOverAfter-time.Since(last.at), 2*heartbeatEvery)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Nor beyond a verdict that takes it, which may come just after the question.
	go every(ctx, detect.StopwatchEvery, func() {
		if p.o.listener.operatorDown(id) {
			cancel()
		}
	})
	all, _ := ask(ctx, limit, api.AskFloors, p.client, p.o.Peers[id], uids) // one source among several
	for i, floors := range all[:min(len(all), len(uids))] {
		p.o.hints.mergeFloors(uids[i], floors)
	}
}

func (h *hints) tellFloors(_ context.Context, uids []fleet.ClusterUID) ([]fleet.Floors, error) {
	all := make([]fleet.Floors, len(uids))
	for i, uid := range uids {
		all[i] = h.floorsOf(uid)
	}
	return all, nil
}
