package modelled

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/word"
)

// A machine's members act on word of what is down within heedTime, each at its own moment. Those that have lost only
// their leader then elect another in succession.
const heedTime, succession = 10 * time.Millisecond, 20 * time.Millisecond

// listenForWords gives the machine a real agent's end of the word that comes through its rack.
func (m *machine) listenForWords(ctx context.Context, creds *pki.Credentials, agents *http.Client) {
	m.meanings = &word.Interpreter{Members: m.companies, Tell: m.tellMembers}
	m.meanings.Ask = func(ctx context.Context, first fleet.OperatorID, of []fleet.VolumeID) (map[fleet.VolumeID]detect.Neighbours, error) {
		found, err := m.asker.FindNeighbours(ctx, first, of)
		m.oriented.Store(err == nil)
		return found, err
	}
	m.words = &word.Hearer{Machine: m.ID, Credentials: creds, Agents: agents, Heard: func(from fleet.OperatorID, t word.Tidings) {
		m.heardFrom.Store(from, true)
		go m.meanings.Interpret(ctx, from, t)
	}}
}

// rehearsed reports whether every operator's word has reached the machine, and it knows its members' neighbours.
func (m *machine) rehearsed() bool {
	for id := range m.operators {
		if _, heard := m.heardFrom.Load(id); !heard {
			return false
		}
	}
	return m.oriented.Load() || len(m.all()) == 0
}

func (m *machine) companies() map[fleet.VolumeID]word.Company {
	all := map[fleet.VolumeID]word.Company{}
	for _, v := range m.all() {
		v.cluster.mu.Lock()
		if v.booted {
			all[v.where.ID] = word.CompanyOf(v.identity, v.membership, v.mirrorStatus())
		}
		v.cluster.mu.Unlock()
	}
	return all
}

func (m *machine) tellDown(_ context.Context, words map[fleet.VolumeID]message.Down) (rpc.None, error) {
	m.tellMembers(words)
	return rpc.None{}, nil
}

func (m *machine) tellMembers(words map[fleet.VolumeID]message.Down) {
	for id, down := range words {
		if !down.Early {
			time.AfterFunc(rand.N(heedTime), func() { m.heed(id, down) })
		}
	}
}

// heed hastens a member's alarm or its election. As with a real agent, only the alarm is reported at once.
func (m *machine) heed(id fleet.VolumeID, down message.Down) {
	var alarm bool
	_ = m.on(id, func(v *volume) error { // it may have moved
		if v.told || len(down.Members) == 0 {
			return nil
		}
		v.told = true
		g := v.cluster.groups[v.identity.Generation()]
		alarm = v.state().Alarm
		if soon := time.Now().Add(succession); g != nil && soon.Before(g.elected) {
			g.elected = soon
		}
		return nil
	})
	if alarm {
		m.announce()
	}
}
