package etcdhooks

import (
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// Ticks stops Raft's own clock. From then on it ticks once for each value that is sent to the result,
// which holds one while etcd's loop is busy.
func Ticks(s *etcdserver.EtcdServer) chan<- time.Time {
	ticker, ticks := field[*time.Ticker](s, "r", "ticker"), make(chan time.Time, 1)
	(*ticker).Stop()
	*ticker = &time.Ticker{C: ticks}
	return ticks
}
