package reporting_test

import (
	"maps"
	"net/http"
	"sync"
	"testing"
	"testing/quick"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/reporting"
	"requorum/internal/wire/rpc"
)

const patience, glance = time.Minute, 5 * time.Millisecond

// pair is a sender whose hints change at every report, and an operator that dates them.
type pair struct {
	t *testing.T

	mu             sync.Mutex
	sent, got      reporting.Hints
	calls          map[string]int
	reports, asked int
	// counting changes one figure and nothing else.
	counting bool
	// frozen stops the changes, and stalled holds the operator until it is closed.
	frozen  bool
	stalled chan struct{}
	// lineless makes the path refuse lines.
	lineless bool
	// rest is what the operator asks for.
	rest bool
	// misdated counts the reports that claimed to be newer than they can be.
	misdated int
}

func start(t *testing.T) *pair { return startOn(t, false) }

func startOn(t *testing.T, lineless bool) *pair {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	issue := func(role pki.Role) *pki.Credentials {
		dir := pki.Dir(t.TempDir())
		require.NoError(t, authority.Issue(dir, pki.Identity{Role: role, Name: "x"}, "127.0.0.1"))
		creds, err := pki.Load(dir)
		require.NoError(t, err)
		return creds
	}
	listener, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	p, mux, began := &pair{t: t, lineless: lineless, calls: map[string]int{}}, http.NewServeMux(), time.Now()
	receiver := &reporting.Receiver{Lines: new(rpc.Lines), Calls: mux, Take: func(_ fleet.MachineID, r api.Report) api.ReportAck {
		var stalled chan struct{}
		if p.locked(func() { stalled = p.stalled }); stalled != nil {
			<-stalled
		}
		return p.take(r, int64(time.Hour+time.Since(began)))
	}}
	receiver.Mount(mux)
	operator := issue(pki.Operator)
	go func() {
		_ = rpc.Serve(t.Context(), listener, operator, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var lineless bool
			if p.locked(func() { p.calls[r.URL.Path]++; lineless = p.lineless }); lineless && r.URL.Path == api.OpenLine.Path {
				http.NotFound(w, r)
				return
			}
			mux.ServeHTTP(w, r)
		}))
	}()
	due := make(chan struct{})
	go func() {
		for ; ; time.Sleep(glance) {
			select {
			case due <- struct{}{}:
			case <-t.Context().Done():
				return
			}
		}
	}()
	agent := issue(pki.Agent)
	go (&reporting.Sender{
		Links: rpc.NewLinkClient(agent, pki.Operator), Client: rpc.NewClient(agent, pki.Operator), Operator: listener.Addr().String(),
		Opened: func(*rpc.Line) func() { return func() {} }, Due: due, Hints: p.hints,
	}).Run(t.Context())
	return p
}

func (p *pair) locked(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *pair) hints() reporting.Hints {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.asked++
	if n := p.sent["busy.1"].Bytes + 1; p.counting {
		p.sent = reporting.Hints{"busy.1": {Volume: "busy.1", Bytes: n}}
	} else if !p.frozen {
		p.sent = reporting.Hints{"quiet.1": {Volume: "quiet.1"}, "busy.1": {Volume: "busy.1", Bytes: n}}
		brief := fleet.NewVolumeID("brief", uint32(n))
		p.sent[brief] = api.VolumeHint{Volume: brief}
	}
	return p.sent
}

func (p *pair) take(r api.Report, stamp int64) api.ReportAck {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.Echo > stamp {
		p.misdated++
	}
	if stamp-r.Echo > int64(2*time.Second) || !r.Full && p.got == nil {
		return api.ReportAck{Stamp: stamp, WantFull: true}
	}
	if p.reports++; r.Full {
		p.got = reporting.Hints{}
	}
	for _, h := range r.Volumes {
		p.got[h.Volume] = h
	}
	for _, v := range r.Gone {
		delete(p.got, v)
	}
	return api.ReportAck{Stamp: stamp, Rest: p.rest}
}

func (p *pair) await(done func() bool) {
	p.t.Helper()
	require.Eventually(p.t, func() (is bool) { p.locked(func() { is = done() }); return is }, patience, glance)
}

func (p *pair) agree() {
	p.t.Helper()
	p.locked(func() { p.frozen = true })
	p.await(func() bool { return maps.Equal(p.sent, p.got) })
	p.locked(func() { require.Zero(p.t, p.misdated) })
}

func TestOneLineCarriesEveryReportForAsLongAsBothEndsLive(t *testing.T) {
	bubble.Parallel(t, testOneLineCarriesEveryReportForAsLongAsBothEndsLive)
}

func testOneLineCarriesEveryReportForAsLongAsBothEndsLive(t *testing.T) {
	p, began := start(t), time.Now()
	p.await(func() bool { return time.Since(began) > 3*rpc.LineSilence/2 && p.reports > 100 })
	p.agree()
	p.locked(func() { require.Equal(t, map[string]int{api.OpenLine.Path: 1}, p.calls) })
}

func TestOverAPathWithNoLinesEachReportIsACall(t *testing.T) {
	bubble.Parallel(t, testOverAPathWithNoLinesEachReportIsACall)
}

func testOverAPathWithNoLinesEachReportIsACall(t *testing.T) {
	p := startOn(t, true)
	p.await(func() bool { return p.reports > 10 })
	p.agree()
}

func TestAnOperatorThatForgetsIsToldEverythingAgain(t *testing.T) {
	bubble.Parallel(t, testAnOperatorThatForgetsIsToldEverythingAgain)
}

func testAnOperatorThatForgetsIsToldEverythingAgain(t *testing.T) {
	p := start(t)
	p.await(func() bool { return p.reports > 10 })
	p.locked(func() { p.got = nil })
	p.agree()
}

func TestASenderAtRestLeavesOutOnlyEmptyReports(t *testing.T) {
	bubble.Parallel(t, testASenderAtRestLeavesOutOnlyEmptyReports)
}

func testASenderAtRestLeavesOutOnlyEmptyReports(t *testing.T) {
	p, reports, asked := start(t), 0, 0
	p.await(func() bool { return p.reports > 0 })
	p.locked(func() { p.rest, p.got = true, nil })
	p.agree()
	p.locked(func() { reports, asked = p.reports, p.asked })
	p.await(func() bool { return p.reports > reports+3 && p.asked-asked > 3*(p.reports-reports) })

	// Every report now differs from the last in one figure alone.
	p.locked(func() { p.counting = true })
	p.await(func() bool { return p.got["busy.1"].Bytes > 0 && len(p.got) == 1 })
	var first int64
	p.locked(func() { reports, first = p.reports, p.got["busy.1"].Bytes })
	p.await(func() bool { return p.reports > reports+10 })
	p.locked(func() { require.EqualValues(t, p.reports-reports, p.got["busy.1"].Bytes-first) })
}

func TestALineThatIsNotReadIsGivenUp(t *testing.T) {
	bubble.Parallel(t, testALineThatIsNotReadIsGivenUp)
}

func testALineThatIsNotReadIsGivenUp(t *testing.T) {
	p, stalled, before := start(t), make(chan struct{}), 0
	p.await(func() bool { return p.reports > 10 })
	p.locked(func() { p.stalled, before = stalled, p.calls[api.OpenLine.Path] })
	p.await(func() bool { return p.calls[api.OpenLine.Path] > before })
	close(stalled)
	p.agree()
}

func TestFramesSurviveAndAShortOneIsRefused(t *testing.T) {
	bubble.Run(t, testFramesSurviveAndAShortOneIsRefused)
}

func testFramesSurviveAndAShortOneIsRefused(t *testing.T) {
	require.NoError(t, quick.Check(func(echo int64, hint, other api.VolumeHint, gone fleet.VolumeID) bool {
		later := hint
		later.Floor, later.Bytes, later.Latency, other.Volume = other.Floor, other.Bytes, other.Latency, hint.Volume
		var out api.ReportWriter
		var frames api.ReportReader
		for i, h := range []api.VolumeHint{hint, later, hint, other, later, later} {
			sent := api.Report{Echo: echo, Full: i%4 == 0, Volumes: api.VolumeHints{h, {Volume: "quiet.1"}}, Gone: []fleet.VolumeID{gone}}
			got, err := frames.Read(out.Frame(sent), nil)
			require.NoError(t, err)
			require.Equal(t, sent, got)
		}
		one := new(api.ReportWriter).Frame(api.Report{Volumes: api.VolumeHints{hint}})
		for n := 1; n < len(one); n++ {
			_, err := new(api.ReportReader).Read(one[:n], nil)
			require.Error(t, err)
		}
		return true
	}, nil))
}

func TestAFrameThatNamesAHintThatNeverCameIsRefused(t *testing.T) {
	bubble.Run(t, testAFrameThatNamesAHintThatNeverCameIsRefused)
}

func testAFrameThatNamesAHintThatNeverCameIsRefused(t *testing.T) {
	_, err := new(api.ReportReader).Read([]byte{0x22, 2, 0x08, 7}, nil)
	require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
}
