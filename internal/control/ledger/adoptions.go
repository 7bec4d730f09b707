package ledger

import (
	"bytes"
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// Adoptions are kept apart from their clusters' records, whose copies on volumes and in backups must hold no credentials.
const adoptionPrefix = "adoption/"

// Adoption is one as the ledger had it at one version.
type Adoption struct {
	adoption.Record
	At Version
}

// LastAdoption is the version of the last write of one that the cache has seen since it was loaded.
func (s *Store) LastAdoption() Version { return Version(s.cache.adoption.Load()) }

func (c *cache) noteAdoptions(events []*mvccpb.Event) {
	for _, event := range events {
		if bytes.HasPrefix(event.Kv.Key, []byte(adoptionPrefix)) {
			c.adoption.Store(event.Kv.ModRevision)
		}
	}
}

// Adoptions reads linearizably those that were written after a version.
func (s *Store) Adoptions(ctx context.Context, after Version) (all []Adoption, _ error) {
	changed := under(adoptionPrefix)
	changed.MinModRevision = int64(after) + 1
	kvs, err := s.read(ctx, changed)
	for _, kv := range kvs {
		r, err := valueOf[adoption.Record](kv)
		if err == nil && r.NeedsCredentials() {
			_, err = s.readLogins(ctx, r.Spec.Name, &r)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, Adoption{r, Version(kv.ModRevision)})
	}
	return all, err
}

// UpdateAdoption changes one atomically, which is zero if there is none. It may call change more than once.
// A change that takes a new order is checked as other orders are, and its event is listed unless that is zero.
func (s *Store) UpdateAdoption(ctx context.Context, name fleet.ClusterName, e fleet.Event, change func(*adoption.Record) error) (none Adoption, _ error) {
	if err := s.corroborate(ctx); err != nil {
		return none, err
	}
	key := adoptionPrefix + string(name)
	e.Cluster = name
	for range maxSwaps {
		r, version, err := get[adoption.Record](ctx, s, key)
		ordered, also := r.Ordered, new(pb.TxnRequest)
		var logins adoptionLogins
		if err == nil {
			logins, err = s.readLogins(ctx, name, &r)
		}
		if err == nil {
			err = change(&r)
		}
		if err == nil && r.Ordered != ordered {
			also, err = s.admitOrder(ctx, fleet.Order{Ticket: r.Ordered, Event: e}, key)
		}
		if err != nil {
			return none, err
		}
		beside, err := logins.replace(name, r)
		if err != nil {
			return none, err
		}
		also.Success = append(also.Success, beside...)
		version, err = s.swap(ctx, key, version, withoutLogins(r), also)
		if fleet.ReasonOf(err) != fleet.Mismatch {
			return Adoption{r, version}, err
		}
	}
	return none, fmt.Errorf("the adoption of %s changed under %d attempts to update it", name, maxSwaps)
}

// admitOrder returns what must go with the write of an order: its event, and that its giver is still allowed.
func (s *Store) admitOrder(ctx context.Context, o fleet.Order, key string) (*pb.TxnRequest, error) {
	found, stillAllowed, err := s.readFor(ctx, o, eventsPrefix+key)
	if err != nil {
		return nil, err
	} else if restate.RebuiltBetween(int64(o.Ticket), found.Header.Revision) {
		return nil, errRebuiltSince
	}
	listed, err := s.listEvent(key, o.Event, found.Responses[0].GetResponseRange().Kvs)
	return &pb.TxnRequest{Compare: []*pb.Compare{stillAllowed}, Success: listed}, err
}

// AwaitHeld returns once no old copy of the ledger can be confirmed that lacks a write (rule 17).
func (s *Store) AwaitHeld(ctx context.Context, v Version) error { return s.held.await(ctx, int64(v)) }

// doubtAdoptions marks each one that a rebuild finds. If it were believed, it could lift a fence that a lost decision relies on (rule 21).
func doubtAdoptions(ctx context.Context, staged *etcdserver.EtcdServer, put func(key string, data any)) error {
	left, err := staged.Range(ctx, under(adoptionPrefix))
	for _, kv := range left.GetKvs() {
		r, err := valueOf[adoption.Record](kv)
		if err != nil {
			return err
		}
		r.Doubt(fleet.Revision(left.Header.Revision))
		put(string(kv.Key), r)
	}
	return err
}
