package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"requorum/client"
	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func (s *Server) mountMeter(mux *http.ServeMux) {
	api.ListCopies.Handle(mux, func(ctx context.Context, name fleet.ClusterName) ([]client.Copy, error) {
		return slices.DeleteFunc(slices.Clone(s.Meter.Copies(ctx)), func(c client.Copy) bool { return c.Cluster != string(name) }), nil
	})
	api.GetTop.Handle(mux, func(ctx context.Context, _ rpc.None) (client.Top, error) { return s.top(ctx) })
	api.GetUsage.Handle(mux, s.usage)
	api.TellTraffic.Handle(mux, s.Meter.TakeTraffic)
}

func (s *Server) top(ctx context.Context) (client.Top, error) {
	if err := s.hasRead(); err != nil {
		return client.Top{}, err
	}
	return s.Meter.Top(ctx)
}

func (s *Server) usage(ctx context.Context, req api.UsageRequest) (client.Usage, error) {
	if err := s.hasRead(); err != nil {
		return client.Usage{}, err
	}
	return s.Meter.Usage(ctx, req)
}

func (s *Server) getCopies(ctx context.Context, r *http.Request) (any, error) {
	if err := cmp.Or(onlyParameters(r), s.hasRead()); err != nil {
		return nil, err
	}
	return client.CopyList{Copies: s.Meter.Copies(ctx)}, nil
}

func (s *Server) getTop(ctx context.Context, r *http.Request) (any, error) {
	if err := onlyParameters(r); err != nil {
		return nil, err
	}
	return s.top(ctx)
}

func (s *Server) getUsage(ctx context.Context, r *http.Request) (any, error) {
	since, badSince := timeIn(r, "since")
	until, badUntil := timeIn(r, "until")
	if err := cmp.Or(onlyParameters(r, "since", "until"), badSince, badUntil); err != nil {
		return nil, err
	} else if !r.URL.Query().Has("since") {
		return nil, fleet.Refuse(fleet.Invalid, "add ?since= and the time at which the period begins, such as 2027-01-01T00:00:00Z")
	}
	return s.usage(ctx, api.UsageRequest{Since: since, Until: until})
}

// timeIn returns zero for a parameter that is absent.
func timeIn(r *http.Request, name string) (t time.Time, err error) {
	if query := r.URL.Query(); query.Has(name) {
		if t, err = time.Parse(time.RFC3339, query.Get(name)); err != nil {
			return t, fleet.Refuse(fleet.Invalid, "%s takes a time such as 2027-01-01T00:00:00Z, not %.80q", name, query.Get(name))
		}
	}
	return t, nil
}

// trifle is as much as is copied in a moment. The time for that is all in the steps around it, which counting clusters shows.
const trifle = 16 << 20

// copyingLeft is the work of getting the short clusters back to full size, in bytes.
type copyingLeft struct {
	bytes, rate int64
	// longest is the most that any one cluster needs, at the rate of its own copies.
	longest time.Duration
}

func (d Deps) copyingLeft(status api.Status, rows []message.Summary, records []fleet.Cluster) (left copyingLeft) {
	short, underWay, sight := map[fleet.ClusterName]bool{}, map[string][]client.Copy{}, d.Meter.World.Sight(status.At)
	for _, row := range rows {
		_, paused := status.Paused[row.Name]
		short[row.Name] = !paused && !row.Maintained && (row.State == message.Degraded || row.State == message.Recovering)
	}
	for _, c := range status.Copies {
		underWay[c.Cluster] = append(underWay[c.Cluster], c)
	}
	for i := range records {
		if name := records[i].Spec.Name; short[name] {
			left.add(d.Meter.Lacks(&records[i], underWay[string(name)], sight), underWay[string(name)])
		}
	}
	return left
}

// add adds what a cluster lacks.
func (l *copyingLeft) add(lacks int64, underWay []client.Copy) {
	var rate int64
	for _, c := range underWay {
		rate, l.longest = rate+c.BytesPerSecond, max(l.longest, time.Duration(c.SecondsLeft)*time.Second)
	}
	l.bytes, l.rate, l.longest = l.bytes+lacks, l.rate+rate, max(l.longest, activity.TimeFor(lacks, rate))
}

// correct makes an estimate that counted only clusters count bytes too. Small clusters finish first, so theirs
// is no pace for the rest. With much to copy and no rate to go by, it is better to give no estimate.
func (l copyingLeft) correct(i *api.Incident, n api.Counts) {
	i.BytesLeft, i.BytesPerSecond = l.bytes, l.rate
	switch {
	case l.rate > 0 && (l.bytes > trifle || i.FullSizeIn > 0):
		i.FullSizeIn = max(i.FullSizeIn, l.longest, activity.TimeFor(l.bytes, l.rate))
	case l.bytes > trifle*int64(n.Degraded+n.Recovering):
		i.FullSizeIn = 0
	}
}

// limitWithNoQueue tells copying, and the wait before a silent machine's members are replaced, from other steps.
func limitWithNoQueue(s api.Status, view api.Overview, records []fleet.Cluster) string {
	if len(s.Copies) > 0 {
		return "the copying of databases"
	}
	silent, short := map[fleet.MachineID]bool{}, map[fleet.ClusterName]bool{}
	for _, m := range view.Machines {
		silent[m.ID] = m.Silent
	}
	for _, row := range view.Clusters {
		short[row.Name] = row.State == message.Degraded
	}
	begun := func(c fleet.Cluster) bool {
		return short[c.Spec.Name] && (len(c.Members) != c.Spec.Members ||
			slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Role != fleet.Voter }) ||
			!slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return silent[m.Machine] }))
	}
	if s.Counts.Recovering > 0 || slices.ContainsFunc(records, begun) {
		return nothingQueued
	}
	return "the wait for silent machines or their volumes, which need no copy if they return"
}
