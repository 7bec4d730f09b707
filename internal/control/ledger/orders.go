package ledger

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// A person's order may reach several operators, and one of them may wake long after the person has ordered
// something else. So each order has a ticket, and beside each record is the last ticket for each subject.
// That outlives the record, so a late order can't touch a namesake or make a deleted cluster again.
const ticketKey, ticketsPrefix = "ticket", "tickets/"

var errRebuiltSince = fleet.Refuse(fleet.Mismatch, "the ledger has been rebuilt since this order was given: give it again if it is still wanted")

// Ticket returns one that is above all before it, in this generation of the ledger and the earlier ones.
func (s *Store) Ticket(ctx context.Context) (fleet.Ticket, error) {
	value, err := encode(true, "")
	if err != nil {
		return 0, err
	}
	reply, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{putOp(ticketKey, value)}})
	return fleet.Ticket(reply.GetHeader().GetRevision()), err
}

// Carry carries out an order on a record, which is zero if there is none, and returns what is then on record.
// It may call change more than once.
func (s *Store) Carry(ctx context.Context, o fleet.Order, name fleet.ClusterName, change func(*fleet.Cluster) (bool, error)) (fleet.Cluster, error) {
	if err := s.corroborate(ctx); err != nil {
		return fleet.Cluster{}, err
	}
	o.Event.Cluster = name
	return carry(ctx, s, o, clusterKey(name), func(c *fleet.Cluster, o *fleet.Order) (bool, error) {
		uid, deleting := c.UID, c.Deleting
		changed, err := change(c)
		if c.UID != uid || c.Deleting != deleting {
			o.About = append(slices.Clone(o.About), fleet.Everything)
		}
		return changed, err
	}, func(c fleet.Cluster, from Version, also *pb.TxnRequest) (Version, error) {
		r, err := s.put(ctx, Record{c, from}, nil, also)
		return r.Version, err
	})
}

// CarryOnSettings is Carry for the fleet's settings.
func (s *Store) CarryOnSettings(ctx context.Context, o fleet.Order, change func(*fleet.Settings) (bool, error)) (fleet.Settings, error) {
	return carry(ctx, s, o, settingsKey, func(settings *fleet.Settings, _ *fleet.Order) (bool, error) { return change(settings) },
		func(settings fleet.Settings, from Version, also *pb.TxnRequest) (Version, error) {
			return s.swap(ctx, settingsKey, from, settings, also)
		})
}

// carry returns only once two places hold the outcome, even if another copy of the order wrote it (rule 17).
func carry[T any](ctx context.Context, s *Store, given fleet.Order, key string,
	change func(*T, *fleet.Order) (bool, error), write func(T, Version, *pb.TxnRequest) (Version, error),
) (T, error) {
	value, version, err := enact(ctx, s, given, key, change, write)
	if err != nil {
		return value, err
	}
	return value, s.held.await(ctx, int64(version))
}

// readFor reads keys for an order, unless its ticket is false or its giver was revoked. The comparison holds until the list of those changes.
func (s *Store) readFor(ctx context.Context, o fleet.Order, keys ...string) (*pb.TxnResponse, *pb.Compare, error) {
	var reads []*pb.RequestOp
	for _, key := range append(keys, settingsKey) {
		reads = append(reads, rangeOp(oneKey(key)))
	}
	found, _, err := s.write(ctx, &pb.TxnRequest{Success: reads})
	if err != nil {
		return nil, nil, err
	}
	if int64(o.Ticket) > found.Header.Revision {
		return nil, nil, fleet.Refuse(fleet.Mismatch, "this ledger never gave out the order's ticket: give the order again")
	}
	settings, version, err := firstOf[fleet.Settings](s, found.Responses[len(keys)].GetResponseRange().Kvs)
	if giver := rpc.CallerCertificate(ctx); err == nil && giver != nil {
		err = pki.Revoked(settings.Revoked).Check(giver)
	}
	return found, isAt(settingsKey, version), err
}

// subjectOf decodes what an order is about. A record has the verdicts applied, as in any other read.
func subjectOf[T any](s *Store, kvs, verdicts []*mvccpb.KeyValue) (T, Version, error) {
	value, version, err := firstOf[T](s, kvs)
	if c, isRecord := any(&value).(*fleet.Cluster); isRecord && err == nil {
		r, err := afterStored(Record{*c, version}, verdicts)
		*c = r.Cluster
		return value, r.Version, err
	}
	return value, version, err
}

func enact[T any](ctx context.Context, s *Store, given fleet.Order, key string,
	change func(*T, *fleet.Order) (bool, error), write func(T, Version, *pb.TxnRequest) (Version, error),
) (none T, _ Version, _ error) {
	for range maxSwaps {
		found, stillAllowed, err := s.readFor(ctx, given, key, ticketsPrefix+key, eventsPrefix+key, verdictsKey)
		if err != nil {
			return none, 0, err
		}
		stored := func() (T, Version, error) {
			return subjectOf[T](s, found.Responses[0].GetResponseRange().Kvs, found.Responses[3].GetResponseRange().Kvs)
		}
		value, version, err := stored()
		if err != nil {
			return none, 0, err
		}
		last, lastVersion, err := firstOf[fleet.Tickets](s, found.Responses[1].GetResponseRange().Kvs)
		if err != nil {
			return none, 0, err
		}
		o := given
		changed, err := change(&value, &o)
		if err != nil {
			return none, 0, err
		}
		switch {
		case changed && last.Overtaken(o):
			return none, 0, fleet.Refuse(fleet.Mismatch, "a later order got to the ledger's %s first, and stands: give this one again if it is still wanted", key)
		case last.Latest(o) >= o.Ticket, !changed && len(o.About) == 0:
			return stored()
		case changed && restate.RebuiltBetween(int64(o.Ticket), found.Header.Revision): // later tickets may have been lost
			return none, 0, errRebuiltSince
		}

		// An order that changes nothing is noted too, since one before it may yet arrive.
		tickets, err := encode(last.With(o), "")
		if err != nil {
			return none, 0, err
		}
		note := &pb.TxnRequest{Compare: []*pb.Compare{isAt(ticketsPrefix+key, lastVersion), stillAllowed}, Success: []*pb.RequestOp{putOp(ticketsPrefix+key, tickets)}}
		if !changed {
			if outcome := s.commit(ctx, key, note); outcome.err != nil || outcome.succeeded {
				return value, version, outcome.err
			}
			continue
		}
		listed, err := s.listEvent(key, o.Event, found.Responses[2].GetResponseRange().Kvs)
		if err != nil {
			return none, 0, err
		}
		note.Success = append(note.Success, listed...)
		version, err = write(value, version, note)
		if err == nil {
			logEvent(o.Event)
			return value, version, nil
		} else if fleet.ReasonOf(err) != fleet.Mismatch {
			return none, 0, err
		}
	}
	return none, 0, fmt.Errorf("the ledger's %s changed under %d attempts to update it", key, maxSwaps)
}
