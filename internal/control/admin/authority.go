package admin

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"requorum/client"
	"requorum/internal/control/rotation"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (s *Server) mountAuthority(mux *http.ServeMux) {
	api.GetAuthority.Handle(mux, func(ctx context.Context, _ rpc.None) (api.Authority, error) { return s.authority(ctx, false) })
	api.RedialOldClients.Handle(mux, func(ctx context.Context, _ rpc.None) (api.Authority, error) { return s.authority(ctx, true) })
	api.CheckRotation.Handle(mux, func(context.Context, rpc.None) (pki.Trust, error) { return s.Authority.Trust(), s.mayRotate() })
	api.PutRotations.Handle(mux, s.putRotations)
	api.TellTrust.Handle(mux, s.reportTrust)
}

func (s *Server) mayRotate() error {
	switch {
	case s.Expired == nil: // only the platform of real hosts renews the certificates of all its parts
		return fleet.Refuse(fleet.Invalid, "a simulated fleet can't rotate its authority: this needs one that `requorum init` or the chart made")
	case s.Authority.Trust().Rotation == 0 && s.Store.FleetVersion() < fleet.Version02:
		return fleet.Refuse(fleet.Mismatch, "release 0.1 can't follow a rotation: run `requorum upgrade finish` first")
	}
	return nil
}

func (s *Server) putRotations(ctx context.Context, r pki.Rotations) (none rpc.None, _ error) {
	if err := s.mayRotate(); err != nil {
		return none, err
	}
	later, err := s.Authority.Adopt(r)
	if later {
		slog.Warn("the authority's rotation has moved on", "rotation", len(r.Successors), "stage", r.Stage, "by", rpc.Caller(ctx))
	}
	// One operator lists it, and every stage goes to each.
	if first := slices.Min(slices.Collect(maps.Keys(s.OperatorAddresses))); later && r.Stage == pki.Announced && string(first) == s.Credentials.Identity.Name {
		s.Store.ListChange(ctx, "", "brought in the authority "+s.Authority.InForce()[1].Subject)
	}
	return none, cmp.Or(err, s.Credentials.Dir.Learn(s.Authority.Trust()))
}

// FollowAuthority has an operator whose disk was put back learn from the ledger that the old authority is retired. It also
// mends a crash between the writes of the authority and of the operator's own credentials.
func (s *Server) FollowAuthority(ctx context.Context) {
	for ok := true; ok; ok = beat.Next(ctx, followEvery) {
		var err error
		if trust := s.Authority.Trust(); trust.UnderWay() && s.Credentials.Revoked().Has(trust.Retirement().String()) {
			err = s.Authority.Advance(pki.Retired)
		}
		if err := cmp.Or(err, s.Credentials.Dir.Learn(s.Authority.Trust())); err != nil {
			slog.Error("can't follow the authority's rotation", "error", err)
		}
	}
}

const followEvery = 5 * time.Second

// reportTrust learns nothing, since an operator needs the new key as well.
func (s *Server) reportTrust(ctx context.Context, news api.TrustNews) (report api.TrustReport, _ error) {
	if caller := rpc.Caller(ctx); caller.Role != pki.Operator {
		return report, fleet.Refuse(fleet.Denied, "the certificate of %s may not ask an operator that", caller)
	}
	if !s.Credentials.Dir.Follows(news.Trust) {
		report.Behind = []string{s.Credentials.Identity.String()}
	}
	report.Sightings = s.Callers.sightings(news.Trust)
	return report, nil
}

func (s *Server) authority(ctx context.Context, redial bool) (api.Authority, error) {
	state := api.Authority{Trust: s.Authority.Trust(), InForce: s.Authority.InForce()}
	if state.Trust.Rotation == 0 {
		return state, nil
	} else if err := s.hasRead(); err != nil {
		return state, err
	}
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return state, err
	}
	surveyor := rotation.Surveyor{
		Peers: s.OperatorAddresses, Machines: machines, Clusters: s.records(), Revoked: s.Credentials.Revoked(),
		Operators: rpc.NewClient(s.Credentials, pki.Operator), Agents: s.Agents, Members: s.Members,
	}
	defer surveyor.Operators.CloseIdleConnections()
	state.Behind, state.Users = surveyor.Survey(ctx, api.TrustNews{Trust: state.Trust, Redial: redial})
	if !state.Trust.UnderWay() {
		return state, nil
	}
	for _, c := range surveyor.Clusters {
		if c.Spec.ClientCA != "" {
			state.OwnClientCA = append(state.OwnClientCA, c.Spec.Name)
		}
	}
	slices.Sort(state.OwnClientCA)
	return state, nil
}

func (s *Server) getAuthority(ctx context.Context, r *http.Request) (any, error) {
	if err := onlyParameters(r); err != nil {
		return nil, err
	}
	state, err := s.authority(ctx, false)
	shown := client.Authority{CA: string(s.Authority.Anchors()), Rotating: state.Trust.UnderWay(), OldUsers: []client.OldUser{}}
	for _, issuer := range state.InForce {
		shown.InForce = append(shown.InForce, client.Issuer(issuer))
	}
	for _, user := range state.Users {
		shown.OldUsers = append(shown.OldUsers, client.OldUser(user))
	}
	return shown, err
}
