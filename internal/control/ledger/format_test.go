package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestAnOlderOperatorStandsAsideAndDropsNoField(t *testing.T) {
	for key, later := range map[string]string{
		clusterKey("a"):    `{"format":2,"data":{"uid":"uid-a","spec":{"name":"a"},"members":[{"volume":"a.1","later":1}]}}`,
		settingsKey:        `{"format":2,"data":{"later":1}}`,
		floorsKey("uid-a"): `{"format":2,"data":{"4294967297":{"starts":1,"later":1}}}`,
	} {
		t.Run(key, bubble.Subtest(func(t *testing.T) {
			b := running(t, 1)
			s, ctx := b.stores[0], t.Context()
			was := b.put(0, "a")
			_, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{putOp(key, []byte(later))}})
			require.NoError(t, err)

			switch key {
			case settingsKey:
				err = s.UpdateSettings(ctx, func(s *fleet.Settings) { s.Rebalance = new(true) })
			case clusterKey("a"):
				_, err = s.Put(ctx, was, nil)
				require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err))
				_, err = s.Get(ctx, "a")
			default:
				_, err = s.Floors(ctx, "uid-a")
			}
			require.ErrorContains(t, err, `"later"`)
			require.ErrorContains(t, err, "upgrade this operator")
			short, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			require.Error(t, s.Sync(short), "so it grants no lease, and gives up its share")
			kvs, err := s.read(ctx, oneKey(key))
			require.NoError(t, err, "its replica goes on voting")
			require.Equal(t, later, string(kvs[0].Value))
		}))
	}
}

func TestAFieldThatWasGivenUpDoesNotKeepAnOldValueShut(t *testing.T) {
	s, err := decode[fleet.Settings]("settings", []byte(`{"format":1,"data":{"rebalance":true,"former":1}}`))
	require.NoError(t, err)
	require.Equal(t, new(true), s.Data.Rebalance)
	_, err = decode[fleet.Settings]("settings", []byte(`{"format":2,"data":{}}x`))
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err))
}
