// Package oldetcd reaches the client ports of a stock etcd that is being adopted, and passes clients' calls on to it.
package oldetcd

import (
	"crypto/tls"
	"crypto/x509"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// keepAlive is the least that gRPC allows between pings.
const dialTimeout, keepAlive = 3 * time.Second, 10 * time.Second

// TLS returns a client's configuration.
func TLS(k adoption.Keys) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if k.CA != "" {
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(k.CA)) {
			return nil, fleet.Refuse(fleet.Invalid, "the old cluster's authority is not a PEM certificate")
		}
	}
	if k.Cert != "" || k.Key != "" {
		pair, err := tls.X509KeyPair([]byte(k.Cert), []byte(k.Key))
		if err != nil {
			return nil, fleet.Refuse(fleet.Invalid, "a certificate and key for the old cluster: %v", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

// Dial returns a client of those endpoints at which the cluster of that ID answers, or with zero of all.
// Unless known is nil, that must also list one of the peers that it returns. With a user it logs in first, which needs a quorum.
func Dial(s adoption.Source, id uint64, known func() Peers) (*clientv3.Client, error) {
	return dialCluster(s, id, known, usualTries)
}

// usualTries leaves it to etcd's client how often a call is made.
const usualTries = 0

func dialCluster(s adoption.Source, id uint64, known func() Peers, tries uint) (*clientv3.Client, error) {
	if id == 0 {
		return dial(s, tries)
	}
	return dial(s, tries, only(id, known, s)...)
}

func dial(s adoption.Source, tries uint, options ...grpc.DialOption) (*clientv3.Client, error) {
	config, err := TLS(s.Client)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(s.Endpoints[0], "https:") {
		config = nil
	}
	return Connect(clientv3.Config{Endpoints: s.Endpoints, TLS: config, Username: s.User, Password: s.Password, MaxUnaryRetries: tries}, options...)
}

// Connect returns a client that notices a dead member, and soon finds one that is back.
func Connect(c clientv3.Config, options ...grpc.DialOption) (*clientv3.Client, error) {
	again := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second}
	c.Logger, c.DialTimeout, c.DialKeepAliveTime, c.DialKeepAliveTimeout = zap.NewNop(), dialTimeout, keepAlive, dialTimeout
	c.DialOptions = append([]grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: again, MinConnectTimeout: 2 * dialTimeout})}, options...)
	return clientv3.New(c)
}
