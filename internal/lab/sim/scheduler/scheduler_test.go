package scheduler

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/lab/world"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/rpc"
)

const (
	create, detach, attach, start, remove = scheduling.Create, scheduling.Detach, scheduling.Attach, scheduling.Start, scheduling.Delete

	// rounding is the tolerance of a time on the fake clock, in seconds.
	rounding = 0.011
)

func TestCallsTakeTheirDrawnLatencyOnceTheLimitsAreOn(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		require.Less(t, seconds(func() { r.placed("a.1", "z0r0m0") }), rounding)
		r.limit()
		attempts := map[scheduling.Verb]int{}
		for _, verb := range []scheduling.Verb{create, attach, start, detach, attach, start, remove} {
			want := world.Latency(1, "a.2", verb, attempts[verb])
			require.InDelta(t, want.Seconds(), seconds(func() { r.call(verb, "a.2", "z0r0m1") }), rounding, verb)
			attempts[verb]++
		}
	})
}

// flood makes n calls at once, and returns a count of those that have left the queue.
func (r *rig) flood(calls *sync.WaitGroup, verb scheduling.Verb, n int) *atomic.Int32 {
	var begun atomic.Int32
	for range n {
		calls.Go(func() {
			_, _ = r.do(r.t.Context(), r.look("a.1").Call(verb, "z0r0m0"), func() { begun.Add(1) })
		})
	}
	synctest.Wait()
	return &begun
}

func TestEachVerbHasItsOwnBucketAndDuplicatesAreNotMerged(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.limit()
		var calls sync.WaitGroup
		defer calls.Wait()
		verbs, begun := []scheduling.Verb{create, detach, attach, start}, map[scheduling.Verb]*atomic.Int32{}
		for _, verb := range verbs {
			begun[verb] = r.flood(&calls, verb, 1100)
		}
		for _, verb := range append(verbs, remove) { // a delete waits with the detaches
			_, err := r.try(verb, "b.1", "z0r0m0")
			require.Equal(t, fleet.Busy, fleet.ReasonOf(err))
		}
		time.Sleep(10*time.Second + 10*time.Millisecond)
		state, _ := r.count(t.Context(), rpc.None{})
		for _, verb := range verbs {
			require.EqualValues(t, 100+500, begun[verb].Load())
			require.EqualValues(t, 1101, state.Counters.Calls[verb])
			require.EqualValues(t, 1, state.Counters.Refusals[verb])
		}
	})
}

func TestACallTakesEffectAfterItsCallerGivesUp(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.placed("a.1", "z0r0m0")
		r.limit()
		ctx, giveUp := context.WithCancel(t.Context())
		giveUp()
		_, _ = r.do(ctx, r.look("a.1").Call(detach, "z0r0m0"), func() {})
		require.Empty(t, r.look("a.1").Machine)
	})
}

func TestALateCallDoesNothingToAVolumeThatHasChangedSince(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		seen := r.placed("a.1", "z0r0m0")
		r.call(remove, "a.1", "")
		again := r.placed("a.1", "z0r0m0")
		for _, late := range []scheduling.Call{seen.Call(remove, ""), seen.Call(detach, "z0r0m0"), seen.Call(create, "z0r0m0")} {
			now, err := r.do(t.Context(), late, func() {})
			require.NoError(t, err)
			require.Equal(t, again, now, late.Verb)
		}
	})
}

func TestNoDeletionTakesEffectAfterCallsAreVoided(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		late, begun := r.placed("a.1", "z0r0m0"), r.placed("a.2", "z0r0m1")
		r.limit()
		go func() { _, _ = r.do(t.Context(), begun.Call(remove, ""), func() {}) }()
		synctest.Wait()
		_, err := r.voidCalls(t.Context(), rpc.None{})
		require.NoError(t, err)
		require.Equal(t, scheduling.Gone, r.look("a.2").Status)
		now, err := r.do(t.Context(), late.Call(remove, ""), func() {})
		require.NoError(t, err)
		require.Equal(t, scheduling.Available, now.Status)
		require.Equal(t, scheduling.Gone, r.call(remove, "a.1", "").Status)
	})
}

func TestSlowDividesRatesAndMultipliesLatenciesForATime(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.limit()
		_, _ = r.slow(t.Context(), wire.Slowdown{Factor: 5, For: 35 * time.Second})
		var calls sync.WaitGroup
		begun := r.flood(&calls, start, 400)
		time.Sleep(time.Second + 10*time.Millisecond)
		require.EqualValues(t, 100, begun.Load(), "the 100 refusals have used up this second's 10 tokens")
		require.InDelta(t, 5*world.Latency(1, "b.1", create, 0).Seconds(), seconds(func() { r.call(create, "b.1", "z0r0m0") }), rounding)
		calls.Wait()
		require.EqualValues(t, 100+200, begun.Load())
		time.Sleep(35 * time.Second)
		require.InDelta(t, world.Latency(1, "b.2", create, 0).Seconds(), seconds(func() { r.call(create, "b.2", "z0r0m0") }), rounding)
	})
}

func TestAMachineTakes39Volumes(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.limit()
		var calls sync.WaitGroup
		var attached atomic.Int32
		for i := range 50 {
			calls.Go(func() {
				id := fleet.NewVolumeID("a", uint32(i))
				_, _ = r.try(create, id, "z0r0m0")
				if v, _ := r.try(attach, id, "z0r0m0"); v.Machine != "" {
					attached.Add(1)
				}
			})
		}
		calls.Wait()
		require.EqualValues(t, 39, attached.Load())
		require.Empty(t, r.placed("b.1", "z0r0m0").Machine)
		for i := range 12 {
			r.call(detach, fleet.NewVolumeID("a", uint32(i)), "z0r0m0")
		}
		require.NotZero(t, r.placed("b.1", "z0r0m0").Address)
	})
}

func TestAMachineIsReadyFor50SecondsWhetherDeadOrPaused(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.limit()
		r.set(wire.Condition{Dead: true}, "z0r0m0")
		r.set(wire.Condition{Paused: true}, "z0r0m1")
		time.Sleep(50 * time.Second)
		require.True(t, r.ready(0) && r.ready(1))
		time.Sleep(time.Second) // the age of a read
		require.False(t, r.ready(0) || r.ready(1))
		require.True(t, r.ready(2))
		r.set(wire.Condition{}, "z0r0m0")
		require.True(t, r.ready(0))
	})
}

func TestReadsAreASecondOld(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		before := r.placed("a.1", "z0r0m0")
		r.limit()
		after := r.call(detach, "a.1", "z0r0m0")
		require.Greater(t, after.Version, before.Version)
		time.Sleep(980 * time.Millisecond)
		require.Equal(t, []scheduling.Volume{before}, r.listed())
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, []scheduling.Volume{after}, r.listed())
	})
}

func TestReadsComeAt100ASecondAnd500APage(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		var calls sync.WaitGroup
		for i := range 501 {
			calls.Go(func() { _, _ = r.try(create, fleet.NewVolumeID("a", uint32(i)), "z0r0m0") })
		}
		calls.Wait()
		r.limit()
		volumes, _ := r.listVolumes(t.Context(), "")
		moreVolumes, _ := r.listVolumes(t.Context(), volumes.Next)
		machines, _ := r.listMachines(t.Context(), "")
		moreMachines, _ := r.listMachines(t.Context(), machines.Next)
		require.Equal(t, []int{500, 1, 500, 100}, []int{len(volumes.Items), len(moreVolumes.Items), len(machines.Items), len(moreMachines.Items)})
		require.NotContains(t, volumes.Items, moreVolumes.Items[0])
		require.Empty(t, moreVolumes.Next+moreMachines.Next)
		require.InDelta(t, 2, seconds(func() {
			for range 100 {
				r.listed()
				r.ready(0)
			}
		}), rounding)
	}, func(f *fleetfile.File) { f.Topology.MachinesPerRack = 200 })
}

func TestARegionalVolumeLeavesItsDeadZone(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.placed("a.1", "z0r0m0")
		r.set(wire.Condition{Dead: true}, "z0r0m0", "z0r0m1", "z0r0m2")
		r.call(detach, "a.1", "z0r0m0")
		require.Equal(t, "z1r0m0:1", r.placed("a.1", "z1r0m0").Address.Client)
		r.directoriesAre(map[string]string{"h1 a.1": "z1r0m0"})
		state, _ := r.count(t.Context(), rpc.None{})
		require.EqualValues(t, 1000, state.Counters.BytesMoved)
	})
}

func TestAZonalVolumeStaysInItsZoneAndIsOutOfReachWithIt(t *testing.T) {
	withRig(t, fleetfile.World{Preset: fleetfile.Reference, Volumes: fleetfile.Zonal}, func(t *testing.T, r *rig) {
		require.EqualValues(t, "z0", r.placed("a.1", "z0r0m0").Zone)
		r.set(wire.Condition{Dead: true}, "z0r0m0", "z0r0m1", "z0r0m2")
		stuck := r.call(detach, "a.1", "z0r0m0")
		require.Equal(t, scheduling.Unreachable, stuck.Status)
		require.EqualValues(t, "z0r0m0", stuck.Machine)
		r.set(wire.Condition{}, "z0r0m2")
		require.Empty(t, r.call(detach, "a.1", "z0r0m0").Machine)
		require.Empty(t, r.call(attach, "a.1", "z1r0m0").Machine)
		require.EqualValues(t, "z0r0m2", r.call(attach, "a.1", "z0r0m2").Machine)
	})
}

func TestALocalVolumeNeverLeavesItsMachine(t *testing.T) {
	withRig(t, fleetfile.World{Preset: fleetfile.Reference, Volumes: fleetfile.Local}, func(t *testing.T, r *rig) {
		r.placed("a.1", "z0r0m0")
		require.EqualValues(t, "z0r0m0", r.call(detach, "a.1", "z0r0m0").Machine)
		r.set(wire.Condition{Paused: true}, "z0r0m0")
		require.Equal(t, scheduling.Unreachable, r.call(detach, "a.1", "z0r0m0").Status)
	})
}

func TestASilentMachineGetsNoVolumeOrMember(t *testing.T) {
	for _, c := range []wire.Condition{{Dead: true}, {Paused: true}} {
		withRig(t, reference, func(t *testing.T, r *rig) {
			r.placed("a.1", "z1r0m0")
			r.call(detach, "a.1", "z1r0m0")
			r.call(create, "a.2", "z0r0m0")
			r.call(attach, "a.2", "z0r0m0")
			r.set(c, "z0r0m0")
			r.limit()
			took := seconds(func() { require.Empty(t, r.call(attach, "a.1", "z0r0m0").Machine) })
			require.InDelta(t, world.Latency(1, "a.1", attach, 0).Seconds(), took, rounding, "a quick no would give the machine's state away")
			require.Zero(t, r.call(start, "a.2", "z0r0m0").Address)
			r.directoriesAre(map[string]string{"h1 a.1": "", "h0 a.2": "z0r0m0"})
		})
	}
}

func TestACallChangesNothingUnlessTheVolumeIsAsItExpects(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		was := r.placed("a.1", "z0r0m0")
		for _, verb := range []scheduling.Verb{create, detach, attach, start} {
			require.Equal(t, was, r.call(verb, "a.1", "z1r0m0"))
		}
		require.Equal(t, scheduling.Gone, r.call(attach, "b.1", "z0r0m0").Status)
		for _, call := range []scheduling.Call{{Verb: "melt", Volume: "a.1", Machine: "z0r0m0"}, {Verb: create, Volume: "../a.1", Machine: "z0r0m0"}, {Verb: attach, Volume: "a.1", Machine: "z9", Version: 1}, {Verb: remove, Volume: "a.1"}} {
			_, err := r.do(t.Context(), call, func() {})
			require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
		}
	})
}

func TestALostHostIsDeadMachinesWithUnreachableVolumes(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.placed("a.1", "z0r0m0")
		r.hostsDo(func() { r.cut["h0"] = true })
		time.Sleep(time.Minute)
		require.False(t, r.ready(0))
		for _, verb := range []scheduling.Verb{detach, remove} {
			v := r.call(verb, "a.1", "z0r0m0")
			require.Equal(t, scheduling.Unreachable, v.Status, "its member may still be writing")
			require.EqualValues(t, "z0r0m0", v.Machine)
		}
		r.hostsDo(func() { r.cut["h0"] = false })
		require.Equal(t, scheduling.Available, r.listed()[0].Status)
		require.Equal(t, scheduling.Gone, r.call(remove, "a.1", "").Status)
		require.Empty(t, r.listed())
		r.directoriesAre(map[string]string{})
	})
}

func TestAVolumeIsGoneWhenAFaultLosesItOrAMoveFindsNothing(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.placed("a.1", "z0r0m0")
		r.placed("a.2", "z1r0m0")
		r.set(wire.Condition{Dead: true, Lost: []fleet.VolumeID{"a.1"}}, "z0r0m0")
		r.hostsDo(func() { clear(r.places) })
		require.Equal(t, scheduling.Gone, r.listed()[0].Status)
		require.Equal(t, scheduling.Available, r.listed()[1].Status)
		require.Equal(t, scheduling.Gone, r.call(detach, "a.2", "z1r0m0").Status)
	})
}

func TestAMoveWhoseReplyIsLostLeavesOneCopyDetached(t *testing.T) {
	for _, path := range []string{wire.Detach.Path, wire.Fetch.Path, wire.Attach.Path} {
		withRig(t, reference, func(t *testing.T, r *rig) {
			r.placed("a.1", "z0r0m0")
			r.hostsDo(func() { r.loseReply = path })
			_, err := r.try(detach, "a.1", "z0r0m0")
			if err == nil {
				_, err = r.try(attach, "a.1", "z1r0m0")
			}
			require.ErrorContains(t, err, "connection lost")
			r.stop()
			r.boot()
			r.directoriesAre(map[string]string{r.look("a.1").Home + " a.1": ""})
			require.Empty(t, r.listed()[0].Machine)
			require.NotZero(t, r.placed("a.1", "z2r0m0").Address)
			r.directoriesAre(map[string]string{"h2 a.1": "z2r0m0"})
		})
	}
}

func TestStateAndLimitsSurviveARestartAndVersionsRise(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		was := r.placed("a.1", "z0r0m0")
		first, _ := r.endpoint(t.Context(), "a")
		r.limit()
		r.stop()
		r.boot()
		now := r.listed()[0]
		require.Greater(t, now.Version, was.Version)
		now.Version = was.Version
		require.Equal(t, was, now)
		second, _ := r.endpoint(t.Context(), "b")
		again, _ := r.endpoint(t.Context(), "a")
		require.Equal(t, []string{"g0:100", "g1:100", "g0:100"}, []string{first, second, again})
		require.Greater(t, seconds(func() { r.call(detach, "a.1", "z0r0m0") }), 1.0)
	})
}

func TestAStartGivesAMachineThePlacementThatItLost(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		was := r.placed("a.1", "z0r0m0")
		require.Equal(t, was, r.call(start, "a.1", "z0r0m0"))
		require.Equal(t, 2, r.placements)
	})
}

func TestATornJournalKeepsItsWholeLines(t *testing.T) {
	for _, tail := range []string{`{"volume":"a.1","rec`, "\x00\x00\x00}\n"} {
		withRig(t, reference, func(t *testing.T, r *rig) {
			was := r.placed("a.1", "z0r0m0")
			_, err := r.journal.file.WriteString(tail)
			require.NoError(t, err)
			r.stop()
			r.boot()
			require.Equal(t, was.Address, r.listed()[0].Address)
		})
	}
}

func TestADamagedOrMissingJournalIsRefusedAndKept(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"a zero byte": func(text []byte) []byte { text[bytes.IndexByte(text, '\n')+20] = 0; return text },
		"emptied":     func([]byte) []byte { return []byte{} },
		"missing":     func([]byte) []byte { return nil },
	} {
		withRig(t, reference, func(t *testing.T, r *rig) {
			r.placed("a.1", "z0r0m0")
			r.stop()
			text, err := os.ReadFile(r.journal.path)
			require.NoError(t, errors.Join(err, os.Remove(r.journal.path)))
			if text = spoil(text); text != nil {
				require.NoError(t, os.WriteFile(r.journal.path, text, 0o600))
			}
			_, err = open(r.site, nil)
			require.ErrorContains(t, err, "scheduler.jsonl", name)
			kept, _ := os.ReadFile(r.journal.path) // it may be missing
			require.Equal(t, text, kept, name)
		})
	}
}

func TestLinesAfterAnUnwrittenSectorAreKept(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.placed("a.1", "z0r0m0")
		size, err := r.journal.file.Seek(0, io.SeekEnd)
		require.NoError(t, err)
		_, err = r.journal.file.Write(append(make([]byte, sector-size%sector), "}\n"...))
		require.NoError(t, err)
		r.placed("a.2", "z0r0m1")
		r.stop()
		r.boot()
		require.Len(t, r.listed(), 2)
	})
}

func TestAFailedWriteIsReportedAndTheNextMendsTheJournal(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.journal.close()
		_, err := r.try(create, "a.1", "z0r0m0")
		require.Error(t, err)
		r.placed("a.2", "z0r0m0")
		r.stop()
		r.boot()
		require.Len(t, r.listed(), 2)
	})
}

func TestANewerFormatIsRefused(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.journal.meta.Format++
		require.NoError(t, r.journal.saveMeta())
		r.stop()
		_, err := open(r.site, nil)
		require.ErrorContains(t, err, "it has format 2")
	})
}

func TestAGatewayHearsOnlyOfItsOwnSharesChanges(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		for _, cluster := range []fleet.ClusterName{"a", "b", "c", "d"} {
			_, err := r.endpoint(t.Context(), cluster)
			require.NoError(t, err)
		}
		_, err := r.endpoint(t.Context(), "e")
		require.ErrorContains(t, err, "no address left")
		all, _ := r.routesAfter(t.Context(), orchestrator.RoutesRequest{Gateway: 1})
		require.Len(t, all.Routes, 2)
		r.placed("a.1", "z0r0m0")
		placed := r.placed("d.1", "z0r0m0")
		news, _ := r.routesAfter(t.Context(), orchestrator.RoutesRequest{Gateway: 1, After: all.Version})
		require.Equal(t, []orchestrator.Route{{Cluster: "d", Listen: "g1:101", Members: []fleet.Address{placed.Address}, Zones: []fleet.Zone{"z0"}}}, news.Routes)
	})
}

func TestCopiesStayCountedWhenAHostRestarts(t *testing.T) {
	withRig(t, reference, func(t *testing.T, r *rig) {
		r.hostsDo(func() { r.copied = 100 })
		r.hostsDo(func() { r.copied = 150 })
		r.hostsDo(func() { r.copied, r.started = 20, 1 })
		r.mu.Lock()
		defer r.mu.Unlock()
		require.EqualValues(t, 3*170, r.counters.BytesCopied)
	})
}
