package member

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/etcddir"
	"requorum/internal/wire/pki"
)

// A member replaces its Raft node at each boot, and must not lose the check that stood before the first.
func TestASnapshotIsCheckedBeforeRaftTakesIt(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	leader, follower := members[0], members[1]
	members[2].kill()
	stale, err := os.ReadFile(etcddir.DatabasePath(members[2].dataDir()))
	require.NoError(t, err)
	written, err := leader.client().Put(c.context(), "k", "v")
	require.NoError(t, err)

	term, from, to := uint64(leader.state().Term), uint64(leader.Identity.Member), uint64(follower.Identity.Member)
	message, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &from, To: &to, Term: &term, Snapshot: &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1_000_000)), Term: &term, ConfState: &raftpb.ConfState{Voters: []uint64{from, to}}},
	}})
	require.NoError(t, err)
	body := slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(len(message))), message, stale)
	request, err := http.NewRequestWithContext(c.context(), http.MethodPost, follower.Address.PeerURL()+rafthttp.RaftSnapshotPrefix, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("X-Etcd-Cluster-ID", fmt.Sprintf("%x", written.Header.ClusterId))
	request.Header.Set("X-Server-Version", version.Version)
	peer, err := pki.Load(leader.Credentials)
	require.NoError(t, err)
	reply, err := webClient(peer.Client(pki.Member)).Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	why, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	require.Contains(t, string(why), "refused a snapshot")
	require.Equal(t, "v", c.get(follower.client(), "k"))
}
