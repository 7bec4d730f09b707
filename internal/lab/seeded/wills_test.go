package seeded

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/slow"
)

// willBlowsOf returns the blows that a name for -blow stands for, or nil if it is not about wills.
func willBlowsOf(name string) []fault {
	if name == anyWill || name == anyWillDisaster {
		return willBlows
	}
	return named(aimedAtWills, name)
}

func TestWills(t *testing.T) {
	sum := runSeeds(anyWill, *first, *seeds/20)
	sum.check(t, anyWill)
	for _, what := range []string{
		"will put in effect by a verdict", "heir recorded", "will declined", "will void", "void heir had begun", "contested heir may have opened", "held for an heir",
		"survivor added by its heir", "heir's certificate found in a log",
	} {
		require.Positive(t, sum.counts[what], what)
	}
	require.Greater(t, sum.counts["will in-effect"], sum.counts["will put in effect by a verdict"], "no planner put one in effect by itself")
	require.Greater(t, sum.counts["ended whole"], sum.runs*9/10)
}

func TestWillsAndDisasters(t *testing.T) {
	runSeeds(anyWillDisaster, *first, *seeds/40).check(t, anyWillDisaster)
}

func TestBlowsAimedAtWills(t *testing.T) {
	slow.Test(t)
	for _, f := range aimedAtWills {
		t.Run(f.name, func(t *testing.T) {
			sum := runSeeds(f.name, *first, *seeds/500)
			sum.check(t, f.name)
			require.Positive(t, sum.counts["fault "+f.name])
		})
	}
}

// The point of a will is that the verdict is the only write of the ledger before clients write again.
func TestAnHeirOpensWithNoOperatorOnTheWay(t *testing.T) {
	for s := range uint64(20) {
		result := play(s, nil, func(w *world) {
			w.exposeToWills()
			w.onceWillIsMade(func() {
				w.idleOperators()
				w.death(w.willsZone())
				var versionThen int
				w.at("will in-effect", func() { versionThen = w.ledger.version })
				w.at("heir opens", func() {
					heir := w.volume(w.truth.will.Heir.Volume)
					w.after(nil, 5*ms, func() {
						w.askOnce(heir.on.slot(heir).process, true, func() {
							if w.ledger.version == versionThen {
								w.end("with a write")
							}
						})
					})
				})
				w.after(nil, untilAlarm+time.Second, func() { w.end("with none") })
			})
		})
		require.Nil(t, result.Breach)
		require.Positive(t, result.Counts["ended with a write"], "seed %d", s)
	}
}

func TestAnHeirActsWhileAMirrorMoves(t *testing.T) {
	const blow = "zone is lost while a mirror moves"
	sum := runSeeds(blow, *first, max(*seeds/200, 100))
	sum.check(t, blow)
	require.Positive(t, sum.counts["heir acts with a mirror attaching"])
	require.Positive(t, sum.counts["heir acts with a mirror released"])
}
