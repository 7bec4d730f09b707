package operator

import (
	"context"
	"maps"
	"slices"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// In a fleet of up to toldByAll machines each operator tells every one, and the quickest wins. In a larger one
// that would hold up the recoveries, so they share the machines. One that is missed waits for its own time-outs.
const toldByAll = 128

// tidings is word of places that are down, or in doubt if it is early.
type tidings struct {
	// news has those that have just fallen. A zone may fall rack by rack, and a cluster that has nothing there knows enough.
	news, down detect.Down
	early      bool
	// others are the operators that have the same to tell.
	others []fleet.OperatorID
}

// standing is what some tidings mean for one machine. It is ours if this operator is to tell it.
type standing struct{ news, down, ours bool }

func (l *listener) standings(t tidings) map[fleet.MachineID]standing {
	machines, tellers := l.o.hints.machines(), append(t.others, l.o.id) //nolint:gocritic // nobody else has the slice
	all := make(map[fleet.MachineID]standing, len(machines))
	for id, m := range machines {
		rack := m.Site().RackPlace()
		all[id] = standing{t.news[rack], t.down[rack], !t.down[rack] && (len(machines) <= toldByAll || rendezvous(tellers, string(id)) == l.o.id)}
	}
	return all
}

// spread tells the clusters that the news concerns of all that is down.
func (l *listener) spread(ctx context.Context, t tidings) {
	of := l.standings(t)
	parts := inParts(slices.Collect(l.o.store.Each), func(records []*ledger.Record) downWords {
		part := downWords{}
		for _, r := range records {
			word := detect.WordFor(&r.Cluster, func(id fleet.MachineID) bool { return of[id].news })
			if word.Equal(message.Down{}) {
				continue
			}
			if len(t.down) > len(t.news) {
				word = detect.WordFor(&r.Cluster, func(id fleet.MachineID) bool { return of[id].down })
			}
			word.Early = t.early
			l.address(part, &r.Cluster, word, func(id fleet.MachineID) bool { return of[id].ours })
		}
		return part
	})
	words := downWords{}
	for _, part := range parts {
		words.add(part)
	}
	l.send(ctx, words)
}

// tellOfExit tells a cluster's members that their leader's process has ended.
func (l *listener) tellOfExit(ctx context.Context, name fleet.ClusterName) {
	if r, found := l.o.store.Peek(name); found {
		words := downWords{}
		l.address(words, &r.Cluster, l.o.hints.judge.Down().Of(&r.Cluster, l.o.hints.siteOf), func(id fleet.MachineID) bool { return id != "" })
		l.send(ctx, words)
	}
}

// downWords has what each machine is to pass on. It hears only of those that its own members work with, so the cost of a
// verdict grows no faster than the fleet.
type downWords map[fleet.MachineID]map[fleet.VolumeID]message.Down

func (words downWords) add(more downWords) {
	for id, word := range more {
		if words[id] == nil {
			words[id] = word
		} else {
			maps.Copy(words[id], word)
		}
	}
}

func (l *listener) address(words downWords, c *fleet.Cluster, word message.Down, to func(fleet.MachineID) bool) {
	for i := range c.Members {
		if m := &c.Members[i]; !word.Early && !slices.Contains(word.Members, m.ID) && l.o.hints.exited(m) {
			word.Exited = append(word.Exited, m.ID)
		}
	}
	for i := range c.Members {
		m := &c.Members[i]
		if !to(m.Machine) || slices.Contains(word.Members, m.ID) {
			continue
		}
		if words[m.Machine] == nil {
			words[m.Machine] = map[fleet.VolumeID]message.Down{}
		}
		words[m.Machine][m.Volume] = word
	}
}

func (l *listener) send(ctx context.Context, words downWords) {
	for id, word := range words {
		go ask(ctx, detect.Timeout, api.TellDown, l.o.Agents, l.o.hints.machine(id).Agent, word) //nolint:errcheck // its members then wait for their own time-outs
	}
}

// exited reports whether a member's agent has said so.
func (h *hints) exited(member *fleet.Member) bool {
	found, _ := h.withExits.Load(member.Machine)
	m, some := found.(*report)
	if !some {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	v := m.volumes[member.Volume]
	return v != nil && v.Exited
}

// prompt returns the other operators that answered their last heartbeat in time.
func (p *peers) prompt() (ids []fleet.OperatorID) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for id, last := range p.answered {
		if time.Since(last.at) < heartbeatEvery*3/2 {
			ids = append(ids, id)
		}
	}
	return ids
}
