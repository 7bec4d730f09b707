package ledger

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// An adoption's logins are kept beside its record, and written with it, since an operator of release 0.1 would stop at that field.
const loginsPrefix = "logins/"

type adoptionLogins struct {
	UID    fleet.ClusterUID `json:"uid"`
	Logins []string         `json:"logins"`
}

// readLogins gives a record its own, unless such an operator has ended or replaced it. It returns what is stored.
func (s *Store) readLogins(ctx context.Context, name fleet.ClusterName, r *adoption.Record) (adoptionLogins, error) {
	kept, _, err := get[adoptionLogins](ctx, s, loginsPrefix+string(name))
	if kept.UID == r.UID && r.NeedsCredentials() {
		r.Source.Logins = kept.Logins
	}
	return kept, err
}

// replace returns the write that makes them a record's, if one is needed.
func (l adoptionLogins) replace(name fleet.ClusterName, r adoption.Record) ([]*pb.RequestOp, error) {
	key, logins := loginsPrefix+string(name), r.Source.Logins
	switch {
	case slices.Equal(l.Logins, logins) && (l.UID == r.UID || len(logins) == 0):
		return nil, nil
	case len(logins) == 0:
		return []*pb.RequestOp{deleteOp(oneKey(key))}, nil
	}
	value, err := encode(adoptionLogins{r.UID, logins}, "")
	return []*pb.RequestOp{putOp(key, value)}, err
}

func withoutLogins(r adoption.Record) adoption.Record {
	r.Source.Logins = nil
	return r
}
