package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"requorum/client"
	"requorum/internal/control/upgrade"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func (s *Server) upgradeNow(ctx context.Context, _ rpc.None) (api.Upgrade, error) {
	if err := s.Store.Sync(ctx); err != nil {
		return api.Upgrade{}, err
	}
	return s.Upgrade.Now(ctx)
}

// finishUpgrade rests on a census that begins after the request has arrived. A part that goes back to the last release
// after it has answered is kept out, like any other that appears later.
func (s *Server) finishUpgrade(ctx context.Context, req api.FinishRequest) (api.Upgrade, error) {
	found, err := s.upgradeNow(ctx, rpc.None{})
	if err != nil {
		return found, err
	}
	raises := req.To > found.FleetVersion
	if raises {
		err = upgrade.MayFinish(found, req)
	}
	if err == nil && (raises || req.Present) && s.Store.CachedRollout().Active() {
		_, err = s.orderRollout(ctx, api.RolloutOrder{Verb: api.EndRollout})
	}
	if err != nil || !raises {
		return found, err
	}
	settings, err := s.updateSettings(doing(ctx, "raised the fleet's version to %s", req.To), func(settings *fleet.Settings) (bool, error) {
		changed := settings.Version < req.To
		settings.Version = max(settings.Version, req.To)
		return changed, nil
	})
	found.FleetVersion, found.Due = settings.Version, false
	return found, err
}

func (s *Server) getUpgrade(ctx context.Context, _ *http.Request) (any, error) {
	found, err := s.upgradeNow(ctx, rpc.None{})
	return presentUpgrade(found), err
}

func (s *Server) postFinish(ctx context.Context, r *http.Request) (any, error) {
	var body client.FinishRequest
	strict := json.NewDecoder(r.Body)
	strict.DisallowUnknownFields()
	if err := strict.Decode(&body); err != nil && !errors.Is(err, io.EOF) {
		return nil, fleet.Refuse(fleet.Invalid, "the request can't be read: %v", err)
	}
	req := api.FinishRequest{To: fleet.NewestVersion, ConfirmedStopped: body.ConfirmStopped, Present: body.Version == ""}
	if body.Version != "" {
		if err := req.To.UnmarshalText([]byte(body.Version)); err != nil {
			return nil, err
		}
	}
	found, err := s.finishUpgrade(ctx, req)
	return presentUpgrade(found), err
}

func presentUpgrade(u api.Upgrade) client.Upgrade {
	present := func(parts []api.Part) []client.Part {
		all := []client.Part{}
		for _, part := range parts {
			all = append(all, client.Part(part))
		}
		return all
	}
	return client.Upgrade{FleetVersion: u.FleetVersion.String(), Release: u.Release.String(), Due: u.Due, Older: present(u.Older), Silent: present(u.Silent)}
}
