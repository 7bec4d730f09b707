package member

import (
	"context"
	"sync/atomic"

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
	call          context.Context
	message       proto.Message
	encoded, sent func()
}

func (leavingReply) Get(length int) *[]byte { return new(make([]byte, length)) }
func (r leavingReply) Put(*[]byte)          { r.sent() }

func (replyCodec) Name() string { return "proto" }

func (replyCodec) Marshal(v any) (mem.BufferSlice, error) {
	r, counted := v.(leavingReply)
	if counted {
		v = r.message
		defer r.encoded()
	}
	data, err := proto.Marshal(v.(proto.Message))
	sentBytes().(prometheus.Counter).Add(float64(len(data)))
	if !counted {
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	} else if err != nil {
		r.sent()
	}
	return mem.BufferSlice{&leavingBuffer{Buffer: mem.NewBuffer(&data, r), of: r}}, err
}

// leavingBuffer covers a reply that gRPC queues just after its call was cancelled, and then drops without freeing it.
type leavingBuffer struct {
	mem.Buffer
	of    leavingReply
	freed atomic.Bool
}

// Free is first called once the reply is queued, and before gRPC itself ends the call. Only then does an end mean a cancellation.
func (b *leavingBuffer) Free() {
	if !b.freed.Swap(true) && b.of.call.Err() != nil {
		b.of.sent()
	}
	b.Buffer.Free()
}

func (replyCodec) Unmarshal(data mem.BufferSlice, v any) error {
	receivedBytes().(prometheus.Counter).Add(float64(data.Len()))
	return proto.Unmarshal(data.Materialize(), v.(proto.Message))
}
