package ledger

import (
	"bytes"
	"context"
	"fmt"
	"reflect"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/standby"
)

// A standby cluster's record is kept apart from that of its copy, which it outlives.
const standbyPrefix = "standby/"

// LastStandby changes when the cache sees a write of one.
func (s *Store) LastStandby() Version { return Version(s.cache.standby.Load()) }

func (c *cache) noteStandbys(events []*mvccpb.Event) {
	for _, event := range events {
		if bytes.HasPrefix(event.Kv.Key, []byte(standbyPrefix)) {
			c.standby.Store(event.Kv.ModRevision)
		}
	}
}

// Standbys reads all of them linearizably.
func (s *Store) Standbys(ctx context.Context) ([]standby.Record, error) {
	return list[standby.Record](ctx, s, standbyPrefix)
}

// CarryOnStandby is Carry for one.
func (s *Store) CarryOnStandby(ctx context.Context, o fleet.Order, name fleet.ClusterName, change func(*standby.Record) error) error {
	if err := s.corroborate(ctx); err != nil {
		return err
	}
	key := standbyPrefix + string(name)
	o.Event.Cluster = name
	_, err := carry(ctx, s, o, key, func(r *standby.Record, _ *fleet.Order) (bool, error) {
		was := *r
		err := change(r)
		return !reflect.DeepEqual(was, *r), err
	}, func(r standby.Record, from Version, also *pb.TxnRequest) (Version, error) {
		return s.swap(ctx, key, from, r, also)
	})
	return err
}

// UpdateStandby is an operator's own change of one, which is zero if there is none. It may call change more than once.
func (s *Store) UpdateStandby(ctx context.Context, name fleet.ClusterName, change func(*standby.Record) error) (none standby.Record, _ error) {
	if err := s.corroborate(ctx); err != nil {
		return none, err
	}
	key := standbyPrefix + string(name)
	for range maxSwaps {
		r, version, err := get[standby.Record](ctx, s, key)
		if err == nil {
			err = change(&r)
		}
		if err != nil {
			return none, err
		}
		if version, err = s.swap(ctx, key, version, r, new(pb.TxnRequest)); err == nil {
			return r, s.AwaitHeld(ctx, version)
		} else if fleet.ReasonOf(err) != fleet.Mismatch {
			return none, err
		}
	}
	return none, fmt.Errorf("the standby %s changed under %d attempts to update it", name, maxSwaps)
}
