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

// recordCopySuffix follows CLUSTER/UID. The copy lies beside the cluster's backups and not among them,
// so that it outlasts them.
const recordCopySuffix = ".record"

// deletionSuffix takes its place for the last record of a deleted cluster, which no late upload of an earlier one can then replace.
const deletionSuffix = ".deleted"

func (c Cluster) keyWith(suffix string) string { return strings.TrimSuffix(c.prefix(), "/") + suffix }

// cutCopySuffix returns the UID in the name of either.
func cutCopySuffix(name string) (uid string, isCopy bool) {
	if uid, isCopy = strings.CutSuffix(name, deletionSuffix); isCopy {
		return uid, true
	}
	return strings.CutSuffix(name, recordCopySuffix)
}

// PutRecordCopy keeps a copy of a cluster's record, for a ledger that has to be rebuilt.
func (s *Store) PutRecordCopy(ctx context.Context, c fleet.RecordCopy) error {
	return s.putCopy(ctx, c, recordCopySuffix)
}

// PutDeletion keeps the last record of a cluster that is gone.
func (s *Store) PutDeletion(ctx context.Context, c fleet.RecordCopy) error {
	return s.putCopy(ctx, c, deletionSuffix)
}

func (s *Store) putCopy(ctx context.Context, c fleet.RecordCopy, suffix string) error {
	if r := c.Record; r.Inherited && r.Deleting {
		return s.noteDeclined(ctx, c.Fleet, Cluster{r.Spec.Name, r.UID})
	} else if r.Inherited { // that UID's objects are another fleet's
		return nil
	}
	text, err := c.Encode()
	if err != nil {
		return err
	}
	return s.writeIfMarked(ctx, Cluster{c.Record.Spec.Name, c.Record.UID}.keyWith(suffix), text)
}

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
		h := Holding{Cluster: c, LeaseBound: objects.leaseBound(c), Behind: s.behind(ctx, c, objects)}
		if h.Deleting, err = s.orderedDeleted(ctx, c, objects); err != nil {
			return nil, err
		}
		all = append(all, h)
	}
	for _, uid := range uids {
		h := Holding{Cluster: Cluster{name, uid}, LeaseBound: objects.leaseBound(Cluster{name, uid})}
		h.Behind = s.behind(ctx, h.Cluster, objects)
		if h.Copy, err = s.lastCopy(ctx, h.Cluster, objects); err != nil {
			return nil, err
		}
		if h.Copy, err = s.unlessLapsed(ctx, h.Cluster, objects, h.Copy); err != nil {
			return nil, err
		}
		if h.Newest, err = s.Newest(ctx, h.Cluster); err != nil {
			if h.unread = objects.highestIndex(h.Cluster); h.Copy == nil || !h.Copy.Record.Deleting || h.unread == 0 {
				return nil, err
			}
		}
		if h.Copy == nil || !h.Copy.Record.Deleting {
			if h.Deleting, err = s.orderedDeleted(ctx, h.Cluster, objects); err != nil {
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

// lastCopy prefers the deletion. If that can't be read, a record which says the same will do.
func (s *Store) lastCopy(ctx context.Context, c Cluster, objects listing) (last *fleet.RecordCopy, unread error) {
	if key := c.keyWith(deletionSuffix); objects[key] != nil {
		last, unread = readChecked(ctx, s, key, fleet.ParseRecordCopy)
	}
	if last != nil || objects[c.keyWith(recordCopySuffix)] == nil {
		return last, unread
	}
	last, err := s.recordCopy(ctx, c)
	if unread != nil && (last == nil || !last.Record.Deleting) {
		return nil, unread
	}
	return last, err
}

func (s *Store) recordCopy(ctx context.Context, c Cluster) (*fleet.RecordCopy, error) {
	return readChecked(ctx, s, c.keyWith(recordCopySuffix), fleet.ParseRecordCopy)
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
