package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// mirrored returns a volume that notes a mirror, and that mirror as a keeper would list it.
func mirrored(f Finding) (Finding, fleet.MirrorTestimony) {
	m := fleet.MirrorTestimony{ID: fleet.MirrorID(f.Where.ID), Machine: "keeper", Of: f.Testimony.Identity, Disk: new(*f.Testimony.Disk)}
	f.Mirrors.Waits = []fleet.MirrorLink{{ID: m.ID, Keeper: m.Machine}}
	return f, m
}

func TestAMirrorCanShowThatTheVolumesAreNotTheWholeStory(t *testing.T) {
	a, mirror := mirrored(noted(holding(1, 1, 3), running(1, 3)))
	b, c := holding(2, 1, 3), holding(3, 1, 3)
	sealedMirror, ahead := mirror, mirror
	sealedMirror.Sealed = true
	ahead.Disk = new(*mirror.Disk)
	ahead.Disk.Commit.Index = mirror.Disk.Log.Last.Index + 1
	_, later := mirrored(holding(3, 2, 1))
	for name, tc := range map[string]struct {
		volumes []Finding
		mirrors []fleet.MirrorTestimony
		why     string
	}{
		"it is sealed, and a volume unread": {[]Finding{a, b, unread(3)}, []fleet.MirrorTestimony{sealedMirror}, "never closed"},
		"it is unread, and a volume too":    {[]Finding{a, b, unread(3)}, nil, "never closed"},
		"it is of a later generation":       {[]Finding{a, b, c}, []fleet.MirrorTestimony{later}, "a mirror of generation 2"},
		"it has committed more":             {[]Finding{a, b, c}, []fleet.MirrorTestimony{ahead}, "a mirror has entry"},
	} {
		t.Run(name, func(t *testing.T) {
			held := with(nameOnly, Findings{Volumes: tc.volumes, Mirrors: tc.mirrors})
			require.NotNil(t, held.Hold)
			require.Contains(t, held.Hold.Why, tc.why)
			for _, m := range tc.mirrors {
				require.NotNil(t, held.Mirror(m.ID), "it may have writes that an override gives up")
			}
		})
	}
	requireState(t, with(nameOnly, Findings{Volumes: []Finding{a, b, c}}), fleet.Open, 1, 1)
	requireState(t, with(nameOnly, Findings{Volumes: []Finding{a, b, c}, Mirrors: []fleet.MirrorTestimony{sealedMirror}}), fleet.Closing, 1, 1)
}

func TestNoMirrorIsEvidenceAfterARebuild(t *testing.T) {
	a, mirror := mirrored(holding(1, 1, 3))
	was := running(1, 3)
	was.Mirrors = []fleet.Mirror{
		{ID: mirror.ID, Of: mirror.Of, Keeper: mirror.Machine, State: fleet.InForce},
		{ID: "since-released", Of: was.Identity(was.Members[1]), Keeper: mirror.Machine, State: fleet.InForce},
	}
	c := restated(was, []Finding{a, holding(2, 1, 3), holding(3, 1, 3)})
	require.Equal(t, []fleet.Mirror{
		{ID: mirror.ID, Of: mirror.Of, Keeper: mirror.Machine, State: fleet.Attaching},
		{ID: "since-released", Of: was.Mirrors[1].Of, Keeper: mirror.Machine, State: fleet.Idle},
	}, c.Mirrors)
}

func TestARebuildListsTheMirrorsOfEarlierGenerations(t *testing.T) {
	_, old := mirrored(holding(1, 1, 3))
	volumes := []Finding{holding(1, 2, 3), holding(2, 2, 3), holding(3, 2, 3)}
	for name, c := range map[string]struct {
		was  fleet.Cluster
		kept bool
	}{"the record knows how that ended": {running(2, 3), false}, "an override may be forgotten": {running(1, 3), true}} {
		got := with(c.was, Findings{Volumes: volumes, Mirrors: []fleet.MirrorTestimony{old}})
		require.Equal(t, []fleet.Mirror{{ID: old.ID, Of: old.Of, Keeper: old.Machine, State: fleet.Idle, Keep: c.kept}}, got.Mirrors, name)
		require.Equal(t, got.Mirrors, with(got, Findings{Volumes: volumes}).Mirrors, "%s, and its keeper is away at the next rebuild", name)
	}
}

func TestACarriedMemberIsFoundInItsGeneration(t *testing.T) {
	c := holding(3, 1, 3)
	id, d := c.Testimony.Identity.In(2, 1), c.Testimony.Disk
	d.Log = d.Log.Append(fleet.Generation(2).FirstTerm())
	d.Commit, d.Applied, d.Written, d.Membership = d.Log.Last, d.Log.Last, d.Log.Last, fleet.Membership{{ID: id.Member}}
	c.Testimony.Identity, c.Testimony.SealedThrough = id, 1
	got := restated(nameOnly, []Finding{holding(1, 1, 3), holding(2, 1, 3), c})
	requireState(t, got, fleet.Closing, 2, 2)
	require.Len(t, got.Members, 1)
	require.Equal(t, id, got.Identity(got.Members[0]))
	require.True(t, got.Guessed, "no volume says that it opened")
}

func TestAMirrorThatHasMoreThanItsVolumeIsEvidenceAfterARebuild(t *testing.T) {
	a, mirror := mirrored(noted(holding(1, 1, 3), running(1, 3)))
	mirror.Disk.Log = mirror.Disk.Log.Append(mirror.Disk.Log.Last.Term)
	c := with(nameOnly, Findings{Volumes: []Finding{a, holding(2, 1, 3), holding(3, 1, 3)}, Mirrors: []fleet.MirrorTestimony{mirror}})
	requireState(t, c, fleet.Open, 1, 1)
	require.Len(t, c.InForce(1), 1)
}
