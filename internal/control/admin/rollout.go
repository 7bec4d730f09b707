package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/rollout"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const aboutRollout fleet.Subject = "rollout"

func (s *Server) mountRollout(mux *http.ServeMux) {
	api.GetRollout.Handle(mux, s.rolloutNow)
	api.OrderRollout.Handle(mux, s.orderRollout)
	api.ReadStaging.Handle(mux, func(ctx context.Context, _ rpc.None) (fleet.StagingCopy, error) {
		err := s.Store.Sync(ctx)
		r := s.Store.CachedRollout()
		return fleet.StagingCopy{Staging: r.Staging, Revision: int64(r.Version)}, err
	})
}

func (s *Server) rolloutNow(ctx context.Context, _ rpc.None) (client.Rollout, error) {
	if err := s.Store.Sync(ctx); err != nil {
		return client.Rollout{}, err
	}
	r := s.Store.CachedRollout().Rollout
	shown := s.withClusters(r)
	if !r.Active() {
		return shown, nil
	}
	var err error
	shown.Machines, err = s.Upgrade.Programs(ctx, r)
	return shown, err
}

func summarizeRollout(r rollout.Rollout) client.Rollout {
	shown := client.Rollout{
		State: cmp.Or(string(r.State), "none"), Why: r.Why, From: texts(r.From), Chosen: []string{}, WatchSeconds: r.Watch.Seconds(),
		Clusters: []client.RolloutCluster{}, Machines: []client.RolloutMachine{},
	}
	for _, selectors := range r.Chosen {
		shown.Chosen = append(shown.Chosen, describeChoice(selectors))
	}
	return shown
}

func (s *Server) withClusters(r rollout.Rollout) client.Rollout {
	shown := summarizeRollout(r)
	if r.Active() {
		for _, c := range s.Steerer.Standings(r) {
			shown.Clusters = append(shown.Clusters, client.RolloutCluster{Name: string(c.Name), Stage: string(r.StageOf(c)), Releases: texts(c.Programs)})
		}
	}
	return shown
}

func describeChoice(selectors []string) string {
	return cmp.Or(strings.Join(selectors, ","), "all clusters")
}

func texts(programs []fleet.Program) []string {
	all := make([]string, len(programs))
	for i, p := range programs {
		all[i] = string(p)
	}
	return all
}

// programsOf returns those that a cluster's voters run.
func (d Deps) programsOf(c *fleet.Cluster) []fleet.Program {
	now := time.Now()
	return rollout.Rollout{}.StandingOf(c, d.Sight(now), d.Store.FleetVersion(), now).Programs
}

// orderRollout asks no machine for its reply, so that an undo is as quick with some of them dead.
func (s *Server) orderRollout(ctx context.Context, req api.RolloutOrder) (none client.Rollout, _ error) {
	if err := s.Store.Sync(ctx); err != nil {
		return none, err
	}
	var change func(*rollout.Rollout) error
	switch req.Verb {
	case api.StartRollout:
		if err := s.checkChoice(ctx, req); err != nil {
			return none, err
		}
		ctx = doing(ctx, "started the rollout for %s", describeChoice(req.Labels))
		change = func(r *rollout.Rollout) error {
			return r.Start(rollout.Choice{Selectors: req.Labels, Watch: req.Watch, From: req.From}, rollout.Running(s.Steerer.Standings(*r)))
		}
	case api.PauseRollout:
		ctx, change = doing(ctx, "paused the rollout"), func(r *rollout.Rollout) error { return r.Pause(rpc.Caller(ctx).Name) }
	case api.ResumeRollout:
		ctx, change = doing(ctx, "resumed the rollout"), (*rollout.Rollout).Resume
	case api.UndoRollout:
		ctx, change = doing(ctx, "undid the rollout"), func(r *rollout.Rollout) error { return r.Undo(s.Store.FleetVersion()) }
	case api.EndRollout:
		ctx, change = doing(ctx, "ended the rollout"), func(r *rollout.Rollout) error { return r.End(s.Steerer.Standings(*r)) }
	default:
		return none, fleet.Refuse(fleet.Invalid, "a rollout has no verb %.40q", req.Verb)
	}
	o, err := s.describedOrder(ctx, []fleet.Subject{aboutRollout})
	if err != nil {
		return none, err
	}
	r, err := s.Store.CarryOnRollout(ctx, o, change)
	return s.withClusters(r), err
}

// checkChoice keeps a mistyped label from holding the whole fleet back unnoticed.
func (s *Server) checkChoice(ctx context.Context, req api.RolloutOrder) error {
	if req.All == (len(req.Labels) > 0) {
		return fleet.Refuse(fleet.Invalid, "choose the clusters to move either by their labels, or all of them")
	}
	if err := fleet.CheckSelectors(req.Labels); err != nil {
		return err
	}
	if !slices.ContainsFunc(s.records(), func(c fleet.Cluster) bool { return c.Spec.Labels.Match(req.Labels) }) && !req.All {
		return fleet.Refuse(fleet.NotFound, "no cluster has the labels %.200s", describeChoice(req.Labels))
	}
	return s.Upgrade.MayStage(ctx)
}

func (s *Server) getRollout(ctx context.Context, r *http.Request) (any, error) {
	if err := onlyParameters(r); err != nil {
		return nil, err
	}
	return s.rolloutNow(ctx, rpc.None{})
}

// postRollout serves one verb. Only a start has a body, so that nobody takes an undo to be for some labels only.
func (s *Server) postRollout(verb api.RolloutVerb) func(context.Context, *http.Request) (any, error) {
	return func(ctx context.Context, r *http.Request) (any, error) {
		var body client.RolloutRequest
		var into any = &struct{}{}
		if verb == api.StartRollout {
			into = &body
		}
		strict := json.NewDecoder(r.Body)
		strict.DisallowUnknownFields()
		if err := strict.Decode(into); err != nil && !errors.Is(err, io.EOF) {
			return nil, fleet.Refuse(fleet.Invalid, "the request can't be read: %v", err)
		} else if err := onlyParameters(r); err != nil {
			return nil, err
		}
		watch, err := time.ParseDuration(cmp.Or(body.Watch, "0s"))
		if err != nil {
			return nil, fleet.Refuse(fleet.Invalid, "watch is a time such as 5m, not %.40q", body.Watch)
		}
		req := api.RolloutOrder{Verb: verb, Labels: body.Labels, All: body.All, Watch: watch}
		for _, name := range body.From {
			req.From = append(req.From, fleet.Program(name))
		}
		return s.orderRollout(ctx, req)
	}
}
