package drill

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/sim"
	"requorum/internal/node/limits"
)

// This file starves machines of CPU, and notices when the drill's own host is starved.

const (
	// longestStop is the default of a Starve step's By.
	longestStop = 200 * time.Millisecond
	// relistEvery is how soon a process that starts on a starved machine is starved too.
	relistEvery = time.Second
)

// starvation is the drill's state for both.
type starvation struct {
	// starving has a goroutine for each starved machine, until its time is up or fed ends. starvations counts them.
	starving    sync.WaitGroup
	starvations uint64
	fed         context.Context
	feed        context.CancelFunc
	// heldUp has when the drill's own host was starved.
	heldUp []history.Window
}

// starve begins a Starve step. The steps that follow do not wait for its end, but the run does.
func (d *Drill) starve(ctx context.Context, s Step, running []sim.Process, hit map[*cluster][]Member) error {
	if d.Fleet == nil || d.options.Shards > 1 || d.options.Outside {
		return errors.New("only a local fleet's machines can be starved")
	}
	targets := []string{s.Target}
	if s.perCluster() {
		targets = machinesOf(hit)
	}
	var machines []string
	for _, p := range running {
		if p.Role == AgentProcess && slices.ContainsFunc(targets, func(target string) bool { return within(p.Machine, target) }) {
			machines = append(machines, p.Machine)
		}
	}
	if len(machines) == 0 {
		return errors.New("no such machine is running")
	}
	for _, machine := range machines {
		random := rand.New(rand.NewPCG(d.options.Seed, d.starvations))
		d.starvations++
		d.starving.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, s.For)
			defer cancel()
			defer context.AfterFunc(d.fed, cancel)()
			if err := d.starveMachine(ctx, s, machine, random); ctx.Err() == nil {
				d.problem("starving %s: %v", machine, err)
			}
		})
	}
	return nil
}

// starveMachine does as a hypervisor would. It stops all of a machine's processes together, for a random time, and then lets
// them run for as long as their share allows. It goes on until ctx ends, or something fails.
func (d *Drill) starveMachine(ctx context.Context, s Step, machine string, random *rand.Rand) (err error) {
	var running []sim.Process
	for listed := (time.Time{}); err == nil; {
		if time.Since(listed) >= relistEvery {
			if running, err = d.Fleet.Ps(ctx); err != nil {
				return err
			}
			listed = time.Now()
		}
		var stopped []int
		for _, p := range running {
			// One that another step has paused must stay so.
			if p.Machine == machine && !isStopped(p.PID) {
				stopped, err = append(stopped, p.PID), errors.Join(err, send(p.PID, syscall.SIGSTOP))
			}
		}
		stop := time.Duration(random.Int64N(int64(cmp.Or(s.By, longestStop)))) + 1
		err = errors.Join(err, sleep(ctx, stop))
		for _, pid := range stopped {
			err = errors.Join(err, send(pid, syscall.SIGCONT))
		}
		err = errors.Join(err, sleep(ctx, time.Duration(int64(stop)*int64(100-s.Percent)/int64(s.Percent))))
	}
	return err
}

func isStopped(pid int) bool {
	stat := procStat(pid)
	return stat != nil && string(stat[statState]) == "T"
}

// Feed ends every starvation now.
func (d *Drill) Feed() {
	d.feed()
	d.starving.Wait()
}

const (
	// The drill's host counts as starved while a timer of ownTimer is over ownTimer late, and in each countEvery
	// of which a hypervisor or a quota withholds muchWithheld.
	ownTimer, countEvery = 20 * time.Millisecond, 250 * time.Millisecond
	muchWithheld         = 30
)

// watchOwnHost notes when the clients themselves were held up. A probe that waits then says nothing of the fleet.
func (d *Drill) watchOwnHost(ctx context.Context) {
	counters, counted := limits.Host.Counters(0), d.now()
	for due := d.now() + ownTimer; sleep(ctx, ownTimer) == nil; due = d.now() + ownTimer {
		now := d.now()
		if now-due > ownTimer {
			d.noteHeldUp(history.Window{From: due, To: now})
		}
		if now-counted >= countEvery {
			next := limits.Host.Counters(0)
			if next.Since(counters, now-counted).Withheld >= muchWithheld {
				d.noteHeldUp(history.Window{From: counted, To: now})
			}
			counters, counted = next, now
		}
	}
}

// noteHeldUp takes no lock, since only watchOwnHost calls it, and the list is read once that has returned.
func (d *Drill) noteHeldUp(w history.Window) { d.heldUp = append(d.heldUp, w) }
