package backup

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// A seed is the snapshot that a cluster is imported or restored from. The clusters of a name share one folder
// of those, so only their records say whose each is.

// NamesSeed reports whether a record's cluster began from the snapshot with a key, or is about to.
func NamesSeed(c fleet.Cluster, key string) bool {
	named := []*fleet.Backup{c.Spec.Seed, c.Origin.Backup}
	if c.Override != nil {
		named = append(named, c.Override.Block.Backup)
	}
	return slices.ContainsFunc(named, func(b *fleet.Backup) bool { return b != nil && b.Key != "" && strings.HasPrefix(key, b.Key) })
}

func (a Account) claims(key string) bool {
	return slices.ContainsFunc(a.Records, func(c fleet.RecordCopy) bool { return NamesSeed(c.Record, key) })
}

func isClaimed(accounts []Account, key string) bool {
	return slices.ContainsFunc(accounts, func(a Account) bool { return !a.Erased && a.claims(key) })
}

// Seeds returns the keys of a name's seeds, whole or not: those that an undeleted cluster began from, and those that no cluster did.
func (s *Store) Seeds(ctx context.Context, name fleet.ClusterName) (inUse, unused []string, _ error) {
	objects, err := s.list(ctx, Cluster{name, Imported})
	if err != nil || len(objects) == 0 {
		return nil, nil, err
	}
	accounts, _, err := s.accounts(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	undeleted := slices.DeleteFunc(slices.Clone(accounts), func(a Account) bool { return !a.Deleted.IsZero() })
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		switch {
		case !snapshotName.MatchString(path.Base(key)):
		case isClaimed(undeleted, key):
			inUse = append(inUse, key)
		case !isClaimed(accounts, key):
			unused = append(unused, key)
		}
	}
	return inUse, unused, nil
}

// CheckNoDeletedBase refuses if one of a name's seeds is the base of a deleted cluster that has not been erased.
func (s *Store) CheckNoDeletedBase(ctx context.Context, name fleet.ClusterName) error {
	objects, err := s.list(ctx, Cluster{name, Imported})
	if err != nil {
		return err
	}
	accounts, _, err := s.accounts(ctx, name)
	for _, a := range accounts {
		if !a.Deleted.IsZero() && !a.Erased && slices.ContainsFunc(slices.Collect(maps.Keys(objects)), a.claims) {
			return fleet.Refuse(fleet.Mismatch, "a deleted cluster's backups rest on one of those snapshots: if you want those gone too, first run `requorum erase %s --uid %s --destroy-data`", name, a.UID)
		}
	}
	return err
}

// RetainSeeds is Retain for a cluster's seeds. known are those that its ledger names.
func (s *Store) RetainSeeds(ctx context.Context, c Cluster, known []fleet.Backup, since time.Time, spared ...fleet.Gap) error {
	seeds, err := s.List(ctx, Cluster{c.Name, Imported})
	if len(seeds) == 0 {
		return err
	}
	a, err := s.Account(ctx, c)
	if err != nil {
		return err
	}
	own, err := s.List(ctx, c)
	for _, seed := range seeds {
		began := fleet.Generation(1)
		for _, held := range a.Records {
			if from := held.Record.Origin.Backup; from != nil && from.Key == seed.Key {
				began = max(began, held.Record.Generation)
			}
		}
		isOwn := a.claims(seed.Key) || slices.ContainsFunc(known, func(b fleet.Backup) bool { return b.Key == seed.Key })
		replaces := func(b fleet.Backup) bool { return b.Applied.Term.Generation() >= began && !b.At.After(since) }
		if isOwn && !seed.At.After(since) && slices.ContainsFunc(own, replaces) && !slices.ContainsFunc(spared, func(gap fleet.Gap) bool { return gap.Has(began) }) {
			err = errors.Join(err, s.Delete(ctx, seed))
		}
	}
	return err
}

// seedsToErase picks those that only this cluster began from. Earlier releases kept no list of them, so it also takes
// any that nobody claims and that is older than the deletion, unless another fleet may be about to begin from it.
func (s *Store) seedsToErase(ctx context.Context, c Cluster) (doomed func(key string) bool, _ error) {
	others, _, err := s.accounts(ctx, c.Name)
	var own Account
	if i := slices.IndexFunc(others, func(a Account) bool { return a.UID == c.UID }); i >= 0 {
		own = others[i]
		others = slices.Delete(others, i, i+1)
	}
	shared := slices.ContainsFunc(others, func(a Account) bool {
		_, succeeded := own.succeeds[a.UID]
		return a.Deleted.IsZero() && !a.Erased && !succeeded && (a.Last() == nil || own.Last() == nil || a.Last().Fleet != own.Last().Fleet)
	})
	return func(key string) bool {
		at := takenAt(key)
		return !isClaimed(others, key) && (own.claims(key) || !shared && !at.IsZero() && at.Before(own.Deleted))
	}, err
}

// takenAt reads the time in the key of a snapshot or its record. It is zero for any other.
func takenAt(key string) (at time.Time) {
	if parts := strings.Split(path.Base(key), "-"); len(parts) > 2 {
		at, _ = time.Parse(keyTime, parts[2])
	}
	return at
}

// eraseSeeds returns the keys that it has removed, and fails unless the store then shows none of them. It leaves what a living record names.
func (s *Store) eraseSeeds(ctx context.Context, c Cluster, living []fleet.Cluster) (erased []string, _ error) {
	folder := Cluster{c.Name, Imported}
	find := func(doomed func(string) bool) ([]string, []version, error) {
		objects, err := s.list(ctx, folder)
		versions, unlisted := s.versions(ctx, span{prefix: folder.prefix()}, doomed)
		return slices.DeleteFunc(slices.Sorted(maps.Keys(objects)), func(key string) bool { return !doomed(key) }), versions, errors.Join(err, unlisted)
	}
	if keys, versions, err := find(anyKey); len(keys)+len(versions) == 0 && s.azure == nil || c == folder {
		return nil, err
	}
	picked, err := s.seedsToErase(ctx, c)
	if err != nil {
		return nil, err
	}
	doomed := func(key string) bool {
		return picked(key) && !slices.ContainsFunc(living, func(c fleet.Cluster) bool { return NamesSeed(c, key) })
	}
	erased, versions, err := find(doomed)
	for _, v := range versions {
		erased = append(erased, v.key)
	}
	err = errors.Join(err, s.removeVersions(ctx, versions))
	keys, _, _ := find(doomed) // the check below fails as this does
	slices.Reverse(keys)       // each record before its snapshot
	if err := errors.Join(err, s.remove(ctx, keys...)); err != nil {
		return nil, err
	}
	if keys, versions, err = find(doomed); len(keys)+len(versions) > 0 {
		return nil, errors.New("the backup store still lists a snapshot that it began from: erase it again")
	}
	return erased, errors.Join(err, s.checkAzureErased(ctx, folder.prefix(), doomed))
}
