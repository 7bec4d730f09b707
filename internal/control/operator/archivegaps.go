package operator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// A leader archives only its own log. Where that begins too late, any other copy that has the entries fills the gap.

const (
	mendsAtOnce = 16
	// mostFailedMends bounds how long a copy that can't be read keeps itself and the others from being destroyed.
	mostFailedMends = 100
	// mendAgainAfter spaces the tries that fail. gapsListedFor spaces the listings for a gap that stays open.
	mendAgainAfter, gapsListedFor = 3 * time.Second, time.Minute
)

// mending is the work on one cluster's archive.
type mending struct {
	// unlisted is set from a report of a gap until the store has been listed.
	unlisted bool
	listed   time.Time
	// since tells one report's gap from the next.
	since api.Stamp
	// gaps are those that are left, and answered are the copies that have given all that they had of them.
	gaps     []fleet.ArchiveGap
	answered []fleet.Copy
	failures int
	// tried is when each copy in reach had first been asked.
	tried time.Time

	running bool
	next    time.Time
}

// mendings has one for each owned cluster whose archive has a gap, or holds a spare copy back.
type mendings struct {
	mu  sync.Mutex
	all map[fleet.ClusterUID]mending

	tails tails
}

func (m *mendings) of(uid fleet.ClusterUID) mending {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.all[uid]
}

func (m *mendings) set(uid fleet.ClusterUID, to mending) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.all == nil {
		m.all = map[fleet.ClusterUID]mending{}
	}
	m.all[uid] = to
}

func (m *mendings) keepOnly(wanted map[fleet.ClusterUID]bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.all, func(uid fleet.ClusterUID, _ mending) bool { return !wanted[uid] })
}

// mendArchives fills the gaps in the owned clusters' archives, and brings each up to where its spare copies may go.
func (o *Operator) mendArchives(ctx context.Context) {
	turns := make(chan struct{}, mendsAtOnce)
	every(ctx, backupCheckEvery, func() {
		wanted := map[fleet.ClusterUID]bool{}
		for r := range o.store.Each {
			if o.Backups.URL == "" || r.Deleting || o.peers.owner(r.Spec.Name) != o.id {
				continue
			}
			c, work, s := r.Cluster, o.mendings.of(r.UID), o.hints.archiveSurvey(&r.Cluster)
			work.hear(s)
			due := work.unlisted || hasSpares(c) && c.Settled() && o.archiving(&c).Lags(&c) || len(o.unasked(&c, work)) > 0
			mayReturn := len(work.gaps) > 0 && (!c.Settled() || hasSpares(c)) // a copy that is away may have the rest
			wanted[c.UID] = work.running || due || s.ArchiveGap || mayReturn
			if work.running || !wanted[c.UID] {
				continue
			}
			work.running = due && c.Phase == fleet.Open && time.Now().After(work.next)
			o.mendings.set(c.UID, work)
			if work.running {
				go func() {
					turns <- struct{}{}
					defer func() { <-turns }()
					o.mend(ctx, c, &work)
					work.running, work.next = false, time.Now().Add(mendAgainAfter)
					o.mendings.set(c.UID, work)
				}()
			}
		}
		o.mendings.keepOnly(wanted)
		o.archiveTails(ctx, turns)
	})
}

// hear takes in what the leader reports.
func (m *mending) hear(s detect.Survey) {
	if s.ArchiveGap && m.since != s.ArchivedAt {
		m.since, m.listed, m.tried = s.ArchivedAt, time.Time{}, time.Time{}
	}
	m.unlisted = m.unlisted || s.ArchiveGap && time.Since(m.listed) > gapsListedFor
}

func hasSpares(c fleet.Cluster) bool {
	return slices.ContainsFunc(c.Copies(), func(held fleet.Copy) bool { return held.Use == fleet.Spare })
}

// unasked returns the copies in reach that may have entries of the gaps that are left.
func (o *Operator) unasked(c *fleet.Cluster, work mending) (copies []fleet.Copy) {
	if len(work.gaps) == 0 {
		return nil
	}
	for _, held := range c.Copies() {
		at := fleet.Copy{Volume: held.Volume, Mirror: held.Mirror, Machine: held.Machine}
		if at.Mirror == "" {
			at.Machine = o.inventory.volume(at.Volume).Machine
		}
		if on := o.hints.machine(at.Machine); on.Agent != "" && !on.Silent && !slices.Contains(work.answered, at) {
			copies = append(copies, at)
		}
	}
	return copies
}

func (o *Operator) mend(ctx context.Context, c fleet.Cluster, work *mending) {
	if work.unlisted {
		gaps, err := o.backups.Gaps(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
		if err != nil {
			slog.Warn("the archive's gaps could not be listed", "cluster", c.Spec.Name, "error", err)
			return
		}
		work.unlisted, work.listed, work.gaps, work.answered = false, time.Now(), gaps, nil
	}
	for _, from := range o.unasked(&c, *work) {
		var err error
		if work.gaps, err = o.fillFrom(ctx, c.UID, from, work.gaps); err != nil && work.failures < mostFailedMends {
			work.failures++
			slog.Warn("a copy could not give what the archive lacks", "copy", from.String(), "error", err)
		} else {
			work.answered = append(slices.Clip(work.answered), from)
		}
	}
	o.flushArchive(ctx, c) // the leader then looks again whether there is a gap
	if work.tried.IsZero() && !work.listed.IsZero() {
		work.tried = time.Now()
		began, _ := c.LastOverride()
		for _, gap := range work.gaps {
			if gap.Last == (fleet.Position{Term: began.Generation.FirstTerm(), Index: gap.After.Index + 1}) {
				continue // an override's leap, which no entry makes
			}
			slog.Warn("the archive has a gap that no copy in reach can fill", "cluster", c.Spec.Name, "from", gap.After, "to", gap.Last)
		}
	}
}

// fillFrom returns what is left of the gaps, even with an error.
func (o *Operator) fillFrom(ctx context.Context, uid fleet.ClusterUID, from fleet.Copy, gaps []fleet.ArchiveGap) (left []fleet.ArchiveGap, _ error) {
	ctx, stop := o.untilSilent(ctx, from.Machine)
	defer stop()
	for i, gap := range gaps {
		var err error
		request := api.FillArchiveRequest{UID: uid, Volume: from.Volume, Mirror: from.Mirror, Gap: gap}
		if gap.Last, err = ask(ctx, longTimeout, api.FillArchive, o.Agents, o.hints.machine(from.Machine).Agent, request); err != nil {
			return append(left, gaps[i:]...), err
		} else if gap.Last != gap.After {
			left = append(left, gap)
		}
	}
	return left, nil
}
