package hosts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
)

// memoryTable is a ledger that counts its reads.
type memoryTable struct {
	orchestrator.Table
	mu     sync.Mutex
	rows   []orchestrator.Row
	reads  int
	cutOff bool
}

func (m *memoryTable) Rows(_ context.Context, after int64) ([]orchestrator.Row, int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.cutOff {
		return nil, 0, errors.New("no quorum")
	}
	m.reads++
	return m.rows[after:], int64(len(m.rows)), nil
}

func (m *memoryTable) put(key string, record any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	text, _ := json.Marshal(record)
	m.rows = append(m.rows, orchestrator.Row{Key: key, Value: text, Version: int64(len(m.rows) + 1)})
}

func (m *memoryTable) place(cluster, member int, stage stage) {
	m.put(fmt.Sprint(volumeRow, "c", cluster, ".", member), volumeRecord{fleet.MachineID(fmt.Sprint("m", (cluster+member)%1000)), 7410 + 3*member, stage})
}

func tableOf(clusters int) *memoryTable {
	m := new(memoryTable)
	for i := range 1000 {
		m.put(fmt.Sprint(machineRow, "m", i), machineRecord{Machine: Machine{Host: fmt.Sprint("10.0.", i/250, ".", i%250)}})
	}
	for i := range clusters {
		m.put(fmt.Sprint(portRow, firstGatewayPort+2*i), fmt.Sprint("c", i))
		for member := range 4 {
			m.place(i, member+1, inUse)
		}
	}
	return m
}

// routing is an operator that only gives routes, and counts their bytes.
type routing struct {
	*Driver
	*http.ServeMux
	sent atomic.Int64
}

func newRouting(t testing.TB, table orchestrator.Table) *routing {
	rows, err := openRegistry(t.TempDir() + "/hosts.json")
	require.NoError(t, err)
	rows.table = table
	r := &routing{Driver: &Driver{registry: rows, routes: newRouteCache()}, ServeMux: http.NewServeMux()}
	r.Handle(GetRoutes.Path, answerWith(r.awaitRoutes))
	r.Handle(getRouteChanges.Path, answerWith(r.awaitRouteChanges))
	return r
}

func answerWith[Req, Reply any](answer func(context.Context, Req) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var req Req
		_ = json.NewDecoder(r.Body).Decode(&req)
		if reply, err := answer(r.Context(), req); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			_ = json.NewEncoder(w).Encode(reply)
		}
	}
}

func (r *routing) RoundTrip(req *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	r.ServeHTTP(w, req)
	r.sent.Add(int64(w.Body.Len()))
	return w.Result(), nil
}

// tell has a follower ask once, checks that it then has all the routes, and returns how many bytes that took.
func (r *routing) tell(t *testing.T, f *Follower) int64 {
	f.client = &http.Client{Transport: r}
	_, err := f.Routes(t.Context(), f.known.Tag)
	require.NoError(t, err)
	require.Equal(t, r.currentRoutes().Routes, f.known)
	return r.sent.Swap(0)
}

func newFollower(t testing.TB) *Follower {
	return NewFollower(Site(t.TempDir()), Part{Operators: []string{"operator:1"}, Gateway: &Gateway{}}, nil)
}

func TestAGatewayIsSentOnlyWhatItLacksByAnyOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, f := tableOf(200), newFollower(t)
		first, second := newRouting(t, table), newRouting(t, table)
		whole, reads := first.tell(t, f), table.reads
		for i, change := range []func(){
			func() { table.place(7, 5, inUse) },
			func() { table.place(7, 1, deleted) },
			func() { table.put(fmt.Sprint(portRow, firstGatewayPort+1), "new") },
			func() { table.put(fmt.Sprint(portRow, firstGatewayPort+1), "heir") },
			func() { table.put(machineRow+"m9", machineRecord{Machine: Machine{Host: "moved"}}) },
		} {
			time.Sleep(syncEvery)
			change()
			operator := []*routing{first, second}[i%2]
			require.NoError(t, operator.sync(t.Context()))
			require.Less(t, operator.tell(t, f), whole/20)
			require.Equal(t, reads+i+1, table.reads, "the gateway's call read nothing")
		}
	})
}

func TestAGatewayGetsTheRoutesOfALedgerWithOtherVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, rebuilt, f := tableOf(5), tableOf(5), newFollower(t)
		lost.place(1, 5, inUse)
		rebuilt.place(2, 5, inUse)
		newRouting(t, lost).tell(t, f)
		newRouting(t, rebuilt).tell(t, f)
	})
}

func TestAnOperatorThatIsCutOffSendsItsGatewaysAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, f := tableOf(5), newFollower(t)
		newRouting(t, table).tell(t, f)
		table.cutOff = true
		_, err := f.Routes(t.Context(), f.known.Tag)
		require.ErrorContains(t, err, "no quorum")
	})
}
