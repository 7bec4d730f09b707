package word

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var zoneFell = Tidings{News: []string{"zone/z0"}, Down: []string{"zone/z0"}}

// site is one operator and some racks of agents, which call each other over TLS.
type site struct {
	t         *testing.T
	authority *pki.Authority
	teller    *Teller
	racks     map[fleet.Place][]Recipient
	agents    []*testAgent
	// relayed counts the operator's calls.
	relayed atomic.Int64
}

type testAgent struct {
	Hearer
	Recipient
	// hung is set while it answers nothing, and deaf while it answers only the operator.
	hung, deaf atomic.Bool
	mu         sync.Mutex
	news       []Tidings
}

func (a *testAgent) heard() []Tidings {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.news)
}

func issue(t *testing.T, authority *pki.Authority, role pki.Role, name string) *pki.Credentials {
	dir := pki.Dir(t.TempDir())
	require.NoError(t, authority.Issue(dir, pki.Identity{Role: role, Name: name}, "127.0.0.1"))
	creds, err := pki.Load(dir)
	require.NoError(t, err)
	return creds
}

// operatorsTime is far from the agents' own.
func operatorsTime() Moment { return Moment{Run: 7, Stamp: time.Now().Add(-time.Hour).UnixNano()} }

func rackOf(n int) fleet.Place {
	return fleet.Site{Zone: "z1", Rack: fleet.Rack(fmt.Sprint("r", n))}.RackPlace()
}

func newSite(t *testing.T, racks, machinesPerRack int) *site {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	operator := issue(t, authority, pki.Operator, "op0")
	s := &site{t: t, authority: authority, racks: map[fleet.Place][]Recipient{}}
	s.teller = &Teller{Credentials: operator, Agents: rpc.NewClient(operator, pki.Agent), Now: operatorsTime}
	for i := range racks * machinesPerRack {
		a := s.startAgent(fleet.MachineID(fmt.Sprintf("m%03d", i)))
		s.agents, s.racks[rackOf(i/machinesPerRack)] = append(s.agents, a), append(s.racks[rackOf(i/machinesPerRack)], a.Recipient)
	}
	return s
}

func (s *site) startAgent(id fleet.MachineID) *testAgent {
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(s.t, err)
	a, creds := &testAgent{Recipient: Recipient{id, l.Addr().String()}}, issue(s.t, s.authority, pki.Agent, string(id))
	a.Hearer.Machine, a.Credentials, a.Agents = id, creds, rpc.NewClient(creds, pki.Agent)
	a.Heard = func(_ fleet.OperatorID, t Tidings) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if len(t.News) > 0 {
			a.news = append(a.news, t)
		}
	}
	a.SetClock("op0", api.ReportAck{Run: operatorsTime().Run, Stamp: operatorsTime().Stamp})
	mux := http.NewServeMux()
	a.Mount(mux)
	go rpc.Serve(s.t.Context(), l, creds, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the test
		if r.URL.Path == relay.Path {
			s.relayed.Add(1)
		}
		if a.hung.Load() || a.deaf.Load() && r.URL.Path == pass.Path {
			<-r.Context().Done()
			return
		}
		mux.ServeHTTP(w, r)
	}))
	return a
}

// tell returns the machines that were expected to be reached, and those of them that were not.
func (s *site) tell(down detect.Down) (expected map[fleet.MachineID]bool, missed []fleet.MachineID) {
	s.relayed.Store(0)
	expected, await := s.teller.Tell(s.t.Context(), zoneFell, down)
	missed = await()
	time.Sleep(time.Millisecond) // a relay answers before it passes a word on
	return expected, missed
}

func (s *site) requireEachHeardOnce(agents []*testAgent) {
	for _, a := range agents {
		require.Equal(s.t, []Tidings{zoneFell}, a.heard(), "%s", a.Recipient.Machine)
	}
}

func TestOneCallTellsARack(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 3, 5)
		expected, _ := s.tell(nil)
		require.Empty(t, expected, "a route counts only once it has been rehearsed")

		s.teller.Rehearse(t.Context(), s.racks)
		expected, missed := s.tell(detect.Down{rackOf(2): true})
		require.Len(t, expected, 10)
		require.Empty(t, missed)
		require.EqualValues(t, 2, s.relayed.Load(), "one call for each rack that lives")
		s.requireEachHeardOnce(s.agents[:10])
		require.Empty(t, s.agents[14].heard())
	})
}

func TestALargeRackHasSeveralRoutes(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 1, mostOnRoute+1)
		s.teller.Rehearse(t.Context(), s.racks)
		s.tell(nil)
		require.EqualValues(t, 2, s.relayed.Load())
		s.requireEachHeardOnce(s.agents)
	})
}

func TestTheSecondRelayStandsInForADeadOne(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 1, 5)
		s.teller.Rehearse(t.Context(), s.racks)
		s.agents[3].hung.Store(true)
		_, await := s.teller.Tell(t.Context(), zoneFell, nil)
		time.Sleep(2 * secondAfter)
		s.requireEachHeardOnce(slices.Concat(s.agents[:3], s.agents[4:]))
		require.Empty(t, await())

		s.agents[4].hung.Store(true)
		_, missed := s.tell(nil)
		require.Len(t, missed, 5, "with both relays dead, the operator must tell the rack itself")
	})
}

func TestARelayPassesOnOnlyOneOfTheWordsThatSayTheSame(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 1, 5)
		creds := issue(t, s.authority, pki.Operator, "op1")
		other := &Teller{Credentials: creds, Agents: rpc.NewClient(creds, pki.Agent), Now: operatorsTime}
		for _, a := range s.agents {
			a.SetClock("op1", api.ReportAck{Run: operatorsTime().Run, Stamp: operatorsTime().Stamp})
		}
		s.teller.Rehearse(t.Context(), s.racks)
		other.Rehearse(t.Context(), s.racks)

		s.tell(nil)
		_, await := other.Tell(t.Context(), zoneFell, nil)
		require.Empty(t, await())
		_, err := relay.Call(t.Context(), other.Agents, s.agents[4].Agent, s.signed(creds, zoneFell))
		require.NoError(t, err, "the second relay is called too, as by an operator that is slow to read its answers")
		_, await = other.Tell(t.Context(), Tidings{News: []string{"rack/z0/r1"}, Down: []string{"rack/z0/r1"}}, nil)
		require.Empty(t, await(), "an operator that has found only a part of the zone so far")
		time.Sleep(Life)
		s.requireEachHeardOnce(s.agents)
	})
}

func TestARehearsalShowsWhomTheRelaysDoNotReach(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 1, 5)
		s.teller.Rehearse(t.Context(), s.racks)
		s.agents[0].deaf.Store(true)
		time.Sleep(rehearseEvery)
		s.teller.Rehearse(t.Context(), s.racks)
		expected, missed := s.tell(nil)
		require.NotContains(t, expected, fleet.MachineID("m000"))
		require.Empty(t, missed)
		s.requireEachHeardOnce(s.agents[1:])

		s.agents[0].deaf.Store(false)
		time.Sleep(firstRetry)
		s.teller.Rehearse(t.Context(), s.racks)
		expected, _ = s.tell(nil)
		require.Len(t, expected, 5)
	})
}

// passOn gives a statement to the first agent, as its rack's second would.
func (s *site) passOn(signed pki.Statement) error {
	_, err := pass.Call(s.t.Context(), s.agents[1].Agents, s.agents[0].Agent, signed)
	return err
}

func (s *site) signed(by *pki.Credentials, t Tidings) pki.Statement {
	signed, err := word{t, s.teller.moment(), s.racks[rackOf(0)]}.sign(by)
	require.NoError(s.t, err)
	return signed
}

func TestAWordThatIsNotTheOperatorsOwnAndCurrentIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		make func(s *site) pki.Statement
		why  string
	}{
		"changed": {func(s *site) pki.Statement {
			signed := s.signed(s.teller.Credentials, zoneFell)
			signed.Text = bytes.ReplaceAll(signed.Text, []byte("z0"), []byte("z2"))
			return signed
		}, "is not what operator/op0 signed"},
		"signed by an agent": {func(s *site) pki.Statement { return s.signed(issue(s.t, s.authority, pki.Agent, "op0"), zoneFell) }, "not by the role operator"},
		"signed in another fleet": {func(s *site) pki.Statement {
			other, err := pki.CreateAuthority(s.t.TempDir())
			require.NoError(s.t, err)
			return s.signed(issue(s.t, other, pki.Operator, "op0"), zoneFell)
		}, "certificate does not count"},
		"signed for another purpose": {func(s *site) pki.Statement {
			signed, err := s.teller.Credentials.Sign("another", s.signed(s.teller.Credentials, zoneFell).Text)
			require.NoError(s.t, err)
			return signed
		}, "is not what operator/op0 signed"},
		"its operator has been revoked since": {func(s *site) pki.Statement {
			require.NoError(s.t, s.passOn(s.signed(s.teller.Credentials, Tidings{})), "which has its certificate remembered")
			signed := s.signed(s.teller.Credentials, zoneFell)
			s.agents[0].Credentials.TurnAway(pki.Revoked{"operator/op0"})
			return signed
		}, "operator/op0 was revoked"},
		"for another rack": {func(s *site) pki.Statement {
			signed, err := word{zoneFell, s.teller.moment(), s.racks[rackOf(1)]}.sign(s.teller.Credentials)
			require.NoError(s.t, err)
			return signed
		}, "is not for m000"},
		"kept for later": {func(s *site) pki.Statement {
			defer time.Sleep(Life + time.Millisecond)
			return s.signed(s.teller.Credentials, zoneFell)
		}, "is not current"},
		"kept until a late answer has set the clock back": {func(s *site) pki.Statement {
			signed, then := s.signed(s.teller.Credentials, zoneFell), operatorsTime()
			time.Sleep(2 * Life)
			require.NoError(s.t, s.passOn(s.signed(s.teller.Credentials, Tidings{})))
			s.agents[0].SetClock("op0", api.ReportAck{Run: then.Run, Stamp: then.Stamp})
			return signed
		}, "is not current"},
		"kept until the agent has restarted": {func(s *site) pki.Statement {
			signed := s.signed(s.teller.Credentials, zoneFell)
			time.Sleep(time.Millisecond)
			s.agents[0] = s.startAgent("m000")
			return signed
		}, "is not current"},
		"kept until the operator has restarted with its clock set back": {func(s *site) pki.Statement {
			s.agents[0].SetClock("op0", api.ReportAck{Run: 8, Stamp: operatorsTime().Stamp})
			return s.signed(s.teller.Credentials, zoneFell)
		}, "does not answer this machine's reports"},
		"from an operator that the machine does not report to": {func(s *site) pki.Statement {
			return s.signed(issue(s.t, s.authority, pki.Operator, "op9"), zoneFell)
		}, "does not answer this machine's reports"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Parallel(t, func(t *testing.T) {
				s := newSite(t, 2, 2)
				signed := c.make(s)
				require.ErrorContains(t, s.passOn(signed), c.why)
				require.Empty(t, s.agents[0].heard())
			})
		})
	}
}

func TestOnlyAnOperatorCanHaveAWordPassedOn(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 1, 2)
		_, err := relay.Call(t.Context(), s.agents[1].Agents, s.agents[0].Agent, s.signed(s.teller.Credentials, zoneFell))
		require.Equal(t, fleet.Denied, fleet.ReasonOf(err))
	})
}

func TestWordsCountOnceInAnyOrder(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		s := newSite(t, 1, 2)
		rackFell := Tidings{News: []string{"rack/z0/r1"}, Down: []string{"rack/z0/r1"}}
		first, second := s.signed(s.teller.Credentials, rackFell), s.signed(s.teller.Credentials, zoneFell)
		for _, signed := range []pki.Statement{second, first, second, first} {
			require.NoError(t, s.passOn(signed))
		}
		require.Equal(t, []Tidings{zoneFell, rackFell}, s.agents[0].heard())
	})
}

// household is a machine's members, and an operator that knows their neighbours.
type household struct {
	Interpreter
	company    map[fleet.VolumeID]Company
	neighbours map[fleet.VolumeID]detect.Neighbours
	failure    error
	asked      [][]fleet.VolumeID
	told       []map[fleet.VolumeID]message.Down
}

func newHousehold() *household {
	in := func(zone fleet.Zone, rack fleet.Rack) fleet.Site {
		return fleet.Site{Zone: zone, Rack: rack, Machine: "k"}
	}
	h := &household{company: map[fleet.VolumeID]Company{"a": 1, "b": 1, "c": 1}, neighbours: map[fleet.VolumeID]detect.Neighbours{
		"a": {Members: []detect.Neighbour{{ID: 1, Site: in("z0", "r0")}, {ID: 2, Site: in("z0", "r1")}, {ID: 3, Site: in("z1", "r0")}}},
		"b": {Members: []detect.Neighbour{{ID: 1, Site: in("z1", "r0")}}, Keepers: []fleet.Site{in("z0", "r0")}},
		"c": {Members: []detect.Neighbour{{ID: 1, Site: in("z1", "r0")}, {ID: 2, Site: in("z2", "r1")}}},
	}}
	h.Members = func() map[fleet.VolumeID]Company { return maps.Clone(h.company) }
	h.Tell = func(words map[fleet.VolumeID]message.Down) { h.told = append(h.told, words) }
	h.Ask = func(_ context.Context, _ fleet.OperatorID, of []fleet.VolumeID) (map[fleet.VolumeID]detect.Neighbours, error) {
		found := map[fleet.VolumeID]detect.Neighbours{}
		for _, id := range of {
			found[id] = h.neighbours[id]
		}
		h.asked = append(h.asked, slices.Sorted(slices.Values(of)))
		return found, h.failure
	}
	return h
}

func TestAnAgentWorksOutWhatAWordMeans(t *testing.T) {
	h := newHousehold()
	h.Refresh(t.Context())
	require.Empty(t, h.asked, "an operator that sends no words, as those of 0.1, is asked nothing")
	h.Interpret(t.Context(), "op0", Tidings{})
	h.Refresh(t.Context())
	h.Refresh(t.Context())

	h.Interpret(t.Context(), "op0", Tidings{News: []string{"rack/z0/r0"}, Down: []string{"rack/z0/r0"}, Early: true})
	h.Interpret(t.Context(), "op0", Tidings{News: []string{"rack/z0/r1"}, Down: []string{"zone/z0"}})
	require.Equal(t, []map[fleet.VolumeID]message.Down{
		{"a": {Members: []fleet.MemberID{1}, Early: true}, "b": {Keepers: []fleet.MachineID{"k"}, Early: true}},
		{"a": {Members: []fleet.MemberID{1, 2}}},
	}, h.told)
	require.Equal(t, [][]fleet.VolumeID{{"a", "b", "c"}}, h.asked, "no word needed a call")
}

func TestAMemberWhoseNeighboursHaveJustChangedIsToldOfTheNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHousehold()
		h.Interpret(t.Context(), "op0", Tidings{})
		h.Refresh(t.Context())
		h.company["c"], h.neighbours["c"] = 2, detect.Neighbours{Members: []detect.Neighbour{{ID: 9, Site: fleet.Site{Zone: "z0"}}}}
		h.Interpret(t.Context(), "op0", zoneFell)
		require.Len(t, h.told, 2, "the others did not wait for the answer")
		require.Equal(t, map[fleet.VolumeID]message.Down{"c": {Members: []fleet.MemberID{9}}}, h.told[1])

		h.company["a"], h.asked = 2, nil
		h.Refresh(t.Context())
		require.Empty(t, h.asked, "the operators are busy with the recoveries")
		time.Sleep(Life + time.Second)
		h.failure = errors.New("no operator answered")
		h.Refresh(t.Context())
		h.failure = nil
		h.Refresh(t.Context())
		time.Sleep(askAgainAfter)
		h.Refresh(t.Context())
		require.Equal(t, [][]fleet.VolumeID{{"a"}, {"a"}, {"a", "b", "c"}}, h.asked)
	})
}

func TestCompanyChangesWithWhomAMemberWorksWith(t *testing.T) {
	id, peers, mirrors := fleet.Identity{Member: 1}, fleet.Membership{{ID: 1, URLs: []string{"here"}}}, []message.MirrorStatus{{ID: "m"}}
	same := CompanyOf(id, peers, mirrors)
	require.Equal(t, same, CompanyOf(id, peers, []message.MirrorStatus{{ID: "m", Waited: time.Second}}))
	require.NotContains(t, []Company{
		CompanyOf(fleet.Identity{Member: 1, Carried: 2}, peers, mirrors),
		CompanyOf(id, fleet.Membership{{ID: 1, URLs: []string{"there"}}}, mirrors),
		CompanyOf(id, append(peers, fleet.Peer{ID: 2}), mirrors),
		CompanyOf(id, peers, []message.MirrorStatus{{ID: "n"}}),
	}, same)
}
