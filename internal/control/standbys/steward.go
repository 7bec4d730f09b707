// Package standbys is the part of an operator that keeps standby clusters, which follow clusters of another fleet (rule 26).
// It makes the calls that package standby decides on. follower.go is the standby's side, and source.go the source's.
//
// A will's standbys are mirrors, and have nothing to do with these.
package standbys

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"requorum/internal/control/adopter"
	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/standby"
	"requorum/internal/node/backup"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	reviewEvery = 500 * time.Millisecond
	// callTimeout bounds a call that carries no data.
	callTimeout = 3 * time.Second
	// seedsAtOnce bounds the databases that one operator has on its disk.
	seedsAtOnce = 2
)

// Steward takes up its operator's share of the standbys, and of their sources.
type Steward struct {
	*adopter.Adopter
	scratch string
	started time.Time
	seeding chan struct{}

	// refreshing keeps an older reading of the records from replacing a newer.
	refreshing sync.Mutex

	mu      sync.Mutex
	records map[fleet.ClusterName]standby.Record
	// readAt is what the ledger's cache had seen when they were read.
	readAt    reading
	followers map[fleet.StandbyID]*follower
	// progress is this operator's own for its share, and the others' last word for the rest.
	progress map[fleet.StandbyID]progress
	foreign  map[string]*backup.Store
}

type reading struct {
	loads int64
	last  ledger.Version
}

// progress has the time behind a lag, which so goes on growing while nobody reports.
type progress struct {
	api.StandbyProgress
	level time.Time
}

// New returns a steward that keeps databases on their way in scratch.
func New(a *adopter.Adopter, scratch string) *Steward {
	return &Steward{
		Adopter: a, scratch: scratch, started: time.Now(), seeding: make(chan struct{}, seedsAtOnce),
		followers: map[fleet.StandbyID]*follower{}, progress: map[fleet.StandbyID]progress{}, foreign: map[string]*backup.Store{},
	}
}

// Run works until ctx ends.
func (s *Steward) Run(ctx context.Context) {
	_ = os.RemoveAll(s.scratch) // what can't be removed takes only room
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { s.readNotes(ctx) })
	work.Go(func() { s.keepSources(ctx) })
	work.Go(func() { s.gatherProgress(ctx) })
	for pace.Sleep(ctx, reviewEvery) {
		if s.Store.FleetVersion() < fleet.Version02 || s.outdated() && s.refresh(ctx) != nil {
			continue
		}
		for _, f := range s.review(ctx) {
			work.Go(f.run)
		}
	}
}

func (s *Steward) outdated() bool {
	now := reading{s.Store.Loads(), s.Store.LastStandby()}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.readAt != now
}

func (s *Steward) refresh(ctx context.Context) error {
	s.refreshing.Lock()
	defer s.refreshing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	at := reading{s.Store.Loads(), s.Store.LastStandby()}
	all, err := s.Store.Standbys(ctx)
	if err != nil {
		return err
	}
	records := map[fleet.ClusterName]standby.Record{}
	for _, r := range all {
		records[r.Spec.Name] = r
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records, s.readAt = records, at
	return nil
}

// review returns a follower for each standby of this operator's that has none. One lasts for a stage, so that a
// promotion ends any call that hangs on the lost region.
func (s *Steward) review(ctx context.Context) (begun []*follower) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, f := range s.followers {
		if r := s.records[f.r.Spec.Name]; r.ID != id || r.Stage != f.r.Stage || f.loads != s.readAt.loads || s.Owner(r.Spec.Name) != s.Self {
			f.stop()
			delete(s.followers, id)
		}
	}
	for name, r := range s.records {
		if s.followers[r.ID] == nil && s.Owner(name) == s.Self {
			s.followers[r.ID] = s.newFollower(ctx, r)
			begun = append(begun, s.followers[r.ID])
		}
	}
	return begun
}

func (s *Steward) record(name fleet.ClusterName) standby.Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.records[name]
}

// storeAt opens each foreign store once.
func (s *Steward) storeAt(ctx context.Context, url string) (*backup.Store, error) {
	s.mu.Lock()
	store := s.foreign[url]
	s.mu.Unlock()
	if store != nil {
		return store, nil
	}
	store, err := backup.OpenForeign(context.WithoutCancel(ctx), url)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.foreign[url] = store
	}
	return store, err
}

func (s *Steward) report(id fleet.StandbyID, change func(*progress)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.progress[id]
	change(&p)
	s.progress[id] = p
}

func (s *Steward) progressOf(id fleet.StandbyID) api.StandbyProgress {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.progress[id]
	if p.Lag, p.CaughtUp = time.Since(p.level), !p.level.IsZero(); !p.CaughtUp {
		p.Lag = time.Since(s.started)
	}
	return p.StandbyProgress
}

// list has both sides, in the order of their names.
func (s *Steward) list() []api.Standby {
	all := []api.Standby{}
	s.mu.Lock()
	records := s.records
	s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(records)) {
		r := records[name]
		row := api.Standby{Name: name, ID: r.ID, Store: r.From, Stage: r.Stage, Labels: r.Spec.Labels, Guaranteed: r.Promotion.Guaranteed, StandbyProgress: s.progressOf(r.ID)}
		if c, _ := s.Store.Peek(name); c.UID == r.Copy && r.Copy != "" {
			row.Labels = c.Spec.Labels
		}
		if bound, _ := r.LeaseBound.Awaited(r.Promotion.RevokeLeases); r.Promotion.Above != 0 {
			row.LeaseWait = fleet.LeaseWait(bound)
		}
		all = append(all, row)
	}
	stages := map[fleet.StandbyFate]standby.Stage{fleet.StandbyFollows: standby.Following, fleet.StandbyPromoted: standby.Promoted}
	for r := range s.Store.Each {
		if of := r.StandbyCluster; of.Fate.Binds() {
			all = append(all, api.Standby{Name: r.Spec.Name, ID: of.ID, IsSource: true, Store: of.Store, Stage: stages[of.Fate], Labels: r.Spec.Labels, StandbyProgress: s.progressOf(of.ID)})
		}
	}
	return all
}

func (s *Steward) ownProgress(context.Context, rpc.None) (map[fleet.StandbyID]api.StandbyProgress, error) {
	own := map[fleet.StandbyID]api.StandbyProgress{}
	for _, row := range s.list() {
		if s.Owner(row.Name) == s.Self {
			own[row.ID] = row.StandbyProgress
		}
	}
	return own, nil
}

// gatherProgress lets any operator answer for every standby from memory.
func (s *Steward) gatherProgress(ctx context.Context) {
	for pace.Sleep(ctx, time.Second) {
		if !slices.ContainsFunc(s.list(), func(row api.Standby) bool {
			return row.IsSource || row.Stage == standby.Following || row.Stage == standby.Promoting
		}) {
			continue
		}
		var asking sync.WaitGroup
		for _, peer := range s.Living() {
			if peer != s.Self {
				asking.Go(func() { s.askPeer(ctx, peer) })
			}
		}
		asking.Wait()
	}
}

func (s *Steward) askPeer(ctx context.Context, peer fleet.OperatorID) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	asked := time.Now()
	told, _ := api.AskStandbys.Call(ctx, s.Operators, s.Peers[peer], rpc.None{}) // or its last word stands
	for id, said := range told {
		s.report(id, func(p *progress) {
			if p.StandbyProgress = said; said.CaughtUp {
				p.level = asked.Add(-said.Lag)
			}
		})
	}
}

// Describe returns nil unless a cluster is a standby's copy. A nil steward knows of none.
func (s *Steward) Describe(c fleet.Cluster) *message.StandbyRow {
	if s == nil || c.Spec.Seed == nil {
		return nil
	}
	r := s.record(c.Spec.Name)
	if r.Copy != c.UID && r.Stale != c.UID || r.Stage != standby.Following && r.Stage != standby.Promoting {
		return nil
	}
	return &message.StandbyRow{Lag: s.progressOf(r.ID).Lag}
}

// WhyShut says why a source serves no client, or is empty.
func (s *Steward) WhyShut(c fleet.Cluster) string {
	switch of := c.StandbyCluster; {
	case of.Fate == fleet.StandbyPromoted:
		return fmt.Sprintf("Its standby was promoted, so it stays shut for good. `requorum restore %s --latest --as NEW` gives its last writes.", c.Spec.Name)
	case of.Fate == fleet.StandbyFollows && s != nil && s.progressOf(of.ID).Shut:
		return fmt.Sprintf("It has been down, and serves again once %s shows that its standby was not promoted. If that fleet is gone, run `requorum standby forget %s --confirm-stopped`.", of.Store, c.Spec.Name)
	}
	return ""
}

// RefuseRestore fails for a cluster that would serve no client after a restore in place.
func (s *Steward) RefuseRestore(c fleet.Cluster) error {
	if s.Describe(c) != nil {
		return fleet.Refuse(fleet.Mismatch, "%s is a standby: promote it first, or restore with --as", c.Spec.Name)
	} else if c.StandbyCluster.Fate == fleet.StandbyPromoted {
		return fleet.Refuse(fleet.Mismatch, "%s has been replaced by its standby: restore it with --as", c.Spec.Name)
	}
	return nil
}
