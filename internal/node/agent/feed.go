package agent

import (
	"bytes"
	"context"
	"encoding/gob"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/restoring"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func (a *agent) feed(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
	p, err := a.processOf(id)
	if err != nil {
		return none, err
	}
	if a.ArchiveEvery == 0 || a.BackupURL == "" {
		return none, fleet.Refuse(fleet.Empty, "there is no archive")
	}
	return none, a.feedFromArchive(ctx, p)
}

// feedFromArchive gives a joiner the entries that it lacks, unless a copy would cost less.
func (a *agent) feedFromArchive(ctx context.Context, p *process) error {
	id, began := p.Identity(), time.Now()
	give := func(after fleet.Position, entries [][]byte) (fleet.Position, error) {
		var body bytes.Buffer
		if err := gob.NewEncoder(&body).Encode(api.Archived{For: id, After: after, Entries: entries}); err != nil {
			return fleet.Position{}, err
		}
		return api.FeedMember.Upload(ctx, a.snapshots, p.Address.Control, &body)
	}
	from, err := give(fleet.Position{}, nil)
	if err != nil {
		return err
	}
	store, err := a.archiveStore()
	if err != nil {
		return err
	}
	cluster := backup.Cluster{Name: id.Volume.Cluster(), UID: id.UID}
	chain, err := store.ChainFrom(ctx, cluster, fleet.Backup{Applied: from})
	if err != nil {
		return err
	}
	var logBytes, databaseBytes int64
	for _, g := range chain.Segments {
		logBytes += g.Bytes
	}
	a.locked(func() { databaseBytes = p.state.Bytes })
	if len(chain.Segments) == 0 || logBytes > databaseBytes {
		return fleet.Refuse(fleet.Behind, "the archive has %d bytes that follow entry %s, for a database of %d, so it is copied instead", logBytes, from, databaseBytes)
	}
	err = restoring.EachSegment(ctx, store, cluster, chain.Segments, func(g backup.Segment, contents backup.Contents) error {
		_, err := give(g.After, contents.Entries)
		return err
	})
	if err == nil {
		slog.Info("fed from the archive", "volume", id.Volume, "entries", chain.End().Index-from.Index, "bytes", logBytes, "took", time.Since(began))
	}
	return err
}
