package evidence

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func running(t *fleet.Testimony) { t.Running = true }

func from(i int) edit {
	return func(t *fleet.Testimony) { t.Disk.Log = t.Disk.Log.After(fleet.Index(i)) }
}

// mirrorOf is a sealed mirror in force, which holds what such a witness would.
func mirrorOf(n int, edits ...edit) fleet.MirrorWitness {
	t := witness(n, edits...).Testimony
	m := fleet.Mirror{ID: fleet.MirrorID(fmt.Sprint("of", n)), Of: t.Identity, Keeper: "k", State: fleet.InForce}
	return fleet.MirrorWitness{Mirror: m, Testimony: &fleet.MirrorTestimony{
		ID: m.ID, Machine: m.Keeper, Of: m.Of, Sealed: t.SealedThrough > 0, Fault: t.Fault, Disk: t.Disk,
	}}
}

func withMirrors(c fleet.Case, mirrors ...fleet.MirrorWitness) fleet.Case {
	c.Mirrors = mirrors
	return c
}

func onlyThird(edits ...edit) fleet.Case { return caseOf(absent(1), absent(2), witness(3, edits...)) }

func TestRule14ARunningSurvivorIsToppedUpFromAMirror(t *testing.T) {
	o := Judge(withMirrors(onlyThird(running, tail(at(2, 12))), mirrorOf(1, tail(at(1, 11)), tail(at(3, 14))))).Origin
	require.Equal(t, volume(3), o.Source)
	require.True(t, o.Hot)
	require.Equal(t, []fleet.Stretch{{Mirror: "of1", Machine: "k", After: at(1, 10), Last: at(3, 14)}}, o.Tail, "its own tail conflicts")
	require.Equal(t, fleet.Log{Base: at(1, 5), Runs: []fleet.Position{at(1, 6), at(3, 12)}, Last: at(3, 14)}, o.Log)
	require.Equal(t, []fleet.Change{{Kind: fleet.Remove, Member: id(1)}, {Kind: fleet.Remove, Member: id(2)}}, o.Opening)
}

func TestRule14AMovedVolumeIsOnlyADonorForARunningSurvivor(t *testing.T) {
	o := Judge(caseOf(witness(1, tail(at(1, 12))), absent(2), witness(3, running))).Origin
	require.Equal(t, volume(3), o.Source)
	require.Equal(t, []fleet.Stretch{{Volume: volume(1), After: at(1, 10), Last: at(1, 12)}}, o.Tail)

	o = Judge(caseOf(witness(1, tail(at(1, 30)), commit(at(1, 30)), from(20)), absent(2), witness(3, running))).Origin
	require.Equal(t, volume(1), o.Source, "no log reaches back to the survivor")
	require.False(t, o.Hot)
}

func TestTheFirstRunningSurvivorGoesOnUnlessItIsFarBehind(t *testing.T) {
	behind := func(last int) fleet.Case {
		return caseOf(witness(1, running), absent(2), witness(3, running, tail(at(1, last))))
	}
	o := Judge(behind(12)).Origin
	require.Equal(t, volume(1), o.Source)
	require.Equal(t, []fleet.Stretch{{Volume: volume(3), After: at(1, 10), Last: at(1, 12)}}, o.Tail)
	require.Equal(t, volume(3), Judge(behind(11+shortTail)).Origin.Source)

	earlier := fleet.Certificate{Rules: 8, Case: behind(12), Origin: fleet.Origin{Source: volume(3), Hot: true}}
	require.Equal(t, volume(3), Judge(AsJudged(earlier)).Origin.Source)
}

func TestRule12WhichMirrorsCount(t *testing.T) {
	changed := func(change func(*fleet.MirrorWitness)) fleet.MirrorWitness { m := mirrorOf(1); change(&m); return m }
	require.NotNil(t, Judge(withMirrors(onlyThird(), mirrorOf(1))).Origin)
	for name, m := range map[string]fleet.MirrorWitness{
		"the survivor's own":   mirrorOf(3),
		"unsealed":             mirrorOf(1, unsealed),
		"damaged":              mirrorOf(1, faulty(fleet.Damaged)),
		"attaching":            changed(func(m *fleet.MirrorWitness) { m.State = fleet.Attaching }),
		"released":             changed(func(m *fleet.MirrorWitness) { m.State = fleet.Released }),
		"unheard":              changed(func(m *fleet.MirrorWitness) { m.Testimony = nil }),
		"never aligned":        changed(func(m *fleet.MirrorWitness) { m.Testimony.Disk = nil }),
		"another member's":     changed(func(m *fleet.MirrorWitness) { m.Testimony.Of.Member = id(2) }),
		"another generation's": changed(func(m *fleet.MirrorWitness) { m.Of.Carried = 2; m.Testimony.Of = m.Of }),
	} {
		require.Nil(t, Judge(withMirrors(onlyThird(), m)).Origin, name)
	}
	old := withFloor(withMirrors(onlyThird(tail(at(1, 12))), mirrorOf(1)), 1, fleet.Floor{Commit: at(1, 11)})
	require.Equal(t, fleet.RolledBack, Judge(old).Mirrors["of1"].Reason)
	require.NotNil(t, Judge(withFloor(withMirrors(onlyThird(), mirrorOf(1)), 1, fleet.Floor{Starts: 9})).Origin, "starts don't apply to it")
}

func TestRule14TheOpeningEntries(t *testing.T) {
	judge := func(own fleet.Membership, changes ...fleet.LoggedChange) *fleet.Origin {
		c := caseOf(absent(1), absent(2), witness(3, running, knows(own)))
		return Judge(withMirrors(c, mirrorOf(1, tail(at(1, 12)), knows(own, changes...)), mirrorOf(2, knows(own)))).Origin
	}
	require.Equal(t, fleet.Change{Kind: fleet.Promote, Member: id(3)}, judge(members(1, 2, -3)).Opening[0], "a learner is promoted first")
	require.Contains(t, judge(members(1, 2, 3), change(fleet.AddLearner, 4, 12)).Opening, fleet.Change{Kind: fleet.Remove, Member: id(4)})

	removed := judge(members(1, 2, 3), change(fleet.Remove, 3, 12))
	require.Equal(t, volume(3), removed.Source)
	require.False(t, removed.Hot, "etcd never takes back a removed ID")
}

func TestRule14ATailIsJoinedFromSeveralLogs(t *testing.T) {
	ahead, between := mirrorOf(1, tail(at(1, 40)), commit(at(1, 40)), from(30)), mirrorOf(2, tail(at(1, 35)))
	v := Judge(withMirrors(onlyThird(running), ahead))
	require.True(t, v.NoBase && v.Origin == nil)

	o := Judge(withMirrors(onlyThird(running), ahead, between)).Origin
	require.Equal(t, []fleet.Stretch{
		{Mirror: "of2", Machine: "k", After: at(1, 10), Last: at(1, 30)}, {Mirror: "of1", Machine: "k", After: at(1, 30), Last: at(1, 40)},
	}, o.Tail)

	ahead.Testimony.Earlier = []fleet.Log{between.Testimony.Disk.Log}
	require.Len(t, Judge(withMirrors(onlyThird(running), ahead)).Origin.Tail, 2, "from before its own snapshot")
}

// lone is generation 2, which member 3 was carried into. Its volume is lost, and its mirror has entries to 20.
func lone(older ...fleet.Witness) fleet.Case {
	m := mirrorOf(3, tail(at(1, 12)), tail(inGeneration2(20)), commit(inGeneration2(20)), knows(members(3)))
	m.Of.Carried = 2
	m.Testimony.Of = m.Of
	c := withMirrors(caseOf(absent(3)), m)
	c.Opened, c.Closing, c.Older = 2, 2, older
	return c
}

func sealedThrough(g fleet.Generation) edit { return func(t *fleet.Testimony) { t.SealedThrough = g } }

func TestRule15AnOldVolumeIsABaseForALoneVotersMirror(t *testing.T) {
	require.True(t, Judge(lone()).NoBase)
	require.True(t, Judge(lone(witness(1))).NoBase, "it is not sealed through generation 2")
	o := Judge(lone(witness(1, sealedThrough(2), running, tail(at(2, 13))))).Origin
	require.Equal(t, volume(1), o.Source)
	require.False(t, o.Hot)
	require.Equal(t, inGeneration2(20), o.Log.Last)

	require.True(t, Judge(lone(witness(1, sealedThrough(2), tail(at(2, 13)), commit(at(2, 13))))).NoBase, "it committed what the history lacks")
}

func TestRule15TheArchiveIsTheBaseOfLastResort(t *testing.T) {
	to := func(end fleet.Position, c fleet.Case) Verdict {
		c.Archive = &fleet.Archive{Base: fleet.Backup{Key: "snapshot"}, Last: end}
		return Judge(c)
	}
	o := to(at(1, 11), lone()).Origin
	require.Equal(t, []any{"snapshot", at(1, 11), inGeneration2(20)}, []any{o.Backup.Key, o.Archived, o.Log.Last})
	require.Equal(t, []fleet.Stretch{{Mirror: "of3", Machine: "k", After: at(1, 11), Last: inGeneration2(20)}}, o.Tail)
	require.Zero(t, o.MinRevision)
	require.Empty(t, to(inGeneration2(20), lone()).Origin.Tail)

	require.True(t, to(at(2, 11), lone()).NoBase, "it is of another history")
	require.True(t, to(inGeneration2(21), lone()).NoBase, "it has what the mirror lacks")
	require.Nil(t, to(at(1, 11), lone(witness(1, sealedThrough(2)))).Origin.Backup, "a volume will do")
	require.Nil(t, to(at(1, 10), withMirrors(caseOf(absent(1), absent(2), absent(3)), mirrorOf(1))).Origin, "it is no evidence")
	require.True(t, to(at(1, 10), withMirrors(caseOf(absent(1), absent(2), absent(3)),
		mirrorOf(1, tail(at(1, 40)), commit(at(1, 40)), from(30)), mirrorOf(2, tail(at(1, 40)), commit(at(1, 40)), from(30)))).NoBase, "there is a gap")
}

func TestRule7ACarriedLogMustHaveReachedItsGeneration(t *testing.T) {
	c := lone()
	c.Mirrors = nil
	c.Witnesses = []fleet.Witness{witness(3, sealedThrough(2), knows(members(3)), func(t *fleet.Testimony) { t.Identity.Carried = 2 })}
	require.Equal(t, fleet.RolledBack, Judge(c).Problems[volume(3)].Reason)
}

func TestRule14AfterAnAbandonedGenerationTheSourceStartsCold(t *testing.T) {
	m := mirrorOf(1, tail(at(1, 14)))
	earlier := *Judge(withMirrors(onlyThird(running), m)).Origin
	carried := func(t *fleet.Testimony) { t.Identity.Carried, t.SealedThrough = 2, 2 }

	o := Judge(withMirrors(abandoned(earlier, witness(3, carried, running, tail(at(1, 12)))), m)).Origin
	require.False(t, o.Hot)
	require.Equal(t, at(1, 12), o.Tail[0].After, "it had only some of the tail")

	o = Judge(abandoned(earlier, witness(3, carried, tail(at(1, 14)), tail(inGeneration2(17)), commit(inGeneration2(17))))).Origin
	require.Empty(t, o.Tail, "it is the source as it stands")
	require.Nil(t, Judge(abandoned(earlier, witness(3, carried, tail(at(1, 12))))).Origin)
}

func TestRule10AnOverrideKeepsWhatAMirrorCanAdd(t *testing.T) {
	five := knows(members(1, 2, 3, 4, 5))
	c := withMirrors(onlyThird(five), mirrorOf(1, five, tail(at(1, 14)), commit(at(1, 13))))
	block := Blocked(c, Judge(c), nil)
	require.Equal(t, at(1, 13), block.Guaranteed)
	origin, refusal := Overridden(c, fleet.Override{Block: block})
	require.Nil(t, refusal)
	require.Equal(t, at(1, 14), origin.Tail[0].Last)

	c.Mirrors[0].Testimony.Sealed = false
	_, refusal = Overridden(c, fleet.Override{Block: block})
	require.NotNil(t, refusal, "the survivor alone lacks what was guaranteed")
}

// Logs are cut at random from a tree of histories. Replaying the tail on the base must give the history,
// and a base that the logs could bring there must not be missed.
func TestATailAlwaysTakesItsBaseToTheHistory(t *testing.T) {
	topped := 0
	for seed := range uint64(20_000) {
		r := rand.New(rand.NewPCG(seed, 0))
		whole := []fleet.Log{fleet.LogAt(at(0, 1))}
		for term := range 5 {
			log := whole[r.IntN(len(whole))]
			log = log.Through(log.Last.Index - fleet.Index(r.IntN(min(3, int(log.Last.Index)))))
			for range 1 + r.IntN(6) {
				log = log.Append(at(term+1, 0).Term)
			}
			whole = append(whole, log)
		}
		var have material
		var full []fleet.Log
		for n := range 4 {
			log := whole[1+r.IntN(len(whole)-1)]
			log = log.Through(fleet.Index(1 + r.IntN(int(log.Last.Index)+3)))
			cut := log.After(fleet.Index(r.IntN(int(log.Last.Index))))
			full, have.logs = append(full, log), append(have.logs, Copy{Volume: volume(n), Disk: fleet.Disk{Log: cut, Commit: cut.Base}})
		}
		base, history := have.logs[0], have.logs[1]
		s, ok := have.topUp(base, history)
		joint, _ := full[0].Shared(full[1])
		possible := joint.Index >= base.Disk.Commit.Index && (joint != full[1].Last || joint == full[0].Last)
		for i := joint.Index + 1; i <= full[1].Last.Index; i++ {
			entry, _ := full[1].At(i)
			held := false
			for _, c := range have.logs {
				held = held || c.Disk.Log.Has(entry) && c.Disk.Log.Base != entry
			}
			possible = possible && held
		}
		require.Equal(t, possible, ok, "seed %d", seed)
		if !ok {
			continue
		}
		end := full[0].Last
		for i, stretch := range s.tail {
			require.True(t, i == 0 && base.Disk.Log.Has(stretch.After) || stretch.After == end, "seed %d", seed)
			donor := have.logs[stretch.Volume.Serial()].Disk.Log
			require.True(t, donor.Has(stretch.After) && donor.Has(stretch.Last) && full[1].Has(stretch.Last), "seed %d", seed)
			end, topped = stretch.Last, topped+i
		}
		require.Equal(t, full[1].Last, end, "seed %d", seed)
		require.Equal(t, full[1].After(base.Disk.Log.Base.Index), s.log, "seed %d", seed)
	}
	require.Positive(t, topped, "no tail was joined")
}

func TestRule14AFailedSourcesOwnEntriesDoNotKeepItTheSource(t *testing.T) {
	m := mirrorOf(1, tail(at(1, 14)))
	earlier := *Judge(withMirrors(onlyThird(), m)).Origin
	failed := witness(3, rewritten, tail(at(1, 14)), tail(inGeneration2(17)), commit(inGeneration2(17)), from(16))
	failed.Failed = 2
	require.Equal(t, volume(2), Judge(withMirrors(abandoned(earlier, failed, witness(2, sealedThrough(2))), m)).Origin.Source)
}
