package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (c *tenant) state() message.MemberState {
	creds := c.credentials(pki.Identity{Role: pki.Operator, Name: "looker"})
	client := rpc.NewClient(creds, pki.Member)
	defer client.CloseIdleConnections()
	state, err := api.LookMember.Call(c.t.Context(), client, c.at.Control, api.LookRequest{Identity: c.id})
	require.NoError(c.t, err)
	return state
}

func TestAGateOpensOnAnOperatorsWordWithNoCallBack(t *testing.T) {
	w := newWorld(t)
	m := w.newMachine()
	m.create("bank").signal(syscall.SIGSTOP)
	w.eachOperator(func(o *operator) { o.shut = true })
	c := m.attach("shop")
	must(m, api.Rewrite, c.firstRewrite())
	must(m, api.Run, c.permit())
	require.False(t, c.state().Leased, "the machine has a lease, and the generation has not opened")

	w.eachOperator(func(o *operator) { o.silent = true })
	must(m, api.OpenGate, api.Opening{Identity: c.id})
	require.True(t, c.state().Leased)
}

func TestLeasesAreRenewedByWhicheverOperatorIsLeft(t *testing.T) {
	w := newWorld(t)
	w.eachOperator(func(o *operator) { o.lease = 3 * time.Second })
	c := w.newMachine().create("shop")
	for _, left := range w.operators {
		w.eachOperator(func(o *operator) { o.silent, o.renewals = o != left, 0 })
		w.eventually("it has renewed twice", func() bool { return get(left, func() int { return left.renewals }) >= 2 })
		c.write(1)
	}
}

func TestEveryOperatorHearsTheNewestState(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	deaf := w.operators[2]
	deaf.set(func() { deaf.silent = true })
	c := w.newMachine().create("shop")
	floor := c.awaitFloor()
	hears := func(o *operator) {
		w.eventually("the member is reported", func() bool {
			hint := o.hint(c.id.Volume)
			return hint.Serving && hint.Leads && hint.Member == c.id.Member && hint.Floor.Revision >= floor.Revision && hint.Floor.Starts == 1
		})
	}
	hears(w.operators[1])
	deaf.set(func() { deaf.silent = false })
	hears(deaf)
	deaf.set(func() { deaf.hints = nil }) // as after its restart
	hears(deaf)

	c.signal(syscall.SIGSTOP)
	w.eventually("the pause shows", func() bool {
		hint := deaf.hint(c.id.Volume)
		return hint.Running && !hint.Serving && hint.Latency > time.Second
	})
}

func TestAFloorOutlivesItsMachineAndTheOperators(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	first, second := w.newMachine(), w.newMachine()
	w.eachOperator(func(o *operator) { o.sharers["uid-shop"] = []string{first.Listen, second.Listen} })
	c, fellow := first.create("shop"), second.attachAs(identity("shop", 2, 1))
	fellow.resume(fellow.firstRewrite())
	saved := func(text string) func() bool {
		return func() bool {
			all, _ := os.ReadFile(filepath.Join(second.Machine.State(), "floors.json"))
			return strings.Contains(string(all), text)
		}
	}
	w.eventually("the other agent knows whom to follow", saved(first.Listen))
	old := filepath.Join(w.dir, "old")
	c.copyTo(old)

	w.eachOperator(func(o *operator) { o.silent = true })
	first.restartAgent("")
	second.restartAgent("")
	c.write(5)
	w.eventually("the other agent has saved the floor", saved(fmt.Sprintf(`"revision":%d}`, c.awaitFloor().Revision)))
	c.powerOff()
	second.restartAgent("")

	c.machine = second
	require.NoError(t, os.Rename(old, c.path()))
	c.place()
	require.Greater(t, int(c.look().Floors[fleet.FloorKey(c.id.Member)].Revision), len(c.written))
	_, err := call(second, api.Run, c.permit())
	refused(t, fleet.RolledBack, err)
}

func TestCertificatesRenewThemselves(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	w.authority.Life = 15 * time.Second
	m := w.newMachine()
	c := m.attach("shop")
	member := pki.Dir(filepath.Join(m.Machine.State(), "members", string(c.id.Volume)))
	w.eventually("the member's is there before it is needed", func() bool { _, expiry := member.Deadlines(); return !expiry.IsZero() })
	must(m, api.Rewrite, c.firstRewrite())
	must(m, api.Run, c.permit())
	pids := c.pids()
	_, last := member.Deadlines()
	w.eventually("the first ones have expired", func() bool { return time.Now().After(last.Add(time.Second)) })
	m.restartAgent("") // so that every connection is a new one
	c.write(1)
	c.awaitFloor()
	require.Equal(t, pids, c.pids())
}
