package operator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/word"
)

// Most machines hear of a verdict through their rack. An operator tells a machine itself if no rehearsal has reached it,
// which is so for all until the fleet's version is 0.2. While those are at most toldByAll, each operator tells every one,
// and the quickest wins. More would hold up the recoveries, so the operators share them.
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

// spread tells every living machine of the tidings.
func (l *listener) spread(ctx context.Context, t tidings) {
	tellers := slices.Concat(t.others, []fleet.OperatorID{l.o.id})
	said := word.Tidings{News: t.news.Outline(), Down: t.down.Outline(), Early: t.early}
	routed, awaitMissed := l.teller.Tell(ctx, said, t.down)
	unrouted := l.shareOf(t, tellers, routed)
	l.tellDirectly(ctx, t, unrouted)
	if t.early { // the verdict would overtake a second try
		return
	}
	slog.Info("the machines are told what is down", "throughRacks", len(routed), "directly", len(unrouted))
	// A rack that has fallen since gives no answer, and needs no word.
	missed := slices.DeleteFunc(awaitMissed(), func(id fleet.MachineID) bool { return l.o.hints.judge.Down()[l.o.hints.siteOf(id).RackPlace()] })
	// If many are late to answer, it is because they or this operator are busy, and more calls would make that worse.
	if len(missed) > 0 && len(missed) <= toldByAll {
		slog.Info("some machines were not reached through their racks, and are told directly", "machines", len(missed), "first", missed[0])
		l.tellDirectly(ctx, t, missed)
	}
}

// shareOf returns the living machines that no route reaches, and that this operator is to tell.
func (l *listener) shareOf(t tidings, tellers []fleet.OperatorID, routed map[fleet.MachineID]bool) (ours []fleet.MachineID) {
	for id, m := range l.o.hints.machines() {
		if !routed[id] && !t.down[m.Site().RackPlace()] {
			ours = append(ours, id)
		}
	}
	if len(ours) <= toldByAll {
		return ours
	}
	return slices.DeleteFunc(ours, func(id fleet.MachineID) bool { return rendezvous(tellers, string(id)) != l.o.id })
}

func (l *listener) standings(t tidings, ours []fleet.MachineID) map[fleet.MachineID]standing {
	machines := l.o.hints.machines()
	all := make(map[fleet.MachineID]standing, len(machines))
	for id, m := range machines {
		rack := m.Site().RackPlace()
		all[id] = standing{news: t.news[rack], down: t.down[rack]}
	}
	for _, id := range ours {
		all[id] = standing{all[id].news, all[id].down, true}
	}
	return all
}

// tellDirectly tells the members on those machines of all that is down, if the news concerns their clusters. It also tells
// every member of a cluster in which one has exited, since a rack's word names only places.
func (l *listener) tellDirectly(ctx context.Context, t tidings, machines []fleet.MachineID) {
	if len(machines) == 0 && (t.early || !l.o.hints.anyExited()) {
		return
	}
	of := l.standings(t, machines)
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
		l.address(words, &r.Cluster, l.o.hints.judge.Down().Of(&r.Cluster, l.o.hints.siteOf), func(fleet.MachineID) bool { return true })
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
		if m.Machine == "" || !to(m.Machine) && len(word.Exited) == 0 || slices.Contains(word.Members, m.ID) {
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

// anyExited reports whether a member has ever exited on any machine.
func (h *hints) anyExited() bool {
	for range h.withExits.Range {
		return true
	}
	return false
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
