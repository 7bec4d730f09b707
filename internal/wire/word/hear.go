package word

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// A relay passes on no word that says only what it has heard within sameFor. In a rehearsal it waits rehearsalWait for the
// others' answers, which allows for handshakes.
const sameFor, rehearsalWait = detect.Beat / 2, 3 * detect.Timeout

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
	// recent has the news that this machine has just heard or passed on.
	recent []recentNews
}

type recentNews struct {
	Tidings
	at time.Time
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
		if err = h.hear(w, signer); err == nil {
			h.noteNews(w.Tidings)
		}
		return none, err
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

// relay passes a word on even if this machine can't take it, since each of the others judges it for itself. For a
// rehearsal it returns the machines that did not take it. For news it answers at once: if the operator took a busy rack for
// one that is not being told, it would send more words just when the rack has least time for them.
func (h *Hearer) relay(ctx context.Context, s pki.Statement) ([]fleet.MachineID, error) {
	w, signer, err := open(h.Credentials, s)
	if err != nil {
		return nil, err
	}
	passTo := func(to Recipient) error { return h.passTo(context.WithoutCancel(ctx), to, s, w, signer) }
	if len(w.News) == 0 {
		reached := reach(w.To, rehearsalWait, passTo)
		return slices.DeleteFunc(machinesOf(w.To), func(id fleet.MachineID) bool { return slices.Contains(reached, id) }), nil
	}
	if h.noteNews(w.Tidings) {
		go reach(w.To, 0, passTo)
	}
	return nil, nil
}

// noteNews reports whether the tidings are new. If not, this machine or the rack's other relay is passing on as much already.
func (h *Hearer) noteNews(t Tidings) (isNew bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.recent = slices.DeleteFunc(h.recent, func(r recentNews) bool { return time.Since(r.at) > sameFor })
	if isNew = !slices.ContainsFunc(h.recent, func(r recentNews) bool { return r.says(t) }); isNew {
		h.recent = append(h.recent, recentNews{t, time.Now()})
	}
	return isNew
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
