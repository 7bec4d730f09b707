package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
)

// recordsOutages plays each voter's story to an agent's timing, and has an operator look once at the end. A letter is
// a second: in "s" the member serves, in "." it doesn't, in "l" it is a learner, in "x" its agent is down, and in "X" its machine is.
func recordsOutages(t *testing.T, want int, stories ...string) error {
	var c fleet.Cluster
	began, seen := time.Unix(1e9, 0), map[fleet.VolumeID]detect.Sighting{}
	well := message.MemberState{Leader: 1, Leased: true, Membership: fleet.Membership{{ID: 1}}}
	for i, story := range stories {
		var s service
		id, file := fleet.NewVolumeID("shop", uint32(i+1)), servedIn(t.TempDir())
		for second, letter := range story {
			now := began.Add(time.Duration(second) * time.Second)
			switch letter {
			case 's':
				s.see(1, well, well, now)
			case '.':
				s.see(1, well, message.MemberState{}, now)
			case 'l':
				s.see(1, well, message.MemberState{Leader: 2, Leased: true, Membership: fleet.Membership{{ID: 1, Learner: true}}}, now)
			case 'x', 'X':
				s, file = service{adopted: letter == 'x'}, &servedFile{path: file.path}
				s.recall(file.load()[id])
				continue
			}
			require.NoError(t, file.save(map[fleet.VolumeID]time.Time{id: s.last}, now))
		}
		hint := message.VolumeHint{Volume: id, Serving: true, Found: s.found}
		hint.OutFrom, hint.OutTo = s.latestBreak(true)
		c.Members = append(c.Members, fleet.Member{Volume: hint.Volume, Role: fleet.Voter})
		seen[hint.Volume] = detect.Sighting{Known: true, VolumeHint: hint}
	}
	now := began.Add(time.Duration(len(stories[0])) * time.Second)
	c.EndOutage(detect.Outage(c, now, func(_ fleet.MachineID, id fleet.VolumeID) detect.Sighting { return seen[id] }))
	if len(c.Outages) != want {
		return fmt.Errorf("the record has %d of %d outages", len(c.Outages), want)
	}
	return nil
}

func TestAPowerCutOfEveryVoterGoesOnRecord(t *testing.T) {
	const cut, outBefore = "ssXXXXXXXXXXXXss", "ss..........XXss"
	require.NoError(t, recordsOutages(t, 1, cut, cut, "ss............ss"))
	require.NoError(t, recordsOutages(t, 1, cut, cut, cut))
	require.NoError(t, recordsOutages(t, 1, outBefore, outBefore, outBefore))
	require.NoError(t, recordsOutages(t, 0, cut, cut, "ssssssssssssssss"))
}

func TestAVotersLaterBreakHidesNoOutage(t *testing.T) {
	const out = "ss............sssssssss"
	require.NoError(t, recordsOutages(t, 1, out, out, out))
	known.Bug{Name: "a-later-break-hides-an-outage", Symptom: "has 0 of 1"}.Always(t, recordsOutages(t, 1, out, out, "ss............sss....ss"))
}

func TestAnOutageIsDatedFromItsMembersEndAndNotTheirAgents(t *testing.T) {
	const watched, unwatched = "sssssssssssssXss", "ssxxxxxxxxxxxXss"
	require.NoError(t, recordsOutages(t, 0, watched, watched, watched))
	known.Bug{Name: "an-outage-is-dated-from-its-agents-end", Symptom: "has 1 of 0"}.Always(t, recordsOutages(t, 0, unwatched, unwatched, unwatched))
}

func TestAgentsThatRestartBesideServingMembersMakeNoOutage(t *testing.T) {
	const away, serves, restarts, unwatched = "ss............ss", "ssssssssssssssss", "sssssssssssxssss", "ssxxxxxxxxxxxxss"
	require.NoError(t, recordsOutages(t, 0, away, serves, restarts))
	require.NoError(t, recordsOutages(t, 0, away, restarts, restarts))
	require.NoError(t, recordsOutages(t, 0, away, "ssssssssssssssXs", restarts), "nor does a quick restart of a machine")
	require.NoError(t, recordsOutages(t, 0, unwatched, unwatched, unwatched))
	require.NoError(t, recordsOutages(t, 1, away, away, unwatched), "an agent that was away hides nothing")
}

// Two members rejoined after a recovery, and a new one then replaced the survivor that had served all along.
func TestVotersThatJoinedLaterMakeNoOutage(t *testing.T) {
	const rejoined, added = "ss..........llssssssssssssssssssss", "...............llsssssssssssssssss"
	require.NoError(t, recordsOutages(t, 0, rejoined, rejoined, added))
	const andOut = "ss..........llssss............ssss"
	require.NoError(t, recordsOutages(t, 1, andOut, andOut, andOut))
}
