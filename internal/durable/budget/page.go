// Package budget is the one owner of a machine's disk. Every log, mirror and bulk job has an Account with it, which
// counts its work and holds it to its share. Package diskshare makes the decisions.
//
// The books are one page of memory that the agent and its members share. Nobody locks it, and no process keeps it: whoever
// first does some work in a new period closes the last one. So a process that is paused or dies holds up nobody, an idle
// machine does nothing, and members go on sharing their disk while their agent is away. No answer depends on the page.
package budget

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"requorum/internal/core/diskshare"
)

const (
	// period is how often the shares are worked out. A user's rate is its mean over about the last smoothing.
	period, smoothing = 100 * time.Millisecond, 400 * time.Millisecond
	// lines is more than a machine has members, mirrors and jobs at work. A line that has been unused for idleAfter is free.
	lines, idleAfter = 256, 3 * time.Second
	// linkName is a symbolic link in the machine's directory, whose target names the page. Programs that lay the page out
	// differently must use different names.
	linkName = "disk-budget.2"
)

// page has no pointers, since it is not in Go's memory.
type page struct {
	// token tells this page from other memory that has been given the same ID.
	token uint64
	// closed is when the last period was. Whoever moves it on may use gauges, and each line's rate.
	closed atomic.Int64
	gauges diskshare.Gauges
	shares [diskshare.Ways][len(diskshare.Shares{})]atomic.Int64
	lines  [lines]line
}

// line is one account's part of the page.
type line struct {
	owner      atomic.Uint64
	class, way atomic.Int64
	// used is when it was last charged. cost and stalled are of the current period.
	used, cost atomic.Int64
	stalled    atomic.Bool
	rate       diskshare.Rate
}

// now is the time since the machine started, which is the same for all of its processes.
func now() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // it fails only for an unknown clock
	return time.Duration(t.Nano())
}

var (
	joined atomic.Pointer[page]
	// own is for a process that belongs to no machine, such as a command.
	own = sync.OnceValue(newPage)
)

// newPage is outside Go's memory too, so that the race detector treats all pages alike.
func newPage() *page {
	memory, err := unix.Mmap(-1, 0, int(unsafe.Sizeof(page{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(err) // as any allocation does
	}
	return (*page)(unsafe.Pointer(&memory[0]))
}

// Join makes the accounts that this process opens from now on share a disk with all processes that name the same directory.
func Join(dir string) {
	p, err := attach(dir)
	if err != nil {
		slog.Warn("this process can't share the budget of its machine's disk, and paces only its own work", "err", err)
		return
	}
	joined.Store(p)
}

// attach finds the machine's page, or makes one, as an agent does before it starts any member.
// It is System V memory, and not a mapped file, since a store to a mapped file
// can wait for the very disk that is jammed. The kernel frees it when the last process that has it ends.
func attach(dir string) (*page, error) {
	link := filepath.Join(dir, linkName)
	if p := find(link); p != nil {
		return p, nil
	}
	id, err := unix.SysvShmGet(unix.IPC_PRIVATE, int(unsafe.Sizeof(page{})), 0o600)
	if err != nil {
		return nil, os.NewSyscallError("shmget", err)
	}
	memory, err := unix.SysvShmAttach(id, 0, 0)
	_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil) // its maker may always do that, and Linux still lets others attach it
	if err != nil {
		return nil, os.NewSyscallError("shmat", err)
	}
	p := (*page)(unsafe.Pointer(&memory[0]))
	p.token = rand.Uint64()
	_ = os.Remove(link) // there may be none
	return p, os.Symlink(fmt.Sprintf("%d-%d", id, p.token), link)
}

// find returns nil if the link's page is gone, as it is after a reboot.
func find(link string) *page {
	var id int
	var token uint64
	target, _ := os.Readlink(link) // an empty one does not parse
	if _, err := fmt.Sscanf(target, "%d-%d", &id, &token); err != nil {
		return nil
	}
	memory, err := unix.SysvShmAttach(id, 0, 0)
	if err != nil {
		return nil
	}
	if len(memory) == int(unsafe.Sizeof(page{})) {
		if p := (*page)(unsafe.Pointer(&memory[0])); p.token == token {
			return p
		}
	}
	_ = unix.SysvShmDetach(memory) // it has just been attached
	return nil
}

func (l *line) idle(at time.Duration) bool { return at-time.Duration(l.used.Load()) > idleAfter }

// claim returns a free line. If there is none, the account is counted together with another.
func (p *page) claim(a *Account, at time.Duration) *line {
	for i := range p.lines {
		l := &p.lines[i]
		if used := l.used.Load(); l.idle(at) && l.used.CompareAndSwap(used, int64(at)) {
			l.owner.Store(a.owner)
			l.class.Store(int64(a.class))
			l.way.Store(int64(a.way))
			return l
		}
	}
	return &p.lines[a.owner%lines]
}

// closePeriod works the shares out anew, if that is due and nobody else has begun to.
func (p *page) closePeriod(at time.Duration) {
	last := p.closed.Load()
	length := at - time.Duration(last)
	if length < period || !p.closed.CompareAndSwap(last, int64(at)) {
		return
	}
	var done [diskshare.Ways]diskshare.Cost
	var byWay [diskshare.Ways]diskshare.Rate
	var victim, pressing diskshare.Rate
	var heaviest diskshare.Use
	var byClass diskshare.Shares
	uses, stalled := make([]diskshare.Use, 0, 64), false
	for i := range p.lines {
		l := &p.lines[i]
		if l.rate == 0 && l.cost.Load() == 0 {
			continue
		}
		cost, class, way := diskshare.Cost(l.cost.Swap(0)), diskshare.Class(l.class.Load()), diskshare.Way(l.way.Load())
		l.rate += diskshare.Rate(float64(diskshare.RateOf(cost, length)-l.rate) * min(length.Seconds()/smoothing.Seconds(), 1))
		if l.idle(at) {
			l.rate = 0
		}
		done[way], byWay[way] = done[way]+cost, byWay[way]+l.rate
		uses = append(uses, diskshare.Use{Class: class, Way: way, Rate: l.rate, Share: diskshare.Rate(p.shares[way][class].Load())})
		if l.rate > heaviest.Rate {
			heaviest = uses[len(uses)-1]
		}
		tenants := l.rate
		if class != diskshare.Tenant {
			tenants, byClass[class] = 0, byClass[class]+l.rate
		}
		pressing = max(pressing, tenants, byClass[diskshare.Urgent], byClass[diskshare.Awaited])
		if l.stalled.Swap(false) && (!stalled || tenants < victim) {
			stalled, victim = true, tenants
		}
	}
	blamed := diskshare.Blames(victim, max(pressing, byClass[diskshare.Standing]))
	p.gauges = p.gauges.After(at, diskshare.Period{Stalled: stalled && blamed, Pressing: pressing, Paced: diskshare.Keeps(heaviest.Rate, heaviest.Share)}, done, byWay)
	for way, shares := range p.gauges.Divide(at, uses) {
		for class, share := range shares {
			p.shares[way][class].Store(int64(share))
		}
	}
}
