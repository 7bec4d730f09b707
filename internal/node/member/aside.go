package member

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/strain"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// For watchFor after a long wait, a member looks at its own speed every weighEvery, since the next wait may be longer still.
	weighEvery, watchFor = strain.Slice / 2, 3 * strain.Slice
	// A timer that is lateWake late is such a wait. Less would have every leader on a crowded machine look closely.
	lateWake = 5 * strain.LeastWait
	// A leader that steps aside first gives its own clients the time of two saves to get their answers, up to drainWait.
	drainWait = 2 * strain.Slice
)

// aside has what the member needs to step aside when it is slow. core/strain/aside.go says when it does.
type aside struct {
	// doubt is signalled by a long wait, and by the agent's warning.
	doubt chan struct{}
	// until is the api.Uptime up to which the member is known to stand aside.
	until atomic.Int64
	// cpu is the strain.Percent of one core that the process uses.
	cpu atomic.Uint32

	mu      sync.Mutex
	warning strain.Warning
	warned  api.Uptime
}

// standsAside reports whether the member's clients should go to another, and another should lead.
func (m *member) standsAside() bool { return api.Now() < api.Uptime(m.aside.until.Load()) }

func (m *member) takeWarning(_ context.Context, w strain.Warning) (none rpc.None, _ error) {
	m.aside.mu.Lock()
	defer m.aside.mu.Unlock()
	m.aside.warning, m.aside.warned = w, api.Now()
	pace.Signal(m.aside.doubt)
	return none, nil
}

func (m *member) signs(now api.Uptime) strain.Signs {
	signs := strain.Signs{Saves: m.log.Load().saves.soFar(now), Wakes: m.node.port.ticks.wakes.soFar(now), CPU: strain.Percent(m.aside.cpu.Load())}
	if s := m.clients.Load(); s != nil {
		signs.HasCrowd = s.listener.hasOver(strain.Crowd) || m.intake.Gathering()
	}
	m.aside.mu.Lock()
	defer m.aside.mu.Unlock()
	if now.Sub(m.aside.warned) < strain.WarningLife {
		signs.Warning = m.aside.warning
	}
	return signs
}

// lagAtWorst is how long this member might hold up a write, if it led.
func (m *member) lagAtWorst() time.Duration {
	return max(m.signs(api.Now()).AtWorst(api.Now()), time.Duration(m.latency.Load()), m.stalled())
}

// stepAsideIfSlow gives up the lead and the clients whenever the other voters would serve those far better.
func (m *member) stepAsideIfSlow(ctx context.Context) {
	var stance strain.Stance
	var cpu cpuMeter
	var doubted time.Time
	for generation := m.node.identity().Generation(); ; {
		pause := pace.UntilChore()
		if time.Since(doubted) < watchFor && m.isInTheWay() {
			pause = weighEvery
		}
		due := api.Now().Add(pause)
		select {
		case <-m.aside.doubt:
			doubted = time.Now()
			pace.Sleep(ctx, time.Until(cpu.looked.Add(weighEvery)))
		case <-time.After(pause):
			m.node.port.ticks.wakes.endSince(due)
		case <-ctx.Done():
			return
		}
		m.aside.cpu.Store(uint32(cpu.share()))
		now := api.Now()
		stance.See(m.signs(now), now)
		if current := m.node.identity().Generation(); current != generation {
			generation = current
			stance.Return(now)
		}
		var heir fleet.MemberID
		if stance.ShouldAsk(now) && m.isInTheWay() {
			heir = m.findHeir(ctx, stance.Lag())
			stance.Asked(heir != 0, api.Now())
		}
		m.takeStance(&stance)
		if heir != 0 && m.node.leads() {
			m.giveUpLead(ctx, heir)
		}
	}
}

// giveUpLead lets the member's own calls end first. Each would otherwise wait for more of its saves: one for the new term,
// and others if its entry had to be proposed again. Calls at the other members need none of those.
func (m *member) giveUpLead(ctx context.Context, heir fleet.MemberID) {
	draining, cancel := context.WithTimeout(ctx, min(2*m.signs(api.Now()).Saves.Worst(api.Now()), drainWait))
	defer cancel()
	_ = pace.Poll(draining, func() (bool, error) { return m.calls.Load() == 0, nil }) // or else they take longer
	if _, err := m.handOver(ctx, message.HandOverRequest{Identity: m.node.identity(), To: heir}); err != nil {
		slog.Warn("this member is slow, and could not hand over the lead", "to", heir, "error", err)
	} else {
		slog.Info("this member is slow, and has handed over the lead", "to", heir)
	}
}

// isInTheWay reports whether writes wait for this member. Right after word of a failure, the voters have more urgent things to do.
func (m *member) isInTheWay() bool {
	if m.node.port.frozen() || !m.node.Voter() || m.node.port.hearing.told.Load() != nil || len(m.otherVoters()) < 2 {
		return false
	}
	s := m.clients.Load()
	return m.node.leads() || s != nil && s.listener.hasOver(0) && !m.standsAside()
}

func (m *member) takeStance(stance *strain.Stance) {
	was, until := m.standsAside(), stance.AsideUntil()
	m.aside.until.Store(int64(until))
	if m.standsAside() && !was {
		m.gate.Announce()
		slog.Warn("this member is far slower than the other voters, so it steps aside", "lag", stance.Lag())
	}
}

// findHeir asks the other voters how quick they are, until their answers are enough. It returns zero if they never are.
// A follower has only clients to give up, and its leader may do for those.
func (m *member) findHeir(ctx context.Context, lag time.Duration) fleet.MemberID {
	others, members := m.otherVoters(), m.node.membership()
	answers := make(chan strain.Peer, len(others))
	for _, id := range others {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, wordLife)
			defer cancel()
			voter, _ := members.Find(id) // if it has just left, the call fails
			word, _ := ping.Call(ctx, m.others.Client, peering.Address(voter), peering.RefOf(m.node.identity(), id))
			answers <- strain.Peer{ID: id, Lag: word.Lag, Mirrored: word.Mirrored, Unfit: word.Sick || word.Quiet >= detect.Timeout}
		}()
	}
	var heard []strain.Peer
	for range others {
		answer := <-answers
		if uint64(answer.ID) == m.node.Lead() && strain.LeaderIsQuicker(m.signs(api.Now()).AtWorst(api.Now()), answer) {
			return answer.ID
		}
		heard = append(heard, answer)
		if heir, found := strain.Heir(lag, len(others)+1, heard); found {
			return heir
		}
	}
	return 0
}

// cpuMeter measures the CPU time of this process.
type cpuMeter struct {
	// looked is when it was last asked, and counted is when the process had used so much.
	looked, counted time.Time
	used            time.Duration
	last            strain.Percent
}

// share returns how much of one core the process has lately used.
func (c *cpuMeter) share() strain.Percent {
	c.looked = time.Now()
	if passed := c.looked.Sub(c.counted); passed >= 2*strain.Slice {
		var used unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // fails only for an unknown clock
		c.last = strain.Percent(100 * (time.Duration(used.Nano()) - c.used) / passed)
		c.counted, c.used = c.looked, time.Duration(used.Nano())
	}
	return c.last
}
