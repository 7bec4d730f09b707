package contender

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	product "requorum/internal/node/member"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// settings are what a script would put on etcd's command line.
type settings struct {
	Name        fleet.VolumeID
	Address     fleet.Address
	PeerURL     string
	Credentials pki.Dir
	Quota       int64
	// Peers is --initial-cluster, for a member with no data. It joins them if Join is set.
	Peers string
	Join  bool
	Force bool
}

// applied asks a member for its applied index. A learner that has just taken a snapshot opens its
// client port only seconds later, and a script that asked there would be charged for the wait.
var applied = rpc.New[rpc.None, fleet.Index]("contender/applied", pki.Platform)

// RunMember runs stock etcd with TLS on a volume, with nothing in front of it. Its control port
// answers the load balancer's probe.
func RunMember(ctx context.Context, dir, text string) error {
	var s settings
	if err := json.Unmarshal([]byte(text), &s); err != nil {
		return fleet.Refuse(fleet.Invalid, "--config: %v", err)
	}
	creds, err := pki.Load(s.Credentials)
	if err != nil {
		return err
	}
	control, err := net.Listen("tcp", s.Address.Control)
	if err != nil {
		return err
	}
	var booted atomic.Pointer[embed.Etcd]
	mux := http.NewServeMux()
	api.HandleReadiness(mux, func(ctx context.Context, r api.ReadyRequest) (api.Readiness, error) {
		ctx, cancel := context.WithTimeout(ctx, r.Wait)
		defer cancel()
		if r.Cluster != s.Name.Cluster() {
			return 0, fleet.Refuse(fleet.Mismatch, "this is %s", s.Name)
		}
		for !ready(booted.Load()) {
			if !pause(ctx, 5*time.Millisecond) {
				return api.IsWaiting, nil
			}
		}
		return api.IsReady, nil
	})
	applied.Handle(mux, func(context.Context, rpc.None) (fleet.Index, error) {
		if e := booted.Load(); e != nil {
			return fleet.Index(e.Server.AppliedIndex()), nil
		}
		return 0, nil
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return rpc.Serve(ctx, control, creds, mux) })
	group.Go(func() error {
		walfile.UseSmallSegments() // or 510 members would preallocate 65 GB
		e, err := embed.StartEtcd(s.config(dir))
		if err != nil {
			return err
		}
		booted.Store(e)
		select {
		case err = <-e.Err():
		case <-ctx.Done():
		}
		return err
	})
	return group.Wait()
}

func ready(e *embed.Etcd) bool {
	if e == nil {
		return false
	}
	select {
	case <-e.Server.ReadyNotify():
		return e.Server.Leader() != 0 && !e.Server.IsLearner()
	default:
		return false
	}
}

func (s settings) config(dir string) *embed.Config {
	https := func(host string) []url.URL { return []url.URL{{Scheme: "https", Host: host}} }
	advertised, _ := url.Parse(s.PeerURL) // made by this package
	tls := transport.TLSInfo{CertFile: s.Credentials.Cert(), KeyFile: s.Credentials.Key(), TrustedCAFile: s.Credentials.CA(), ClientCertAuth: true}
	c := embed.NewConfig()
	c.Name, c.Dir, c.LogLevel, c.QuotaBackendBytes = string(s.Name), volume.DataDir(dir), "error", s.Quota
	c.ListenClientUrls, c.AdvertiseClientUrls, c.ClientTLSInfo = https(s.Address.Client), https(s.Address.Client), tls
	c.ListenPeerUrls, c.AdvertisePeerUrls, c.PeerTLSInfo = https(s.Address.Peer), []url.URL{*advertised}, tls
	c.InitialCluster, c.InitialClusterToken, c.ForceNewCluster = s.Peers, string(s.Name.Cluster()), s.Force
	if s.Join {
		c.ClusterState = embed.ClusterStateFlagExisting
	}
	// The best case: with the check, each new member waits 5 s for the cluster to be called healthy.
	c.StrictReconfigCheck = false
	// Tuning that is no part of a recovery is the same for all.
	c.BackendBatchInterval = product.BatchInterval
	return c
}
