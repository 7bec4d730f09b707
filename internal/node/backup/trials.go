package backup

import (
	"context"
	"strings"

	"requorum/internal/core/fleet"
)

// A restore that was tried and failed leaves a note, so that every operator knows of it, also after a restart.

const failureSuffix = ".txt"

func failuresPrefix(id fleet.ID) string { return operatorsPrefix(id) + "unrestorable/" }

// NoteTrial leaves that note, or with no failure removes it.
func (s *Store) NoteTrial(ctx context.Context, id fleet.ID, c Cluster, failure error) error {
	key := failuresPrefix(id) + c.keyWith(failureSuffix)
	if failure == nil {
		return s.remove(ctx, key)
	}
	return s.writeIfMarked(ctx, key, []byte(failure.Error()+"\n"))
}

// FailedTrials returns the clusters that have one.
func (s *Store) FailedTrials(ctx context.Context, id fleet.ID) (failed []Cluster, _ error) {
	objects, err := s.objects(ctx, failuresPrefix(id))
	for key := range objects {
		name, rest, _ := strings.Cut(strings.TrimPrefix(key, failuresPrefix(id)), "/")
		if uid, isNote := strings.CutSuffix(rest, failureSuffix); isNote {
			failed = append(failed, Cluster{fleet.ClusterName(name), fleet.ClusterUID(uid)})
		}
	}
	return failed, err
}
