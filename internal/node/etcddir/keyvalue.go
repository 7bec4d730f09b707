package etcddir

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// KeyValue is a row of the keys as a person is shown it.
func KeyValue(kv *mvccpb.KeyValue) *api.KeyValue {
	return &api.KeyValue{Value: kv.Value, Created: fleet.Revision(kv.CreateRevision), Modified: fleet.Revision(kv.ModRevision), Version: kv.Version, Lease: kv.Lease}
}
