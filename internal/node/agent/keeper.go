package agent

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/node/keeper"
	"requorum/internal/node/leasing"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// reviewEvery is how often the keeper asks the ledger what it may trim or delete.
const reviewEvery = 10 * time.Second

func (a *agent) openKeeper() (*keeper.Keeper, error) {
	return keeper.Open(keeper.Config{
		Dir: filepath.Join(a.Machine.State(), "mirrors"), Machine: a.machine, Ask: a.operators.JudgeMirrors, Floors: a.askFloors,
		MayFill: func() bool { return a.policy.fleetVersion() >= fleet.Version02 },
	})
}

// keeperRoutes are the calls for the mirrors of other machines' members.
func (a *agent) keeperRoutes(mux *http.ServeMux) {
	api.KeeperLink.HandleLink(mux, a.admitLink)
	api.ExpectMirror.Handle(mux, func(ctx context.Context, ref mirror.Ref) (rpc.None, error) {
		return rpc.None{}, a.keeper.Expect(a.life, ref, a.operators.JudgeExpectedBy(rpc.Caller(ctx).Name))
	})
	api.ReadOwnMirror.HandleStream(mux, func(ctx context.Context, req api.OwnMirrorRequest, w http.ResponseWriter) error {
		if err := expectOwner(ctx, req.Ref); err != nil {
			return err
		}
		return relay(w, func(out io.Writer) error { return a.keeper.ReadOwn(req.Ref, req.After, req.Last, out) })
	})
	api.TestifyMirror.Handle(mux, func(_ context.Context, req message.TestifyMirrorRequest) (fleet.MirrorTestimony, error) {
		return a.keeper.Testify(req.ID, req.Seal), nil
	})
	api.ListMirrors.Handle(mux, func(context.Context, rpc.None) ([]fleet.MirrorTestimony, error) { return a.keeper.List(), nil })
	api.DeleteMirror.Handle(mux, func(_ context.Context, id fleet.MirrorID) (fleet.MirrorTestimony, error) {
		if err := a.keeper.Delete(id); err != nil {
			return fleet.MirrorTestimony{}, err
		}
		return a.keeper.Testify(id, false), nil
	})
}

// expectOwner lets a member reach only its own cluster's mirrors.
func expectOwner(ctx context.Context, ref mirror.Ref) error {
	if caller := rpc.Caller(ctx); caller != pki.MemberOf(ref.Of.Volume.Cluster(), ref.Of.UID) {
		return fleet.Refuse(fleet.Denied, "the certificate of %s is not for a mirror of %.80q", caller, ref.Of.Volume)
	}
	return nil
}

func (a *agent) admitLink(ctx context.Context, ref mirror.Ref) (func(io.ReadWriteCloser), error) {
	if err := expectOwner(ctx, ref); err != nil {
		return nil, err
	}
	return func(link io.ReadWriteCloser) {
		if a.links.Add(1) == 1 { // so that a mirror which syncs holds up no other
			addCores(1)
		}
		defer func() {
			if a.links.Add(-1) == 0 {
				addCores(-1)
			}
		}()
		// A generation's first write waits for this link, and an operator has often just died.
		err := a.keeper.Serve(leasing.Urgently(a.life), ref, link)
		slog.Debug("a mirror's link ended", "mirror", ref.ID, "volume", ref.Of.Volume, "why", err)
	}, nil
}

func (a *agent) reviewMirrors() {
	for failing := false; sleep(a.life, reviewEvery); {
		err := a.keeper.Review(a.life)
		if err != nil && !failing && a.life.Err() == nil {
			slog.Warn("can't review the mirrors", "err", err)
		}
		failing = err != nil
	}
}
