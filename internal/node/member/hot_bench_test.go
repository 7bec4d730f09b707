package member

import (
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// zoneTrip is the round trip between zones.
const zoneTrip = time.Millisecond

// BenchmarkMirror has the leader and one follower in a zone. The third member and the keeper are in others.
func BenchmarkMirror(b *testing.B) {
	for _, workers := range []int{1, 64, 512} {
		for i, mirrored := range []string{"leader", "follower", "none"} {
			b.Run(fmt.Sprintf("clients=%d/mirrored=%s", workers, mirrored), func(b *testing.B) {
				c := newCluster(b)
				k := c.newKeeper()
				k.address = distant(b, k.address)
				ours(c, 3, func(members []*process) {
					far := *members[2]
					far.Address.Peer = distant(b, far.Address.Peer)
					members[0].change(fleet.UpdateURL, &far)
					members[2].kill()
					serve(time.Hour, members[2].run())
					if i < 2 {
						k.attach(members[i])
					}
				}).measure(b, "put", workers)
			})
		}
	}
}

// distant returns another address for a port, from which all that its owner sends comes zoneTrip late.
func distant(b *testing.B, address string) string {
	l, err := net.Listen("tcp", newAddress().Peer)
	require.NoError(b, err)
	b.Cleanup(func() { _ = l.Close() })
	type late struct {
		bytes []byte
		due   time.Time
	}
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(far, near) //nolint:errcheck // the other direction ends both
		wire := make(chan late, 4096)
		go func() {
			defer close(wire)
			for buffer := make([]byte, 64<<10); ; {
				n, err := far.Read(buffer)
				if err != nil {
					return
				}
				wire <- late{slices.Clone(buffer[:n]), time.Now().Add(zoneTrip)}
			}
		}()
		for next := range wire {
			time.Sleep(time.Until(next.due))
			_, _ = near.Write(next.bytes) // the member closes its end too
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go relay(near)
		}
	}()
	return l.Addr().String()
}

func reportSpread(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1e3, "max-ms")
}

// BenchmarkCarry times the member's part of a hot recovery under load, from the freeze to the first write.
func BenchmarkCarry(b *testing.B) {
	var took []time.Duration
	for b.Loop() {
		c, members := whole(b)
		k, p := c.newKeeper(), members[2]
		old, stop, kv := k.attach(members[0]), c.load(members...), pb.NewKVClient(p.dial(c.tenant))
		p.progresses(500)
		require.NoError(b, errOf(kv.Put(b.Context(), &pb.PutRequest{Key: key})))
		members[0].kill()
		members[1].kill()
		p.await(func(s message.MemberState) bool { return s.Alarm })
		began := time.Now()
		req, _ := k.prepare(p, old, 2)
		require.NoError(b, errOf(p.carry(req)))
		p.grant(time.Hour)
		require.NoError(b, errOf(kv.Put(b.Context(), &pb.PutRequest{Key: key})))
		took = append(took, time.Since(began))
		stop()
		p.kill()
	}
	reportSpread(b, took)
}

// BenchmarkElection times a silent leader's replacement, as a survivor's Status shows it.
func BenchmarkElection(b *testing.B) {
	for _, contender := range contenders[1:3] {
		b.Run("etcd="+contender.name, func(b *testing.B) {
			t, took := contender.start(b, 3), []time.Duration{}
			status := func(i int) *pb.StatusResponse {
				reply, err := t.clients[i].Status(b.Context(), t.clients[i].Endpoints()[0])
				require.NoError(b, err)
				return (*pb.StatusResponse)(reply)
			}
			for b.Loop() {
				leader := slices.IndexFunc([]int{0, 1, 2}, func(i int) bool { s := status(i); return s.Leader == s.Header.MemberId })
				old, began := status(leader).Leader, time.Now()
				require.NoError(b, syscall.Kill(t.pids[leader], syscall.SIGSTOP))
				for now := old; now == old || now == 0; now = status((leader + 1) % 3).Leader {
					time.Sleep(5 * time.Millisecond)
				}
				took = append(took, time.Since(began))
				require.NoError(b, syscall.Kill(t.pids[leader], syscall.SIGCONT))
				time.Sleep(time.Second)
			}
			reportSpread(b, took)
		})
	}
}
