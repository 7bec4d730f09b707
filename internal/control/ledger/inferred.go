package ledger

import (
	"path"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
)

// inferredPrefix has a key for each deletion that a survey only inferred. Its value is the last version at which
// the cluster was seen to serve, so that a volume which the survey missed can refute it (rule 16).
const inferredPrefix = "inferred/"

func inferredOf(name fleet.ClusterName) string { return inferredPrefix + string(name) + "/" }

func readInferred(kvs []*mvccpb.KeyValue) (map[fleet.ClusterUID]int64, error) {
	inferred := map[fleet.ClusterUID]int64{}
	for _, kv := range kvs {
		served, err := valueOf[int64](kv)
		if err != nil {
			return nil, err
		}
		inferred[fleet.ClusterUID(path.Base(string(kv.Key)))] = served
	}
	return inferred, nil
}
