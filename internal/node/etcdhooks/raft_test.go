package etcdhooks

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// raftSettings are the parts of a node's state that come from its configuration.
func raftSettings(s *etcdserver.EtcdServer) []any {
	r := reflect.ValueOf(*RaftNode(s)).Elem().FieldByName("rn").Elem().FieldByName("raft").Elem()
	settings := []any{r.FieldByName("trk").FieldByName("MaxInflight").Int(), r.FieldByName("electionTimeout").Int(), r.FieldByName("heartbeatTimeout").Int()}
	for _, name := range []string{"id", "maxMsgSize", "maxUncommittedSize"} {
		settings = append(settings, r.FieldByName(name).Uint())
	}
	for _, name := range []string{"checkQuorum", "preVote", "stepDownOnRemoval", "disableProposalForwarding", "disableConfChangeValidation"} {
		settings = append(settings, r.FieldByName(name).Bool())
	}
	return settings
}

func TestARestartedRaftHasEtcdsSettings(t *testing.T) {
	s := serve(t, func(s *etcdserver.EtcdServer) {
		old, want := *RaftNode(s), raftSettings(s)
		founding := <-old.Ready()
		require.NoError(t, MemoryLog(s).Append(founding.Entries))
		require.NoError(t, MemoryLog(s).SetHardState(founding.HardState))
		RestartRaft(s, MemoryLog(s))
		require.NotSame(t, old, *RaftNode(s))
		require.Equal(t, want, raftSettings(s))
	})
	_, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("k")})
	require.NoError(t, err)
}
