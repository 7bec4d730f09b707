package etcdhooks

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// slowStorage holds the save of a marked entry.
type slowStorage struct {
	storage.Storage
	held    chan *raftpb.Entry
	release chan struct{}
}

func (s *slowStorage) Save(hard *raftpb.HardState, entries []*raftpb.Entry) error {
	for _, e := range entries {
		if bytes.Contains(e.GetData(), []byte("marked")) {
			s.held <- e
			<-s.release
		}
	}
	return s.Storage.Save(hard, entries)
}

func TestNothingCountsUntilItsSaveHasReturned(t *testing.T) {
	disk := &slowStorage{held: make(chan *raftpb.Entry), release: make(chan struct{})}
	s := serve(t, func(s *etcdserver.EtcdServer) { disk.Storage, *Storage(s) = *Storage(s), disk })
	done := make(chan error)
	go func() {
		_, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("marked")})
		done <- err
	}()
	entry := <-disk.held
	var request pb.InternalRaftRequest
	assert.NoError(t, proto.Unmarshal(entry.GetData(), &request))
	time.Sleep(200 * time.Millisecond)
	last, _ := MemoryLog(s).LastIndex()
	assert.Less(t, last, entry.GetIndex())
	assert.Less(t, s.CommittedIndex(), entry.GetIndex(), "a lone leader counted itself")
	assert.True(t, Proposers(s).IsRegistered(request.Header.ID))

	close(disk.release)
	require.NoError(t, <-done)
	last, _ = MemoryLog(s).LastIndex()
	require.GreaterOrEqual(t, last, entry.GetIndex())
	require.False(t, SendsSnapshot(s))
	require.False(t, Proposers(s).IsRegistered(request.Header.ID))
}
