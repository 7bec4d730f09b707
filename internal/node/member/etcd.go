package member

import (
	"cmp"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/logutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/featuregate"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"requorum/internal/core/fleet"
	"requorum/internal/node/keystore"
	"requorum/internal/node/member/leases"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/pki"
)

const (
	// A member keeps entries so that others can rejoin without a full copy. That is worth
	// more the larger the database: one entry for each bytesPerKeptEntry, within these bounds.
	minKeptEntries, maxKeptEntries = 10_000, 50_000
	bytesPerKeptEntry              = 32 << 10
	// typicalEntryBytes sizes the log files to reach as far back as those entries.
	typicalEntryBytes = 4 << 10
	// BatchInterval is how often the database is committed. A write is durable in the log, so this bounds what a restart
	// replays, and how far an override's guaranteed revision can lag. At etcd's 100 ms, the database makes most of the syncs.
	BatchInterval = 3 * time.Second
	// batchLimit commits a busy database sooner, since writes wait for a commit and reads copy whatever
	// is not committed. It is about what etcd's 100 ms gather at full speed.
	batchLimit = 1000
)

// storePace is changed only by tests.
var storePace = keystore.DefaultPace

func (m *member) newStore(db *sums.Backend, leases lease.Lessor) (_ mvcc.WatchableKV, err error) {
	m.node.store, err = keystore.New(keystore.Config{Leases: leases, Orphaned: m.node.orphans.Note, Fail: m.giveUp, Pace: storePace}, db)
	return m.node.store, err
}

// etcdConfig is embed's defaults with Requorum's changes. The member builds the server itself, as
// embed does, because embed starts Raft at once and opens no client port without a quorum.
func (m *member) etcdConfig(databaseBytes int64) (config.ServerConfig, error) {
	level, err := zapcore.ParseLevel(cmp.Or(m.Tuning.LogLevel, "error"))
	if err != nil {
		return config.ServerConfig{}, err
	}
	logger, err := logutil.CreateDefaultZapLogger(level)
	if err != nil {
		return config.ServerConfig{}, err
	}
	// Clients that follow the member list would otherwise drop the stable address for members that may die or move.
	urls, err := types.NewURLs([]string{"https://" + cmp.Or(m.Stable, m.Address.Client)})
	if err != nil {
		return config.ServerConfig{}, fleet.Refuse(fleet.Invalid, "the client address: %v", err)
	}
	peerURLs, err := types.NewURLs([]string{m.Address.PeerURL()})
	if err != nil {
		return config.ServerConfig{}, fleet.Refuse(fleet.Invalid, "the peer address: %v", err)
	}
	kept := keptEntries(databaseBytes)
	walfile.UseSmallSegments()
	rafthttp.ConnReadTimeout = streamSilence
	hideRoundTrips()
	d := embed.NewConfig()
	if err := d.ServerFeatureGate.(featuregate.MutableFeatureGate).SetFromMap(map[string]bool{string(features.LeaseCheckpoint): true}); err != nil {
		return config.ServerConfig{}, err
	}
	return config.ServerConfig{
		Name: string(m.Identity.Volume), DataDir: m.dataDir(), ClientURLs: urls, PeerURLs: peerURLs,
		Logger: logger.WithOptions(zap.AddStacktrace(zap.PanicLevel), zap.WrapCore(func(c zapcore.Core) zapcore.Core { return quiet{c} })),
		PeerTLSInfo: transport.TLSInfo{
			CertFile: m.Credentials.Cert(), KeyFile: m.Credentials.Key(), TrustedCAFile: m.Credentials.CA(),
			AllowedCNs: []string{m.holder(pki.Member).CommonName()},
		},
		ClientCertAuthEnabled: true,

		// The planner judges membership changes, so etcd doesn't.
		TickMs: d.TickMs, ElectionTicks: d.ElectionTicks(), PreVote: true, InitialElectionTickAdvance: false,
		StrictReconfigCheck: false, MaxLearners: walfile.MaxLearners,

		SnapshotCount: d.SnapshotCount, SnapshotCatchUpEntries: uint64(kept), MaxSnapFiles: d.MaxSnapFiles,
		MaxWALFiles: 0, // releaseLog purges instead

		QuotaBackendBytes: m.Tuning.Quota(), BackendFreelistType: bbolt.FreelistMapType,
		BackendBatchInterval: BatchInterval, BackendBatchLimit: batchLimit,
		AutoCompactionMode: embed.CompactorModePeriodic, AutoCompactionRetention: m.Tuning.Compaction,

		LeaseCheckpointInterval: leases.CheckpointEvery,

		MaxTxnOps: cmp.Or(uint(m.Tuning.TxnOps), d.MaxTxnOps), MaxRequestBytes: cmp.Or(uint(m.Tuning.RequestBytes), d.MaxRequestBytes),
		MaxConcurrentStreams: d.MaxConcurrentStreams, WatchProgressNotifyInterval: m.Tuning.WatchProgress,
		AuthToken: d.AuthToken, BcryptCost: d.BcryptCost, TokenTTL: d.AuthTokenTTL,
		WarningApplyDuration: time.Second, WarningUnaryRequestDuration: time.Second,
		CompactHashCheckTime: d.CompactHashCheckTime, DowngradeCheckTime: d.DowngradeCheckTime,
		V2Deprecation: d.V2DeprecationEffective(), ServerFeatureGate: d.ServerFeatureGate, Metrics: d.Metrics,
	}, nil
}

func keptEntries(databaseBytes int64) int64 {
	return min(max(minKeptEntries, databaseBytes/bytesPerKeptEntry), maxKeptEntries)
}

// KeptLogFiles is how many of its newest log files a member never deletes.
func KeptLogFiles(databaseBytes int64) uint {
	return embed.DefaultMaxWALs + uint(keptEntries(databaseBytes)*typicalEntryBytes/walfile.SegmentBytes)
}

// quiet drops the error that etcd logs on every new database, and puts right 4 s later.
type quiet struct{ zapcore.Core }

func (q quiet) Check(e zapcore.Entry, c *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if e.Message == "failed to update storage version" {
		return c
	}
	return q.Core.Check(e, c)
}
