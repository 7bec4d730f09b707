package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestWhatAContestedWillsLogsShow(t *testing.T) {
	was := fleet.Identity{UID: "uid", Volume: "a.3", Member: fleet.NewMemberID(1, 3)}
	will := fleet.Will{
		Heir: was.In(2, 1), Voters: []fleet.WillVoter{{Volume: "a.3", Site: fleet.Site{Machine: "c"}, Starts: 4}},
		Standbys: []fleet.WillMirror{{ID: "s1", Site: fleet.Site{Machine: "x"}}, {ID: "s2", Site: fleet.Site{Machine: "y"}}},
	}
	disk := func(committedIn fleet.Generation) *fleet.Disk {
		return &fleet.Disk{Member: was.Member, EtcdCluster: was.EtcdCluster(), Commit: fleet.Position{Term: committedIn.FirstTerm(), Index: 9}}
	}
	type finding func(*Estate)
	volume := func(committedIn fleet.Generation, change func(*fleet.Testimony)) finding {
		return func(e *Estate) {
			e.Heir = &fleet.Testimony{Volume: "a.3", Machine: "c", Identity: was.In(committedIn, 1), Starts: 4, SealedThrough: 2, Disk: disk(committedIn)}
			change(e.Heir)
		}
	}
	standby := func(i int, t fleet.MirrorTestimony) finding {
		t.ID, t.Machine = will.Standbys[i].ID, will.Standbys[i].Site.Machine
		return func(e *Estate) { e.Standbys[t.ID] = &t }
	}
	atRest, frozen := func(*fleet.Testimony) {}, func(t *fleet.Testimony) { t.Running = true }
	empty := fleet.Refuse(fleet.Empty, "it holds no log")
	unused := standby(0, fleet.MirrorTestimony{Unused: true, Sealed: true, Fault: empty})
	floor := func(e *Estate) { e.Floors = fleet.Floors{will.Heir.FloorKey(): {Commit: disk(2).Commit}} }
	for name, test := range map[string]struct {
		found []finding
		want  Succession
	}{
		"nothing":                           {nil, Unsettled},
		"a missing standby":                 {[]finding{standby(0, fleet.MirrorTestimony{Fault: empty})}, Unsettled},
		"an unused one that is not sealed":  {[]finding{standby(0, fleet.MirrorTestimony{Unused: true, Fault: empty})}, Unsettled},
		"a sealed, unused one":              {[]finding{unused}, NeverOpens},
		"one short of the opening":          {[]finding{standby(0, fleet.MirrorTestimony{Of: will.Heir, Sealed: true, Disk: disk(1)})}, NeverOpens},
		"one unused, and one that has more": {[]finding{unused, standby(1, fleet.MirrorTestimony{Of: will.Heir, Disk: disk(2)})}, MayHaveOpened},
		"one unused, and a floor":           {[]finding{unused, floor}, MayHaveOpened},
		"one unused, and the heir has more": {[]finding{unused, volume(2, atRest)}, MayHaveOpened},
		"the heir's living process":         {[]finding{volume(1, frozen)}, NeverOpens},
		"a later process":                   {[]finding{volume(1, func(t *fleet.Testimony) { t.Running, t.Starts = true, 5 })}, NeverOpensUnlessUndone},
		"its volume at rest":                {[]finding{volume(1, atRest)}, NeverOpensUnlessUndone},
		"its volume, sealed only by itself": {[]finding{volume(1, func(t *fleet.Testimony) { t.Running, t.SealedThrough = true, 1 })}, Unsettled},
		"its volume, known to be undone":    {[]finding{volume(1, func(t *fleet.Testimony) { t.Undone = "it lacks a promise" })}, Unsettled},
		"another volume's copy":             {[]finding{volume(1, func(t *fleet.Testimony) { t.Identity.Volume = "a.1" })}, Unsettled},
	} {
		e := Estate{Will: will, Standbys: map[fleet.MirrorID]*fleet.MirrorTestimony{}}
		for _, add := range test.found {
			add(&e)
		}
		require.Equal(t, test.want, Probate(e), name)
	}
}
