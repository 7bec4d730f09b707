package agent

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/node/leasing"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestTheStoresGrantOutlastsARestartAndIsVoidInACopyOfTheDisk(t *testing.T) {
	dir, copied, away := t.TempDir(), t.TempDir(), leasing.NewOperators("m", nil, nil)
	g := loadStoreGrant(dir, away)
	g.grant = message.StoreGrant{Installation: "here", Recipient: "age1"}
	g.save()
	require.Equal(t, g.grant, loadStoreGrant(dir, away).grant)
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	require.Equal(t, message.StoreGrant{Recipient: "age1"}, loadStoreGrant(copied, away).grant)
}

func TestAnOperatorsCallGetsTheGrantThatNoneWasThereToGive(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	issue := func(role pki.Role) *pki.Credentials {
		dir := pki.Dir(t.TempDir())
		require.NoError(t, authority.Issue(dir, pki.Identity{Role: role, Name: "m"}, "127.0.0.1"))
		creds, err := pki.Load(dir)
		require.NoError(t, err)
		return creds
	}
	operator, agent := issue(pki.Operator), issue(pki.Agent)
	serve := func(creds *pki.Credentials, mux *http.ServeMux) string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }() // a failure fails every call
		return l.Addr().String()
	}
	var back atomic.Bool
	operators, agents := http.NewServeMux(), http.NewServeMux()
	api.AskStoreGrant.Handle(operators, func(context.Context, rpc.None) (message.StoreGrant, error) {
		if !back.Load() {
			return message.StoreGrant{}, errors.New("it is away")
		}
		return message.StoreGrant{Installation: "here"}, nil
	})
	g := loadStoreGrant(t.TempDir(), leasing.NewOperators("m", rpc.NewClient(agent, pki.Operator), []string{serve(operator, operators)}))
	require.Zero(t, g.Grant(t.Context()))
	back.Store(true)

	var granted, hasty atomic.Bool
	api.AskReport.Handle(agents, func(ctx context.Context, _ rpc.None) (api.Report, error) {
		after := func(silence time.Duration) string {
			g.mu.Lock()
			g.asked = time.Now().Add(-silence)
			g.mu.Unlock()
			return g.Grant(ctx).Installation
		}
		if !granted.Load() && after(-time.Hour) != "" { // a failure that stays fresh however slow the host is
			hasty.Store(true)
		}
		granted.Store(after(silenceFresh) == "here")
		return api.Report{}, nil
	})
	address, client := serve(agent, agents), rpc.NewClient(operator, pki.Agent)
	require.Eventually(t, func() bool { // on a busy host the agent's question can time out
		_, err := api.AskReport.Call(t.Context(), client, address, rpc.None{})
		return err == nil && granted.Load()
	}, time.Minute, 10*time.Millisecond)
	require.False(t, hasty.Load(), "each use in one call would wait for operators that it can't reach")
}
