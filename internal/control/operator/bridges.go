package operator

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// bridgeWait is how long one pass waits for a bridge, which is enough for some seconds of log. The upload goes on.
	bridgeWait = 5 * time.Second
	// A bridge is given up after bridgeTries failures, bridgeRetry apart. A store that is full must not keep a cluster down.
	bridgeTries, bridgeRetry = 3, time.Second
)

var errBridging = errors.New("its source is still uploading")

// bridges are the uploads that give the store a base for an override's history, before that opens.
type bridges struct {
	// ended maps the identity of each source to a channel, which is closed when its upload has ended.
	ended sync.Map
	// failed has those of the identities whose uploads were given up.
	failed sync.Map
}

// retry has a bridge that was given up tried again. Its failures don't count if the store would not take a record either.
func (b *bridges) retry(c fleet.Cluster) {
	if source := c.Member(c.Origin.Source); source != nil {
		if _, failed := b.failed.LoadAndDelete(c.Identity(*source)); failed {
			b.ended.Delete(c.Identity(*source))
		}
	}
}

// awaitBridge fails while the upload for a generation that is ready to open goes on. One that began from a snapshot needs none.
func (o *Operator) awaitBridge(ctx context.Context, c fleet.Cluster) error {
	source := c.Member(c.Origin.Source)
	if source == nil || o.Backups.Every == 0 || c.Origin.Backup != nil {
		return nil
	}
	id, ended := c.Identity(*source), make(chan struct{})
	if begun, found := o.bridges.ended.LoadOrStore(id, ended); found {
		ended = begun.(chan struct{})
	} else {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longTimeout)
			defer cancel()
			if err := o.storeBridge(ctx, c, id); err != nil {
				slog.Warn("the cluster can't be rebuilt from the backup store until its next snapshot", "cluster", c.Spec.Name, "error", err)
				o.bridges.failed.Store(id, true)
			}
			close(ended)
			time.AfterFunc(longTimeout, func() {
				o.bridges.ended.CompareAndDelete(id, ended)
				o.bridges.failed.Delete(id)
			})
		}()
	}
	select {
	case <-ended:
		return nil
	case <-time.After(bridgeWait):
		return errBridging
	}
}

// storeBridge has the source upload the entries that the archive lacks, or else its whole database. Rows that were in
// dispute, or were taken as they are, follow from no log, and nor does a first generation. An unproved cluster's archive may be of another history.
func (o *Operator) storeBridge(ctx context.Context, c fleet.Cluster, source fleet.Identity) error {
	machine := o.inventory.volume(source.Volume).Machine
	ctx, stop := o.untilSilent(ctx, machine)
	defer stop()
	agent := o.hints.machine(machine).Agent
	if err := o.archiveSourcesTail(ctx, c, source.Volume, agent); err != nil {
		slog.Warn("the last revisions before an override may not be restorable", "cluster", c.Spec.Name, "error", err)
	}
	unproved := c.Provisional != nil && c.Provisional.Before.Hold != nil
	if c.Opened != 0 && !c.Origin.Resum && c.Dispute == "" && !unproved {
		if _, err := insist(ctx, api.StoreBridge, o.Agents, agent, api.BridgeRequest{Source: source, Origin: c.Origin}); err == nil {
			return nil
		}
	}
	_, err := insist(ctx, api.StoreWholeBridge, o.Agents, agent, source)
	return err
}

// insist repeats an upload that failed, and waits while its machine copies another database. Any other refusal ends it.
func insist[Req, Reply any](ctx context.Context, upload rpc.Method[Req, Reply], client *http.Client, agent string, req Req) (Reply, error) {
	for failures := 0; ; time.Sleep(bridgeRetry) {
		reply, err := upload.Call(ctx, client, agent, req)
		reason := fleet.ReasonOf(err)
		if reason == "" {
			failures++
		}
		if err == nil || ctx.Err() != nil || failures == bridgeTries || reason != "" && reason != fleet.Busy {
			return reply, err
		}
	}
}
