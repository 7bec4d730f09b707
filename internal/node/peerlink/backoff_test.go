package peerlink

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/detect"
	"requorum/internal/lab/known"
	"requorum/internal/wire/rpc"
)

// pipeline stands for etcd's transport, which would use a connection of its own.
type pipeline struct {
	rafthttp.Transporter
	arrived *atomic.Bool
}

func (p pipeline) Send([]*raftpb.Message) { p.arrived.Store(true) }

// TCP waits twice as long after each loss in a row, and holds back all that follows. So one connection can deliver
// nothing until the kernel gives it up, while the others to the same peer work.
func TestAVoteIsNotHeldUpByOneConnectionThatHasLostAPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var arrived, oneIsHeld atomic.Bool
		var raft rafthttp.Raft = new(member)
		transport := &Transport{Transporter: pipeline{arrived: &arrived}, Raft: &raft}
		p := transport.add(t.Context(), 2)
		for at := range p.links {
			near, far := net.Pipe()
			transport.attach(p, at, near)
			go func() {
				if _, err := far.Read(make([]byte, bufferBytes)); err == nil && oneIsHeld.Swap(true) {
					arrived.Store(true)
				}
				_, _ = io.Copy(io.Discard, far) // it ends with the link
			}()
		}
		for range rpc.RaftTimeout / detect.AskEvery {
			transport.Send([]*raftpb.Message{{Type: raftpb.MsgPreVote.Enum(), From: new(uint64(1)), To: new(uint64(2))}})
			time.Sleep(detect.AskEvery)
		}
		var result error
		if !arrived.Load() {
			result = errors.New("every call for votes waits behind the first")
		}
		known.Bug{Name: "lost-packets-hold-up-an-election", Symptom: "waits behind the first"}.Always(t, result)
	})
}
