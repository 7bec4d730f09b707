package adopter

import (
	"context"
	"log/slog"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"requorum/internal/node/pace"
)

// With no quorum, an old member still answers serializable reads, and keeps its watches open. So once the copy has opened,
// the seats tell each that it has been removed, as any peer of a removed member does. etcd then stops, and keeps its data.
// If it is started again it serves no client, since that needs a quorum first.

// partWithin is for the watches that the new members relay, which ask the old cluster for their progress as they end.
const partWithin = time.Second

// dismissWithin is ample, since every old member answered at the fence, and each dials ten times a second.
const dismissWithin = 20 * time.Second

// dismissal has the old members that are to stop, by their IDs in hexadecimal, and whether each has been told.
type dismissal struct {
	mu      sync.Mutex
	cluster string
	told    map[string]bool
}

// concerns reports whether a request is such a member's for a stream, and takes it to be told.
func (d *dismissal) concerns(r *http.Request) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	from := path.Base(r.URL.Path)
	if _, listed := d.told[from]; !listed || !strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) || r.Header.Get("X-Etcd-Cluster-ID") != d.cluster {
		return false
	}
	d.told[from] = true
	return true
}

func (d *dismissal) untold() (members []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, told := range d.told {
		if !told {
			members = append(members, id)
		}
	}
	return members
}

// dismissMembers gives up the seats. It must not be called while the old cluster may yet have to go on.
func (s *seats) dismissMembers(ctx context.Context) {
	pace.Sleep(ctx, partWithin)
	told := map[string]bool{}
	for _, one := range s.taken {
		for id := range one.peers {
			told[strconv.FormatUint(uint64(id), 16)] = false
		}
		s.leave(one) // so that they dial it again
	}
	s.dismissal.mu.Lock()
	s.dismissal.cluster, s.dismissal.told = strconv.FormatUint(s.oldID, 16), told
	s.dismissal.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, dismissWithin)
	defer cancel()
	if pace.Poll(ctx, func() (bool, error) { return len(s.dismissal.untold()) == 0, nil }) != nil {
		slog.Warn("some old members did not hear of the cutover, and must be stopped by hand", "members", s.dismissal.untold())
	}
	for _, p := range s.ports {
		_ = p.server.Shutdown(ctx) // which waits for the answers to leave
	}
}
