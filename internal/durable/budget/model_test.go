package budget

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/diskshare"
)

// These tests run the real page against a modelled disk, a millisecond at a time.

const tick = time.Millisecond

// cappedDisk serves requests in their order. It gets its allowance at the start of each slice, as a cloud volume does.
// With a slice of one tick it is a plain queue.
type cappedDisk struct {
	rate  diskshare.Rate
	slice time.Duration
	// hiccups is how many times a second it stands still for 50 ms, whatever its load.
	hiccups float64
	// apart gives reads and writes a cap each. A sync still waits behind reads, as it does for a file system's own.
	apart bool

	lanes   [2]lane
	stillTo time.Duration
}

type lane struct {
	allowance diskshare.Cost
	queue     []*user
}

// user has one request under way at a time. It wants to begin one in each every, or as many as it may if that is zero.
type user struct {
	class diskshare.Class
	piece diskshare.Cost
	every time.Duration

	account     *Account
	left, moved diskshare.Cost
	began, due  time.Duration
	waits       []time.Duration
}

type machine struct {
	cappedDisk
	page   *page
	users  []*user
	at     time.Duration
	random *rand.Rand
}

// newMachine has 17 quiet tenants.
func newMachine(disk cappedDisk) *machine {
	m := &machine{cappedDisk: disk, page: newPage(), at: time.Hour, random: rand.New(rand.NewPCG(1, 2))}
	for i := range 17 {
		m.add(diskshare.Tenant, diskshare.Request, 133*time.Millisecond).due = m.at + time.Duration(i)*7*time.Millisecond
	}
	m.run(time.Second)
	return m
}

func (m *machine) add(class diskshare.Class, piece diskshare.Cost, every time.Duration) *user {
	u := &user{class: class, piece: piece, every: every, account: m.page.open(class)}
	m.users = append(m.users, u)
	return u
}

func (m *machine) addReader(class diskshare.Class, piece diskshare.Cost) *user {
	u := m.add(class, piece, 0)
	u.account.forReads()
	return u
}

// laneOf has one sync in ten wait for a read.
func (m *machine) laneOf(u *user) *lane {
	if m.apart && (u.account.way == diskshare.Reads || u.piece == diskshare.Request && len(u.waits)%10 == 9) {
		return &m.lanes[1]
	}
	return &m.lanes[0]
}

// run forgets the figures of the run before.
func (m *machine) run(length time.Duration) {
	for _, u := range m.users {
		u.moved, u.waits = 0, nil
	}
	for end := m.at + length; m.at < end; m.at += tick {
		for _, u := range m.users {
			if u.left == 0 && m.at >= u.due && u.account.pacer.Owed(m.at) == 0 {
				l := m.laneOf(u)
				u.left, u.began, u.due, l.queue = u.piece, m.at, m.at+u.every, append(l.queue, u)
				u.account.charge(u.piece/2, m.at)
				u.account.pacer.Spend(u.piece, u.account.Share(), m.at)
			}
		}
		m.serve()
	}
}

func (m *machine) serve() {
	if m.random.Float64() < m.hiccups*tick.Seconds() {
		m.stillTo = m.at + 50*time.Millisecond
	}
	for i := range m.lanes {
		l := &m.lanes[i]
		if m.at%m.slice == 0 {
			l.allowance = diskshare.Cost(float64(m.rate) * m.slice.Seconds())
		}
		for len(l.queue) > 0 && l.allowance > 0 && m.at >= m.stillTo {
			u := l.queue[0]
			served := min(u.left, l.allowance)
			if u.left, l.allowance = u.left-served, l.allowance-served; u.left == 0 {
				took := m.at + tick - u.began
				l.queue, u.moved, u.waits = l.queue[1:], u.moved+u.piece, append(u.waits, took)
				u.account.synced(int64(u.piece), took, m.at)
			}
		}
	}
}

func (m *machine) quietP99() time.Duration {
	var all []time.Duration
	for _, u := range m.users[:17] {
		all = append(all, u.waits...)
	}
	slices.Sort(all)
	return all[len(all)*99/100]
}

// part is how much of the disk some users had in a run of that length.
func (m *machine) part(length time.Duration, users ...*user) (sum float64) {
	for _, u := range users {
		sum += float64(diskshare.RateOf(u.moved, length)) / float64(m.rate)
	}
	return sum
}

var cloudDisk = cappedDisk{rate: 125e6, slice: 100 * time.Millisecond}

func TestFloodersShareWhatTheQuietTenantsLeave(t *testing.T) {
	const length = 5 * time.Minute
	for _, rate := range []diskshare.Rate{60e6, 125e6, 400e6} {
		for _, flooders := range []int{1, 2, 5} {
			m := newMachine(cappedDisk{rate: rate, slice: 100 * time.Millisecond})
			for i := range flooders {
				m.add(diskshare.Tenant, diskshare.Cost(1+i%2)<<19, 0)
			}
			m.run(2 * time.Second)
			m.run(length)
			require.LessOrEqual(t, m.quietP99(), 30*time.Millisecond, "%d flooders at %d", flooders, rate)
			all := m.part(length, m.users[17:]...)
			require.Greater(t, all, 0.72, "%d flooders at %d", flooders, rate)
			for _, u := range m.users[17:] {
				require.InEpsilon(t, all/float64(flooders), m.part(length, u), 0.1)
			}
		}
	}
}

func TestAnUrgentCopyGetsMostOfAQuietDiskAndHoldsNobodyUp(t *testing.T) {
	for _, slice := range []time.Duration{tick, 100 * time.Millisecond} {
		m := newMachine(cappedDisk{rate: 125e6, slice: slice})
		urgent := m.add(diskshare.Urgent, 512<<10, 0)
		m.run(80 * time.Second)
		require.Greater(t, diskshare.RateOf(urgent.moved, 80*time.Second), diskshare.Rate(100e6))
		require.LessOrEqual(t, m.quietP99(), 30*time.Millisecond)
	}
}

func TestStandingWorkTakesUnderTwoFifthsOfADisk(t *testing.T) {
	for _, jobs := range []int{1, 3, 17} {
		m := newMachine(cloudDisk)
		for range jobs {
			m.add(diskshare.Standing, 256<<10, 0)
		}
		m.run(time.Minute)
		require.Less(t, m.part(time.Minute, m.users[17:]...), 0.4, "%d jobs", jobs)
		require.Greater(t, m.part(time.Minute, m.users[17:]...), 0.33, "%d jobs", jobs)
		require.LessOrEqual(t, m.quietP99(), 2*time.Millisecond)

		urgent := m.add(diskshare.Urgent, 512<<10, 0)
		m.run(time.Minute)
		require.Greater(t, m.part(time.Minute, urgent), 0.6, "it gives way to a copy")
		require.Greater(t, m.part(time.Minute, m.users[17:17+jobs]...), 0.05, "and still goes on")
	}
}

func TestACopyHasTheDiskToItselfBesideAScrub(t *testing.T) {
	for _, class := range []diskshare.Class{diskshare.Urgent, diskshare.Awaited} {
		// Nobody's sync stalls on a disk that queues so little, so no limit ever divides it.
		m := newMachine(cappedDisk{rate: 125e6, slice: tick})
		scrub := m.add(diskshare.Standing, 512<<10, 0)
		m.run(10 * time.Second)
		copying := m.add(class, 512<<10, 0)
		m.run(30 * time.Second)
		require.Zero(t, copying.account.Share())
		require.Greater(t, m.part(30*time.Second, copying), 0.75)

		m.users = m.users[:len(m.users)-1]
		m.run(10 * time.Second)
		require.Greater(t, m.part(10*time.Second, scrub), 0.3, "the scrub has its share again")
	}
}

func TestABadMomentDuringAScrubDoesNotHoldTheNextCopyBack(t *testing.T) {
	m := newMachine(cappedDisk{rate: 125e6, slice: 100 * time.Millisecond, hiccups: 5})
	scrub := m.add(diskshare.Standing, 512<<10, 0)
	m.run(5 * time.Second)
	require.Less(t, scrub.account.Share(), diskshare.Rate(40e6), "the stalls were put down to the scrub")
	m.hiccups = 0
	copying := m.add(diskshare.Awaited, 512<<10, 0)
	m.run(30 * time.Second)
	require.Greater(t, m.part(30*time.Second, copying), 0.65, "the limit leaves it 0.74, beside the scrub and the tenants")
	require.LessOrEqual(t, m.quietP99(), 30*time.Millisecond)
}

func TestADiskThatKeepsUpHasNoLimit(t *testing.T) {
	m := newMachine(cappedDisk{rate: 2000e6, slice: tick, hiccups: 0.02})
	bulk := m.add(diskshare.Tenant, 1<<20, 2*tick)
	m.run(time.Minute)
	require.Greater(t, diskshare.RateOf(bulk.moved, time.Minute), diskshare.Rate(500e6))
}

func TestStallsThatPacingCannotCureCostAJobABoundedPart(t *testing.T) {
	m := newMachine(cappedDisk{rate: 400e6, slice: tick, hiccups: 3})
	job := m.add(diskshare.Awaited, 1<<20, 0)
	m.run(20 * time.Second)
	require.Greater(t, m.part(20*time.Second, job), 0.25)
	m.hiccups = 0
	m.run(3 * time.Minute)
	require.Zero(t, job.account.Share(), "and the limit is forgotten")
}

func TestACopyGetsItsSpeedBackIfPacingItCuresNothing(t *testing.T) {
	const length = 5 * time.Minute
	for _, hiccups := range []float64{0.3, 0.5, 1, 3} {
		m := newMachine(cappedDisk{rate: 125e6, slice: 100 * time.Millisecond, hiccups: hiccups})
		copying := m.add(diskshare.Awaited, 512<<10, 0)
		m.run(length)
		require.Greater(t, m.part(length, copying), 0.6, "%v hiccups a second", hiccups)
	}
}

func TestACapThatFallsIsFoundAgain(t *testing.T) {
	m := newMachine(cappedDisk{rate: 400e6, slice: 100 * time.Millisecond})
	m.add(diskshare.Awaited, 512<<10, 0)
	m.run(time.Minute)
	m.rate = 60e6 // as when a volume has spent its credit for bursts
	m.run(2 * time.Minute)
	m.run(2 * time.Minute)
	require.LessOrEqual(t, m.quietP99(), 30*time.Millisecond)
}

func TestADiskWhoseStallsArePassedOverIsStillKeptWellUnderItsBest(t *testing.T) {
	m := newMachine(cappedDisk{rate: 250e6, slice: 100 * time.Millisecond, hiccups: 3})
	m.add(diskshare.Awaited, 512<<10, 0)
	m.run(10 * time.Second)
	m.rate, m.hiccups = 125e6, 0 // as when only the reads go on, of a disk that caps reads and writes apart
	m.run(20 * time.Second)
	require.LessOrEqual(t, m.quietP99(), 30*time.Millisecond)
}

func TestATenantThatOnlySlowsItselfIsLeftAlone(t *testing.T) {
	m := newMachine(cloudDisk)
	m.users = nil
	alone := m.add(diskshare.Tenant, diskshare.Request, 0)
	m.rate = 25e6
	m.run(10 * time.Second)
	require.Zero(t, alone.account.Share())
}
