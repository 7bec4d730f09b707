package keystore

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/keystore/index"
)

var seeds = flag.Uint64("seeds", 0, "how many seeds each random test runs")

// eachSeed runs a test for so many seeds, or for two under -short.
func eachSeed(t *testing.T, count uint64, test func(*testing.T, caller)) {
	t.Parallel()
	if *seeds > 0 {
		count = *seeds
	} else if testing.Short() {
		count = 2
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, newCaller(seed))
		})
	}
}

// pair is our store and etcd's, which are given the same calls.
type pair struct {
	t *testing.T
	caller
	ours, etcds *side
	watches     *watchers
	// installed is set if the saved index may still be that of the database before a snapshot.
	installed bool
}

func (p *pair) agree(c call) {
	p.t.Helper()
	require.Equal(p.t, c(p.etcds), c(p.ours))
}

func TestRandomCallsGetEtcdsAnswers(t *testing.T) {
	eachSeed(t, 24, func(t *testing.T, c caller) {
		p := &pair{t: t, caller: c, ours: ours(t), etcds: etcds(t)}
		p.agree(c.putBallast)
		p.watches = newWatchers(p)
		for range 1500 {
			p.step()
		}
		p.watches.end()
		p.agree((*side).contents)
	})
}

func (p *pair) step() {
	switch kind := p.IntN(200); {
	case kind < 90:
		p.agree(p.change(p.etcds))
		p.watches.follow()
	case kind < 150:
		p.agree(p.read(p.etcds))
		if kind%4 == 0 {
			p.checkLeft()
		}
	case kind < 186:
		p.watches.step()
	case kind < 193:
		// etcd answers for each compaction's own revision with the hash that it kept, until it is restarted.
		if revision := p.revision(p.etcds); revision > p.etcds.FirstRev() {
			p.agree(hash(revision))
		}
	case kind < 195:
		p.agree((*side).contents)
		require.Equal(p.t, p.ours.read(p.ours, []byte{0}, []byte{}, mvcc.RangeOptions{CountOnly: true})[0],
			fmt.Sprint("count ", p.ours.store().index.Keys(), " at ", p.ours.Rev(), " <nil>"))
	case kind < 199:
		p.restart()
	default:
		p.install()
	}
}

// checkLeft compares what the index says that a compaction would leave with what its keys lead to.
func (p *pair) checkLeft() {
	survey := p.ours.store().Survey()
	defer survey.End()
	first, last := fleet.Revision(max(p.ours.FirstRev(), 1)), survey.Revision()
	for _, at := range []fleet.Revision{first, (first + last) / 2, last} {
		want, got := map[rows.Place]bool{}, map[rows.Place]bool{}
		for e := range survey.Keys(nil, []byte{}, at) {
			if e.Revision < at {
				want[e.Place] = true
			}
		}
		survey.Left(at, func(r rows.Row) {
			require.False(p.t, got[r.Place], "%v came twice", r.Place)
			got[r.Place] = true
		})
		require.Equal(p.t, want, got, "at %d", at)
	}
}

// restart stops our store wherever its sweep and checkpoints are. Its index must be used again, unless that is then spoilt.
func (p *pair) restart() {
	p.watches.end()
	p.ours.stop()
	p.etcds.stop()
	saved := filesIn(p.t, p.ours.indexDir())
	intact := index.Exists(p.ours.indexDir()) && p.IntN(3) > 0
	if len(saved) > 0 && !intact {
		name := slices.Sorted(maps.Keys(saved))[p.IntN(len(saved))]
		switch at := p.IntN(len(saved[name])); p.IntN(3) {
		case 0:
			delete(saved, name)
		case 1:
			saved[name] = saved[name][:at]
		default:
			saved[name][at] ^= 1 << p.IntN(8)
		}
		saved.writeTo(p.t, p.ours.indexDir())
	}
	p.etcds.start()
	if p.ours.start(); intact && !p.installed {
		require.False(p.t, p.ours.db.Scanned(), "a sound index was not used: %s", slices.Sorted(maps.Keys(saved)))
	}
	for _, revision := range []int64{0, p.etcds.FirstRev() - 1, p.etcds.FirstRev()} {
		p.agree(hash(max(revision, 0)))
	}
	p.watches, p.installed = newWatchers(p), false
}

// install lets our store fall behind, and then gives it etcd's database. Its watches stay open.
func (p *pair) install() {
	for range p.IntN(30) {
		p.change(p.etcds)(p.etcds)
		p.watches.record()
	}
	p.ours.install(p.etcds)
	p.watches.afterInstall()
	if p.installed = p.IntN(2) == 0; !p.installed {
		require.NoError(p.t, p.ours.store().Checkpoint(p.t.Context()))
	}
}
