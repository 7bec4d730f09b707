package admin

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/maintenance"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// maxMaintenance keeps a forgotten one from leaving clusters with no voter to spare.
const maxMaintenance = 24 * time.Hour

// clearWait is twice what a member takes to send its clients away.
const clearWait = 4 * time.Second

const aboutMaintenance fleet.Subject = "maintenance"

func (s *Server) mountMaintenance(mux *http.ServeMux) {
	api.Maintain.Handle(mux, s.maintain)
	api.ClearPlace.Handle(mux, s.clearPlace)
	api.SurveyPlace.Handle(mux, func(ctx context.Context, place string) (none maintenance.Standing, _ error) {
		m, err := s.placeNamed(ctx, place)
		if err != nil {
			return none, err
		}
		return maintenance.Survey(m, s.records(), s.Sight(time.Now())), nil
	})
}

// placeNamed also brings the records up to date.
func (s *Server) placeNamed(ctx context.Context, place string) (*fleet.Maintenance, error) {
	view, err := s.overview()
	if err != nil {
		return nil, err
	}
	m := &fleet.Maintenance{Place: place, By: rpc.Caller(ctx).Name}
	for _, machine := range view.Machines {
		if place != "" && machine.Site().In(place) {
			m.Machines = append(m.Machines, machine.ID)
		}
	}
	if len(m.Machines) == 0 {
		return nil, fleet.Refuse(fleet.NotFound, "this fleet has no zone, rack or machine named %.80q", place)
	}
	return m, s.Store.Sync(ctx)
}

func (s *Server) maintain(ctx context.Context, req api.MaintainRequest) (*fleet.Maintenance, error) {
	if !req.End && (req.For <= 0 || req.For > maxMaintenance) {
		return nil, fleet.Refuse(fleet.Invalid, "maintenance lasts more than 0s and at most %s, not %s", maxMaintenance, req.For)
	}
	m, err := s.placeNamed(ctx, req.Place)
	if current := s.Store.CachedSettings().Maintenance; req.End && current != nil && current.Place == req.Place {
		err = nil // its machines may have been removed
	} else if err == nil && req.End && current.Active(time.Now()) && slices.ContainsFunc(m.Machines, current.Has) {
		err = fleet.Refuse(fleet.Mismatch, "it is %s that is in maintenance, and not %s by itself: run `requorum maintenance end %[1]s`", current.Place, req.Place)
	} else if err == nil && !req.End {
		m.Until, err = time.Now().Add(req.For).UTC(), s.checkMaintenance(ctx, m)
	}
	if err != nil {
		return nil, err
	}
	slog.Info("asked to begin or end maintenance", "by", rpc.Caller(ctx), "place", req.Place, "for", req.For, "end", req.End)
	ctx = doing(ctx, "began the maintenance of %s, for %s", req.Place, req.For)
	if req.End {
		ctx = doing(ctx, "ended the maintenance of %s", req.Place)
	}
	settings, err := s.updateSettings(ctx, func(settings *fleet.Settings) (bool, error) {
		was := settings.Maintenance
		if !req.End {
			if refusal := maintenance.MayFollow(time.Now(), was, req.Place); refusal != nil {
				return false, refusal
			}
			settings.Maintenance = m
		} else if was != nil && was.Place == req.Place {
			settings.Maintenance = nil
		}
		return settings.Maintenance != was, nil
	}, aboutMaintenance)
	return settings.Maintenance, err
}

func (s *Server) checkMaintenance(ctx context.Context, m *fleet.Maintenance) error {
	if refusal := maintenance.MayFollow(time.Now(), s.Store.CachedSettings().Maintenance, m.Place); refusal != nil {
		return refusal
	}
	if refusal := maintenance.Survey(m, s.records(), s.Sight(time.Now())).Unsafe; refusal != nil {
		return refusal
	}
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return err
	}
	off := append([]string{m.Place}, operatorsBeside(m, machines, s.OperatorAddresses)...)
	forecast, err := s.whatIf(ctx, api.WhatIfRequest{Lose: off})
	if err == nil && (forecast.LedgerLost || forecast.LedgerTakenOver || len(forecast.LedgerLacks) > 0) {
		return fleet.Refuse(fleet.Busy, "the ledger can't do without %s now: `requorum whatif --lose %s` says why", strings.Join(off, " and "), strings.Join(off, ","))
	}
	return err
}

// operatorsBeside returns those that go off with a place, since they share a host with it. A host that also has other machines stays on.
func operatorsBeside(m *fleet.Maintenance, machines []scheduling.Machine, operators map[fleet.OperatorID]string) (beside []string) {
	inside, outside := map[string]bool{}, map[string]bool{}
	for _, machine := range machines {
		host, _, _ := net.SplitHostPort(machine.Agent) // one with no address matches no operator
		inside[host], outside[host] = inside[host] || m.Has(machine.ID), outside[host] || !m.Has(machine.ID)
	}
	for id, address := range operators {
		if host, _, _ := net.SplitHostPort(address); inside[host] && !outside[host] {
			beside = append(beside, string(id))
		}
	}
	slices.Sort(beside)
	return beside
}

func (s *Server) clearPlace(ctx context.Context, place string) (none rpc.None, _ error) {
	m, err := s.placeNamed(ctx, place)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, clearWait)
	defer cancel()
	var members sync.WaitGroup
	for _, c := range s.records() {
		for _, member := range c.Members {
			if m.Has(member.Machine) {
				members.Go(func() {
					_, _ = api.SendClientsAway.Call(ctx, s.Members, member.Address.Control, c.Identity(member)) // the gateways leave one that does not answer
				})
			}
		}
	}
	members.Wait()
	return none, nil
}

// withMaintenance marks what a place in maintenance accounts for, which is no incident and raises no alert.
func (d Deps) withMaintenance(view api.Overview) api.Overview {
	m, now := d.Store.CachedSettings().Maintenance, time.Now()
	if !m.Active(now) {
		return view
	}
	sight := d.Sight(now)
	for i, row := range view.Clusters {
		if row.State == message.Degraded {
			r, _ := d.Store.Peek(row.Name)
			view.Clusters[i].Maintained = maintenance.Explains(m, r.Cluster, sight)
		}
	}
	return view
}

// maintainedOperators counts those that are off with their zone.
func (d Deps) maintainedOperators(view api.Overview) (n int) {
	m := d.Store.CachedSettings().Maintenance
	for id, zone := range d.setup().Operators {
		n += oneIf(m.Active(time.Now()) && zone == m.Place && !slices.Contains(view.Operators, id))
	}
	return n
}

func countMaintained(rows []message.Summary) (n int) {
	for i := range rows {
		n += oneIf(rows[i].Maintained)
	}
	return n
}
