package ledger

import (
	"context"
	"encoding/json"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/warden"
	"requorum/internal/platform/orchestrator"
)

// A platform with no store of its own keeps its rows here. Each write also touches the head, so that
// asking whether anything has changed reads one key.
const rowPrefix, rowsHead = "platform/", "platform-head"

// Rows implements orchestrator.Table.
func (s *Store) Rows(ctx context.Context, after int64) (rows []orchestrator.Row, through int64, err error) {
	if !s.lacksPlaces() {
		if err := s.corroborate(ctx); err != nil {
			return nil, 0, err
		}
	}
	head, err := s.readOn(ctx, &s.replica.started, oneKey(rowsHead))
	if err != nil || len(head) == 0 {
		return nil, 0, err
	}
	through = head[0].ModRevision
	if through <= after {
		return nil, through, nil
	}
	changed := under(rowPrefix)
	changed.MinModRevision = after + 1
	kvs, err := s.readOn(ctx, &s.replica.started, changed)
	if err != nil {
		return nil, 0, err
	}
	for _, kv := range kvs {
		value, err := valueOf[json.RawMessage](kv)
		if err != nil {
			return nil, 0, err
		}
		rows = append(rows, orchestrator.Row{Key: strings.TrimPrefix(string(kv.Key), rowPrefix), Value: value, Version: kv.ModRevision})
	}
	return rows, through, nil
}

// PutRow implements orchestrator.Table.
func (s *Store) PutRow(ctx context.Context, row orchestrator.Row) (int64, error) {
	head, err := encode(row.Key, "")
	if err != nil {
		return 0, err
	}
	if s.lacksPlaces() {
		return s.putRowEarly(ctx, row, putOp(rowsHead, head))
	}
	if err := s.corroborate(ctx); err != nil {
		return 0, err
	}
	version, err := s.swap(ctx, rowPrefix+row.Key, Version(row.Version), row.Value, &pb.TxnRequest{Success: []*pb.RequestOp{putOp(rowsHead, head)}})
	return int64(version), err
}

// lacksPlaces reports whether the replica answers nothing until it reaches its places. Its rows are kept even so, since they say where those are.
func (s *Store) lacksPlaces() bool {
	wait := s.Waits()
	return wait != nil && (wait.Starting || wait.Stopped)
}

func (s *Store) putRowEarly(ctx context.Context, row orchestrator.Row, head *pb.RequestOp) (version int64, _ error) {
	value, err := encode(row.Value, "")
	if err != nil {
		return 0, err
	}
	key := rowPrefix + row.Key
	err = s.callOn(ctx, &s.replica.started, writing, func(ctx context.Context, server *etcdserver.EtcdServer) (int64, error) {
		reply, err := server.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{isAt(key, Version(row.Version))}, Success: []*pb.RequestOp{putOp(key, value), head}})
		if err == nil && !reply.Succeeded {
			return 0, fleet.Refuse(fleet.Mismatch, "%s is no longer at version %d", key, row.Version)
		}
		version = reply.GetHeader().GetRevision()
		return version, err
	})
	return version, err
}

// Clusters implements orchestrator.Table.
func (s *Store) Clusters(ctx context.Context) (map[fleet.ClusterName]bool, error) {
	if err := s.Sync(ctx); err != nil {
		return nil, err
	}
	names := map[fleet.ClusterName]bool{}
	for r := range s.Each {
		names[r.Spec.Name] = true
	}
	return names, nil
}

// Mirrored implements orchestrator.Table.
func (s *Store) Mirrored(ctx context.Context) (map[fleet.MachineID][]fleet.ClusterName, error) {
	if err := s.Sync(ctx); err != nil {
		return nil, err
	}
	kept := map[fleet.MachineID][]fleet.ClusterName{}
	for r := range s.Each {
		for _, m := range r.Mirrors {
			if m.State != fleet.Released && m.State != fleet.Discarded {
				kept[m.Keeper] = append(kept[m.Keeper], r.Spec.Name)
			}
		}
	}
	return kept, nil
}

// Needs implements orchestrator.Table.
func (s *Store) Needs(ctx context.Context, machine fleet.MachineID, stays func(fleet.MachineID) bool) (string, error) {
	p, _, err := get[places](ctx, s, placesKey)
	if err != nil {
		return "", err
	}
	if p.Needs(place.Holder{Machine: machine}, func(h place.Holder) bool { return h.Machine == "" || stays(h.Machine) }) {
		return "noting the ledger's decisions", nil
	}
	settings, err := s.Settings(ctx)
	if err == nil && warden.Needs(settings.Wardens, machine, stays) {
		return "standing in for the ledger", nil
	}
	return "", err
}
