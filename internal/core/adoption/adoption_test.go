package adoption

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func membership(voters, seats int) (m Membership) {
	for i := range voters {
		m.Real = append(m.Real, Member{ID: fleet.MemberID(1 + i)})
	}
	for rank := range seats {
		m.Seats = append(m.Seats, Held{Member{ID: fleet.MemberID(100 + rank)}, Seat{Attempt: 2, Rank: rank}})
	}
	return m
}

func TestEveryQuorumNeedsAMajorityOfTheRealVoters(t *testing.T) {
	for voters := 1; voters <= 9; voters++ {
		for seats := range 10 {
			needed := fleet.Majority(voters+seats) - len(membership(voters, seats).Speakers())
			require.Equal(t, fleet.Majority(voters), needed, "%d voters and %d seats", voters, seats)
		}
	}
}

func TestNothingIsDecidedWithoutAllOfTheFence(t *testing.T) {
	for name, spoil := range map[string]func(*Fence, *Record){
		"nothing":                         nil,
		"a seat is missing":               func(f *Fence, _ *Record) { f.Old = membership(3, 2) },
		"a seat is still a learner":       func(f *Fence, _ *Record) { f.Old.Seats[2].Learner = true },
		"a seat is an earlier attempt's":  func(f *Fence, _ *Record) { f.Old.Seats[0].Attempt = 1 },
		"an old voter has not answered":   func(f *Fence, _ *Record) { delete(f.Applied, 2) },
		"an old voter lacks the barrier":  func(f *Fence, _ *Record) { f.Applied[3] = 9 },
		"the members changed since":       func(f *Fence, _ *Record) { f.Seal.Unsettled = 11 },
		"no entry has needed a seat":      func(f *Fence, _ *Record) { f.Proof = f.Barrier },
		"the log's end is not committed":  func(f *Fence, _ *Record) { f.Witnessed-- },
		"the old cluster has gone beyond": func(f *Fence, _ *Record) { f.Witnessed++ },
		"the copy is behind":              func(f *Fence, _ *Record) { f.Copied.Index-- },
		"there is no evidence":            func(f *Fence, _ *Record) { *f = Fence{} },
		"it was aborted":                  func(_ *Fence, r *Record) { _ = r.Abort(&fleet.Refusal{}) },
	} {
		end, r := fleet.Position{Term: 2, Index: 15}, Record{Stage: Following, Cutover: true}
		f := Fence{
			Attempt: 2, Barrier: 10, Old: membership(3, 3), Applied: map[fleet.MemberID]fleet.Index{1: 10, 2: 11, 3: 11}, Proof: 12,
			Seal: Seal{Last: end, Unsettled: 8}, Witnessed: 15, Copied: end,
		}
		if spoil != nil {
			spoil(&f, &r)
		}
		require.Equal(t, spoil == nil, r.Decide(f) == nil, name)
		require.Equal(t, spoil == nil, r.Abort(&fleet.Refusal{}) != nil, "%s: an abort works until the decision", name)
	}
}

func TestVotesAreNeverStranded(t *testing.T) {
	require.Equal(t, Strand, HeldUp(Record{Stage: Aborting}, AwaitOld, time.Hour))
	require.Equal(t, PassOn, HeldUp(Record{Stage: Aborting, Voting: true}, AwaitOld, time.Hour))
	require.Equal(t, TryAgain, HeldUp(Record{Stage: Aborting, Voting: true}, RemoveSeat, time.Hour))
	require.Equal(t, TryAgain, HeldUp(Record{Stage: Opening, Voting: true}, Open, time.Hour))
	require.Equal(t, Postpone, HeldUp(Record{Stage: Following, Cutover: true, Voting: true}, PutUpFence, time.Hour))
}

func TestTurnsGoByPriorityAndThenByAge(t *testing.T) {
	late, early, urgent := Record{Ordered: 2}, Record{Ordered: 1}, Record{Ordered: 3, Spec: fleet.Spec{Priority: 1}}
	require.Equal(t, []Record{urgent, early}, Admit([]Record{late, early, urgent}, 2))
	require.Empty(t, Admit([]Record{late}, -1))
}

// A later attempt acknowledges everything for the same seat, and the leader's heartbeats then speak of entries that this tap never got.
func TestAHeartbeatCommitsOnlyWhatItsLeaderHasSent(t *testing.T) {
	start := fleet.Position{Term: 3, Index: 10}
	tap := TapAfter(start)
	tap.Step(Append{Term: 5, After: &start, Entries: []Entry{{Position: fleet.Position{Term: 5, Index: 11}}}, Commit: 10})
	tap.Step(Append{Term: 6, Commit: 11})
	require.Empty(t, tap.Committed(10, 1<<20))

	kept := []Entry{{Position: fleet.Position{Term: 3, Index: 11}}}
	tap.Step(Append{Term: 6, After: &start, Entries: kept, Commit: 10})
	tap.Step(Append{Term: 6, Commit: 11})
	require.Equal(t, kept, tap.Committed(10, 1<<20))
}

// A first rebuild lost the abort, and the adoption went on to take votes. A second has brought the abort back.
func TestAFinishedAbortIsTakenUpAgainAfterARebuildIfItsCopyIsStillThere(t *testing.T) {
	r := Record{UID: "copy", Stage: Aborted, Made: true}
	r.Doubt(7)
	require.True(t, r.Idle(fleet.Cluster{}))
	require.False(t, r.Idle(fleet.Cluster{UID: "copy"}))
	r.Claim("op")
	require.Equal(t, Inquire, Next(r, Seen{}).Action)
}

func TestACopyThatHasOpenedOutweighsTheRecord(t *testing.T) {
	for _, stage := range []Stage{Copying, Following, Aborting} {
		require.Equal(t, Concede, Next(Record{Stage: stage}, Seen{Copy: Opened}).Action, stage)
	}
}

func TestACutoverThatIsCalledOffGivesItsVotesBack(t *testing.T) {
	r := Record{Stage: Following, Cutover: true, Voting: true, Seats: []Seat{{}}}
	require.Nil(t, r.CallOff(&fleet.Refusal{}))
	require.Equal(t, StandDown, Next(r, Seen{}).Action)
	r.Claim("op")
	require.Equal(t, RemoveSeat, Next(r, Seen{Old: []Member{{Peers: []string{""}}}}).Action)
	require.NotNil(t, (&Record{Stage: Opening}).CallOff(&fleet.Refusal{}))
}

func TestAMemberThatMayHaveForgottenACallCountsAsInUse(t *testing.T) {
	type round = map[fleet.VolumeID]Usage
	idle, busy, fresh, began := Usage{Answered: true}, Usage{Answered: true, InUse: true}, Usage{Answered: true, Fresh: true}, time.Now()
	for name, later := range map[string][2]round{
		"silent":    {{"a": {}, "b": idle}, {"a": {}, "b": idle}},
		"restarted": {{"a": fresh, "b": idle}, {"a": idle, "b": idle}},
		"replaced":  {{"c": fresh, "b": idle}, {"c": idle, "b": idle}},
	} {
		for first, inUse := range map[Usage]bool{busy: true, idle: false} {
			var u Use
			require.Equal(t, inUse, u.Hear(round{"a": first, "b": fresh}, began), name)
			require.Equal(t, inUse, u.Hear(later[0], began.Add(time.Second)), name)
			require.Equal(t, inUse, u.Hear(later[1], began.Add(UsedFor-time.Second)), name)
			require.False(t, u.Hear(later[1], began.Add(UsedFor+time.Second)), name)
		}
	}
	require.True(t, (&Use{Ever: true}).Hear(round{"a": fresh}, began), "the operator has restarted too")
	require.False(t, (&Use{Ever: true}).Hear(round{"a": idle}, began))
}

func TestASeatThatTheLastReleaseNamedIsStillASeat(t *testing.T) {
	r := Record{UID: "copy", Seats: []Seat{{URL: "port"}}}
	for name, seats := range map[string]int{"requorum-seat-0": 1, "requorum-seat-0-copy": 1, "requorum-seat-0-other": 0} {
		require.Len(t, r.Split([]Member{{Name: name, Peers: []string{"port"}}}).Seats, seats, name)
	}
}

func TestAnAdoptionThatHasEndedHasOnlyTheFieldsOfTheLastRelease(t *testing.T) {
	for _, stage := range []Stage{Following, Aborting} {
		r := Record{Stage: stage, Source: Source{Logins: []string{"pem"}}}
		r.Claim("op0")
		before := r
		requirePlain := func() {
			stored, err := json.Marshal(r)
			require.NoError(t, err)
			require.NotRegexp(t, `"(logins|rebuilt|doubted)"`, string(stored))
			require.True(t, r.Rebuilt())
			require.False(t, r.HeldBy(before))
		}
		r.Doubt(100)
		r.Resolve(stage == Following)
		r.Finish(0)
		r.Forget()
		requirePlain()
		r.Doubt(200)
		requirePlain()
		require.Equal(t, stage == Following, r.Idle(fleet.Cluster{}), "an abort is taken up again if its copy is there")
		require.True(t, r.Idle(fleet.Cluster{UID: "another"}))
	}
}
