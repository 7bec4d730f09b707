package operator

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
)

// aboutToOpen returns an operator, and a record before and after its second generation opens.
func aboutToOpen(t *testing.T, origin fleet.Origin) (o *Operator, was, next *reconcile.Record) {
	bed := admintest.Start(t)
	o = &Operator{Config: Config{Credentials: bed.Credentials(pki.Operator, "op0")}, id: "op0", store: bed.Store, backups: bed.Backups}
	o.crew, o.hints, o.peers, o.inventory = newCrew(t.Context(), o), newHints(o, nil), newPeers(o), new(inventory)
	c := fleet.NewCluster("u", fleet.Spec{Name: "a"})
	c.Generation, c.Opened, c.Origin, c.Members = 2, 1, origin, []fleet.Member{{Volume: origin.Source, ID: fleet.NewMemberID(2, 4)}}
	was = &reconcile.Record{Cluster: c.Clone()}
	c.Open(time.Now())
	return o, was, &reconcile.Record{Cluster: c}
}

func TestTheStoreHearsOfARecoveryOnceItHasOpened(t *testing.T) {
	bubble.Parallel(t, testTheStoreHearsOfARecoveryOnceItHasOpened)
}

func testTheStoreHearsOfARecoveryOnceItHasOpened(t *testing.T) {
	o, was, next := aboutToOpen(t, fleet.Origin{Source: "a.1"})
	(&worker{o: o}).recorded(t.Context(), was, next)
	require.Eventually(t, func() bool {
		held, err := o.backups.Holdings(t.Context(), "a")
		return err == nil && len(held) == 1 && held[0].Copy != nil && held[0].Copy.Record.Opened == 2
	}, time.Minute, 10*time.Millisecond)
}

// failingAgent counts the uploads that it is asked for.
type failingAgent struct{ asked atomic.Int64 }

func (a *failingAgent) RoundTrip(*http.Request) (*http.Response, error) {
	a.asked.Add(1)
	return nil, context.DeadlineExceeded
}

func TestABridgeIsNotGivenUpForAnOutageOfTheWholeStore(t *testing.T) {
	bubble.Parallel(t, testABridgeIsNotGivenUpForAnOutageOfTheWholeStore)
}

func testABridgeIsNotGivenUpForAnOutageOfTheWholeStore(t *testing.T) {
	o, was, next := aboutToOpen(t, fleet.Origin{Source: "a.1", MinRevision: 1e9, Resum: true})
	agent, working := new(failingAgent), o.backups
	o.Agents, o.Backups.Every = &http.Client{Transport: agent}, time.Hour
	away, err := backup.Open(t.Context(), t.TempDir()) // with no mark, it takes nothing
	require.NoError(t, err)
	defer away.Close()
	tell := func(store *backup.Store) error {
		for o.backups = store; ; {
			if err := o.tellStore(t.Context(), reconcile.TellStore{Was: was, Next: next, Override: true}); !errors.Is(err, errBridging) {
				return err
			}
		}
	}
	require.Error(t, tell(away))
	during := agent.asked.Load()
	require.NoError(t, tell(working))
	require.Greater(t, agent.asked.Load(), during)
}

func TestANamesakeOffersItsFirstDatabaseAndOpensWithoutTheStore(t *testing.T) {
	bubble.Parallel(t, testANamesakeOffersItsFirstDatabaseAndOpensWithoutTheStore)
}

func testANamesakeOffersItsFirstDatabaseAndOpensWithoutTheStore(t *testing.T) {
	o, was, next := aboutToOpen(t, fleet.Origin{Source: "a.1", MinRevision: 1e9})
	was.Opened = 0
	agent, first := new(failingAgent), reconcile.TellStore{Was: was, Next: next, First: true}
	o.Agents, o.Backups.Every = &http.Client{Transport: agent}, time.Hour
	require.Eventually(t, func() bool {
		err := o.tellStore(t.Context(), first)
		told, _ := o.backups.Account(t.Context(), backup.Cluster{Name: "a", UID: "u"})
		return err == nil && agent.asked.Load() > 0 && len(told.Records) == 1
	}, time.Minute, 10*time.Millisecond)

	away, err := backup.Open(t.Context(), t.TempDir()) // with no mark, it takes nothing
	require.NoError(t, err)
	defer away.Close()
	o.backups = away
	require.NoError(t, o.tellStore(t.Context(), first))
}
