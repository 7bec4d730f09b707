package control_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// The changes that replace a voter, in order.
var replacement = []fleet.ChangeKind{fleet.AddLearner, fleet.Remove, fleet.Promote}

// A member commits its database every 3 s. Until then a change is only in its log, and its database,
// from which etcd boots, names the membership before. These are the changes' ages at the kill.
var changeAges = []time.Duration{2 * time.Second, time.Second, 0}

func changedCluster(last fleet.ChangeKind, age time.Duration) fleet.ClusterName {
	return fleet.ClusterName(fmt.Sprint(last, "-", age.Milliseconds()))
}

// Each cluster is named for the last change that it makes, and for how long before the kill.
func TestMachinesDieJustAfterAMembershipChange(t *testing.T) {
	scenario := "traffic: {writesPerSecond: 180}\nfleet:\n  rebalance: false\n  topology: {machinesPerRack: 2}\n  clusters:\n"
	for _, last := range replacement {
		for _, age := range changeAges {
			scenario += fmt.Sprintf("  - {name: %s, layout: [z0, z0, z1]}\n", changedCluster(last, age))
		}
	}
	play(t, scenario, func(s *stage) {
		// A majority stays dead, so its logs must testify to the membership.
		records := s.changeAllMemberships()
		s.kill(sim.Keep, "z0")
		s.heal()
		for _, r := range records {
			s.recovered(r)
		}
		s.whole("")
		s.revive("all")
		s.allHeard()

		// All come back, so etcd must find the membership again by itself.
		var machines []string
		for _, m := range s.Fleet.Layout().Machines {
			machines = append(machines, string(m.ID))
		}
		records = s.changeAllMemberships()
		s.kill(sim.Keep, machines...)
		s.heal()
		s.revive("all")
		s.whole("")
		for _, r := range records {
			s.eventually(func() error { return s.put(r.Spec.Name) })
			now := s.record(r.Spec.Name)
			require.Nil(s, now.Member(r.Members[2].Volume), "%s never finished its replacement", r.Spec.Name)
		}
	})
}

// changeAllMemberships replaces each cluster's third voter, as far as the cluster's name says. It
// returns the records from before, as soon as the youngest changes are made. No other is let through.
func (s *stage) changeAllMemberships() (records []fleet.Cluster) {
	var allowed sync.Map // for each cluster, how many of the changes
	barred := func(e effect) bool {
		n, _ := allowed.Load(e.volume.Cluster())
		count, _ := n.(int)
		return slices.Index(replacement, fleet.ChangeKind(e.kind)) >= count
	}
	s.lose(func(c call) bool {
		// A call is held before it is lost, so that one is usually at hand when its time comes.
		e, began := c.effect(), time.Now()
		for c.Moment == before && barred(e) && time.Since(began) < changeAges[0]*2 {
			time.Sleep(10 * time.Millisecond)
		}
		return c.Moment == before && barred(e)
	})
	for i, last := range replacement {
		for _, age := range changeAges {
			r := s.record(changedCluster(last, age))
			records = append(records, r)
			allowed.Store(r.Spec.Name, i)
			must(access.Change(s.ctx, s.Admin, api.Replace, api.ReplaceRequest{Volume: r.Members[2].Volume, Reason: "test"}))(s)
		}
	}
	for _, last := range replacement {
		for _, age := range changeAges {
			s.awaitRecord(changedCluster(last, age), "proposed "+string(last), func(r fleet.Cluster) bool { return r.Proposal != nil && r.Proposal.Kind == last })
		}
	}
	kill := time.Now().Add(changeAges[0])
	for _, age := range changeAges {
		time.Sleep(time.Until(kill.Add(-age)))
		for i, last := range replacement {
			allowed.Store(changedCluster(last, age), i+1)
		}
	}
	for _, last := range replacement {
		for _, age := range changeAges {
			s.awaitRecord(changedCluster(last, age), "made "+string(last), func(r fleet.Cluster) bool { return r.Proposal == nil || r.Proposal.Kind != last })
		}
	}
	s.Logf("the last changes were on record %s after they were due", time.Since(kill).Round(time.Millisecond))
	return records
}

func (s *stage) awaitRecord(name fleet.ClusterName, what string, holds func(fleet.Cluster) bool) {
	s.Helper()
	s.eventually(func() error {
		if !holds(s.record(name)) {
			return fmt.Errorf("%s has not %s", name, what)
		}
		return nil
	})
}
