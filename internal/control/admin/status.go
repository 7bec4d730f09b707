package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// maxNamed bounds the places that a sentence lists.
const maxNamed = 6

func (s *Server) status(ctx context.Context, req api.StatusRequest) (api.Status, error) {
	s.catchUp(ctx)
	view, err := s.withExpired(s.overview())
	if err != nil {
		return api.Status{}, err
	}
	view, now := s.withMaintenance(view), time.Now()
	past := s.sample(view, now)
	records := s.records()
	terrainOf(view, s.Inspector.Floors).expose(view.Clusters, records)
	status := summarize(view, records, s.Store.CachedSettings(), past, now)
	status.Copies = s.Meter.Copies(ctx)
	if status.Incident != nil && status.Pause == nil {
		s.copyingLeft(status, view.Clusters, records).correct(status.Incident, status.Counts)
		if status.Incident.Limit == nothingQueued {
			status.Incident.Limit = limitWithNoQueue(status, view, records)
		}
	}
	status.Concentration, status.Release = s.setup().Operators.Concentration(), api.Release()
	status.Upgrade = new(s.Upgrade.Last())
	if r := s.Store.CachedRollout(); r.Active() {
		status.Rollout = new(summarizeRollout(r.Rollout))
	}
	status.Unrestorable, status.CertificatesEnd = s.unrestorable(), s.noteCertificateEnds(view.Clusters)
	if _, fault := s.Backups.Conditional(); fault != nil {
		status.StoreBreaksNoTie = fault.Error()
	}
	if req.Detail {
		addFromRecords(view.Clusters, records, s.programsOf)
		status.Clusters, status.Timeline = view.Clusters, past.samples
	}
	return status, nil
}

// addFromRecords gives the rows what only a detailed status has.
func addFromRecords(rows []message.Summary, records []fleet.Cluster, programsOf func(*fleet.Cluster) []fleet.Program) {
	byName := make(map[fleet.ClusterName]*fleet.Cluster, len(records))
	for i := range records {
		byName[records[i].Spec.Name] = &records[i]
	}
	for i, row := range rows {
		if c := byName[row.Name]; c != nil {
			rows[i].LastDown, rows[i].Labels, rows[i].Releases = lastDown(c), c.Spec.Labels, programsOf(c)
		}
	}
}

func lastDown(c *fleet.Cluster) time.Time {
	times := []time.Time{c.DownSince}
	if n := len(c.Openings); n > 0 && c.Opened > 1 {
		times = append(times, c.Openings[n-1].At)
	}
	if n := len(c.Outages); n > 0 {
		times = append(times, c.Outages[n-1].To)
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// firstDown dates an incident that began before this operator did.
func firstDown(since time.Time, records []fleet.Cluster) time.Time {
	for _, c := range records {
		if !c.DownSince.IsZero() && c.DownSince.Before(since) {
			since = c.DownSince
		}
	}
	return since
}

// summarize makes the status. The view must be the last one in past.
func summarize(view api.Overview, records []fleet.Cluster, settings fleet.Settings, past progress, now time.Time) api.Status {
	s := api.Status{
		At: now, Operator: view.Operator, Operators: view.Operators, Counts: api.Count(view.Clusters),
		Machines: len(view.Machines), Wardens: view.Wardens, Waiting: view.Waiting, Mirrors: countMirrors(view.Clusters),
		Paused: map[fleet.ClusterName]fleet.Pause{}, Draining: map[fleet.MachineID]int{}, DrainingMirrors: map[fleet.MachineID]int{},
	}
	if len(view.Clusters) > 0 {
		s.Oldest = new(slices.MaxFunc(view.Clusters, func(a, b message.Summary) int { return cmp.Compare(a.Age, b.Age) }))
	}
	s.Silent, s.SilentMachines = silentPlaces(view.Machines)
	s.Slow = slowMachines(view)
	s.Unwell, s.FailedUpgrades = unwellPlaces(view.Verdict), view.FailedUpgrades
	s.Away = slices.Concat(view.Away, absentMachines(view))
	if settings.Maintenance.Active(now) {
		s.Maintenance = settings.Maintenance
	}
	if settings.Pause.Active(now) {
		s.Pause = settings.Pause
	}
	for _, m := range view.Machines {
		if m.Site().Among(settings.Drained) {
			s.Draining[m.ID] = m.Volumes
		}
	}

	states := map[fleet.ClusterName]message.State{}
	for _, c := range view.Clusters {
		states[c.Name] = c.State
		if c.Unarchived {
			s.Unarchived, s.BackupAge = append(s.Unarchived, c.Name), max(s.BackupAge, c.BackupAge)
		}
		s.Outdated += c.Outdated
		if c.NoSpace {
			s.NoSpace = append(s.NoSpace, c.Name)
		}
	}
	slices.Sort(s.NoSpace)
	slices.Sort(s.Unarchived)
	var blocked []fleet.Cluster
	held := holds{headroom: view.Headroom}
	free, sizes := freeByPool(view, settings.Drained), sizesOf(view)
	for _, c := range records {
		state := states[c.Spec.Name]
		if state == message.Blocked {
			blocked = append(blocked, c)
		} else if c.Hold != nil && state == message.Degraded {
			s.Unproved = append(s.Unproved, c.Spec.Name)
		}
		if c.Pause.Active(now) {
			s.Paused[c.Spec.Name] = *c.Pause
			if state == message.Recovering || state == message.Degraded {
				held.paused++
			}
			held.pausedDown += oneIf(state == message.Recovering)
		}
		for _, m := range c.Mirrors {
			if slices.Contains(settings.Drained, m.Keeper) && (m.Keep || m.State != fleet.Released && m.State != fleet.Discarded) {
				s.DrainingMirrors[m.Keeper]++
			}
		}
		if unplaced(c, state, view.Machines, withBytesFor(c.Spec.Members, sizes[c.Spec.Name], free[c.Spec.Pool])) {
			held.unplaced++
		}
		if c.Override != nil {
			held.overridden++
		}
		if c.Dispute != "" || state == message.Disputed {
			s.Disputed = append(s.Disputed, c.Spec.Name)
		}
	}
	s.Missed, s.Short = withMissedWrites(records), shortMachines(view, records)
	s.Blocked, s.Unblockers = groupByCause(blocked), unblockers(blocked, view.Machines)

	if !past.since.IsZero() {
		s.Incident = &api.Incident{Since: firstDown(past.since, records), Peak: past.peak, Cause: cause(s), Limit: limit(s, view.Machines, held)}
		if s.Pause == nil {
			s.Incident.WritableIn = past.timeLeft(now, func(n api.Counts) int { return n.Recovering - held.pausedDown })
			s.Incident.FullSizeIn = past.timeLeft(now, func(n api.Counts) int { return n.Recovering + n.Degraded - held.paused })
		}
	}
	return s
}

// silentPlaces names each silent machine by the widest place around it in which all are silent.
func silentPlaces(machines []api.MachineView) (places []string, silent int) {
	heard := map[fleet.Place]bool{}
	for _, m := range machines {
		if !m.Silent {
			heard[m.Zone.Place()], heard[m.Site().RackPlace()] = true, true
		}
	}
	for _, m := range machines {
		switch {
		case !m.Silent:
			continue
		case !heard[m.Zone.Place()]:
			places = append(places, "zone "+string(m.Zone))
		case !heard[m.Site().RackPlace()]:
			places = append(places, "rack "+string(m.Rack))
		default:
			places = append(places, "machine "+string(m.ID))
		}
		silent++
	}
	slices.SortFunc(places, func(a, b string) int { return cmp.Or(cmp.Compare(b[0], a[0]), cmp.Compare(a, b)) }) // zone, rack, machine
	return slices.Compact(places), silent
}

// absentMachines groups the silent machines by what is known of their silence.
func absentMachines(view api.Overview) (all []api.Absence) {
	names := map[string][]string{}
	for _, m := range view.Machines {
		if m.Silent {
			why := cmp.Or(m.Why, "it is silent, so it is dead, paused or cut off from the operators")
			names[why] = append(names[why], string(m.ID))
		}
	}
	for _, why := range slices.Sorted(maps.Keys(names)) {
		all = append(all, api.Absence{Kind: "machine", Names: names[why], Cause: why})
	}
	return all
}

// cause says only what is seen: a silent machine may be dead, paused or cut off.
func cause(s api.Status) string {
	// only is the cause for which all the clusters that are down are blocked, if they share one and every machine answers.
	var only fleet.Reason
	if s.SilentMachines == 0 && len(s.Blocked) == 1 && s.Counts.Blocked == s.Counts.Down() {
		only = s.Blocked[0].Cause
	}
	switch {
	case s.SilentMachines == 0 && s.Counts.Disputed > 0 && s.Counts.Disputed == s.Counts.Down():
		return "copies of the same data differ"
	case only == fleet.OnlyInStore:
		return "clusters that another fleet left in the backup store wait to be restored"
	case only == fleet.Behind || only == fleet.Condemned:
		return "the backup store shows writes or deletions that this fleet lacks"
	case only == fleet.StoreAway:
		return "the rebuilt ledger waits for the backup store"
	case only == fleet.StandbyPromoted.Cause():
		return "standbys in another fleet have taken these clusters' place"
	case only == fleet.StandbyFollows.Cause():
		return "these clusters wait to hear whether their standbys were promoted"
	case s.SilentMachines == 0 && len(s.Unwell) > 0:
		return fmt.Sprintf("%s is %s", s.Unwell[0].Place, s.Unwell[0].Health)
	case s.SilentMachines == 0:
		return "members or their volumes failed, and every machine answers now"
	case s.SilentMachines == s.Machines:
		return fmt.Sprintf("all %d machines are silent, or %s is cut off from them", s.Machines, s.Operator)
	}
	places, verb := strings.Join(s.Silent[:min(len(s.Silent), maxNamed)], ", "), "is"
	if len(s.Silent) > maxNamed {
		places += fmt.Sprintf(" and %d more", len(s.Silent)-maxNamed)
	}
	if len(s.Silent) > 1 {
		verb = "are"
	}
	return fmt.Sprintf("%s %s silent (%d of %d machines)", places, verb, s.SilentMachines, s.Machines)
}

// holds counts the clusters that need work and are paused or have nowhere to go, and those with an override under way.
type holds struct {
	paused, pausedDown, unplaced, overridden int
	headroom                                 *api.HeadroomWait
}

const nothingQueued = "the steps under way; nothing is queued"

// limit names the one thing that holds progress back most.
func limit(s api.Status, machines []api.MachineView, held holds) string {
	room := 0
	for _, m := range machines {
		if _, drained := s.Draining[m.ID]; !m.Silent && !drained {
			room += m.Capacity - m.Volumes
		}
	}
	longest := ""
	for _, resource := range slices.Sorted(maps.Keys(s.Waiting)) {
		if s.Waiting[resource] > s.Waiting[longest] {
			longest = resource
		}
	}
	switch working := s.Counts.Recovering + s.Counts.Degraded; {
	case len(s.Operators) == 0:
		return "no operator is able to work"
	case s.Pause != nil:
		return "the fleet is paused"
	case working > 0 && held.paused == working:
		return "every cluster that needs work is paused"
	case working > 0 && room <= 0:
		return "no live machine has room for another volume"
	case working > 0 && held.unplaced == working:
		return "no live machine has room, but for those that have a member of the same cluster"
	case held.headroom != nil && s.Counts.Recovering == 0 && held.headroom.Members >= s.Waiting[longest]:
		return awaitedHeadroom(*held.headroom)
	case longest != "":
		return fmt.Sprintf("the queue for %s (%d waiting)", longest, s.Waiting[longest])
	case held.overridden > 0 && held.overridden >= s.Counts.Recovering:
		return "the overrides, which wait until the missing members can no longer answer"
	case s.Maintenance != nil && s.Counts.Degraded > 0 && s.Counts.Down() == 0:
		return "the maintenance of " + s.Maintenance.Place
	case working > 0:
		return nothingQueued
	case len(s.Blocked) > 0 && s.Blocked[0].Cause != fleet.OutOfReach:
		return fmt.Sprintf("the blocked clusters, whose commonest cause is %q", s.Blocked[0].Cause)
	case s.Counts.Blocked > 0:
		return "missing evidence: the blocked clusters wait for their volumes, or for an override"
	case s.Counts.Disputed > 0:
		return "copies that differ: the disputed clusters wait for a person to choose one"
	}
	return "late reports: the state of some clusters is unknown"
}

func awaitedHeadroom(w api.HeadroomWait) string {
	return fmt.Sprintf("headroom: new members start in turn on the busy machines, so that clients keep their latency (%d waiting, %d busy)", w.Members, len(w.Machines))
}
