package agent_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/reporting"
	"requorum/internal/wire/rpc"
)

// operator plays an operator's side of the agent's calls.
type operator struct {
	addr   string
	agents *http.Client

	mu sync.Mutex
	// silent makes it hang, as a dead machine does. shut makes it grant nothing.
	silent, shut bool
	lease        time.Duration
	sharers      map[fleet.ClusterUID][]string
	hints        map[fleet.MachineID]reporting.Hints
	reports      map[fleet.MachineID]int
	renewals     int
	store        message.StoreGrant
	// strains has every reading that any machine has reported.
	strains []strain.Reading
}

func (w *world) newOperator() *operator {
	creds := w.credentials(pki.Identity{Role: pki.Operator, Name: fmt.Sprintf("op%d", len(w.operators))})
	l, err := net.Listen("tcp", w.address())
	require.NoError(w.t, err)
	o := &operator{addr: l.Addr().String(), agents: rpc.NewClient(creds, pki.Agent), lease: time.Minute, sharers: map[fleet.ClusterUID][]string{}}
	o.reports = map[fleet.MachineID]int{}
	mux := http.NewServeMux()
	api.RenewLease.Handle(mux, o.renew)
	api.AskStoreGrant.Handle(mux, func(context.Context, rpc.None) (message.StoreGrant, error) {
		return get(o, func() message.StoreGrant { return o.store }), nil
	})
	api.JudgeMirrors.Handle(mux, func(_ context.Context, refs []mirror.Ref) ([]mirror.Standing, error) {
		return slices.Repeat([]mirror.Standing{{Live: true}}, len(refs)), nil
	})
	api.SignCertificate.Handle(mux, func(ctx context.Context, req api.SignRequest) (pki.Signed, error) {
		id := rpc.Caller(ctx)
		if req.Volume != "" {
			id = pki.MemberOf(req.Volume.Cluster(), fleet.ClusterUID("uid-"+req.Volume.Cluster()))
		}
		return w.authority.Sign(req.PublicKey, id, w.host)
	})
	calls := http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if get(o, func() bool { return o.silent }) {
			<-r.Context().Done()
			return
		}
		mux.ServeHTTP(out, r)
	})
	(&reporting.Receiver{Take: o.report, Lines: new(rpc.Lines), Calls: calls}).Mount(mux)
	go func() { _ = rpc.Serve(w.t.Context(), l, creds, calls) }()
	return o
}

func get[T any](o *operator, f func() T) T {
	o.mu.Lock()
	defer o.mu.Unlock()
	return f()
}

func (o *operator) set(f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f()
}

func (o *operator) report(from fleet.MachineID, r api.Report) api.ReportAck {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.hints == nil {
		o.hints = map[fleet.MachineID]reporting.Hints{}
	}
	o.reports[from]++
	if r.Measured {
		o.strains = append(o.strains, r.Strain)
	}
	if r.Full {
		o.hints[from] = reporting.Hints{}
	} else if o.hints[from] == nil {
		return api.ReportAck{Stamp: int64(o.reports[from]), WantFull: true}
	}
	for _, hint := range r.Volumes {
		o.hints[from][hint.Volume] = hint
	}
	for _, gone := range r.Gone {
		delete(o.hints[from], gone)
	}
	return api.ReportAck{Stamp: int64(o.reports[from])}
}

func (o *operator) hint(v fleet.VolumeID) api.VolumeHint {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, machine := range o.hints {
		if hint, ok := machine[v]; ok {
			return hint
		}
	}
	return api.VolumeHint{}
}

func (o *operator) renew(_ context.Context, req api.LeaseRequest) (api.LeaseGrant, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.renewals++
	grant := api.LeaseGrant{Duration: o.lease, Agents: map[fleet.ClusterUID][]string{}}
	if !o.shut {
		grant.Covers = req.Members
	}
	for _, id := range grant.Covers {
		grant.Agents[id.UID] = slices.Clone(o.sharers[id.UID])
	}
	return grant, nil
}

func refused(t *testing.T, want fleet.Reason, err error) {
	t.Helper()
	require.Equal(t, want, fleet.ReasonOf(err), "%v", err)
}
