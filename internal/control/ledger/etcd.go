package ledger

import (
	"context"
	"math"
	"net/url"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/logutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/keystore"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// The ledger's leader often dies with the zone, and every recovery waits for the election.
	heartbeat     = 50 * time.Millisecond
	electionTicks = 8

	maxRequestBytes = 4 << 20
	quotaBytes      = 8 << 30
	// commitEvery is for the database, whose two syncs hold up every write. The log has them meanwhile.
	commitEvery = 500 * time.Millisecond
	// A follower more than catchUpEntries behind gets a snapshot. The leader holds them in memory.
	catchUpEntries = 1000
	snapshotEvery  = 2000
)

// uid gives each generation of the ledger its own etcd cluster ID.
const uid fleet.ClusterUID = "ledger"

var useSmallSegments = sync.OnceFunc(walfile.UseSmallSegments)

func target(kind fleet.RewriteKind, member fleet.MemberID) etcddir.Target {
	return etcddir.Target{Kind: kind, IDs: walfile.IDsOf(fleet.Identity{UID: uid, Member: member}), Generation: member.Generation()}
}

func leads(server *etcdserver.EtcdServer) bool { return server.Leader() == server.MemberID() }

// barrier commits and applies an entry that changes nothing.
func barrier(ctx context.Context, server *etcdserver.EtcdServer) error {
	_, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
	return err
}

// newGuard gives a replica the members' store of keys. Its index is never saved, so each start checks every row.
func newGuard(dataDir string) *sums.Guard {
	pace := keystore.DefaultPace
	pace.SaveAbove = math.MaxInt64
	return &sums.Guard{Fail: giveUp, IndexDir: walfile.Locate(dataDir).Index(), NewStore: func(db *sums.Backend, leases lease.Lessor) (mvcc.WatchableKV, error) {
		return keystore.New(keystore.Config{Leases: leases, Fail: giveUp, Pace: pace}, db)
	}}
}

// startEtcd runs the etcd server without listeners: the replica owns the peer port, because it must
// answer there while etcd can't run, and calls come from inside the process.
func (r *replica) startEtcd(dataDir string, db *sums.Guard) (*etcdserver.EtcdServer, error) {
	// etcd ends the process if its log is locked. The last server's lock can outlast that server for a moment,
	// since a child that is being started has a copy of every descriptor until it runs its own program.
	unlock, err := etcddir.LockToRead(dataDir)
	if err != nil {
		return nil, err
	}
	unlock()
	if err := etcddir.Flush(dataDir); err != nil {
		return nil, err
	}
	logs := logutil.DefaultZapLoggerConfig
	logs.Level, logs.DisableStacktrace = zap.NewAtomicLevelAt(zap.ErrorLevel), true
	logger, err := logs.Build()
	if err != nil {
		return nil, err
	}
	creds := r.credentials.Dir
	tls := transport.TLSInfo{CertFile: creds.Cert(), KeyFile: creds.Key(), TrustedCAFile: creds.CA()}
	for name := range r.peers {
		tls.AllowedCNs = append(tls.AllowedCNs, pki.Identity{Role: pki.Operator, Name: string(name)}.CommonName())
	}
	defaults := embed.NewConfig()
	server, err := db.NewServer(config.ServerConfig{
		Name: string(r.self), DataDir: dataDir, Logger: logger.Named("ledger"),
		PeerURLs: []url.URL{{Scheme: "https", Host: r.peers[r.self]}}, PeerTLSInfo: tls,
		TickMs: uint(heartbeat.Milliseconds()), ElectionTicks: electionTicks, PreVote: true,
		SnapshotCount: snapshotEvery, SnapshotCatchUpEntries: catchUpEntries,
		QuotaBackendBytes: r.quota, MaxRequestBytes: maxRequestBytes, MaxLearners: walfile.MaxLearners,
		BackendFreelistType: bbolt.FreelistMapType, BackendBatchInterval: commitEvery,

		MaxSnapFiles: defaults.MaxSnapFiles, MaxWALFiles: defaults.MaxWalFiles, MaxTxnOps: defaults.MaxTxnOps,
		AuthToken: defaults.AuthToken, BcryptCost: defaults.BcryptCost, TokenTTL: defaults.AuthTokenTTL,
		DowngradeCheckTime: defaults.DowngradeCheckTime, WarningApplyDuration: defaults.WarningApplyDuration,
		V2Deprecation: defaults.V2DeprecationEffective(), ServerFeatureGate: defaults.ServerFeatureGate,
	})
	if err != nil {
		return nil, err
	}
	etcdhooks.GuardLoneReads(server)
	node := etcdhooks.RaftNode(server)
	*node = rivalWatch{*node, &r.rival}
	etcdhooks.ReplaceableRaft(server) // so that no snapshot overtakes a change of membership
	etcdhooks.RedirectPeers(server, rpc.DialForRaft, rpc.DialForSnapshot, func(address string) string { return rpc.MovesOf(creds).Follow(address) })
	etcdhooks.SecurePeers(server, r.credentials.SecurePeers)
	etcdhooks.SecurePeerCalls(server, r.credentials.SecurePeers)
	etcdhooks.StopProbing(server)    // the probes would go on trusting an authority that has been retired
	etcdhooks.EndCallsAtStop(server) // a takeover waits for the stop
	etcdhooks.Start(server)
	return server, nil
}
