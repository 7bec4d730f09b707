package oldetcd

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/lab/known"
)

// Under JWT any change to the users voids every token, so none has to be waited out.
func TestARelayedStreamOutlivesItsTokenThoughAnotherUserChanges(t *testing.T) {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(key, []byte("a secret of this test alone"), 0o600))
	r, direct := relayToStock(t, func(c *embed.Config) { c.AuthToken = "jwt,sign-method=HS256,ttl=1h,priv-key=" + key })
	asRoot, asApp := withUsers(t, direct)
	relayed, own, ok := watchApp(asApp, t, streamsOf(t, r)), watchApp(asApp, t, direct.ActiveConnection()), succeeds(t)
	ok(direct.UserAdd(asRoot, "other", "other"))
	login, err := direct.Authenticate(t.Context(), "root", "root")
	require.NoError(t, err)
	ok(direct.Put(metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, login.Token), "app/key", ""))

	next := func(watches pb.Watch_WatchClient) error {
		for {
			if news, err := watches.Recv(); err != nil {
				return fmt.Errorf("the stream ended as %s", status.Code(err))
			} else if len(news.Events) > 0 {
				return nil
			}
		}
	}
	require.NoError(t, next(own), "at the old address")
	known.Bug{Name: "a-relayed-watch-died-with-its-token", Symptom: "ended as Unavailable"}.Always(t, next(relayed))
}
