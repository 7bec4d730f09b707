package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
)

func TestTheLastReleasesFingerprintsRuleOutNoSecondProposal(t *testing.T) {
	for listed, mayBeKept := range map[string]bool{"3q2-7wAAAAAA": true, etcddb.Fingerprint(&pb.InternalRaftRequest{ID: 1}): false, "": false} {
		loss := fleet.Loss{
			Kept:      fleet.LogAt(fleet.Position{Term: 1, Index: 9}),
			Revisions: fleet.KeptRevisions{Of: 1, Certain: 4, Doubtful: 5, Requests: listed, AllRequests: true},
		}
		s := newSifter(loss, fleet.Position{Term: 1, Index: 7}, nil)
		require.Equal(t, mayBeKept, s.unlisted(fleet.Position{Term: 2, Index: 10}, true), listed)
	}
}
