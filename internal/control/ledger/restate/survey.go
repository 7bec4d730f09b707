package restate

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	machinesAtOnce = 128
	movesAtOnce    = 32
	lookTimeout    = 5 * time.Second
	readTimeout    = 30 * time.Second
	// storeTimeout bounds a listing of the whole backup store.
	storeTimeout = 2 * time.Minute
)

// Surveyor finds the fleet's volumes through the scheduler, and reads them through their agents.
type Surveyor struct {
	Fleet     fleet.ID
	Scheduler orchestrator.Scheduler
	Agents    *http.Client
	Backups   *backup.Store
	// Progress, if set, is told how many of some things have been read.
	Progress func(what string, done, of int)
}

// counting returns what tells Progress of one more.
func (s Surveyor) counting(what string, of int) func() {
	var done atomic.Int64
	return func() {
		if s.Progress != nil {
			s.Progress(what, int(done.Add(1)), of)
		}
	}
}

// Survey is what was found under some names. Each one's volumes are in the order of their IDs.
type Survey struct {
	Clusters map[fleet.ClusterName]Findings
	// Policy, Revoked and Deletions are what machines remember for a lost ledger. Only SurveyAll finds them.
	Policy    fleet.PolicyCopy
	Revoked   pki.Revoked
	Deletions []fleet.DeletedCluster
	machines  []scheduling.Machine
	// machinesVersion is the highest fleet version that any of them remembers.
	machinesVersion fleet.Version
	// attached counts all volumes on each machine.
	attached map[fleet.MachineID]int
	census   orchestrator.Census
}

// Rows returns what a platform that keeps its records in the ledger must find there, so that it takes none of
// a cluster's volumes for destroyed: neither those that were found, nor those on machines that it has forgotten.
func (s Survey) Rows(c fleet.Cluster) (rows []orchestrator.Row) {
	if s.census.RowOf == nil {
		return nil
	}
	found := s.Clusters[c.Spec.Name]
	for _, f := range slices.Concat(found.Volumes, found.forgotten(c)) {
		if f.Where.Status != scheduling.Gone && f.Where.Address.Client != "" {
			rows = append(rows, s.census.RowOf(f.Where))
		}
	}
	return rows
}

// RowsOfDestroyed returns what ends the listing of volumes that the survey found Absent.
func (s Survey) RowsOfDestroyed(volumes []scheduling.Volume) (rows []orchestrator.Row) {
	for _, v := range volumes {
		v.Status = scheduling.Gone
		rows = append(rows, s.census.RowOf(v))
	}
	return rows
}

// SurveyAll is Survey for the given names, and every other that has a volume or a backup.
func (s Surveyor) SurveyAll(ctx context.Context, names []fleet.ClusterName) (Survey, error) {
	stored, listed := s.StoredNames(ctx)
	census, err := orchestrator.TakeCensus(ctx, s.Scheduler)
	if err != nil {
		return Survey{}, err
	}
	for _, v := range census.Volumes {
		names = append(names, v.ID.Cluster())
	}
	if !listed {
		s.Backups = nil
	}
	// The store may hold anything beside backups.
	stored = slices.DeleteFunc(stored, func(name fleet.ClusterName) bool { return api.CheckName(name) != nil })
	survey, err := s.Survey(ctx, append(names, stored...), Survey{})
	survey.Revoked = s.Revoked(ctx, survey.machines)
	policies := askAll(ctx, s.Agents, survey.machines, api.ReadPolicy)
	survey.Policy = fleet.NewestPolicy(policies)
	for _, p := range policies {
		survey.machinesVersion = max(survey.machinesVersion, p.FleetVersion)
	}
	survey.Deletions = corroborated(askAll(ctx, s.Agents, survey.machines, api.ListDeletions))
	return survey, err
}

// Revoked returns the revocations that enough of the machines remember.
func (s Surveyor) Revoked(ctx context.Context, machines []scheduling.Machine) pki.Revoked {
	return corroborated(askAll(ctx, s.Agents, machines, api.ListRevoked))
}

// Survey reads the backup store, the keepers and then the volumes of the names, and changes nothing. In that
// order, the volumes must hold all that the others show committed. What an earlier survey read of the store stands,
// unless the store has since been claimed from another installation.
func (s Surveyor) Survey(ctx context.Context, names []fleet.ClusterName, earlier Survey) (Survey, error) {
	out := Survey{Clusters: map[fleet.ClusterName]Findings{}, attached: map[fleet.MachineID]int{}}
	claimed := sync.OnceValue(func() bool { return s.ownsStore(ctx) })
	for _, name := range names {
		was, known := earlier.Clusters[name]
		if slices.ContainsFunc(was.Stored, func(s Stored) bool { return s.Unowned }) && claimed() {
			was.Stored, known = nil, false
		}
		out.Clusters[name] = Findings{Name: name, Fleet: s.Fleet, Stored: was.Stored, Ordered: was.Ordered, LeaseBounds: was.LeaseBounds, StoreUnread: !known || was.StoreUnread}
	}
	s.readStore(ctx, out.Clusters)
	census, err := orchestrator.TakeCensus(ctx, s.Scheduler)
	if err != nil {
		return Survey{}, err
	}
	out.census = census
	for name, found := range out.Clusters {
		found.Unlisted, found.Known = census.Unlisted > 0, census.Known
		out.Clusters[name] = found
	}
	volumes := census.Volumes
	out.machines = census.Machines
	slices.SortFunc(volumes, func(a, b scheduling.Volume) int { return cmp.Compare(a.ID, b.ID) })
	findings, on := make([]Finding, 0, len(volumes)), map[fleet.MachineID][]int{}
	for _, v := range volumes {
		out.attached[v.Machine]++
		if _, wanted := out.Clusters[v.ID.Cluster()]; wanted {
			on[v.Machine], findings = append(on[v.Machine], len(findings)), append(findings, Finding{Where: v, Absent: census.Absent[v.ID]})
		}
	}
	var orders []fleet.DeletionOrder
	var asking sync.WaitGroup
	asking.Go(func() { orders = corroborated(askAll(ctx, s.Agents, census.Machines, api.ListDeletionOrders)) })
	s.readKeepers(ctx, out)
	asking.Wait()
	for _, order := range orders {
		if found, wanted := out.Clusters[order.Name]; wanted && !slices.Contains(found.Ordered, order) {
			found.Ordered = append(slices.Clip(found.Ordered), order)
			out.Clusters[order.Name] = found
		}
	}
	var reads errgroup.Group
	reads.SetLimit(machinesAtOnce)
	oneRead := s.counting("machines", len(out.machines))
	for _, machine := range out.machines {
		reads.Go(func() error {
			defer oneRead()
			for _, i := range on[machine.ID] {
				if silent := s.read(ctx, machine.Agent, &findings[i]); silent {
					break
				}
			}
			return ctx.Err()
		})
	}
	err = reads.Wait()
	for _, f := range findings {
		found := out.Clusters[f.Where.ID.Cluster()]
		found.Volumes = append(found.Volumes, f)
		out.Clusters[found.Name] = found
	}
	return out, err
}

// readKeepers adds the mirrors on each machine that answers. An unread one matters only if a volume notes it.
func (s Surveyor) readKeepers(ctx context.Context, survey Survey) {
	for _, m := range slices.Concat(askAll(ctx, s.Agents, survey.machines, api.ListMirrors)...) {
		if found, wanted := survey.Clusters[m.Of.Volume.Cluster()]; wanted {
			found.Mirrors = append(found.Mirrors, m)
			survey.Clusters[found.Name] = found
		}
	}
}

// askAll returns the replies of the machines that answer.
func askAll[Reply any](ctx context.Context, agents *http.Client, machines []scheduling.Machine, m rpc.Method[rpc.None, Reply]) (replies []Reply) {
	got := make([]*Reply, len(machines))
	var reads errgroup.Group
	reads.SetLimit(machinesAtOnce)
	for i, machine := range machines {
		reads.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, lookTimeout)
			defer cancel()
			reply, err := m.Call(ctx, agents, machine.Agent, rpc.None{})
			if err == nil {
				got[i] = &reply
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		slog.Debug("a machine was not read", "call", m.Path, "err", err)
	}
	for _, reply := range got {
		if reply != nil {
			replies = append(replies, *reply)
		}
	}
	return replies
}

// Witnesses is how many machines must remember a revocation or a deletion. No agent can shut a person out or end a cluster alone.
const Witnesses = 2

// corroborated returns what is on that many lists, or on the only one.
func corroborated[List ~[]Item, Item comparable](lists []List) (agreed List) {
	witnesses := map[Item]int{}
	for _, list := range lists {
		counted := map[Item]bool{}
		for _, item := range list {
			if counted[item] {
				continue
			}
			counted[item] = true
			witnesses[item]++
			if witnesses[item] == min(Witnesses, len(lists)) {
				agreed = append(agreed, item)
			}
		}
	}
	return agreed
}

// read fills in a finding if the volume can be checked, and says whether its agent was silent.
func (s Surveyor) read(ctx context.Context, agent string, f *Finding) (silent bool) {
	look, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	v := f.Where.ID
	state, err := api.LookVolume.Call(look, s.Agents, agent, message.VolumeRef{Volume: v})
	if err != nil || !state.Mounted {
		return err != nil && fleet.ReasonOf(err) == ""
	}
	ctx, cancel = context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var record *fleet.RecordCopy
	if state.Opened != 0 {
		if record, err = api.ReadRecordCopy.Call(ctx, s.Agents, agent, v); err != nil {
			return false
		}
	}
	t, err := api.Survey(ctx, s.Agents, agent, message.VolumeRef{UID: state.Identity.UID, Volume: v})
	if err == nil && (t.Fault == nil || t.Fault.Reason != fleet.Unchecked) {
		f.Testimony, f.Copy, f.Mirrors, f.Aside = &t, record, state.Mirrors, state.Aside
	}
	return false
}

// Fetch attaches the named clusters' unread volumes to live machines, so that the next survey can
// read them. It takes a volume only from a machine that the scheduler has given up on.
func (s Surveyor) Fetch(ctx context.Context, survey Survey, clusters []fleet.ClusterName) error {
	var moves errgroup.Group
	moves.SetLimit(movesAtOnce)
	for _, name := range clusters {
		for v, to := range survey.moves(name) {
			moves.Go(func() error {
				_, err := orchestrator.Move(ctx, s.Scheduler, v, to)
				return err
			})
		}
	}
	return moves.Wait()
}

// moves picks a machine for each of a cluster's stranded volumes.
func (s Survey) moves(name fleet.ClusterName) map[scheduling.Volume]fleet.MachineID {
	moves, siblings := map[scheduling.Volume]fleet.MachineID{}, []fleet.MachineID(nil)
	for _, f := range s.Clusters[name].Volumes {
		siblings = append(siblings, f.Where.Machine)
	}
	for _, f := range s.Clusters[name].Volumes {
		v := f.Where
		live := slices.ContainsFunc(s.machines, func(m scheduling.Machine) bool { return m.ID == v.Machine && m.Ready })
		if f.Testimony != nil || live || v.Status != scheduling.Available {
			continue
		}
		var machines []plan.Machine
		for _, m := range s.machines {
			machines = append(machines, plan.Machine{Machine: m, Volumes: s.attached[m.ID]})
		}
		if hosts := plan.Hosts(v, siblings, machines); len(hosts) > 0 {
			moves[v], siblings = hosts[0].ID, append(siblings, hosts[0].ID)
			s.attached[hosts[0].ID]++
		}
	}
	return moves
}
