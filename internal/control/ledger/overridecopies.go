package ledger

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
)

// stages are an override's outcomes, in the order in which it can have them. One of an earlier release has none.
var stages = []fleet.Outcome{"", fleet.Pending, fleet.CarriedOut, fleet.Replaced, fleet.Lapsed}

func stageOf(o fleet.Override) int { return slices.Index(stages, o.Outcome) }

// copyName ends in the stage, so that a late upload replaces no later outcome.
func copyName(o fleet.Override) string {
	return fmt.Sprintf("%s%s@%d", copiesOf(o.Cluster), strings.ReplaceAll(strings.TrimPrefix(overrideKey(o), overridePrefix), "/", "-"), stageOf(o))
}

func copiesOf(name fleet.ClusterName) string {
	if name == "" {
		return ""
	}
	return url.PathEscape(strings.Trim(string(name), "()")) + "."
}

// forgotten stands for the plan and the giver of an override whose order was lost with the ledger.
const forgotten = "unknown"

// standIn is the entry for an override that only the volumes have shown, and that has lapsed.
func standIn(c fleet.Cluster, now time.Time) fleet.Override {
	return fleet.Override{
		Cluster: c.Spec.Name, Generation: c.Seated(), Plan: forgotten, By: forgotten, At: now, Outcome: fleet.Lapsed,
		Reason: "its order was lost with the ledger, and the rebuild found that it had not opened",
	}
}

// WithoutStandIns leaves out each stand-in whose override is listed after all. The list must have its outcomes, oldest first.
func WithoutStandIns(all []fleet.Override) (listed []fleet.Override) {
	for _, o := range all {
		if o.Plan != forgotten || !slices.ContainsFunc(listed, func(given fleet.Override) bool {
			return given.Cluster == o.Cluster && given.Outcome == fleet.Lapsed && given.Generation >= o.Generation
		}) {
			listed = append(listed, o)
		}
	}
	return listed
}

// sharedWithin is how soon after a rebuild the operators have called ShareOverrides by themselves.
const sharedWithin = 5 * time.Minute

// OverridesWithLost is Overrides, but just after a rebuild it first asks the backup store for the earlier ones.
func (s *Store) OverridesWithLost(ctx context.Context) ([]fleet.Override, error) {
	given, err := s.Overrides(ctx)
	if !slices.ContainsFunc(given, func(o fleet.Override) bool { return o.Cluster == OverrideOfLedger && time.Since(o.At) < sharedWithin }) {
		return given, err
	}
	brief, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_ = s.ShareOverrides(brief, "") // they follow once the store is back
	return s.Overrides(ctx)
}

// ShareOverrides gives the backup store the overrides that it lacks, and takes from it those that the ledger has lost.
// With a name, it does so only for that cluster's.
func (s *Store) ShareOverrides(ctx context.Context, of fleet.ClusterName) error {
	store, id := s.surveyor.Backups, s.replica.credentials.Fleet
	if store == nil {
		return nil
	}
	stored, err := store.OverrideNames(ctx, id, copiesOf(of))
	if err != nil {
		return err
	}
	given, err := s.Overrides(ctx)
	if err != nil {
		return err
	}
	lost := map[string]string{} // the last copy of each, by its name without the stage
	for _, name := range stored {
		stem, _, _ := strings.Cut(name, "@")
		lost[stem] = name
	}
	var unstored []fleet.Override
	for _, o := range given {
		name := copyName(o)
		stem, _, _ := strings.Cut(name, "@")
		if name > lost[stem] && (of == "" || o.Cluster == of) {
			unstored = append(unstored, o)
		}
		if name >= lost[stem] {
			delete(lost, stem)
		}
	}
	for _, name := range slices.Sorted(maps.Values(lost)) {
		if err := s.recallOverride(ctx, name); err != nil {
			return err
		}
	}
	for _, o := range unstored {
		if err := store.PutOverride(ctx, id, copyName(o), o); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) recallOverride(ctx context.Context, name string) error {
	o, err := s.surveyor.Backups.Override(ctx, s.replica.credentials.Fleet, name)
	if o == nil {
		return err
	}
	known, version, err := get[fleet.Override](ctx, s, overrideKey(*o))
	if err != nil || version != 0 && stageOf(known) >= stageOf(*o) {
		return err
	}
	if _, err = s.swap(ctx, overrideKey(*o), version, *o, new(pb.TxnRequest)); fleet.ReasonOf(err) == fleet.Mismatch {
		return nil // another operator was first
	}
	return err
}
