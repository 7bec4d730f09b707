package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// willed has A and B in z0, the heir C in z1, A's mirror in z2, and a standby in each of z1 and z2.
func willed() Cluster {
	site := func(zone Zone, machine MachineID) Site {
		return Site{Zone: zone, Rack: Rack(machine), Machine: machine}
	}
	c, w := NewCluster("uid", Spec{Name: "a", Members: 3}), &Will{ID: "w", Stage: WillMade}
	c.Begin()
	for i, at := range []Site{site("z0", "a"), site("z0", "b"), site("z1", "c")} {
		c.Serial++
		m := Member{Volume: VolumeID(fmt.Sprint("a.", i+1)), ID: NewMemberID(1, c.Serial), Role: Voter, Machine: at.Machine}
		c.Members, w.Voters = append(c.Members, m), append(w.Voters, WillVoter{Volume: m.Volume, Member: m.ID, Site: at})
	}
	c.Open(time.Unix(1, 0))
	c.Mirrors = []Mirror{{ID: "m", Of: c.Identity(c.Members[0]), Keeper: "k", State: InForce}}
	w.Voters[2].Tenure, w.Heir = "t", c.Identity(c.Members[2]).In(2, 1)
	w.Mirrors = []WillMirror{{ID: "m", Of: "a.1", Site: site("z2", "k")}}
	w.Standbys = []WillMirror{{ID: "s1", Of: "a.3", Site: site("z1", "x")}, {ID: "s2", Of: "a.3", Site: site("z2", "y")}}
	c.Will = w
	return c
}

func verdictOn(number VerdictNumber, down ...string) PlaceVerdict {
	return PlaceVerdict{Number: number, At: time.Unix(10, 0), Down: down}
}

// after applies verdicts to a record that was stored before them all.
func after(c Cluster, verdicts ...PlaceVerdict) Cluster {
	c, _ = c.After(0, verdicts...)
	return c
}

func TestAVerdictPutsInEffectOnlyAWillThatCoversIt(t *testing.T) {
	for name, test := range map[string]struct {
		down     []string
		inEffect bool
	}{
		"the majority's zone":        {[]string{"zone/z0"}, true},
		"that zone, rack by rack":    {[]string{"rack/z0/a", "rack/z0/b"}, true},
		"one of its voters":          {[]string{"rack/z0/a"}, false},
		"the heir's zone":            {[]string{"zone/z1"}, false},
		"the majority and the heir":  {[]string{"zone/z0", "machine/c"}, false},
		"the majority and a standby": {[]string{"zone/z0", "machine/y"}, false},
		"the majority and a keeper":  {[]string{"zone/z0", "machine/k"}, false},
	} {
		stored := willed()
		require.Equal(t, test.inEffect, after(stored, verdictOn(1, test.down...)).Will.At(WillInEffect), name)
		require.Equal(t, willed(), stored, "reading changes no stored record")
	}
}

func TestNoVerdictPutsInEffectAWillThatDoesNotStand(t *testing.T) {
	for name, change := range map[string]func(*Cluster){
		"drafted":           func(c *Cluster) { c.StageWill(WillDrafted) },
		"paused":            func(c *Cluster) { c.Pause = &Pause{Until: time.Unix(11, 0)} },
		"disputed":          func(c *Cluster) { c.Dispute = "they differ" },
		"overridden":        func(c *Cluster) { c.NoteOverride(Override{}) },
		"being deleted":     func(c *Cluster) { c.Deleting = true },
		"contradicted":      func(c *Cluster) { c.Contradict("it is old") },
		"changing members":  func(c *Cluster) { c.Proposal = new(Proposal) },
		"a voter has moved": func(c *Cluster) { c.Members[0].Machine = "z" },
		"mirror released":   func(c *Cluster) { c.Mirrors[0].State = Released },
		"mirror replaced":   func(c *Cluster) { c.Mirrors[0].ID = "another" },
		"closed":            (*Cluster).Close,
	} {
		c := willed()
		change(&c)
		require.False(t, after(c, verdictOn(1, "zone/z0")).Will.Unsettled(), name)
	}
}

func TestOnlyALaterVerdictCountsAndItBecomesTheVersion(t *testing.T) {
	c, version := willed().After(7, verdictOn(5, "zone/z0"), verdictOn(8, "zone/z1"))
	require.True(t, c.Will.At(WillMade), "the record was written after the first")
	require.EqualValues(t, 7, version)
	c, version = willed().After(7, verdictOn(8, "zone/z1"), verdictOn(9, "zone/z0"), verdictOn(10, "zone/z0"))
	require.True(t, c.Will.At(WillInEffect))
	require.EqualValues(t, 9, version)
}

func TestAWillInEffectExplainsOnlyWhatItsHeirMayDo(t *testing.T) {
	made := willed()
	inEffect, heir := after(made, verdictOn(1, "zone/z0")), made.Will.Heir
	for name, test := range map[string]struct {
		marks     Marks
		explained bool
	}{
		"a frozen survivor":          {Marks{Identity: made.Identity(made.Members[2]), SealedThrough: 1}, true},
		"the heir in its generation": {Marks{Identity: heir, SealedThrough: 1, Opened: 1}, true},
		"a seal of that generation":  {Marks{Identity: heir, SealedThrough: 2}, false},
		"a record of its opening":    {Marks{Identity: heir, SealedThrough: 1, Opened: 2}, false},
		"another voter there":        {Marks{Identity: made.Identity(made.Members[0]).In(2, 1), SealedThrough: 1}, false},
	} {
		require.NotEmpty(t, made.Contradiction(test.marks), name)
		require.Equal(t, test.explained, inEffect.Contradiction(test.marks) == "", name)
	}
}

func TestAnyCloseOfAWillInEffectClosesTheHeirsGenerationToo(t *testing.T) {
	c := after(willed(), verdictOn(1, "zone/z0"))
	heir := c.Will.Heir
	c.CloseForDeletion()
	require.Equal(t, []Generation{2, 1, 3}, []Generation{c.Generation, c.Seated(), c.NextGeneration()})

	forgotten := c.Clone()
	forgotten.ForgetWill()
	require.False(t, forgotten.WasSkipped(2), "a rebuild must not take it for void")

	c.HeirMayHaveOpened(time.Unix(20, 0))
	require.Equal(t, []Generation{2, 2, 2}, []Generation{c.Generation, c.Seated(), c.Opened})
	require.Equal(t, heir, c.Identity(*c.Member("a.3")))
	require.Len(t, c.InForce(2), 2)
	require.Equal(t, Closing, c.Phase)
}
