package agent

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// maxBridgeBytes is held in memory. The archive is usually seconds behind the log.
const maxBridgeBytes = 128 << 20

// storeBridge uploads the entries that lead from the archive to the database which an override's source began with.
func (a *agent) storeBridge(ctx context.Context, req api.BridgeRequest) (none rpc.None, _ error) {
	s, release, err := a.use(req.Source.Volume)
	if err != nil {
		return none, err
	}
	defer release()
	aside, was, err := findAside(s.dir)
	if err != nil {
		return none, err
	} else if was.Identity.UID != req.Source.UID || a.glanceBriefly(ctx, s).manifest.Identity != req.Source {
		return none, fleet.Refuse(fleet.Mismatch, "volume %s does not have the log that generation %d began from", s.id, req.Source.Generation())
	}
	store, err := a.archiveStore()
	if err != nil {
		return none, err
	}
	cluster, o := backup.Cluster{Name: s.id.Cluster(), UID: req.Source.UID}, req.Origin
	var stored fleet.Position
	if furthest, err := store.Furthest(ctx, cluster, nil); err != nil {
		return none, err
	} else if furthest != nil {
		stored = furthest.Last
	}
	bridge, err := aside.Bridge(o, stored, maxBridgeBytes)
	if err != nil {
		return none, err
	}
	g := req.Source.Generation()
	segment := backup.Segment{After: bridge.After, Last: fleet.Position{Term: g.FirstTerm(), Index: bridge.Last.Index + 1}, Revision: o.MinRevision, At: time.Now()}
	return none, store.PutBridge(ctx, cluster, segment, bridge.Entries, backup.Crossing{
		Beginning: fleet.Beginning{Generation: g, MinRevision: o.MinRevision, Revoke: o.Revoke}, Kept: bridge.Last, Committed: bridge.Committed,
	})
}

// storeWholeBridge uploads that database itself. It is not throttled, since the cluster waits for it.
func (a *agent) storeWholeBridge(ctx context.Context, source fleet.Identity) (none rpc.None, _ error) {
	p, err := a.processOf(source)
	if err != nil {
		return none, err
	}
	store, err := a.archiveStore()
	if err != nil {
		return none, err
	}
	spool, release, err := a.takeSpool()
	if err != nil {
		return none, err
	}
	defer release()
	if _, err := a.snapshot(ctx, api.ExportMember, p, spool); err != nil {
		return none, err
	}
	return none, store.PutWholeBridge(ctx, backup.Cluster{Name: source.Volume.Cluster(), UID: source.UID}, spool)
}
