package meter

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/client"
	"requorum/internal/control/ledger"
	"requorum/internal/control/review"
	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/usage"
	"requorum/internal/wire/api"
)

const (
	// bookTimeout bounds the writing of one page, and settleTimeout the time that a deletion waits for that.
	bookTimeout, settleTimeout = 20 * time.Second, 2 * time.Second
	historiesAtOnce            = 8
)

// keepAccounts need not wait for its turn the first time, so that a new fleet's accounts begin before the operators have met.
func (m *Meter) keepAccounts(ctx context.Context, first bool) {
	for page := range ledger.UsagePages {
		if !first && !m.World.KeepsAccounts() {
			return
		}
		if m.World.Hurries() {
			m.World.AwaitCalm(ctx)
		}
		if err := m.book(ctx, page, usage.BookEvery-gatherEvery/2, bookTimeout); err != nil && fleet.ReasonOf(err) != fleet.Mismatch && ctx.Err() == nil {
			slog.Info("the accounts of usage wait for the next try", "error", err)
			return
		}
	}
}

// Settle brings a cluster's account up to date before it is deleted, since its outages go with its record.
// If that fails, the account lacks at most the last minute's size and outages.
func (m *Meter) Settle(ctx context.Context, uid fleet.ClusterUID) {
	if m.counts() != nil {
		return
	}
	if err := m.book(ctx, ledger.UsagePageOf(uid), fresh, settleTimeout); err != nil {
		slog.Info("a cluster's account was not settled before its deletion", "uid", uid, "error", err)
	}
}

// book brings a page up to date, unless it is younger than some age.
func (m *Meter) book(ctx context.Context, page ledger.UsagePage, age, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	m.booking[page].Lock()
	defer m.booking[page].Unlock()
	if time.Since(m.booked[page]) < age {
		return nil
	}
	return m.Store.UpdateUsage(ctx, page, func(b *usage.Book) (*usage.Period, bool, error) {
		if m.booked[page] = b.Through; time.Since(b.Through) < age {
			return nil, false, nil
		}
		closed, err := m.enter(ctx, page, b, time.Now())
		return closed, true, err
	})
}

// enter gives a book all that this operator knows of its page.
func (m *Meter) enter(ctx context.Context, page ledger.UsagePage, b *usage.Book, now time.Time) (closed *usage.Period, _ error) {
	if err := m.Store.Sync(ctx); err != nil { // or a cluster that the book has would pass for deleted
		return nil, err
	}
	machines := m.World.Machines()
	readings, cutShort := m.readingsOf(page, machines)
	sights := map[fleet.ClusterUID]usage.Sight{}
	var mu sync.Mutex
	histories, ctx := errgroup.WithContext(ctx)
	histories.SetLimit(historiesAtOnce)
	for _, r := range slices.Collect(m.Store.Each) {
		if r.Opened == 0 || r.Deleting || ledger.UsagePageOf(r.UID) != page {
			continue
		}
		s := usage.Sight{Name: r.Spec.Name, Bytes: m.World.DatabaseBytes(&r.Cluster), Mark: usage.MarkOf(&r.Cluster)}
		s.Unheard = cutShort[r.UID] || slices.ContainsFunc(r.Members, func(member fleet.Member) bool {
			return member.Role == fleet.Voter && machines[member.Machine].Silent
		})
		if len(r.Openings) > 0 && r.Openings[0].Generation == 1 {
			s.Opened = r.Openings[0].At
		}
		note := func() error {
			mu.Lock()
			defer mu.Unlock()
			sights[r.UID] = s
			return nil
		}
		if s.Mark == b.Tenants[r.UID].Mark {
			_ = note() // it can't fail
			continue
		}
		histories.Go(func() (err error) {
			s.Outages, err = m.outagesOf(ctx, r.Cluster)
			return cmp.Or(err, note())
		})
	}
	if err := histories.Wait(); err != nil {
		return nil, err
	}
	return b.Enter(now, sights, readings), nil
}

// lastBusy is how lately a run must have grown for its sudden end to have lost any calls. It is less than an agent keeps one that has ended.
const lastBusy = 10 * time.Minute

// readingsOf has the last readings of a machine that has died too, since the book may be older than those.
// It names the clusters that may have had more calls in such runs. A machine that only answers late loses none.
func (m *Meter) readingsOf(page ledger.UsagePage, machines map[fleet.MachineID]plan.Machine) (readings []*activity.Reading, cutShort map[fleet.ClusterUID]bool) {
	c, cutShort := &m.calls, map[fleet.ClusterUID]bool{}
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, machine := range c.machines {
		for _, r := range machine.runs {
			if ledger.UsagePageOf(r.UID) != page || r.UID == "" || api.CheckName(r.Cluster) != nil {
				continue
			}
			readings = append(readings, r.Reading)
			if gone := machines[id].Silent || machine.heard.After(r.seen); gone && c.at.Sub(r.seen) < keepGone && r.seen.Sub(r.grew) < lastBusy {
				cutShort[r.UID] = true
			}
		}
	}
	return readings, cutShort
}

// outagesOf returns those that `requorum report` lists.
func (m *Meter) outagesOf(ctx context.Context, c fleet.Cluster) (spans []fleet.Span, _ error) {
	certificates, err := m.Store.Certificates(ctx, c.Spec.Name)
	certificates = slices.DeleteFunc(certificates, func(later fleet.Certificate) bool { return later.Generation > c.Generation })
	for _, o := range review.Outages(api.History{Record: c, Certificates: certificates}) {
		span := fleet.Span{From: o.DownAt, To: o.UpAt, StartUnknown: o.StartUnknown}
		if !o.Ongoing && o.UpAt.IsZero() { // its end is no longer on record
			if o.DownAt.IsZero() {
				continue
			}
			span.To, span.StartUnknown = o.DownAt, true
		}
		spans = append(spans, span)
	}
	return spans, err
}

// Usage returns the accounts of a period. It adds what has happened since they were written, and writes nothing.
func (m *Meter) Usage(ctx context.Context, req api.UsageRequest) (client.Usage, error) {
	now := time.Now().UTC().Truncate(time.Second)
	unit := usage.Unit(req.Since, now)
	period := usage.Span{From: req.Since.UTC().Truncate(unit), To: now}
	if !req.Until.IsZero() && req.Until.Before(now) {
		period.To = req.Until.UTC().Truncate(unit)
	}
	switch {
	case req.Since.After(now.Add(time.Second)):
		return client.Usage{}, fleet.Refuse(fleet.Invalid, "the period begins at %s, which is in the future", req.Since.Format(time.RFC3339))
	case !period.To.Equal(now) && period.Length() == 0:
		return client.Usage{}, fleet.Refuse(fleet.Invalid, "the period is empty, since its ends are rounded down to %s and %s", period.From.Format(time.RFC3339), period.To.Format(time.RFC3339))
	}
	if err := m.counts(); err != nil {
		return client.Usage{}, err
	}
	m.World.AwaitCalm(ctx)
	m.gather(ctx)
	sums := make([]usage.Period, ledger.UsagePages)
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(pagesAtOnce)
	for page := range ledger.UsagePages {
		pages.Go(func() (err error) {
			sums[page], err = m.sum(ctx, page, unit, period, now)
			return err
		})
	}
	if err := pages.Wait(); err != nil {
		return client.Usage{}, err
	}
	return present(period, sums, m.names()), nil
}

// pagesAtOnce leaves most of an operator's cores and memory to its other work.
const pagesAtOnce = 2

func (m *Meter) sum(ctx context.Context, page ledger.UsagePage, unit time.Duration, period usage.Span, now time.Time) (usage.Period, error) {
	kept, err := m.Store.Usage(ctx, page, unit, period.From)
	if err != nil {
		return usage.Period{}, err
	}
	closed, err := m.enter(ctx, page, &kept.Book, now)
	if err != nil {
		return usage.Period{}, err
	}
	if closed != nil && !closed.From.Before(period.From) {
		kept.Periods = append(kept.Periods, *closed)
	}
	before := usage.Period{From: period.From, Gaps: []usage.Span{{From: period.From, To: kept.Book.Began}, {From: period.From, To: kept.Oldest}}}
	return usage.Sum(append(kept.Periods, before, kept.Book.Hour), period), nil
}

func present(period usage.Span, sums []usage.Period, names map[fleet.ClusterUID]fleet.ClusterName) client.Usage {
	u := client.Usage{Since: period.From, Until: period.To, Clusters: []client.ClusterUsage{}, Unknown: []client.Span{}}
	var gaps []usage.Span
	for _, sum := range sums {
		gaps = usage.Union(gaps, sum.Gaps)
		for uid, r := range sum.Rows {
			row := client.ClusterUsage{
				Name: string(r.Name), UID: string(uid), Deleted: names[uid] == "", Seconds: r.Existed.Length().Seconds(), ByteHours: float64(r.ByteSeconds) / time.Hour.Seconds(),
				Reads: r.Reads, Writes: r.Writes, Failed: r.Failed, BackupBytes: r.BackupBytes, SomeUncounted: r.SomeUncounted,
				DownSeconds: r.Downtime().Seconds(), Availability: 1, DownUnsure: r.DownUnsure,
			}
			if row.Seconds > 0 {
				row.Availability -= row.DownSeconds / row.Seconds
			}
			u.Clusters = append(u.Clusters, row)
		}
	}
	for _, gap := range gaps {
		u.Unknown = append(u.Unknown, client.Span(gap))
	}
	slices.SortFunc(u.Clusters, func(a, b client.ClusterUsage) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.UID, b.UID))
	})
	return u
}
