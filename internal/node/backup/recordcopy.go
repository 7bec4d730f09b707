package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

func (c Cluster) keyWith(suffix string) string { return strings.TrimSuffix(c.prefix(), "/") + suffix }

// writeIfMarked writes nothing under a mount that is missing.
func (s *Store) writeIfMarked(ctx context.Context, key string, text []byte) error {
	if err := s.marked(ctx); err != nil {
		return err
	}
	return s.write(ctx, key, text)
}

// Holding is what the store has of one cluster. Copy and Newest may be nil.
type Holding struct {
	Cluster
	Copy   *fleet.RecordCopy
	Newest *fleet.Backup
	// LeaseBound is the highest that NoteLeaseBound was given, or zero.
	LeaseBound time.Duration
	// History is the number of Newest's history. It is read only if Copy is of an earlier generation, or missing.
	History fleet.Revision
	// Deleting is set if the store shows an order to delete it, and Copy does not.
	Deleting bool
	// Behind has what NoteBehind was given by this installation.
	Behind map[fleet.Generation]fleet.Position
	// unread is the highest index among the snapshots of a deleted cluster, if Newest could not be read.
	unread fleet.Index
}

// namesakes lists what lies under a name. It returns the UIDs there, in order, and the clusters that have only an archive.
func (s *Store) namesakes(ctx context.Context, name fleet.ClusterName) (_ listing, _ []fleet.ClusterUID, archived []Cluster, _ error) {
	prefix := string(name) + "/"
	objects, err := s.objects(ctx, prefix)
	if err == nil && len(objects) == 0 {
		err = s.marked(ctx)
	}
	if err != nil {
		return nil, nil, nil, fmt.Errorf("list the backups of %s: %w", name, err)
	}
	uids := map[fleet.ClusterUID]bool{}
	for key := range objects {
		first, _, nested := strings.Cut(strings.TrimPrefix(key, prefix), "/")
		if uid, isCopy := cutCopySuffix(first); (nested || isCopy) && isPlain(uid) && fleet.ClusterUID(uid) != Imported {
			uids[fleet.ClusterUID(uid)] = true
		}
	}
	if archived, err = s.onlyArchived(ctx, name, uids); err != nil {
		return nil, nil, nil, fmt.Errorf("list the archives of %s: %w", name, err)
	}
	return objects, slices.Sorted(maps.Keys(uids)), archived, nil
}

// Holdings returns what the store has of each cluster that has had the name, deleted ones too.
func (s *Store) Holdings(ctx context.Context, name fleet.ClusterName) ([]Holding, error) {
	objects, uids, archived, err := s.namesakes(ctx, name)
	if err != nil {
		return nil, err
	}
	var all []Holding
	for _, c := range archived {
		h, err := s.holding(ctx, c, objects)
		if err != nil {
			return nil, err
		}
		all = append(all, h)
	}
	for _, uid := range uids {
		h, err := s.holding(ctx, Cluster{name, uid}, objects)
		if err != nil {
			return nil, err
		}
		if h.Newest, err = s.Newest(ctx, h.Cluster); err != nil {
			if h.unread = objects.highestIndex(h.Cluster); h.Copy == nil || !h.Copy.Record.Deleting || h.unread == 0 {
				return nil, err
			}
		}
		if h.History, err = s.historyOf(ctx, h, objects); err != nil {
			return nil, err
		}
		all = append(all, h)
	}
	return all, nil
}

// holding has what a cluster's journal and notes say, and nothing yet of its snapshots.
func (s *Store) holding(ctx context.Context, c Cluster, objects listing) (Holding, error) {
	told, _ := s.replay(ctx, c, objects) // Undecided is set if an unread entry matters here
	h := Holding{Cluster: c, Copy: told.Decided, LeaseBound: objects.leaseBound(c), Behind: s.behind(ctx, c, objects)}
	h.Deleting = told.Ordered && (h.Copy == nil || !h.Copy.Record.Deleting)
	return h, told.Undecided
}

func (s *Store) historyOf(ctx context.Context, h Holding, objects listing) (fleet.Revision, error) {
	b := h.Newest
	if b == nil || h.Copy != nil && h.Copy.Record.Opened >= b.Applied.Term.Generation() || objects[b.Key] == nil || objects[b.Key+recordSuffix] == nil {
		return 0, nil
	}
	stored, err := s.readRecord(ctx, objects[b.Key], objects[b.Key+recordSuffix])
	if stored == nil {
		return 0, err
	}
	return stored.History, nil
}

// readChecked returns nil for an object that is damaged each time that it is read.
func readChecked[T any](ctx context.Context, s *Store, key string, parse func([]byte) (T, error)) (*T, error) {
	for range maxDownloads {
		text, err := s.readAll(ctx, key)
		if err != nil {
			return nil, err
		}
		if found, err := parse(text); err == nil {
			return &found, nil
		} else if fleet.ReasonOf(err) != fleet.Damaged {
			return nil, err
		}
	}
	return nil, nil
}
