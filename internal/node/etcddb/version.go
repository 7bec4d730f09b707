package etcddb

import (
	"github.com/coreos/go-semver/semver"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// setVersion makes a database that of a stock etcd from 3.5 on. Their rows differ only in these two.
func setVersion(be backend.Backend, v semver.Version) {
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafePut(schema.Cluster, schema.ClusterClusterVersionKeyName, []byte(v.String()))
	if v.LessThan(version.V3_6) {
		schema.UnsafeClearStorageVersion(tx)
	} else {
		schema.UnsafeSetStorageVersion(tx, &v)
	}
}
