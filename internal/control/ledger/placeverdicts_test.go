package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

// willed returns a cluster with two voters in a zone, and a will against the loss of that.
func willed(name string, zone fleet.Zone) Record {
	site := func(zone fleet.Zone, machine fleet.MachineID) fleet.Site {
		return fleet.Site{Zone: zone, Rack: "r", Machine: machine}
	}
	r, w := newRecord(name), &fleet.Will{ID: "w", Stage: fleet.WillMade}
	r.Begin()
	for i, at := range []fleet.Site{site(zone, "a"), site(zone, "b"), site("far", "c")} {
		r.Serial++
		m := fleet.Member{Volume: fleet.VolumeID(fmt.Sprint(name, ".", i+1)), ID: fleet.NewMemberID(1, r.Serial), Role: fleet.Voter, Machine: at.Machine}
		r.Members, w.Voters = append(r.Members, m), append(w.Voters, fleet.WillVoter{Volume: m.Volume, Member: m.ID, Site: at})
	}
	r.Open(time.Unix(1, 0))
	r.Mirrors = []fleet.Mirror{{ID: "m", Of: r.Identity(r.Members[0]), Keeper: "k", State: fleet.InForce}}
	w.Voters[2].Tenure, w.Heir = "t", r.Identity(r.Members[2]).In(2, 1)
	w.Mirrors = []fleet.WillMirror{{ID: "m", Of: r.Members[0].Volume, Site: site("far", "k")}}
	w.Standbys = []fleet.WillMirror{{ID: "s1", Site: site("far", "x")}, {ID: "s2", Site: site("far", "y")}}
	r.Will = w
	return r
}

func (b *heldBed) putWilled(name string, zone fleet.Zone) Record {
	r, err := b.stores[0].Put(b.t.Context(), willed(name, zone), nil)
	require.NoError(b.t, err)
	for _, s := range b.stores {
		require.NoError(b.t, s.Sync(b.t.Context()))
	}
	return r
}

func newWillsBed(t *testing.T) *heldBed {
	b := newHeldBed(t)
	b.decide("first")
	b.ready(0, 1, 2)
	require.NoError(t, b.stores[0].UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Version = fleet.Version02 }))
	return b
}

func (b *heldBed) judge(replica int, down ...string) bool {
	written, err := b.stores[replica].GiveVerdict(b.t.Context(), down)
	require.NoError(b.t, err)
	return written
}

// stageOf requires every way of reading a record to agree, on every replica.
func (b *heldBed) stageOf(name fleet.ClusterName) fleet.WillStage {
	first, err := b.stores[0].Get(b.t.Context(), name)
	require.NoError(b.t, err)
	for _, s := range b.stores {
		read, err := s.Get(b.t.Context(), name)
		require.NoError(b.t, err)
		cached, err := s.Fresh(b.t.Context(), name)
		require.NoError(b.t, err)
		ordered, err := s.Carry(b.t.Context(), fleet.Order{Ticket: b.draw().Ticket}, name, func(*fleet.Cluster) (bool, error) { return false, nil })
		require.NoError(b.t, err)
		require.Equal(b.t, []any{first.Version, first.Version, first.Will, first.Will, first.Will}, []any{read.Version, cached.Version, read.Will, cached.Will, ordered.Will})
	}
	return first.Will.Stage
}

func TestOneVerdictPutsEveryWillInEffectForEveryReader(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		b := newWillsBed(t)
		b.putWilled("a", "z0")
		b.putWilled("b", "z0")
		b.putWilled("c", "z1")
		require.False(t, b.judge(0, "zone/z2"), "it concerns no will")
		require.True(t, b.judge(1, "zone/z0"))
		require.False(t, b.judge(2, "zone/z0"), "another operator was first")
		b.putWilled("later", "z0")
		check := func() {
			require.Equal(t, []fleet.WillStage{fleet.WillInEffect, fleet.WillInEffect, fleet.WillMade, fleet.WillMade},
				[]fleet.WillStage{b.stageOf("a"), b.stageOf("b"), b.stageOf("c"), b.stageOf("later")})
		}
		check()
		b.stop(0, 1, 2)
		b.start(0, 1, 2)
		b.ready(0, 1, 2)
		check()
	})
}

func TestASwapFailsOnlyIfAVerdictHasChangedItsRecord(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		b := newWillsBed(t)
		for i, s := range b.stores { // the others' caches may be behind
			zone := fleet.Zone(fmt.Sprint("z", i))
			taken, spared := b.putWilled(fmt.Sprint("taken", i), zone), b.putWilled(fmt.Sprint("spared", i), "other")
			require.True(t, b.judge(0, zone.Place().Path()))

			taken.Will = nil
			_, err := s.Put(t.Context(), taken, nil)
			require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err))
			_, err = s.Put(t.Context(), spared, nil)
			require.NoError(t, err)

			read, err := s.Get(t.Context(), taken.Spec.Name)
			require.NoError(t, err)
			read.Will = nil
			_, err = s.Put(t.Context(), read, nil)
			require.NoError(t, err)
			_, err = s.Put(t.Context(), read, nil)
			require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err))
		}
	})
}

func TestAVerdictIsKeptWhileARecordDependsOnIt(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		b := newWillsBed(t)
		for i := range pruneAt + 1 {
			name, zone := fmt.Sprint("c", i), fleet.Zone(fmt.Sprint("z", i))
			b.putWilled(name, zone)
			require.True(t, b.judge(0, zone.Place().Path()))
			if i > 0 { // only the first record stays as it was stored
				_, err := b.stores[1].Carry(t.Context(), b.draw(), fleet.ClusterName(name), func(c *fleet.Cluster) (bool, error) {
					c.Pause = &fleet.Pause{Until: time.Now().Add(time.Hour)}
					return true, nil
				})
				require.NoError(t, err)
			}
		}
		kept, _, err := get[placeVerdicts](t.Context(), b.stores[0], verdictsKey)
		require.NoError(t, err)
		require.Len(t, kept, 2)
		for i := range pruneAt + 1 {
			require.Equal(t, fleet.WillInEffect, b.stageOf(fleet.ClusterName(fmt.Sprint("c", i))))
		}
	})
}

func TestAPausedFleetGetsNoVerdict(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		b := newWillsBed(t)
		b.putWilled("a", "z0")
		txn, err := b.stores[1].cache.verdictWrite(nil, fleet.PlaceVerdict{At: time.Now(), Down: []string{"zone/z0"}})
		require.NoError(t, err)
		_, err = b.stores[0].CarryOnSettings(t.Context(), b.draw(), pauseFleet)
		require.NoError(t, err)
		reply, _, err := b.stores[1].write(t.Context(), txn)
		require.NoError(t, err)
		require.False(t, reply.Succeeded, "it was begun before the pause")
		require.False(t, b.judge(1, "zone/z0"))
		require.Equal(t, fleet.WillMade, b.stageOf("a"))
	})
}

func TestNobodyLearnsOfAVerdictBeforeTwoMachinesDo(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		b := newWillsBed(t)
		b.stop(0, 1, 2)
		for i := range b.configs {
			b.configs[i].holderTimeout = patience
		}
		b.start(0, 1, 2)
		b.decide("second")
		b.ready(0, 1, 2)
		b.putWilled("a", "z0")
		for i := range b.holders {
			b.holders[i].slow.Store(true)
		}
		remembering := make(chan int, 2)
		for _, learn := range []func() Record{
			func() Record { r, _ := b.stores[1].Get(t.Context(), "a"); return r },
			func() Record { r, _ := b.stores[2].Cached("a"); return r },
		} {
			go func() {
				r := learn()
				for !r.Will.Unsettled() && pause(t.Context(), time.Millisecond) {
					r = learn()
				}
				remembering <- b.remembering(r.Version)
			}()
		}
		b.judge(0, "zone/z0")
		require.GreaterOrEqual(t, min(<-remembering, <-remembering), 2)
	})
}

// BenchmarkAVerdict is an operator's own work on a verdict in a fleet of 40,000, of which 6,000 lose their majority.
func BenchmarkAVerdict(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c := newCache()
		for i := range 40_000 {
			r := willed(fmt.Sprint("c", i), fleet.Zone(fmt.Sprint("z", i%3)))
			if r.Version = 1; i >= 18_000 {
				r.Will = nil
			}
			c.records[r.Spec.Name] = &r
		}
		b.StartTimer()
		txn, err := c.verdictWrite(nil, fleet.PlaceVerdict{At: time.Now(), Down: []string{"zone/z0"}})
		require.NoError(b, err)
		kv := &mvccpb.KeyValue{Key: []byte(verdictsKey), Value: txn.Success[0].GetRequestPut().Value, ModRevision: 2}
		require.NoError(b, c.apply(b.Context(), nil, []*mvccpb.Event{{Kv: kv}}, 2))
		require.True(b, c.records["c0"].Will.Unsettled())
	}
}
