package gateway

import (
	"log/slog"
	"math"
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// A connection takes two descriptors, and its buffers and stacks less than connectionBytes.
	connectionFiles, connectionBytes = 2, 64 << 10
	// ownFiles and ownBytes are kept from clients, for the gateway's own work.
	ownFiles, ownBytes = 64, 64 << 20
	// A cluster gets another connection while it has fewer than greed times the room that is left. So
	// one can take four fifths of it all, and n that want everything leave a part in 4n+1 for the others.
	greed = 4
)

// limits are what the process may use.
type limits struct{ files, bytes int }

// processLimits allows half of the host's memory, or Go's limit if that is less.
func processLimits() limits {
	var files unix.Rlimit
	var host unix.Sysinfo_t
	_, _ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files), unix.Sysinfo(&host) // each fails only for a bad argument
	return limits{int(min(files.Cur, math.MaxInt32)), min(int(host.Totalram)*int(host.Unit)/2, int(debug.SetMemoryLimit(-1)))}
}

// shares divides the room for connections, so that no cluster's clients can take the last of it.
type shares struct {
	limits
	complaints rate.Sometimes

	mu    sync.Mutex
	held  map[string]int
	total int
	// extra is the memory that each holder takes beyond that of its connections, and allExtra the sum.
	extra    map[string]int
	allExtra int
	// aside is how many descriptors the ports and the members' streams take.
	aside int
	// admitted and turnedAway count the connections since the start.
	admitted, turnedAway int64
}

func newShares(l limits) *shares {
	return &shares{limits: l, held: map[string]int{}, extra: map[string]int{}, complaints: rate.Sometimes{Interval: complainEvery}}
}

func (s *shares) setAside(files int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aside = files
}

// bytesForConnections needs mu.
func (s *shares) bytesForConnections() int { return max(s.bytes-ownBytes, s.bytes/4) - s.allExtra }

// charge counts memory toward a holder's share, unless that would use it up. A negative charge gives it back.
func (s *shares) charge(holder string, bytes int) (admitted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own, left := s.extra[holder]+s.held[holder]*connectionBytes, s.bytesForConnections()-s.total*connectionBytes
	if bytes > 0 && own+bytes > greed*(left-bytes) {
		return false
	}
	s.allExtra += bytes
	if s.extra[holder] += bytes; s.extra[holder] == 0 {
		delete(s.extra, holder)
	}
	return true
}

// take counts a connection toward its holder's share, unless that is used up.
func (s *shares) take(holder string) (release func(), admitted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	room := min((s.files-ownFiles-s.aside)/connectionFiles, s.bytesForConnections()/connectionBytes)
	if s.held[holder] >= greed*(room-s.total) {
		s.complaints.Do(func() {
			slog.Warn("turning away clients that have used up their share of the connections", "clients", holder, "have", s.held[holder], "all", s.total, "room", room)
		})
		s.turnedAway++
		return nil, false
	}
	s.held[holder]++
	s.total++
	s.admitted++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.held[holder]--
		s.total--
		if s.held[holder] == 0 {
			delete(s.held, holder)
		}
	}, true
}
