package ledger

import (
	"context"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/scheduling"
)

const (
	placesKey = "places"
	// holdersKey is where 9e8158b listed the machines that hold the floor. They are the places until there are any.
	holdersKey = "holders"
	// The places are chosen again after chooseEvery, and choosePerMachine for each machine that the scheduler had to list.
	chooseEvery, choosePerMachine = time.Second, 15 * time.Millisecond
	// dropAfter is how long a zone is silent before it is no longer a place. Until then, a second zone's loss stops the ledger.
	dropAfter = 2 * time.Second
)

// places is the ledger's record of them. It has the machines' addresses, since the scheduler may be down.
type places struct {
	place.Record
	Agents map[fleet.MachineID]string `json:"agents"`
}

// placesOf decodes what was read under placesKey and holdersKey.
func (s *Store) placesOf(recorded, earlier []*mvccpb.KeyValue) (places, error) {
	if len(recorded) > 0 {
		p, err := valueOf[places](recorded[0])
		p.Since = recorded[0].ModRevision
		return p, err
	}
	listed, _, err := firstOf[map[fleet.MachineID]struct {
		Zone  fleet.Zone `json:"zone"`
		Agent string     `json:"agent"`
	}](s, earlier)
	p, site := places{Agents: map[fleet.MachineID]string{}}, place.Site{Store: s.surveyor.Backups != nil}
	for id, m := range listed {
		p.Agents[id] = m.Agent
		site.Machines = append(site.Machines, scheduling.Machine{ID: id, Zone: m.Zone, Rack: fleet.Rack(id), Agent: m.Agent, Ready: true})
	}
	p.Now = site.Ideal(nil)
	return p, err
}

// Wait says why a ledger that has its quorum does not go on (rule 17).
type Wait struct {
	// Places are those that don't answer, or have lost their floors.
	Places []place.Name `json:"places"`
	// Starting is set if it answers nothing until all but one of them have been read. Otherwise it makes
	// no decision until it has two places again.
	Starting bool `json:"starting,omitempty"`
	// Stopped is set if an operator is away too, and may have taken the ledger over. It then answers nothing.
	Stopped bool `json:"stopped,omitempty"`
}

// String completes a sentence about the ledger or a replica.
func (w Wait) String() string {
	switch names := joinNames(w.Places); {
	case w.Starting:
		return "answers nothing until it has heard from all but one of these places, to show that it is no old copy: " + names
	case w.Stopped:
		return "answers nothing until two places, or every operator, show that it has not been taken over, and waits for: " + names
	default:
		return "begins no recovery until two places can note its decisions, and waits for: " + names
	}
}

func joinNames(places []place.Name) string {
	names := make([]string, len(places))
	for i, name := range places {
		names[i] = string(name)
	}
	return strings.Join(names, ", ")
}

// Waits returns the places that this replica waits for. It is nil if there are none, or if what it lacks is a quorum.
func (s *Store) Waits() *Wait { return s.replica.waiting() }

func (r *replica) waiting() *Wait {
	if server, err := r.serving(); err != nil || server.Leader() == 0 {
		return nil
	}
	return r.waits.Load()
}

// chooseFirst gives a ledger that has no places its first, if the fleet has enough by now. A copy from
// before the first is stopped here, by the floors of those that it would choose.
func (c *confirmation) chooseFirst(ctx context.Context, v view) error {
	if len(v.places.Now) == 0 && c.store.surveyor.Scheduler != nil {
		forStore := c.store.holderTimeout
		if c.epoch != 0 { // a rebuild is in no hurry, so the store has as long as any later call gives it
			forStore = max(forStore, callTimeout)
		}
		brief, cancel := context.WithTimeout(ctx, 2*c.store.holderTimeout+forStore)
		defer cancel()
		_, _ = c.choose(brief, forStore) // keepChoosing tries again
	}
	_, err := c.judge(ctx)
	return err
}

// keepChoosing has the leader keep the places in step with the fleet.
func (c *confirmation) keepChoosing(ctx context.Context) {
	for wait := time.Duration(0); c.store.surveyor.Scheduler != nil && pause(ctx, wait); {
		wait = chooseEvery
		if !leads(c.server) {
			continue
		}
		machines, err := c.choose(ctx, c.store.holderTimeout)
		if err != nil {
			slog.Debug("the places that hold the ledger's floor were not chosen", "error", err)
		}
		wait += time.Duration(machines) * choosePerMachine
	}
}

// choose takes the record one change nearer to the set that the fleet should have. It returns the number of machines.
// forStore is how long a rebuilt ledger's first set waits for the backup store.
func (c *confirmation) choose(ctx context.Context, forStore time.Duration) (int, error) {
	s := c.store
	machines, err := s.surveyor.Scheduler.Machines(ctx)
	if err != nil {
		return 0, err
	}
	v, err := c.read(ctx)
	if err != nil {
		return 0, err
	}
	site := place.Site{Machines: machines, Operators: s.zones(), Store: s.surveyor.Backups != nil, Drained: s.CachedSettings().Drained}
	ideal := site.Ideal(v.places.Now)
	all := places{place.Record{Now: ideal, Was: v.places.Now}, agentsOf(machines, v.places.Agents)}
	kept := map[place.Holder]bool{}
	for _, holder := range append(all.Holders(), v.places.Holders()...) {
		kept[holder] = true
	}
	c.holders.forgetAllBut(kept)
	if v.places.Since == 0 || !ideal.Equal(v.places.Now) { // what a change relies on must have answered just now
		o, err := c.offer(ctx)
		if err != nil {
			return len(machines), err
		}
		var called sync.WaitGroup
		for _, holder := range all.Holders() {
			if holder != place.TheStore {
				c.call(ctx, &called, holder, all.Agents[holder.Machine], o, c.holders.all().shared(c.operators))
			}
		}
		// A rebuilt ledger has clusters at once. If two zones died before the store was a place, it could never become one.
		brief, cancel := context.WithTimeout(ctx, forStore)
		defer cancel()
		if v.places.Since == 0 && v.history.Floor().Rebuilds() > 0 && site.Store {
			c.call(brief, &called, place.TheStore, "", o, 0)
		}
		called.Wait()
	}
	if err := c.change(ctx, site, all.Agents); err != nil {
		return len(machines), err
	}
	if err := c.change(ctx, site, all.Agents); err != nil { // which ends the one that has just begun
		return len(machines), err
	}
	return len(machines), c.settleAnchor(ctx, site)
}

// gone picks the holders that have been silent for some time, and the store if it is silent at all.
func (all contacts) gone(after time.Duration) func(place.Holder) bool {
	return func(holder place.Holder) bool {
		silent := all[holder].silent
		return !silent.IsZero() && (holder == place.TheStore || time.Since(silent) > after)
	}
}

// change writes the next record, if there is one. It first waits for a change that is under way to be held.
func (c *confirmation) change(ctx context.Context, site place.Site, agents map[fleet.MachineID]string) error {
	replies := c.holders.all().replies(contact.answers)
	v, err := c.judge(ctx)
	answering := v.View().Trusted(replies)
	if err == nil && v.places.Was != nil {
		if c.store.replica.open.Load() != c.server {
			return errUnopened // only an open replica follows the holders' progress, so the wait could not end
		}
		err = c.store.held.await(ctx, v.places.Since)
		answering = c.holders.floors()
	}
	if err != nil {
		return err
	}
	wanted := site.Wanted(v.places.Now, v.history, answering).Without(c.holders.all().gone(c.store.dropAfter))
	record, changed := v.places.Changed(wanted, v.history, answering)
	if !changed {
		record = v.places.Record
	}
	next := places{record, map[fleet.MachineID]string{}}
	for _, holder := range record.Holders() {
		if agent := agents[holder.Machine]; agent != "" {
			next.Agents[holder.Machine] = agent
		}
	}
	if len(next.Now) == 0 || !changed && v.places.Since != 0 && maps.Equal(next.Agents, v.places.Agents) {
		return nil
	}
	_, err = c.swap(ctx, placesKey, Version(v.places.Since), next)
	return err
}

// agentsNow returns the machines' addresses as the scheduler has them, or as they are on record if it does not answer.
func (c *confirmation) agentsNow(ctx context.Context, recorded map[fleet.MachineID]string) map[fleet.MachineID]string {
	if c.store.surveyor.Scheduler == nil {
		return recorded
	}
	ctx, cancel := context.WithTimeout(ctx, c.store.holderTimeout)
	defer cancel()
	machines, _ := c.store.surveyor.Scheduler.Machines(ctx)
	return agentsOf(machines, recorded)
}

func agentsOf(machines []scheduling.Machine, recorded map[fleet.MachineID]string) map[fleet.MachineID]string {
	agents := map[fleet.MachineID]string{}
	maps.Copy(agents, recorded)
	for _, m := range machines {
		if m.Agent != "" {
			agents[m.ID] = m.Agent
		}
	}
	return agents
}
