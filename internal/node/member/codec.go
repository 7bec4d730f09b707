package member

import (
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// etcd's codec keeps these.
var (
	sentBytes     = original("etcd_network_client_grpc_sent_bytes_total", "The total number of bytes sent to grpc clients.")
	receivedBytes = original("etcd_network_client_grpc_received_bytes_total", "The total number of bytes received from grpc clients.")
)

// replyCodec does what etcd's does, and says when a leavingReply has left. gRPC ends a call as soon as
// its reply is queued, and the return of a buffer to its pool is the only sign that it has been written.
type replyCodec struct{}

// leavingReply is also the pool of its own buffer.
type leavingReply struct {
	message       proto.Message
	encoded, sent func()
}

func (leavingReply) Get(length int) *[]byte { return new(make([]byte, length)) }
func (r leavingReply) Put(*[]byte)          { r.sent() }

func (replyCodec) Name() string { return "proto" }

func (replyCodec) Marshal(v any) (mem.BufferSlice, error) {
	var pool mem.BufferPool
	if r, counted := v.(leavingReply); counted {
		v, pool = r.message, r
		defer r.encoded()
	}
	data, err := proto.Marshal(v.(proto.Message))
	if err != nil && pool != nil {
		pool.Put(nil)
	}
	sentBytes().(prometheus.Counter).Add(float64(len(data)))
	return mem.BufferSlice{mem.NewBuffer(&data, pool)}, err
}

func (replyCodec) Unmarshal(data mem.BufferSlice, v any) error {
	receivedBytes().(prometheus.Counter).Add(float64(data.Len()))
	return proto.Unmarshal(data.Materialize(), v.(proto.Message))
}
