package operator

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// storeAccess decides which clusters' backups each machine may read.
type storeAccess struct {
	o *Operator
	// keyMissing logs a missing key once, since every agent asks often.
	keyMissing sync.Once

	mu sync.Mutex
	// lent has an entry for each call under way in which this operator has a machine read another's backups.
	lent []api.StoreUse
}

func (a *storeAccess) mount(mux *http.ServeMux) {
	api.AskStoreGrant.Handle(mux, a.grant)
	api.AskFileKey.Handle(mux, a.fileKey)
	api.CheckStoreUse.Handle(mux, func(_ context.Context, use api.StoreUse) (rpc.None, error) { return rpc.None{}, a.check(use, "") })
	api.ClaimStore.Handle(mux, a.o.claimStore)
}

func (a *storeAccess) grant(ctx context.Context, _ rpc.None) (message.StoreGrant, error) {
	grant, err := a.o.backups.Grant(ctx)
	if err != nil {
		a.keyMissing.Do(func() {
			slog.Warn("this operator lacks the backup key, so each machine needs its own copy", "error", err)
		})
	}
	return grant, nil
}

func (a *storeAccess) fileKey(ctx context.Context, req api.FileKeyRequest) ([]byte, error) {
	c, _ := backup.ClusterOf(req.Key) // no machine has a cluster with no name
	if err := a.check(api.StoreUse{Machine: fleet.MachineID(rpc.Caller(ctx).Name), Cluster: c.Name}, c.UID); err != nil {
		return nil, err
	}
	return a.o.backups.FileKey(ctx, req.Key, req.Header)
}

// check refuses unless the machine has a volume of the cluster, or was lent its backups. With a UID, it also refuses a namesake's.
func (a *storeAccess) check(use api.StoreUse, uid fleet.ClusterUID) error {
	a.mu.Lock()
	lent := slices.Contains(a.lent, use)
	a.mu.Unlock()
	record, found := a.o.store.Cached(use.Cluster)
	own := found && (uid == "" || uid == record.UID || uid == backup.Imported)
	holds := func(v fleet.VolumeID) bool { return a.o.inventory.holds(use.Machine, v) }
	if lent || own && (slices.ContainsFunc(record.Members, func(m fleet.Member) bool { return holds(m.Volume) }) ||
		slices.ContainsFunc(record.Retired, func(r fleet.Retired) bool { return holds(r.Volume) })) {
		return nil
	}
	return fleet.Refuse(fleet.Denied, "%s has no volume of that %.80q, so it may not use its backups", use.Machine, use.Cluster)
}

// lend lets a machine use the backups under some names until end is called.
func (a *storeAccess) lend(machine fleet.MachineID, names ...fleet.ClusterName) (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, name := range names {
		a.lent = append(a.lent, api.StoreUse{Machine: machine, Cluster: name})
	}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, name := range names {
			i := slices.Index(a.lent, api.StoreUse{Machine: machine, Cluster: name})
			a.lent = slices.Delete(a.lent, i, i+1)
		}
	}
}
