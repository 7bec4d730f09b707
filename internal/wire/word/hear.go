package word

import (
	"context"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// A relay tells the operator whom it has not reached after passWait, or after rehearsalWait, which allows for handshakes.
const passWait, rehearsalWait = detect.Beat / 2, 3 * detect.Timeout

// Hearer is a machine's end. It is safe for concurrent use.
type Hearer struct {
	Machine     fleet.MachineID
	Credentials *pki.Credentials
	// Agents is the client for the rack's other machines.
	Agents *http.Client
	// Heard is called once for each word, and must not block.
	Heard func(from fleet.OperatorID, t Tidings)

	mu     sync.Mutex
	clocks map[fleet.OperatorID]*clock
	// passings has what this machine has lately passed on.
	passings []*passing
}

// passing is one round of calls to a rack.
type passing struct {
	Tidings
	began time.Time
	// reached may be read once ended is closed.
	ended   chan struct{}
	reached []fleet.MachineID
}

// SetClock takes an operator's time from its answer to a report.
func (h *Hearer) SetClock(of fleet.OperatorID, ack api.ReportAck) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.clockOf(of).set(Moment{ack.Run, ack.Stamp}, time.Now())
}

// clockOf needs the lock.
func (h *Hearer) clockOf(id fleet.OperatorID) *clock {
	if h.clocks == nil {
		h.clocks = map[fleet.OperatorID]*clock{}
	}
	if h.clocks[id] == nil {
		h.clocks[id] = new(clock)
	}
	return h.clocks[id]
}

// Mount serves the calls that words come by.
func (h *Hearer) Mount(mux *http.ServeMux) {
	relay.Handle(mux, h.relay)
	pass.Handle(mux, func(_ context.Context, s pki.Statement) (none rpc.None, _ error) {
		w, signer, err := open(h.Credentials, s)
		if err != nil {
			return none, err
		}
		return none, h.hear(w, signer)
	})
}

func (h *Hearer) hear(w word, signer fleet.OperatorID) error {
	if !slices.ContainsFunc(w.To, func(r Recipient) bool { return r.Machine == h.Machine }) {
		return fleet.Refuse(fleet.Mismatch, "the word is not for %s", h.Machine)
	}
	h.mu.Lock()
	first, err := h.clockOf(signer).admit(w.Moment, time.Now())
	h.mu.Unlock()
	if first {
		h.Heard(signer, w.Tidings)
	}
	return err
}

// relay passes a word on even if this machine has heard it, or can't take it. Each of the others judges it for itself.
func (h *Hearer) relay(ctx context.Context, s pki.Statement) ([]fleet.MachineID, error) {
	w, signer, err := open(h.Credentials, s)
	if err != nil {
		return nil, err
	}
	own, earlier := h.beginPassing(w.Tidings)
	defer close(own.ended)
	if earlier != nil { // every operator says the same, and a machine needs it from only one
		<-earlier.ended
		own.reached = slices.Clone(earlier.reached)
	}
	unreached := func() []Recipient {
		return slices.DeleteFunc(slices.Clone(w.To), func(r Recipient) bool { return slices.Contains(own.reached, r.Machine) })
	}
	wait := passWait
	if len(w.News) == 0 {
		wait = rehearsalWait
	}
	own.reached = append(own.reached, reach(unreached(), wait, func(to Recipient) error { return h.passTo(context.WithoutCancel(ctx), to, s, w, signer) })...)
	return machinesOf(unreached()), nil
}

// beginPassing also returns the last round that had the same news, if that has only just begun.
func (h *Hearer) beginPassing(t Tidings) (own, earlier *passing) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.passings = slices.DeleteFunc(h.passings, func(p *passing) bool { return time.Since(p.began) > passWait })
	for _, p := range h.passings {
		if len(t.News) > 0 && reflect.DeepEqual(p.Tidings, t) {
			earlier = p
		}
	}
	own = &passing{Tidings: t, began: time.Now(), ended: make(chan struct{})}
	h.passings = append(h.passings, own)
	return own, earlier
}

// reach calls them all at once, and returns those that have answered within the wait.
func reach(all []Recipient, wait time.Duration, call func(Recipient) error) (reached []fleet.MachineID) {
	type answer struct {
		from fleet.MachineID
		err  error
	}
	answers, late := make(chan answer, len(all)), time.After(wait)
	for _, to := range all {
		go func() { answers <- answer{to.Machine, call(to)} }()
	}
	for range all {
		select {
		case a := <-answers:
			if a.err == nil {
				reached = append(reached, a.from)
			}
		case <-late:
			return reached
		}
	}
	return reached
}

// passTo goes on after the operator has had its answer, for as long as the word counts.
func (h *Hearer) passTo(ctx context.Context, to Recipient, s pki.Statement, w word, signer fleet.OperatorID) error {
	if to.Machine == h.Machine {
		return h.hear(w, signer)
	}
	ctx, cancel := context.WithTimeout(ctx, max(Life, rehearsalWait))
	defer cancel()
	_, err := pass.Call(ctx, rpc.To(h.Agents, string(to.Machine)), to.Agent, s)
	return err
}
