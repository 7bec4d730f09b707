package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

const (
	// permitLasts is how long a machine keeps its access to a cluster's backups before that is checked again.
	permitLasts = 5 * time.Minute
	// relistAfter keeps machines that are refused from loading the scheduler.
	relistAfter = 2 * time.Second
)

// permits lets an agent read and change only the objects of its own clusters.
type permits struct {
	// operators fails unless one allows the use. volumes is the scheduler's list, which stands in while they are away.
	operators func(context.Context, api.StoreUse) error
	volumes   func(context.Context) ([]scheduling.Volume, error)

	// granted maps an api.StoreUse to when it was last allowed.
	granted sync.Map

	mu       sync.Mutex
	listed   []scheduling.Volume
	listedAt time.Time
}

func (p *permits) check(ctx context.Context, caller pki.Identity, key string) error {
	if caller.Role != pki.Agent {
		return nil
	}
	c, isClusters := backup.ClusterOf(key)
	use := api.StoreUse{Machine: fleet.MachineID(caller.Name), Cluster: c.Name}
	if at, found := p.granted.Load(use); found && time.Since(at.(time.Time)) < permitLasts {
		return nil
	}
	if !isClusters || p.operators(ctx, use) != nil && !slices.ContainsFunc(p.list(ctx), func(v scheduling.Volume) bool {
		return v.Machine == use.Machine && v.ID.Cluster() == use.Cluster && v.Status != scheduling.Gone
	}) {
		return fleet.Refuse(fleet.Denied, "%.200q is not of a cluster that %s has a volume of", key, caller.Name)
	}
	p.granted.Store(use, time.Now())
	return nil
}

func (p *permits) list(ctx context.Context) []scheduling.Volume {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.listedAt) > relistAfter {
		if volumes, err := p.volumes(ctx); err == nil {
			p.listed = volumes
		}
		p.listedAt = time.Now()
	}
	return p.listed
}
