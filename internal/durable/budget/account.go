package budget

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/diskshare"
)

// slowestCommit bounds the time of a commit, which the tenant's own calls wait for.
const slowestCommit diskshare.Rate = 24e6

// An Account is one user of the disk: a member's log and database, a mirror, or a job. It needs no closing.
type Account struct {
	page  *page
	owner uint64
	class diskshare.Class
	way   diskshare.Way

	mu    sync.Mutex
	line  *line
	pacer diskshare.Pacer
	// bytes follows all that a tenant writes. Only its database waits for that.
	bytes diskshare.Pacer
	syncs diskshare.SyncTimes
}

// Open returns a new account.
func Open(class diskshare.Class) *Account {
	if p := joined.Load(); p != nil {
		return p.open(class)
	}
	return own().open(class)
}

func (p *page) open(class diskshare.Class) *Account {
	return &Account{page: p, owner: rand.Uint64(), class: class}
}

// forReads must come before any work.
func (a *Account) forReads() *Account {
	a.way = diskshare.Reads
	return a
}

// Share is the most that the account may take just now, or zero if there is no limit.
func (a *Account) Share() diskshare.Rate { return diskshare.Rate(a.page.shares[a.way][a.class].Load()) }

// Charge counts work, and never waits.
func (a *Account) Charge(c diskshare.Cost) { a.charge(c, now()) }

func (a *Account) charge(c diskshare.Cost, at time.Duration) *line {
	a.mu.Lock()
	if a.line == nil || a.line.owner.Load() != a.owner {
		a.line = a.page.claim(a, at)
	}
	l := a.line
	a.mu.Unlock()
	l.used.Store(int64(at))
	l.cost.Add(int64(c))
	a.page.closePeriod(at)
	return l
}

// Spend counts a piece of a job, and waits until the job's share has covered it.
func (a *Account) Spend(c diskshare.Cost) {
	a.Charge(c)
	a.wait(c)
}

func (a *Account) wait(c diskshare.Cost) {
	share := a.Share()
	if share == 0 {
		return
	}
	at := now()
	a.mu.Lock()
	a.pacer.Spend(c, share, at)
	owed := a.pacer.Owed(at)
	a.mu.Unlock()
	time.Sleep(owed)
}

// Waited is told how long the disk took over a small piece of a job. That matters only in a process that belongs to no machine,
// such as an operator. It can't see whose syncs it holds up, so it takes its own waits for theirs.
func (a *Account) Waited(took time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if joined.Load() == nil && a.line != nil && a.syncs.Stalled(0, took) {
		a.line.stalled.Store(true)
	}
}

// SpaceSyncs holds a tenant to its share of the disk's requests. It waits only if the tenant syncs hundreds of times a second
// on a disk that has been jammed, and then for 10 ms at most. The tenant's next sync carries more writes for that.
func (a *Account) SpaceSyncs() { a.wait(diskshare.Request) }

// Sync runs a tenant's synced write of so many bytes at once, and counts it. If a small one is slow, the disk may be jammed.
func (a *Account) Sync(bytes int64, write func() error) error {
	// A large write can span several periods, so each of its ends is given half.
	began := now()
	a.charge(diskshare.CostOf(bytes, 1)/2, began)
	a.countBytes(diskshare.Cost(bytes), began)
	err := write()
	ended := now()
	a.synced(bytes, ended-began, ended)
	return err
}

func (a *Account) synced(bytes int64, took, at time.Duration) {
	a.mu.Lock()
	if a.syncs.Stalled(bytes, took) {
		a.line.stalled.Store(true)
	}
	a.mu.Unlock()
	a.charge(diskshare.CostOf(bytes, 1)/2, at)
}

// Commit counts a piece of a tenant's database, and waits until what its log leaves of its share has covered that.
func (a *Account) Commit(c diskshare.Cost) {
	at := now()
	a.charge(c, at)
	time.Sleep(min(a.countBytes(c, at), slowestCommit.TimeFor(c)))
}

func (a *Account) countBytes(c diskshare.Cost, at time.Duration) (owed time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.bytes.Spend(c, a.Share(), at)
	return a.bytes.Owed(at)
}

// A Reading paces a job that reads through the page cache. It pays only for what the process has had to fetch from the disk.
type Reading struct {
	account *Account

	mu sync.Mutex
	// passed counts the bytes since the last payment. fetched is what the process had read from disks by then.
	passed, fetched, unpaid int64
}

const (
	// A reading pays after every payEvery bytes.
	payEvery = 256 << 10
	// mostUnpaid is more than the kernel reads ahead. The process has other readers, whose bytes must not add up.
	mostUnpaid = 16 << 20
)

// Read begins a reading.
func Read(class diskshare.Class) *Reading {
	bytes, _ := Fetched()
	return &Reading{account: Open(class).forReads(), fetched: bytes}
}

// ReadDirectly paces a job whose reads bypass the page cache. It returns what must be told of each read beforehand.
func ReadDirectly(class diskshare.Class) func(bytes int) {
	account := Open(class).forReads()
	return func(bytes int) { account.Spend(diskshare.CostOf(int64(bytes), 1)) }
}

// Fetched returns how many bytes this process has read from disks, and how many of its page faults have needed a read.
func Fetched() (bytes int64, faults int) {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // it fails only for an unknown subject
	return used.Inblock * 512, int(used.Majflt)
}

// Pass is told of the bytes as they are used, and waits if they go too fast.
func (r *Reading) Pass(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.passed += int64(bytes); r.passed < payEvery {
		return
	}
	fetched, _ := Fetched()
	unpaid := min(r.unpaid+fetched-r.fetched, mostUnpaid)
	paid := min(unpaid, r.passed)
	r.passed, r.fetched, r.unpaid = 0, fetched, unpaid-paid
	if paid > 0 {
		r.account.Spend(diskshare.Cost(paid))
	}
}

// A Turnstile holds a tenant's writes to its smallest share on any of the disks that they will reach. Writes pass
// it in the order of their coming. One that is given up while it waits costs nothing.
type Turnstile struct {
	// Own, if set, is the tenant's account on this machine.
	Own *Account

	// turn is held by the write that is next, and guards pacer.
	turn  chan struct{}
	made  sync.Once
	pacer diskshare.Pacer

	mu    sync.Mutex
	heard diskshare.Heard
}

// Hear takes the tenant's share on another machine.
func (t *Turnstile) Hear(share diskshare.Rate) {
	if share > 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.heard.Hear(share, now())
	}
}

// Share is the smallest that the tenant has, here or elsewhere, or zero if there is no limit.
func (t *Turnstile) Share() (share diskshare.Rate) {
	if t.Own != nil {
		share = t.Own.Share()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.heard == (diskshare.Heard{}) { // which saves reading the clock
		return share
	}
	return diskshare.Least(share, t.heard.Share(now()))
}

// Pass returns when the tenant's earlier writes have been covered by its share. It fails only if ctx ends.
func (t *Turnstile) Pass(ctx context.Context, c diskshare.Cost) error {
	if t.Share() == 0 {
		return nil
	}
	t.made.Do(func() { t.turn = make(chan struct{}, 1) })
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if owed := t.pacer.Owed(now()); owed > 0 {
		select {
		case <-time.After(owed):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.pacer.Spend(c, t.Share(), now())
	return nil
}
