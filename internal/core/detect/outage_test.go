package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestOnlyTrueOutagesGoOnRecord(t *testing.T) {
	at := func(second int64) (none time.Time) {
		if second == 0 {
			return none
		}
		return time.Unix(second, 0)
	}
	out := func(from, to int64) Sighting {
		return Sighting{Known: true, VolumeHint: message.VolumeHint{OutFrom: message.StampOf(at(from)), OutTo: message.StampOf(at(to))}}
	}
	dead := out(0, 10)
	dead.Serving, dead.State, dead.Age = true, Suspect, 200*time.Second
	for name, trial := range map[string]struct {
		opened, downSince int64
		voters            []Sighting
		want              []int64
	}{
		"the survivor had once been cut off":        {opened: 250, voters: []Sighting{out(100, 200)}},
		"it was cut off until the recovery":         {opened: 250, voters: []Sighting{out(100, 251), out(0, 253), out(0, 254)}},
		"a generation was slow to serve":            {opened: 250, voters: []Sighting{out(100, 270)}, want: []int64{250, 270}},
		"all agents restarted, and members serve":   {downSince: 100, voters: []Sighting{out(0, 280), out(0, 281), {}}, want: []int64{100, 280}},
		"and the quorum is proved before they tell": {downSince: 100, voters: []Sighting{out(0, 0), out(0, 0), dead}, want: []int64{100, 300}},
		"only the operators were cut off":           {downSince: 100, voters: []Sighting{out(0, 10), out(0, 10), dead}},
		"and have yet to hear an agent":             {downSince: 100, voters: []Sighting{dead, dead, {}}},
		"and had one member on their side":          {downSince: 100, voters: []Sighting{out(100, 0), dead, dead}},
		"a new cluster":                             {voters: []Sighting{out(0, 280), out(0, 280), out(0, 0)}},
	} {
		t.Run(name, func(t *testing.T) {
			var c fleet.Cluster
			c.NoteOpening(at(trial.opened))
			c.DownSince = at(trial.downSince)
			seen := map[fleet.VolumeID]Sighting{}
			for i, voter := range trial.voters {
				id := fleet.NewVolumeID("shop", uint32(i+1))
				c.Members, seen[id] = append(c.Members, fleet.Member{Volume: id, Role: fleet.Voter}), voter
			}
			span := Outage(c, at(300), func(_ fleet.MachineID, id fleet.VolumeID) Sighting { return seen[id] })
			require.False(t, trial.downSince != 0 && c.LacksOutage(span), "only a quorum ends it")
			c.EndOutage(span)
			var got []int64
			for _, o := range c.Outages {
				got = append(got, o.From.Unix(), o.To.Unix())
			}
			require.Equal(t, trial.want, got)
		})
	}
}

func TestAnOutagesStartIsUnknownIfMostVotersWereNeverHeard(t *testing.T) {
	survivor := Sighting{Known: true, VolumeHint: message.VolumeHint{OutFrom: message.StampOf(time.Unix(100, 0))}}
	dead := Sighting{Standing: Standing{State: Suspect, Age: 200 * time.Second}, VolumeHint: message.VolumeHint{Serving: true}}
	for name, trial := range map[string]struct {
		voters  []Sighting
		unknown bool
	}{
		"the operator heard them die": {[]Sighting{survivor, dead, dead}, false},
		"it missed only one":          {[]Sighting{survivor, dead, {}}, false},
		"it started afterwards":       {[]Sighting{survivor, {}, {}}, true},
		"and none is left":            {[]Sighting{{}, {}, {}}, true},
	} {
		var c fleet.Cluster
		c.Opened = 1
		seen := map[fleet.VolumeID]Sighting{}
		for i, voter := range trial.voters {
			id := fleet.NewVolumeID("shop", uint32(i+1))
			c.Members, seen[id] = append(c.Members, fleet.Member{Volume: id, Role: fleet.Voter}), voter
		}
		span := Outage(c, time.Unix(300, 0), func(_ fleet.MachineID, id fleet.VolumeID) Sighting { return seen[id] })
		require.Equal(t, trial.unknown, span.StartUnknown, name)
	}
}
