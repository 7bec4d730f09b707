package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
)

// A lost fleet has no ledger, so the store itself says what a restore must know of each cluster. These notes
// follow CLUSTER/UID, as its journal does, and outlast its backups.
const (
	// succeedsName says whose place the cluster was to take, and how far that one had come.
	succeedsName = ".succeeds-%x-%x-of-%s"
	// acceptsInfix and a UID say whose clients keep their certificates.
	acceptsInfix = ".accepts-"
	// erasedSuffix says that a person has had its backups removed.
	erasedSuffix = ".erased"
)

// NoteSuccession says that a cluster which ends at a position is being restored under a new UID.
func (s *Store) NoteSuccession(ctx context.Context, c Cluster, end fleet.Position, by fleet.ClusterUID) error {
	return s.writeIfMarked(ctx, Cluster{c.Name, by}.keyWith(fmt.Sprintf(succeedsName, uint64(end.Term), uint64(end.Index), c.UID)), []byte(c.UID+"\n"))
}

// NoteAccepted says that a cluster accepts the clients of a lost fleet's.
func (s *Store) NoteAccepted(ctx context.Context, c Cluster, was fleet.ClusterUID) error {
	return s.writeIfMarked(ctx, c.keyWith(acceptsInfix+string(was)), []byte(was+"\n"))
}

// Accepted returns the cluster that NoteAccepted gave for one, if any.
func (s *Store) Accepted(ctx context.Context, c Cluster) (fleet.ClusterUID, error) {
	objects, err := s.objects(ctx, c.keyWith(acceptsInfix))
	for key := range objects {
		if was := strings.TrimPrefix(key, c.keyWith(acceptsInfix)); isPlain(was) {
			return fleet.ClusterUID(was), nil
		}
	}
	return "", err
}

// Account is what the store has been told of a cluster.
type Account struct {
	Cluster
	journal.Account
	Erased bool

	succeeds map[fleet.ClusterUID]fleet.Position
}

// Last returns the newest record, or nil.
func (a Account) Last() *fleet.RecordCopy {
	if len(a.Records) == 0 {
		return nil
	}
	return &a.Records[len(a.Records)-1]
}

// Account reads one. With ErrSomeUnread it has the rest.
func (s *Store) Account(ctx context.Context, c Cluster) (_ Account, unread error) {
	a := Account{Cluster: c, succeeds: map[fleet.ClusterUID]fleet.Position{}}
	objects, err := s.objects(ctx, c.keyWith("."))
	if err != nil {
		return a, fmt.Errorf("list the records of %s: %w", c.Name, err)
	}
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		var end fleet.Position
		var of fleet.ClusterUID
		if _, err := fmt.Sscanf(strings.TrimPrefix(key, c.keyWith("")), succeedsName, &end.Term, &end.Index, &of); err == nil {
			a.succeeds[of] = end
		}
	}
	a.Erased = objects[c.keyWith(erasedSuffix)] != nil
	a.Account, unread = s.replay(ctx, c, objects)
	return a, unread
}

// Beginnings returns the base of each of a cluster's histories that opened after a generation, if the store still has it.
// With ErrSomeUnread it returns the rest.
func (s *Store) Beginnings(ctx context.Context, a Account, after fleet.Generation) (bases []*fleet.Backup, unread error) {
	var stored []fleet.Backup
	for _, held := range a.Records {
		c := held.Record
		if c.Opened <= after || !BeginsHistory(c) {
			continue
		}
		var base *fleet.Backup
		var err error
		if after = c.Opened; c.Origin.Backup == nil {
			base, err = s.bridged(ctx, c)
		} else {
			if stored == nil {
				stored, err = s.withImports(ctx, a.Cluster)
			}
			base = evidence.Began(c, nil, stored)
		}
		switch {
		case err != nil && !errors.Is(err, ErrSomeUnread):
			return nil, err
		case base == nil:
			unread = cmp.Or(unread, err)
		default:
			bases = append(bases, base)
		}
	}
	return bases, unread
}

// BeginsHistory reports whether a record's open generation does not follow from any log.
func BeginsHistory(c fleet.Cluster) bool {
	return c.Generation == c.Opened && !c.Origin.FromArchive() && (c.Origin.Backup != nil || c.Origin.Kind() == fleet.NewHistory)
}

func (s *Store) withImports(ctx context.Context, c Cluster) ([]fleet.Backup, error) {
	own, unread := s.List(ctx, c)
	if unread != nil && !errors.Is(unread, ErrSomeUnread) {
		return nil, unread
	}
	imports, err := s.List(ctx, Cluster{c.Name, Imported})
	return append(own, imports...), cmp.Or(err, unread)
}

// accounts reads that of each cluster that has had a name.
func (s *Store) accounts(ctx context.Context, name fleet.ClusterName) (all []Account, _ listing, _ error) {
	objects, uids, archived, err := s.namesakes(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	for _, c := range archived {
		uids = append(uids, c.UID)
	}
	for _, uid := range uids {
		a, err := s.Account(ctx, Cluster{name, uid})
		if err != nil && a.Deleted.IsZero() {
			return nil, nil, err
		}
		all = append(all, a)
	}
	return all, objects, nil
}
