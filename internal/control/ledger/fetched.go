package ledger

import (
	"context"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// Under fetchedPrefix is a note for each cluster and admin, so that a revocation can say whose clients it would cut off.
const fetchedPrefix = "fetched/"

func fetchedOf(name fleet.ClusterName) string { return fetchedPrefix + string(name) + "/" }

type fetched struct {
	Cluster fleet.ClusterName `json:"cluster"`
	UID     fleet.ClusterUID  `json:"uid"`
	Admin   string            `json:"admin"`
	// Ends is no earlier than any certificate that the admin has fetched for the cluster.
	Ends time.Time `json:"ends"`
}

// NoteFetched records that an admin gets a client's certificate. It writes about once a day for each cluster and admin.
func (s *Store) NoteFetched(ctx context.Context, admin string, c fleet.Cluster, ends time.Time) error {
	const day = 24 * time.Hour
	key := fetchedOf(c.Spec.Name) + strings.ToLower(admin)
	covers := func(f fetched) bool { return f.UID == c.UID && !f.Ends.Before(ends) }
	if was, _, err := get[fetched](ctx, s, key); err != nil || covers(was) {
		return err
	}
	return update(ctx, s, key, func(f *fetched) {
		if !covers(*f) {
			*f = fetched{Cluster: c.Spec.Name, UID: c.UID, Admin: admin, Ends: ends.Add(day)}
		}
	})
}

// FetchedBy returns the clusters that may still take a certificate which an admin has fetched. The list is not whole if
// the ledger was rebuilt within the life of one.
func (s *Store) FetchedBy(ctx context.Context, admin string, life time.Duration) (clusters []fleet.ClusterName, whole bool, _ error) {
	notes, err := list[fetched](ctx, s, fetchedPrefix)
	if err != nil {
		return nil, false, err
	}
	if err := s.Sync(ctx); err != nil {
		return nil, false, err
	}
	for _, f := range notes {
		if r, found := s.Peek(f.Cluster); found && r.UID == f.UID && strings.EqualFold(f.Admin, admin) && time.Now().Before(f.Ends) {
			clusters = append(clusters, f.Cluster)
		}
	}
	overrides, err := s.Overrides(ctx)
	return clusters, !slices.ContainsFunc(overrides, func(o fleet.Override) bool { return o.Cluster == OverrideOfLedger && time.Since(o.At) < life }), err
}
