package adopter

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"requorum/internal/control/admin"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// askPeersFor bounds the wait for the other operators' progress, without which a listing still shows each stage.
const askPeersFor = time.Second

// Mount serves people's calls about adoptions.
func (a *Adopter) Mount(mux *http.ServeMux) {
	api.StartAdoption.Handle(mux, a.start)
	api.CutOver.Handle(mux, func(ctx context.Context, name fleet.ClusterName) (rpc.None, error) {
		slog.Info("asked to cut over", "by", rpc.Caller(ctx), "cluster", name)
		return a.orderExisting(ctx, name, "ordered its cutover", func(r *adoption.Record) *fleet.Refusal {
			r.AskCutover()
			return nil
		})
	})
	api.ConfirmOldStopped.Handle(mux, a.confirmStopped)
	api.CallOffCutover.Handle(mux, func(ctx context.Context, name fleet.ClusterName) (rpc.None, error) {
		slog.Info("asked to call a cutover off", "by", rpc.Caller(ctx), "cluster", name)
		cause := fleet.Refuse(fleet.Mismatch, "%s called the cutover off", rpc.Caller(ctx).Name)
		return a.orderExisting(ctx, name, "called its cutover off", func(r *adoption.Record) *fleet.Refusal { return r.CallOff(cause) })
	})
	api.AbortAdoption.Handle(mux, func(ctx context.Context, name fleet.ClusterName) (rpc.None, error) {
		slog.Info("asked to abort an adoption", "by", rpc.Caller(ctx), "cluster", name)
		cause := fleet.Refuse(fleet.Mismatch, "%s aborted it", rpc.Caller(ctx).Name)
		return a.orderExisting(ctx, name, "aborted its adoption", func(r *adoption.Record) *fleet.Refusal { return r.Abort(cause) })
	})
	api.ListAdoptions.Handle(mux, a.list)
	api.AskAdopting.Handle(mux, func(context.Context, rpc.None) (map[fleet.ClusterName]api.Adopting, error) { return a.progress(), nil })
}

func (a *Adopter) confirmStopped(ctx context.Context, name fleet.ClusterName) (rpc.None, error) {
	slog.Warn("told that an adoption's old members are off", "by", rpc.Caller(ctx), "cluster", name)
	return a.orderExisting(ctx, name, "confirmed that its old members are off", (*adoption.Record).ConfirmStopped)
}

// order changes a record, unless this order or a later one has already.
func (a *Adopter) order(ctx context.Context, name fleet.ClusterName, deed string, change func(*adoption.Record) *fleet.Refusal) (none rpc.None, err error) {
	if err := api.CheckName(name); err != nil {
		return none, err
	}
	ticket := rpc.TicketOf(ctx)
	if ticket == 0 {
		if ticket, err = a.Store.Ticket(ctx); err != nil {
			return none, err
		}
	}
	_, err = a.update(ctx, name, admin.Deed(ctx, deed), func(r *adoption.Record) error {
		if r.Ordered == ticket {
			return nil
		} else if r.Ordered > ticket {
			return fleet.Refuse(fleet.Mismatch, "a later order about the adoption of %s came first, and stands", name)
		}
		refusal := change(r)
		r.Ordered = ticket
		return asError(refusal)
	})
	return none, err
}

func asError(refusal *fleet.Refusal) error {
	if refusal == nil {
		return nil
	}
	return refusal
}

func (a *Adopter) orderExisting(ctx context.Context, name fleet.ClusterName, deed string, change func(*adoption.Record) *fleet.Refusal) (rpc.None, error) {
	return a.order(ctx, name, deed, func(r *adoption.Record) *fleet.Refusal {
		if r.UID == "" {
			return notAdopting(name)
		}
		return change(r)
	})
}

func notAdopting(name fleet.ClusterName) *fleet.Refusal {
	return fleet.Refuse(fleet.NotFound, "no cluster named %.80q is being adopted", name)
}

// start puts an adoption on record. A repeat gives one that is under way new addresses or credentials.
func (a *Adopter) start(ctx context.Context, req api.AdoptRequest) (none rpc.None, _ error) {
	name := req.Spec.Name
	if err := cmp.Or(api.CheckName(name), checkSource(req.Source)); err != nil {
		return none, err
	}
	slog.Info("asked to adopt", "by", rpc.Caller(ctx), "cluster", name, "from", req.Source.Endpoints)
	id, err := identify(ctx, req.Source)
	if id == 0 && err == nil { // a busy member may be slow to take a connection
		id, err = identify(ctx, req.Source)
	}
	if id != 0 {
		err = refuseProxies(ctx, req.Source, id)
	}
	if err := cmp.Or(err, a.Store.Sync(ctx), a.refresh(ctx)); err != nil {
		return none, err
	}
	was, c := a.cached(name), a.cluster(name)
	switch {
	case was.Stage == adoption.Aborting && was.Rebuilt() && id == was.OldID:
		return a.resupply(ctx, was.Record, req.Source)
	case c.UID == "" || c.Deleting || c.UID == was.UID && (was.Stage.Undecided() || was.Stage.GivenUp()):
	case c.UID == was.UID && mayTakeWrites(ctx, req.Source, id): // a restored cluster has the same ID
		return none, fleet.Refuse(fleet.Invalid, "%s exists, and a cluster can be adopted only under a new name. "+
			"It was cut over, but the etcd at %s is not seen to be fenced, and may have writes that %[1]s lacks", name, req.Source.Endpoints[0])
	case c.UID == was.UID && slices.Contains(was.Source.Endpoints, req.Source.Endpoints[0]) && (id == 0 || id == was.OldID):
		// The members that the cutover stopped look just like an etcd that was restored there and is down.
		return none, fleet.Refuse(fleet.Mismatch, "%s was cut over already, so this has copied nothing. If an etcd has been restored at %s since, adopt that under a new name",
			name, req.Source.Endpoints[0])
	default:
		return a.recall(ctx, c, req.Source, id)
	}
	found, err := a.survey(ctx, req, id, was.Record)
	if err != nil {
		return none, err
	}
	if was.Stage == adoption.Aborted && was.Has(c) {
		if err := a.discardCopy(ctx, was.Record); err != nil {
			return none, err
		}
	}
	found.UID, found.Stage = fleet.ClusterUID(strings.ToLower(rand.Text())), adoption.Copying
	return a.order(ctx, name, "began its adoption from "+req.Source.Endpoints[0], func(r *adoption.Record) *fleet.Refusal {
		switch {
		case r.Stage.Seated() && r.OldID == found.OldID:
			r.Source = found.Source
		case r.Stage == "" || r.UID == was.UID && (was.Stage == adoption.Aborted || was.Stage == adoption.Adopted):
			*r = found
		default:
			return alreadyAdopting(*r)
		}
		return nil
	})
}

func alreadyAdopting(r adoption.Record) *fleet.Refusal {
	return fleet.Refuse(fleet.Mismatch, "%s is already being adopted from %s", r.Spec.Name, r.Source.Endpoints[0])
}

func (a *Adopter) progress() map[fleet.ClusterName]api.Adopting {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := map[fleet.ClusterName]api.Adopting{}
	for name, t := range a.running {
		all[name] = t.progress()
	}
	return all
}

func (a *Adopter) list(ctx context.Context, names []fleet.ClusterName) ([]api.Adoption, error) {
	if err := a.refresh(ctx); err != nil {
		return nil, err
	}
	a.mu.Lock()
	records := maps.Clone(a.records)
	a.mu.Unlock()
	if len(names) == 0 {
		names = slices.Collect(maps.Keys(records))
	}
	owners := map[fleet.OperatorID]bool{}
	for _, name := range names {
		if records[name].UID == "" {
			return nil, notAdopting(name)
		}
		owners[records[name].Owner] = true
	}
	progress, all := a.askOwners(ctx, owners), []api.Adoption{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		r := records[name]
		all = append(all, shownTo(rpc.Caller(ctx).Role, api.Adoption{
			Name: name, UID: r.UID, From: r.Source.Endpoints, Version: r.Version, Stage: r.Stage, Cutover: r.Cutover, Cause: r.Cause,
			Revision: r.Revision, PauseSeconds: r.Pause.Seconds(), Stranded: r.Stranded, Operator: r.Owner, Adopting: progress[r.Owner][name],
		}))
	}
	return all, nil
}

// shownTo leaves out the words of a failure for all but an admin, since they may name a tenant's keys and users.
func shownTo(role pki.Role, a api.Adoption) api.Adoption {
	if role == pki.Admin {
		return a
	}
	if a.Cause != nil {
		a.Cause = fleet.Refuse(a.Cause.Reason, "only an admin is shown the cause")
	}
	if a.Problem != "" {
		a.Problem = "it failed, and only an admin is shown why"
	}
	return a
}

func (a *Adopter) askOwners(ctx context.Context, owners map[fleet.OperatorID]bool) map[fleet.OperatorID]map[fleet.ClusterName]api.Adopting {
	ctx, cancel := context.WithTimeout(ctx, askPeersFor)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[fleet.OperatorID]map[fleet.ClusterName]api.Adopting{a.Self: a.progress()}
	for id, address := range a.Peers {
		if owners[id] && id != a.Self {
			asking.Go(func() {
				answer, _ := api.AskAdopting.Call(ctx, a.Operators, address, rpc.None{}) // another takes over from one that is silent
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			})
		}
	}
	asking.Wait()
	return answers
}
