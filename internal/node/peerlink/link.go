package peerlink

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// queued and maxMessageBytes are etcd's own limits.
	queued, maxMessageBytes = 4096, 512 << 20
	// bufferBytes is one record of TLS.
	bufferBytes = 16 << 10
	// Each message follows its size.
	sizeBytes = 4
)

// A link counts in etcd's own metrics.
var (
	sentBytes     = counters("etcd_network_peer_sent_bytes_total", "The total number of bytes sent to peers.", "To")
	receivedBytes = counters("etcd_network_peer_received_bytes_total", "The total number of bytes received from peers.", "From")
	sendFailures  = counters("etcd_network_peer_sent_failures_total", "The total number of send failures from peers.", "To")
)

// counters finds them by registering a twin.
func counters(name, help, label string) *prometheus.CounterVec {
	twin := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	taken, _ := errors.AsType[prometheus.AlreadyRegisteredError](prometheus.Register(twin))
	return taken.ExistingCollector.(*prometheus.CounterVec)
}

type link struct {
	peer string
	conn io.ReadWriter
	life context.Context
	end  context.CancelFunc
	out  chan *raftpb.Message
}

func newLink(p *peer, conn io.ReadWriter) *link {
	l := &link{peer: p.id.String(), conn: conn, out: make(chan *raftpb.Message, queued)}
	l.life, l.end = context.WithCancel(p.life)
	return l
}

// offer reports false if the message is dropped.
func (l *link) offer(m *raftpb.Message) bool {
	select {
	case l.out <- m:
		return true
	default:
		sendFailures.WithLabelValues(l.peer).Inc()
		return false
	}
}

func (l *link) write() {
	defer l.end()
	sent, buffer := sentBytes.WithLabelValues(l.peer), []byte(nil)
	for {
		select {
		case <-l.life.Done():
			return
		case m := <-l.out:
			at := len(buffer)
			buffer, _ = proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(buffer, 0), m) // it has no field that can fail
			binary.BigEndian.PutUint32(buffer[at:], uint32(len(buffer)-at-sizeBytes))
		}
		if len(l.out) > 0 && len(buffer) < bufferBytes {
			continue
		}
		if _, err := l.conn.Write(buffer); err != nil {
			sendFailures.WithLabelValues(l.peer).Inc()
			return
		}
		sent.Add(float64(len(buffer)))
		buffer = buffer[:0]
		if cap(buffer) > 4*bufferBytes {
			buffer = nil
		}
	}
}

// read hands Raft each message. A proposal may wait for a leader, so it must not hold up the others.
func (l *link) read(peerLife context.Context, raft rafthttp.Raft) {
	defer l.end()
	proposals := make(chan *raftpb.Message, queued)
	defer close(proposals)
	go func() {
		for m := range proposals {
			_ = raft.Process(peerLife, m) // its sender can't be told
		}
	}()
	received := receivedBytes.WithLabelValues(l.peer)
	for in := bufio.NewReaderSize(l.conn, bufferBytes); ; {
		m := new(raftpb.Message)
		body, err := nextBody(in)
		if err != nil || proto.Unmarshal(body, m) != nil {
			return
		}
		received.Add(float64(sizeBytes + len(body)))
		if m.GetType() != raftpb.MsgProp {
			_ = raft.Process(peerLife, m) // nor can this one's
		} else if len(proposals) < queued {
			proposals <- m
		}
	}
}

// nextBody is valid until the next read.
func nextBody(in *bufio.Reader) ([]byte, error) {
	head, err := take(in, sizeBytes)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head)
	if size > maxMessageBytes {
		return nil, errors.New("the message is too large")
	}
	return take(in, int(size))
}

func take(in *bufio.Reader, size int) ([]byte, error) {
	if size > in.Size() {
		bytes := make([]byte, size)
		_, err := io.ReadFull(in, bytes)
		return bytes, err
	}
	bytes, err := in.Peek(size)
	_, _ = in.Discard(len(bytes)) // they are in the buffer
	return bytes, err
}
