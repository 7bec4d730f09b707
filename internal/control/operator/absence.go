package operator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"requorum/internal/control/upgrade"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const starting = "it is just starting to work"

// whyUnanswered is what a failed call shows of its callee. It is empty for plain silence.
func whyUnanswered(err error, process string) string {
	switch {
	case rpc.BadCertificate(err):
		return "a certificate is refused, so check the clocks and the credentials"
	case errors.Is(err, upgrade.ErrTooOld):
		return "it is kept out until it runs release " + fleet.NewestVersion.String()
	case errors.Is(err, syscall.ECONNREFUSED):
		return "the host answers, but its " + process + " is not running"
	}
	return ""
}

// excuse notes what a heartbeat showed.
func (p *peers) excuse(id fleet.OperatorID, reply api.Pulse, err error) {
	why := reply.Unable
	switch {
	case err != nil:
		why = cmp.Or(whyUnanswered(err, "operator"), "it is silent, so it is dead, paused or cut off from "+string(p.o.id))
	case !reply.Able:
		why = cmp.Or(why, "it runs, but can't work")
	case reply.CutOff > 0:
		why = fmt.Sprintf("it is cut off from %d of the machines", reply.CutOff)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.excuses[id] = why
}

// absences says why each operator that is not among the working ones has no share.
func (p *peers) absences(working []fleet.OperatorID) (all []api.Absence) {
	own := *p.unable.Load()
	if cutOff := p.o.hints.cutOffFrom(); own == "" && cutOff > 0 {
		own = fmt.Sprintf("it is cut off from %d of the machines", cutOff)
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(p.o.Peers)) {
		why := p.excuses[id]
		if id == p.o.id {
			why = own
		}
		if p.o.hints.inSickZone(id) {
			why = "its zone is sick"
		}
		if !slices.Contains(working, id) {
			all = append(all, api.Absence{Kind: "operator", Names: []string{string(id)}, Cause: cmp.Or(why, starting)})
		}
	}
	if wait := p.o.store.Waits(); wait != nil {
		all = append(all, api.Absence{Kind: "ledger", Cause: "it " + wait.String()})
	}
	return all
}

// whySilent is empty if nothing is known but the silence.
func (h *hints) whySilent(m plan.Machine) string {
	switch {
	case !m.Silent:
		return ""
	case m.Health == detect.Maintained:
		return "it is in maintenance"
	case m.Leaving:
		return "it was stopped on purpose"
	}
	r := h.reportOf(m.ID)
	r.mu.Lock()
	defer r.mu.Unlock()
	return whyUnanswered(r.unanswered, "agent")
}
