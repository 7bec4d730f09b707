package access

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// pingEvery finds out a member that falls silent in the middle of a long call. etcd takes no more frequent pings.
const pingEvery = 10 * time.Second

// Answering returns a client's settings for the first of the tenant's addresses that takes a read. It tries the stable
// address first, and then the members' own, since the caller's computer may have no gateway. etcd's client would wait for good.
func (t Tenant) Answering(ctx context.Context) (clientv3.Config, error) {
	tls, err := t.TLS()
	if err != nil {
		return clientv3.Config{}, err
	}
	var failures error
	for _, address := range slices.Concat(t.Endpoints, t.Members) {
		config := clientv3.Config{Endpoints: []string{address}, TLS: tls, Logger: zap.NewNop(), DialKeepAliveTime: pingEvery, DialKeepAliveTimeout: pingEvery}
		err := tryRead(ctx, config)
		if err == nil || ctx.Err() != nil {
			return config, ctx.Err()
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", address, err))
	}
	return clientv3.Config{}, fmt.Errorf("neither a gateway nor a member answers this computer:\n%w", failures)
}

func tryRead(ctx context.Context, config clientv3.Config) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := reach(ctx, config.Endpoints[0]); err != nil {
		return err
	}
	etcd, err := clientv3.New(config)
	if err != nil {
		return err
	}
	defer etcd.Close()
	_, err = etcd.Get(ctx, "\x00", clientv3.WithCountOnly())
	return err
}
