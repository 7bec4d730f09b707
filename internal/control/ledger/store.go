// Package ledger keeps the operators' decisions in a small etcd cluster, of which each operator
// embeds one replica.
package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
	"requorum/internal/node/backup"
	"requorum/internal/node/holder"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// maxSwaps bounds how often a read-modify-write starts again after losing a race.
const maxSwaps = 100

// Config says which replica to run.
type Config struct {
	// Dir is the replica's own directory, as given to Create.
	Dir string
	// Credentials are the operator's, and name the replica.
	Credentials *pki.Credentials
	// Authority gives the key to what holders keep of the ledger. Without it no operator can take the ledger over.
	Authority *pki.Authority
	// Peers has every operator's rpc host:port, this one's too. The ledger uses the next port.
	Peers map[fleet.OperatorID]string
	// Zones has their first zones. One outside a site's only two is a place of its own.
	Zones fleet.OperatorZones
	// Bind, if set, is the host to listen on in place of the one in Peers.
	Bind string
	// A rebuild needs the Scheduler to find the volumes, and waits out the Lease.
	Scheduler orchestrator.Scheduler
	Lease     time.Duration
	// It reads Backups too.
	Backups *backup.Store
	// quota, if set, replaces quotaBytes. Only tests can fill a ledger.
	quota int64
	// holderTimeout, if set, replaces that constant and storeTimeout, for tests that must not depend on the machine's speed.
	holderTimeout time.Duration
	// storeTimeout, if set, replaces only that one.
	storeTimeout time.Duration
	// dropAfter, history and joinWithin, if set, replace those constants.
	dropAfter, history, joinWithin time.Duration
	// conditional, if set, replaces the verdict of Backups.
	conditional func() (bool, error)
	// beforeEtcd, if set, lets a test delay each start of etcd.
	beforeEtcd func()
}

// Version changes with every write of a record. Zero is a record that does not exist.
type Version = reconcile.Version

// Record is a cluster as the ledger had it at one version.
type Record struct {
	fleet.Cluster
	Version Version
}

// Store is one operator's access to the ledger. Without a quorum a call fails when its context
// ends, or after callTimeout. A write that fails with anything but a refusal may still take effect.
type Store struct {
	replica   *replica
	cache     *cache
	sightings sightings
	batcher   batcher
	// corroborating holds one call at a time.
	corroborating chan struct{}
	// outdated is set once it has read a value that is too new for it, and that the cache does not follow.
	outdated atomic.Pointer[error]

	// reached is a revision that machines or the store have shown the ledger to have lost. A rebuild must pass it, whatever the clock says.
	reached atomic.Int64
	held    *held
	// rebuilds is how many the running ledger follows.
	rebuilds atomic.Uint32
	numbered lastNumber
	// holderTimeout bounds a call to a machine that holds the ledger's floor, and storeTimeout one to the backup store.
	holderTimeout, storeTimeout, dropAfter, history, joinWithin time.Duration
	// own is this operator as a holder. Its file is beside the replica's directory, so that it stays if only that is put back.
	own       *holder.Holder
	chains    chains
	packer    packer
	authority *pki.Authority
	// conditional says whether the backup store can be sealed.
	conditional func() (bool, error)
	// tookOver is set from a takeover until its run of etcd begins.
	tookOver atomic.Bool
	// onRecord is the last run of etcd whose start is in the ledger. Only that one may write.
	onRecord atomic.Pointer[etcdserver.EtcdServer]

	// zones says where the operators are now.
	zones         func() fleet.OperatorZones
	suspects      suspects
	verdicts      verdicts
	verdictWriter verdictWriter
	surveyor      restate.Surveyor
	lease         time.Duration
	rebuilding    sync.Mutex
}

// Start runs this operator's replica until ctx ends or Close is called. It does not wait for a quorum.
func Start(ctx context.Context, cfg Config) (*Store, error) {
	r, err := newReplica(cfg)
	if err != nil {
		return nil, err
	}
	s := &Store{replica: r, cache: r.cache, corroborating: make(chan struct{}, 1)}
	s.suspects = suspects{waiting: map[clue]bool{}, resting: map[clue]time.Time{}}
	s.surveyor = restate.Surveyor{Fleet: cfg.Credentials.Fleet, Scheduler: cfg.Scheduler, Agents: rpc.NewClient(cfg.Credentials, pki.Agent), Backups: cfg.Backups}
	s.lease, s.zones = cfg.Lease, func() fleet.OperatorZones { return rpc.MovesOf(cfg.Credentials.Dir).Zones(cfg.Peers, cfg.Zones) }
	s.held, s.holderTimeout, s.storeTimeout = newHeld(), cmp.Or(cfg.holderTimeout, holderTimeout), cmp.Or(cfg.storeTimeout, cfg.holderTimeout, storeTimeout)
	r.confirm, r.cache.held = s.keepConfirmed, s.held
	s.dropAfter, s.history, s.joinWithin = cmp.Or(cfg.dropAfter, dropAfter), cmp.Or(cfg.history, history), cmp.Or(cfg.joinWithin, joinWithin)
	if s.conditional = cfg.conditional; s.conditional == nil {
		s.conditional = cfg.Backups.Conditional
	}
	s.authority = cfg.Authority
	if s.packer, err = newPacker(cfg.Authority); err != nil {
		return nil, err
	}
	if s.own, err = holder.Open(filepath.Clean(cfg.Dir)+".held", cfg.Credentials.Fleet, string(r.self)); err != nil {
		return nil, err
	}
	r.heir, r.latestEpoch = s.own.ID(), s.latestEpoch
	s.chains = chains{store: cfg.Backups, fleet: cfg.Credentials.Fleet, own: s.own.ID()}
	mux := http.NewServeMux()
	rebuild.Handle(mux, s.rebuildUnlessRevoked)
	listRevoked.Handle(mux, s.ownRevoked)
	api.HoldLedger.Handle(mux, s.holdOwn)
	api.ClaimLedger.Handle(mux, s.own.Claim)
	if err := r.start(ctx, mux, s.keepProving, s.keepWatch); err != nil {
		return nil, err
	}
	return s, nil
}

// Close stops the replica and waits for it.
func (s *Store) Close() {
	s.replica.close()
	s.own.Close()
}

// Get reads a record linearizably. It refuses with fleet.NotFound if there is none.
func (s *Store) Get(ctx context.Context, name fleet.ClusterName) (Record, error) {
	if err := s.corroborate(ctx); err != nil {
		return Record{}, err
	}
	found, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{rangeOp(oneKey(clusterKey(name))), rangeOp(oneKey(verdictsKey))}})
	if err != nil {
		return Record{}, err
	}
	kvs := found.Responses[0].GetResponseRange().Kvs
	if len(kvs) == 0 {
		return Record{}, fleet.Refuse(fleet.NotFound, "there is no cluster named %q", name)
	}
	r, err := recordOf(kvs[0])
	if err == nil {
		r, err = afterStored(r, found.Responses[1].GetResponseRange().Kvs)
	}
	if err == nil {
		err = s.learnFleetVersion(ctx)
	}
	if err != nil {
		return Record{}, err
	} else if s.isUnshown(r) { // the cache knows whether it may be
		return s.Fresh(ctx, name)
	}
	return r, nil
}

// Put replaces the record if it is still at r.Version, and refuses with fleet.Mismatch otherwise.
// The certificate, if any, and an override that is new in r are recorded in the same transaction.
func (s *Store) Put(ctx context.Context, r Record, cert *fleet.Certificate) (Record, error) {
	return s.put(ctx, r, cert, new(pb.TxnRequest))
}

// PutWithFound is Put, and also stores an heir's certificate of an earlier generation, unless that is nil or the ledger has it.
func (s *Store) PutWithFound(ctx context.Context, r Record, cert, found *fleet.Certificate) (Record, error) {
	also := new(pb.TxnRequest)
	if found != nil {
		value, err := encode(*found, "")
		if err != nil {
			return Record{}, err
		}
		also.Success = append(also.Success, putIfAt(certificateKey(r.Spec.Name, found.Generation), 0, value))
	}
	return s.put(ctx, r, cert, also)
}

// put is Put, with more in the same transaction.
func (s *Store) put(ctx context.Context, r Record, cert *fleet.Certificate, also *pb.TxnRequest) (Record, error) {
	name := r.Spec.Name
	if name == "" {
		return Record{}, fleet.Refuse(fleet.Invalid, "the record has no cluster name")
	}
	if err := s.corroborate(ctx); err != nil {
		return Record{}, err
	}
	if err := s.awaitPlaces(ctx, r); err != nil {
		return Record{}, err
	}
	if cert != nil {
		value, err := encode(s.FleetVersion().Form(*cert), "")
		if err != nil {
			return Record{}, err
		}
		key := certificateKey(name, cert.Generation)
		also.Compare, also.Success = append(also.Compare, isAt(key, 0)), append(also.Success, putOp(key, value))
	}
	if r.Override != nil {
		given := *r.Override
		given.Outcome = fleet.Pending
		value, err := encode(given, "")
		if err != nil {
			return Record{}, err
		}
		also.Success = append(also.Success, putIfAt(overrideKey(given), 0, value))
	}
	if cert != nil && cert.Override != nil { // the list outlives the cluster, and so its certificates
		value, err := encode(evidence.CarriedOut(*cert), "")
		if err != nil {
			return Record{}, err
		}
		replaced, err := s.markReplaced(ctx, *cert)
		if err != nil {
			return Record{}, err
		}
		also.Success = append(append(also.Success, replaced...), putOp(overrideKey(*cert.Override), value))
	}
	if r.Lapsed.Has(r.Generation) {
		lapsed, err := s.markLapsed(ctx, r.Cluster)
		if err != nil {
			return Record{}, err
		}
		also.Success = append(also.Success, lapsed...)
	}
	version, err := s.swapRecord(ctx, r, also)
	if err != nil {
		return Record{}, err
	}
	r.Version = version
	if s.isUnshown(r) {
		if err := s.held.await(ctx, int64(version)); err != nil {
			return Record{}, err
		}
	}
	return r, nil
}

// markReplaced returns the writes that put on record that a certificate undoes an earlier override.
func (s *Store) markReplaced(ctx context.Context, cert fleet.Certificate) (writes []*pb.RequestOp, _ error) {
	if cert.Case.Earlier == nil {
		return nil, nil
	}
	given, err := s.Overrides(ctx)
	if err != nil {
		return nil, err
	}
	replaced := evidence.Replaces(cert, given)
	for _, o := range given {
		if o.Same(replaced) {
			o.Outcome = fleet.Replaced
			value, err := encode(o, "")
			if err != nil {
				return nil, err
			}
			writes = append(writes, putOp(overrideKey(o), value))
		}
	}
	return writes, nil
}

// markLapsed returns the writes that put on record that the overrides of a cluster's lapsed generations lost nothing.
func (s *Store) markLapsed(ctx context.Context, c fleet.Cluster) (writes []*pb.RequestOp, _ error) {
	certificates, err := s.Certificates(ctx, c.Spec.Name)
	if err != nil {
		return nil, err
	}
	given, err := s.Overrides(ctx)
	if err != nil {
		return nil, err
	}
	for _, o := range given {
		withdrawn := func(cert fleet.Certificate) bool { return c.Lapsed.Has(cert.Generation) && o.Same(cert.Override) }
		if o.Outcome == fleet.Lapsed || !slices.ContainsFunc(certificates, withdrawn) && !c.Withdrew(o) {
			continue
		}
		value, err := encode(o.AsLapsed(), "")
		if err != nil {
			return nil, err
		}
		writes = append(writes, putOp(overrideKey(o), value))
	}
	return writes, nil
}

// swap writes data to a key that is at the given version, together with the rest of txn.
func (s *Store) swap(ctx context.Context, key string, from Version, data any, txn *pb.TxnRequest) (Version, error) {
	txn.Compare = append(txn.Compare, isAt(key, from))
	return s.replace(ctx, key, from, data, txn)
}

// replace is swap for a txn whose comparisons already show that the key has not changed since that version.
func (s *Store) replace(ctx context.Context, key string, from Version, data any, txn *pb.TxnRequest) (Version, error) {
	write := rand.Text()
	value, err := encode(s.FleetVersion().Form(data), write)
	if err != nil {
		return 0, err
	}
	txn.Success = append(txn.Success, putOp(key, value))
	switch outcome := s.commit(ctx, key, txn); {
	case outcome.err != nil:
		return 0, outcome.err
	case outcome.succeeded:
		return Version(outcome.revision), nil
	case outcome.attempts > 1:
		if v, err := s.findWrite(ctx, key, from, write, outcome.revision); v != 0 || err != nil {
			return v, err
		}
	}
	return 0, fleet.Refuse(fleet.Mismatch, "%s is no longer at version %d, or that generation has a certificate", key, from)
}

// findWrite looks back through a key's history for an attempt whose reply was lost with a leader.
func (s *Store) findWrite(ctx context.Context, key string, after Version, write string, revision int64) (Version, error) {
	for revision > int64(after) {
		kvs, err := s.read(ctx, &pb.RangeRequest{Key: []byte(key), Revision: revision})
		if err != nil || len(kvs) == 0 {
			return 0, err
		}
		if v, err := decode[json.RawMessage](key, kvs[0].Value); err != nil || v.Write == write {
			return Version(kvs[0].ModRevision), err
		}
		revision = kvs[0].ModRevision - 1
	}
	return 0, nil
}

// Delete removes a record that is still at r.Version, with its certificates, timelines and floors. Its
// overrides and its highest revision stay. Deleting a record that is already gone does nothing.
func (s *Store) Delete(ctx context.Context, r Record) error {
	name := r.Spec.Name
	notes, err := s.noteDeleted(ctx, r)
	if err != nil {
		return err
	}
	reply, _, err := s.write(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{isAt(clusterKey(name), r.Version)},
		Success: append(notes, deleteOp(oneKey(clusterKey(name))), deleteOp(under(certificatesOf(name))), deleteOp(under(timelinesOf(name))), deleteOp(under(fetchedOf(name))), deleteOp(oneKey(floorsKey(r.UID)))),
		Failure: []*pb.RequestOp{rangeOp(oneKey(clusterKey(name)))},
	})
	if err == nil && !reply.Succeeded && reply.Responses[0].GetResponseRange().Count > 0 {
		return fleet.Refuse(fleet.Mismatch, "cluster %s is no longer at version %d", name, r.Version)
	}
	return err
}

// Certificates returns a cluster's certificates, oldest first.
func (s *Store) Certificates(ctx context.Context, name fleet.ClusterName) ([]fleet.Certificate, error) {
	return list[fleet.Certificate](ctx, s, certificatesOf(name))
}

// Overrides returns every override ever given, oldest first.
func (s *Store) Overrides(ctx context.Context) ([]fleet.Override, error) {
	return list[fleet.Override](ctx, s, overridePrefix)
}

// Settings reads the fleet's settings linearizably.
func (s *Store) Settings(ctx context.Context) (fleet.Settings, error) {
	settings, _, err := get[fleet.Settings](ctx, s, settingsKey)
	return settings, err
}

// UpdateSettings changes the settings atomically. It may call change more than once.
func (s *Store) UpdateSettings(ctx context.Context, change func(*fleet.Settings)) error {
	return update(ctx, s, settingsKey, change)
}

func update[T any](ctx context.Context, s *Store, key string, change func(*T)) error {
	for range maxSwaps {
		value, version, err := get[T](ctx, s, key)
		if err != nil {
			return err
		}
		change(&value)
		if _, err := s.swap(ctx, key, version, value, new(pb.TxnRequest)); fleet.ReasonOf(err) != fleet.Mismatch {
			return err
		}
	}
	return fmt.Errorf("the ledger's %s changed under %d attempts to update it", key, maxSwaps)
}

// get returns the zero value for a key that is absent.
func get[T any](ctx context.Context, s *Store, key string) (value T, v Version, err error) {
	kvs, err := s.read(ctx, oneKey(key))
	if err != nil {
		return value, 0, err
	}
	return firstOf[T](s, kvs)
}

func firstOf[T any](s *Store, kvs []*mvccpb.KeyValue) (value T, v Version, err error) {
	if len(kvs) == 0 {
		return value, 0, nil
	}
	value, err = valueOf[T](kvs[0])
	if settings, are := any(&value).(*fleet.Settings); are {
		s.cache.fleetVersion.raise(settings.Version)
	}
	return value, Version(kvs[0].ModRevision), s.noteNewer(err)
}

func list[T any](ctx context.Context, s *Store, prefix string) ([]T, error) {
	kvs, err := s.read(ctx, under(prefix))
	if err != nil {
		return nil, err
	}
	values := make([]T, len(kvs))
	for i, kv := range kvs {
		if values[i], err = valueOf[T](kv); err != nil {
			return nil, err
		}
	}
	return values, nil
}
