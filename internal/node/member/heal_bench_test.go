package member

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkPartition drops every packet between three members, and times how long after that ends
// each has taken a write. It needs nft, and a network namespace of its own:
//
//	go test -exec 'unshare -rn' ./internal/node/member -run '^$' -bench Partition -benchtime 1x
func BenchmarkPartition(b *testing.B) {
	devices, err := net.Interfaces()
	require.NoError(b, err)
	for _, device := range devices {
		require.Zero(b, device.Flags&net.FlagUp, "this benchmark filters packets, so run it in a new network namespace")
	}
	run := func(command ...string) {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Stderr = os.Stderr
		require.NoError(b, cmd.Run())
	}
	run("ip", "link", "set", "lo", "up")
	for _, seconds := range []int{4, 7, 14, 28, 56} {
		for _, contender := range contenders {
			b.Run(fmt.Sprintf("seconds=%d/etcd=%s", seconds, contender.name), func(b *testing.B) {
				t := contender.start(b, 3)
				list, err := t.clients[0].MemberList(b.Context())
				require.NoError(b, err)
				var ports []string
				for _, m := range list.Members {
					ports = append(ports, m.PeerURLs[0][strings.LastIndexByte(m.PeerURLs[0], ':')+1:])
				}
				for b.Loop() {
					b.StopTimer()
					time.Sleep(2 * time.Second)
					run("nft", fmt.Sprintf("table ip cut { chain in { type filter hook input priority 0; tcp dport {%s} drop; tcp sport {%[1]s} drop; }; }",
						strings.Join(ports, ",")))
					time.Sleep(time.Duration(seconds) * time.Second)
					run("nft", "delete table ip cut")
					b.StartTimer()
					for _, client := range t.clients {
						eventually(b, func() error {
							ctx, cancel := context.WithTimeout(b.Context(), 200*time.Millisecond)
							defer cancel()
							return errOf(client.Put(ctx, "k", "v"))
						})
					}
				}
			})
		}
	}
}
