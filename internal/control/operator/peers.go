package operator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// A replica that misses heartbeats for takeOverAfter loses its share. Two owners of one cluster
	// only waste calls, so this can be short.
	heartbeatEvery, takeOverAfter = detect.Beat / 5, 2 * detect.Beat
	// ledgerTrusted is how long a replica keeps its share without reaching the ledger. It spans an
	// election.
	ledgerCheckEvery, ledgerTrusted = 2 * detect.Beat, detect.Grace
)

// peers shares the clusters among the replicas that are able to work.
type peers struct {
	o      *Operator
	client *http.Client
	// unable says why this replica can't work, and is empty if it can.
	unable atomic.Pointer[string]
	slack  atomic.Int64
	pace   pace

	mu     sync.RWMutex
	pulses map[fleet.OperatorID]pulse
	// answered is when each other replica last did, able or not.
	answered map[fleet.OperatorID]answer
	// excuses has why each did not answer its last heartbeat, or said that it can't work.
	excuses map[fleet.OperatorID]string
	alive   []fleet.OperatorID

	askers sync.Map // a *floorsAsker for each other replica
}

type pulse struct {
	api.Pulse
	at time.Time
}

func newPeers(o *Operator) *peers {
	p := &peers{
		o: o, client: rpc.NewClient(o.Credentials, pki.Operator),
		pulses: map[fleet.OperatorID]pulse{}, answered: map[fleet.OperatorID]answer{}, excuses: map[fleet.OperatorID]string{},
	}
	p.unable.Store(new(starting))
	return p
}

func (p *peers) pulse(_ context.Context, missed []fleet.MachineID) (api.Pulse, error) {
	unable := *p.unable.Load()
	return api.Pulse{Able: unable == "", Unable: unable, Queues: p.o.queues.summary(), Heard: p.o.hints.judge.Vouch(missed, time.Now()), CutOff: p.o.hints.cutOffFrom(), Shut: p.o.crew.turns.shut.Load(), View: p.o.hints.judge.View()}, nil
}

func (p *peers) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for id, addr := range p.o.Peers {
		if id != p.o.id {
			group.Go(func() { p.pace.keep(ctx, func(beat int) { p.listen(ctx, id, addr, beat) }) })
		}
	}
	var synced atomic.Pointer[time.Time]
	synced.Store(new(time.Time))
	group.Go(func() {
		every(ctx, ledgerCheckEvery, func() {
			if p.o.syncLedger(ctx) == nil {
				synced.Store(new(time.Now()))
			}
		})
	})
	unable, hasWorked := time.Now(), false
	everyOr(ctx, detect.SweepEvery, p.o.listener.recount, func() {
		p.dropFallen(ctx)
		p.countShut()
		if p.amiss() {
			p.pace.rouse()
		}
		lacks := p.whyUnable(time.Since(*synced.Load()) < ledgerTrusted+p.refreshSlack())
		p.unable.Store(&lacks)
		if lacks != "" {
			unable = time.Now()
		}
		// It takes its share only when the others have had time to say that they can work too, and
		// to let go of that share. After it has taken the ledger over, none of them can work.
		working := time.Since(unable) > takeOverAfter || hasWorked && lacks == "" && p.o.store.Voters() == 1
		hasWorked = hasWorked || working
		if alive, changed := p.recount(working, p.o.hints.cutOffFrom(), p.o.hints.inSickZone); changed {
			slog.Info("the clusters are shared anew", "operators", alive, "unable", lacks, "cutOff", p.o.hints.cutOffFrom())
			go p.o.crew.nudgeAll()
		}
	})
}

func (p *peers) whyUnable(synced bool) string {
	switch {
	case !synced:
		return "it can't read the ledger"
	case !p.o.inventory.fresh():
		return "it can't reach the scheduler"
	case !p.o.hints.hearsAny():
		return "it hears no machine"
	case !p.amongMost():
		return "it hears too few of the other operators"
	}
	return ""
}

// amongMost reports whether this replica hears enough others for a majority. One that is cut off with its zone takes
// the other zones for dead. When the link returns it must hear the others' word on those before it acts,
// and it does in the time that it waits for its share.
func (p *peers) amongMost() bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	heard := 1
	for _, last := range p.answered {
		if last.unheard() <= p.patience() {
			heard++
		}
	}
	return heard >= fleet.Majority(p.o.store.Voters())
}

// refreshSlack takes up how late this replica has lately heard live machines. It hears its peers and
// the ledger as late, and replicas that passed their shares back and forth would finish nothing. It
// still takes a share over no later than it could call a machine silent.
func (p *peers) refreshSlack() time.Duration {
	slack := max(0, p.o.hints.judge.Allowance(time.Now())-takeOverAfter)
	p.slack.Store(int64(slack))
	return slack
}

func (p *peers) patience() time.Duration { return takeOverAfter + time.Duration(p.slack.Load()) }

func (p *peers) listen(ctx context.Context, id fleet.OperatorID, addr string, beat int) {
	asked := time.Now()
	p.noteAsked(id, asked)
	reply, err := ask(ctx, p.patience(), api.Heartbeat, p.client, addr, p.o.hints.judge.Missed(beat))
	p.excuse(id, reply, err)
	if err != nil {
		return
	}
	p.o.hints.judge.TakeView(id, reply.View, time.Now())
	if reply.Able { // one that can't act for a machine must not keep the others from acting
		p.o.hints.judge.TakeWord(asked, reply.Heard)
	}
	p.mu.Lock()
	p.pulses[id], p.answered[id] = pulse{reply, time.Now()}, answer{at: time.Now()}
	p.mu.Unlock()
	p.o.queues.dispatchShared()
}

// recount shares the clusters among the able replicas that are cut off from the fewest machines. One in a sick zone comes last.
func (p *peers) recount(working bool, cutOff int, sick func(fleet.OperatorID) bool) (alive []fleet.OperatorID, changed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.pulses, func(id fleet.OperatorID, last pulse) bool {
		return !last.Able || p.answered[id].unheard() > p.patience()
	})
	byCutOff := map[int][]fleet.OperatorID{}
	rank := func(id fleet.OperatorID, cutOff int) {
		if sick(id) {
			cutOff = math.MaxInt
		}
		byCutOff[cutOff] = append(byCutOff[cutOff], id)
	}
	for id, last := range p.pulses {
		rank(id, last.CutOff)
	}
	if working {
		rank(p.o.id, cutOff)
	}
	if len(byCutOff) > 0 {
		alive = byCutOff[slices.Min(slices.Collect(maps.Keys(byCutOff)))]
	}
	slices.Sort(alive)
	changed, p.alive = !slices.Equal(alive, p.alive), alive
	return alive, changed
}

func (p *peers) living() []fleet.OperatorID {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.alive
}

// owner picks by rendezvous hashing, so that a replica's death moves only its own share.
func (p *peers) owner(name fleet.ClusterName) fleet.OperatorID {
	if p.o.NoShares {
		name = ""
	}
	return rendezvous(p.living(), string(name))
}

func rendezvous(among []fleet.OperatorID, name string) (owner fleet.OperatorID) {
	var highest uint64
	for _, id := range among {
		sum := sha256.Sum256([]byte(string(id) + "/" + name))
		if weight := binary.BigEndian.Uint64(sum[:]); weight >= highest {
			owner, highest = id, weight
		}
	}
	return owner
}

// queues returns what waits at each of the other replicas.
func (p *peers) queues() (all []map[string]api.Queue) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, last := range p.pulses {
		all = append(all, last.Queues)
	}
	return all
}

// countShut adds up the other replicas' hot recoveries whose gates have yet to open.
func (p *peers) countShut() {
	p.mu.RLock()
	defer p.mu.RUnlock()
	var n int64
	for _, last := range p.pulses {
		n += last.Shut
	}
	p.o.crew.turns.shutElsewhere.Store(n)
}

func (p *peers) rivals(resource string) (ranks []admission.Rank) {
	for _, queues := range p.queues() {
		if q, waiting := queues[resource]; waiting {
			ranks = append(ranks, q.First)
		}
	}
	return ranks
}
