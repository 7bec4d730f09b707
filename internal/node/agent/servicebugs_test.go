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
// a second: in "s" the member serves, in "." it doesn't, and in "x" its agent is down.
func recordsOutages(want int, stories ...string) error {
	var c fleet.Cluster
	began, seen := time.Unix(1e9, 0), map[fleet.VolumeID]detect.Sighting{}
	well := message.MemberState{Leader: 1, Leased: true, Membership: fleet.Membership{{ID: 1}}}
	for i, story := range stories {
		var s service
		for second, letter := range story {
			switch letter {
			case 's':
				s.see(1, well, well, began.Add(time.Duration(second)*time.Second))
			case 'x':
				s = service{}
			}
		}
		hint := message.VolumeHint{Volume: fleet.NewVolumeID("shop", uint32(i+1)), Serving: true}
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
	const cut = "ssxxxxxxxxxxxxss"
	require.NoError(t, recordsOutages(1, cut, cut, "ss............ss"))
	known.Bug{Name: "a-power-cut-leaves-no-outage", Symptom: "has 0 of 1"}.Always(t, recordsOutages(1, cut, cut, cut))
}

func TestAVotersLaterBreakHidesNoOutage(t *testing.T) {
	const out = "ss............sssssssss"
	require.NoError(t, recordsOutages(1, out, out, out))
	known.Bug{Name: "a-later-break-hides-an-outage", Symptom: "has 0 of 1"}.Always(t, recordsOutages(1, out, out, "ss............sss....ss"))
}

func TestAgentsThatRestartBesideServingMembersMakeNoOutage(t *testing.T) {
	const away, serves, restarts = "ss............ss", "ssssssssssssssss", "sssssssssssxssss"
	require.NoError(t, recordsOutages(0, away, serves, restarts))
	known.Bug{Name: "restarted-agents-make-an-outage", Symptom: "has 1 of 0"}.Always(t, recordsOutages(0, away, restarts, restarts))
}
