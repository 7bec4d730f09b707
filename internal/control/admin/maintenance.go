package admin

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/maintenance"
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
	} else if err == nil && !req.End {
		m.Until, err = time.Now().Add(req.For).UTC(), s.checkMaintenance(ctx, m)
	}
	if err != nil {
		return nil, err
	}
	slog.Info("asked to begin or end maintenance", "by", rpc.Caller(ctx), "place", req.Place, "for", req.For, "end", req.End)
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
	forecast, err := s.whatIf(ctx, api.WhatIfRequest{Lose: []string{m.Place}})
	if err == nil && (forecast.LedgerLost || forecast.LedgerTakenOver || len(forecast.LedgerLacks) > 0) {
		return fleet.Refuse(fleet.Busy, "the ledger can't do without %s now: `requorum whatif --lose %[1]s` says why", m.Place)
	}
	return err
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
