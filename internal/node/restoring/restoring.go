// Package restoring makes a database from what the backup store has: a base, and the archived entries that follow it.
package restoring

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
)

const segmentsAtOnce = 16

// FetchBase makes the snapshot file that a base stands for.
func FetchBase(ctx context.Context, store *backup.Store, b fleet.Backup, path string) error {
	if cluster, bridge, is := backup.BridgeOf(b); is {
		return crossBridge(ctx, store, cluster, bridge, path)
	}
	if err := store.Fetch(ctx, b, path); err != nil || b.Became == (fleet.Beginning{}) {
		return err
	}
	return etcddir.BeginAgain(path, b.Applied, b.Became)
}

// crossBridge makes the snapshot that a bridge stands for, from all that leads to it.
func crossBridge(ctx context.Context, store *backup.Store, cluster backup.Cluster, g backup.Segment, path string) error {
	chain, err := store.Approach(ctx, cluster, g)
	if err != nil {
		return err
	}
	contents, err := store.ReadSegment(ctx, cluster, g)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(filepath.Dir(path), "bridge")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	var base string
	if chain.Base.Key != "" {
		base = filepath.Join(scratch, "base.db")
		if err := store.Fetch(ctx, chain.Base, base); err != nil {
			return err
		}
	}
	replay, err := etcddir.NewReplay(cluster.UID, base, scratch)
	if err != nil {
		return err
	}
	defer replay.Close()
	if err := AddSegments(ctx, store, cluster, chain, Through(g.After.Index), replay); err != nil {
		return err
	}
	crossing := contents.Crossing
	bridge := etcddir.Bridge{Excerpt: etcddir.Excerpt{After: g.After, Last: crossing.Kept, Entries: contents.Entries}, Committed: crossing.Committed}
	return replay.Cross(path, bridge, g.Last, crossing.Beginning)
}

// Begin fetches a chain's base into a directory that it makes, and returns a replay that goes on from there.
func Begin(ctx context.Context, store *backup.Store, c backup.Cluster, base fleet.Backup, scratch string) (*etcddir.Replay, error) {
	if err := os.Mkdir(scratch, 0o700); err != nil {
		return nil, err
	}
	var path string
	if base.Key != "" {
		path = filepath.Join(scratch, "base.db")
		if err := FetchBase(ctx, store, base, path); err != nil {
			return nil, err
		}
	}
	return etcddir.NewReplay(c.UID, path, scratch)
}

// Cut returns the last entry to take. It is asked for each segment in turn.
type Cut func(backup.Segment, backup.Contents) (fleet.Index, error)

// Through takes every entry up to one.
func Through(last fleet.Index) Cut {
	return func(backup.Segment, backup.Contents) (fleet.Index, error) { return last, nil }
}

// AddSegments gives a replay the chain's entries, up to a cut.
func AddSegments(ctx context.Context, store *backup.Store, c backup.Cluster, chain backup.Chain, cut Cut, replay *etcddir.Replay) error {
	if err := store.CheckRivals(ctx, c, chain); err != nil {
		return err
	}
	return EachSegment(ctx, store, c, chain.Segments, func(g backup.Segment, contents backup.Contents) error {
		through, err := cut(g, contents)
		if err != nil {
			return err
		}
		if g.Last.Index <= through {
			replay.Reaches = max(replay.Reaches, g.Revision)
		}
		return replay.Add(etcddir.Excerpt{After: g.After, Entries: contents.Entries}, through)
	})
}

// EachSegment reads several at once, and visits them in their order.
func EachSegment(ctx context.Context, store *backup.Store, c backup.Cluster, segments []backup.Segment, visit func(backup.Segment, backup.Contents) error) error {
	for batch := range slices.Chunk(segments, segmentsAtOnce) {
		contents := make([]backup.Contents, len(batch))
		reads, ctx := errgroup.WithContext(ctx)
		for i, g := range batch {
			reads.Go(func() (err error) {
				contents[i], err = store.ReadSegment(ctx, c, g)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for i, g := range batch {
			if err := visit(g, contents[i]); err != nil {
				return err
			}
		}
	}
	return nil
}
