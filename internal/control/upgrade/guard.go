package upgrade

import (
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// routeCalls begins the paths at which gateways ask for their routes. The simulated store has their role, and makes other calls.
const routeCalls = "/v1/hosts/route"

// ErrTooOld is in the refusal of a machine that is kept out.
var ErrTooOld = errors.New("its program is too old")

// Guard turns away the calls of a machine whose release is too old. It then gets no lease and can't report, so its
// members are replaced as a dead machine's would be.
//
// The other parts need no guard. An old operator stops at the version in the ledger's settings. Gateways and commands
// only read replies, and pass over the fields that they don't know.
func (w *Watch) Guard(next http.Handler) http.Handler {
	return rpc.Guarded(next, func(r *http.Request) error {
		caller, _ := pki.IdentityOf(r.TLS.PeerCertificates[0]) // each method refuses a bad one
		switch release := rpc.ReleaseOf(r); {
		case caller.Role == pki.Platform && strings.HasPrefix(r.URL.Path, routeCalls):
			host, _, _ := net.SplitHostPort(r.RemoteAddr) // a connection's address always has a port
			w.gateways.note(caller.Name+" at "+host, release)
		case caller.Role == pki.Joining && release < w.Ledger.FleetVersion():
			return w.outgrown(release)
		case caller.Role == pki.Agent && release >= fleet.NewestVersion:
			w.olderAgents.Delete(fleet.MachineID(caller.Name))
		case caller.Role == pki.Agent:
			w.olderAgents.Store(fleet.MachineID(caller.Name), release)
			return w.KeepsOut(fleet.MachineID(caller.Name))
		}
		return nil
	})
}

// KeepsOut returns why a machine may not work in the fleet, or nil.
func (w *Watch) KeepsOut(id fleet.MachineID) error {
	noted, isOlder := w.olderAgents.Load(id)
	if !isOlder {
		return nil
	}
	if release := noted.(fleet.Version); release < w.Ledger.FleetVersion() {
		return w.outgrown(release)
	}
	if last := w.last.Load(); last != nil && slices.ContainsFunc(*last, func(a answer) bool { return a.reply == before01 && a.Kind == machine && a.Name == string(id) }) {
		return tooOld{fleet.Refuse(fleet.Mismatch, "this machine runs a program from before release 0.1, which the operators don't work with: install release %s on it", fleet.NewestVersion)}
	}
	return nil
}

func (w *Watch) outgrown(release fleet.Version) error {
	return tooOld{fleet.Refuse(fleet.Mismatch, "this machine runs release %s or older, and the fleet's version is %s: install release %s on it", release, w.Ledger.FleetVersion(), fleet.NewestVersion)}
}

// tooOld is a refusal that is ErrTooOld too.
type tooOld struct{ refusal *fleet.Refusal }

func (e tooOld) Error() string   { return e.refusal.Detail }
func (e tooOld) Unwrap() []error { return []error{e.refusal, ErrTooOld} }

// A gateway asks some operator for its routes every few seconds. One that has not for gatewayGone has stopped, or has
// turned to another operator.
const gatewayGone = 15 * time.Second

// gateways has the last call of each. They have no port that an operator could ask at.
type gateways struct {
	mu    sync.Mutex
	calls map[string]gatewayCall
	swept time.Time
}

type gatewayCall struct {
	release fleet.Version
	at      time.Time
}

func (g *gateways) note(name string, release fleet.Version) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.calls == nil {
		g.calls = map[string]gatewayCall{}
	}
	g.calls[name] = gatewayCall{release, time.Now()}
	if time.Since(g.swept) > gatewayGone {
		g.swept = time.Now()
		maps.DeleteFunc(g.calls, func(_ string, call gatewayCall) bool { return time.Since(call.at) > gatewayGone })
	}
}

func (g *gateways) recent() map[string]api.GatewayCall {
	g.mu.Lock()
	defer g.mu.Unlock()
	recent := map[string]api.GatewayCall{}
	for name, call := range g.calls {
		if age := time.Since(call.at); age <= gatewayGone {
			recent[name] = api.GatewayCall{Release: call.release, Age: age}
		}
	}
	return recent
}
