package ledger

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (b *bed) dirs(replicas ...int) (dirs []string) {
	for _, i := range replicas {
		dirs = append(dirs, b.configs[i].Dir)
	}
	return dirs
}

func TestRescueKeepsWhatOnlyTheOtherDiskHolds(t *testing.T) {
	bubble.Parallel(t, testRescueKeepsWhatOnlyTheOtherDiskHolds)
}

func testRescueKeepsWhatOnlyTheOtherDiskHolds(t *testing.T) {
	b := running(t, 3)
	b.stop(0)
	stop := b.keepWriting(1)
	b.heard(1, 2)
	b.put(1, "missed-by-op0")
	b.stop(2, 1)
	acknowledged := stop()

	rescued, err := Rescue(b.dirs(0, 1), "")
	require.NoError(t, err)
	require.Equal(t, b.configs[1].Dir, rescued.Source)
	b.start(0)
	b.put(0, "alone")
	b.start(2, 1) // op2 was never sealed, and still has the old generation
	b.whole()
	b.holds(append(acknowledged, "missed-by-op0", "alone")...)
}

// A disk that was mounted read-only, or is full, must not leave the others sealed with no successor.
func TestARescueThatCannotSealOneDiskCanBeRunAgain(t *testing.T) {
	bubble.Parallel(t, testARescueThatCannotSealOneDiskCanBeRunAgain)
}

func testARescueThatCannotSealOneDiskCanBeRunAgain(t *testing.T) {
	b := running(t, 3)
	b.put(0, "a")
	b.stop(0, 1, 2)
	// Even root can't replace a manifest where the name of the new file would be too long.
	unwritable := t.TempDir()
	for room := unix.PathMax - len("/etcd/member/snap/db") - 2; len(unwritable) < room; {
		unwritable += "/" + strings.Repeat("x", min(200, room-len(unwritable)))
	}
	require.NoError(t, os.MkdirAll(unwritable, 0o700))
	require.NoError(t, os.Link(directory(b.configs[2].Dir).manifest(), directory(unwritable).manifest()))
	_, err := Rescue(append(b.dirs(0, 1), unwritable), "")
	require.ErrorIs(t, err, unix.ENAMETOOLONG)

	_, err = Rescue(b.dirs(0, 1), "")
	require.NoError(t, err)
	b.start(0, 1, 2)
	b.holds("a")
}

func TestARescueSharesNoGenerationWithATakeover(t *testing.T) {
	bubble.Parallel(t, testARescueSharesNoGenerationWithATakeover)
}

func testARescueSharesNoGenerationWithATakeover(t *testing.T) {
	b := running(t, 3)
	b.stop(0, 1, 2)
	rescued, err := Rescue(b.dirs(0, 2), "")
	require.NoError(t, err)
	for operator := range uint32(mostOperators) {
		require.NotEqual(t, generationAfter(rescued.Generation-seats, time.Time{}, operator), rescued.Generation)
	}
}

func TestARescueAdvisesNoRebuildAfterATakeoverThatWasKilled(t *testing.T) {
	bubble.Parallel(t, testARescueAdvisesNoRebuildAfterATakeoverThatWasKilled)
}

func testARescueAdvisesNoRebuildAfterATakeoverThatWasKilled(t *testing.T) {
	s := newSite(t, 3, 3)
	a, before := s.put(0, "a"), s.stores[0].replica.notes.get()
	s.stop(1, 2)
	s.has(0)
	s.stop(0)
	dir := directory(s.configs[0].Dir)
	after, err := dir.read()
	require.NoError(t, err)
	before.Member, before.Begins = fleet.NewMemberID(1, 1), after.Member.Generation()
	require.NoError(t, dir.write(before))
	_, err = Rescue(s.dirs(0, 1), "")
	require.ErrorContains(t, err, "start it")
	s.start(0)
	s.has(0, a)
}

// killRescue begins a rescue, and lets it make all but its last few changes. It reports whether there
// were that many. Nothing is tidied, as after a kill.
func killRescue(t *testing.T, dirs []string, short int) bool {
	t.Helper()
	var r rescue
	defer r.release()
	steps, err := r.prepare(dirs, "")
	require.NoError(t, err)
	for _, step := range steps[:max(0, len(steps)-short)] {
		require.NoError(t, step())
	}
	return short <= len(steps)
}

// How far short of its end a rescue of two disks has installed the new data, and has sealed only the first.
const installed, firstSealed = 1, 3

// stoppedAhead is a stopped ledger whose last write is on the disks of op1 and op2 only.
func stoppedAhead(t *testing.T) *bed {
	b := running(t, 3)
	b.put(0, "a")
	b.stop(0)
	b.put(1, "missed-by-op0")
	b.stop(1, 2)
	return b
}

func TestARescueThatIsKilledAtAnyStepCanBeRunAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, earlier := range map[string]func(t *testing.T, dirs []string){
		"the first try":            func(*testing.T, []string) {},
		"after one that installed": func(t *testing.T, dirs []string) { killRescue(t, dirs, installed) },
		"after one that was killed between its renames": func(t *testing.T, dirs []string) {
			killRescue(t, dirs, installed)
			require.NoError(t, os.Rename(directory(dirs[0]).data(), directory(dirs[0]).staging()))
		},
	} {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			t.Run(fmt.Sprint(name, order), bubble.Subtest(func(t *testing.T) {
				b := stoppedAhead(t)
				dirs, restores := b.dirs(order...), []func(){b.copyOf(0), b.copyOf(1)}
				for short := 0; ; short++ {
					earlier(t, dirs)
					if !killRescue(t, dirs, short) {
						require.Greater(t, short, firstSealed)
						return
					}
					_, err := Rescue(dirs, "")
					require.NoError(t, err, "killed %d steps before the end", short)
					b.start(order[0])
					_, err = b.stores[order[0]].Get(t.Context(), "missed-by-op0")
					require.NoError(t, err, "killed %d steps before the end", short)
					b.put(order[0], "after")
					b.stop(order[0])
					for _, restore := range restores {
						restore()
					}
				}
			}))
		}
	}
}

func TestAKilledRescueGoesOnAfterItsOperatorsWereStarted(t *testing.T) {
	bubble.Parallel(t, testAKilledRescueGoesOnAfterItsOperatorsWereStarted)
}

func testAKilledRescueGoesOnAfterItsOperatorsWereStarted(t *testing.T) {
	b := stoppedAhead(t)
	killRescue(t, b.dirs(0, 1), firstSealed)
	b.start(0, 1)
	b.says(1, "has ended")
	b.stop(0, 1)
	_, err := Rescue(b.dirs(0, 1), "")
	require.NoError(t, err)
	b.start(0, 1, 2)
	b.whole()
	b.holds("a", "missed-by-op0")
}

func TestAKilledRescueKeepsWhatTheOldLedgerDecidedSince(t *testing.T) {
	bubble.Parallel(t, testAKilledRescueKeepsWhatTheOldLedgerDecidedSince)
}

func testAKilledRescueKeepsWhatTheOldLedgerDecidedSince(t *testing.T) {
	b := stoppedAhead(t)
	killRescue(t, b.dirs(0, 1), firstSealed)
	b.start(1, 2)
	b.put(1, "since")
	b.stop(1, 2)
	_, err := Rescue(b.dirs(0, 1), "")
	require.NoError(t, err)
	b.start(0, 1, 2)
	b.whole()
	b.holds("a", "missed-by-op0", "since")
}

// In each case a later generation may have run, so to go on from the old disks could lose its decisions.
func TestAKilledRescueDoesNotReviveWhatWasReplaced(t *testing.T) {
	t.Parallel()
	rescue := func(b *bed, replicas ...int) {
		_, err := Rescue(b.dirs(replicas...), "")
		require.NoError(b.t, err)
	}
	for name, history := range map[string]func(*testing.T, *bed) (again []string){
		"it finished, and another disk is named first": func(_ *testing.T, b *bed) []string {
			rescue(b, 0, 1, 2)
			return b.dirs(1, 2)
		},
		"it finished, and the first disk went back to between two tries": func(t *testing.T, b *bed) []string {
			killRescue(t, b.dirs(0, 1), installed)
			restore := b.copyOf(0)
			rescue(b, 0, 1)
			restore()
			return b.dirs(0, 1)
		},
		"another rescue finished, and its seal was overwritten": func(t *testing.T, b *bed) []string {
			killRescue(t, b.dirs(0, 1), firstSealed)
			killRescue(t, b.dirs(0, 1), firstSealed) // its generation is now above the other rescue's
			rescue(b, 2, 1)
			b.start(0, 1)
			b.says(1, "has ended")
			require.Eventually(t, func() bool {
				return b.stores[0].replica.notes.get().Seal == b.stores[1].replica.notes.get().Seal
			}, patience, time.Millisecond)
			b.stop(0, 1)
			return b.dirs(0, 1)
		},
		"a rebuild was begun": func(t *testing.T, b *bed) []string {
			killRescue(t, b.dirs(0, 1), installed)
			b.start(1)
			r := b.stores[1].replica
			require.NoError(t, r.seal(seal{r.newestGeneration(), "a rebuild was begun"}))
			b.stop(1)
			return b.dirs(0, 1)
		},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			rescued, err := Rescue(history(t, stoppedAhead(t)), "")
			require.Equal(t, fleet.OutOfReach, fleet.ReasonOf(err), err)
			require.Equal(t, fleet.Sealed, rescued.Disks[1].Problem.Reason)
		}))
	}
}

func TestRescueRefusesAndChangesNothing(t *testing.T) {
	bubble.Parallel(t, testRescueRefusesAndChangesNothing)
}

func testRescueRefusesAndChangesNothing(t *testing.T) {
	b := running(t, 3)
	b.stop(0)
	restore := b.copyOf(0)
	b.start(0)
	b.put(0, "a")
	b.heard(0, 1, 2)
	refused := func(want fleet.Reason, dirs ...string) Rescued {
		t.Helper()
		rescued, err := Rescue(dirs, "")
		require.Equal(t, want, fleet.ReasonOf(err), err)
		return rescued
	}
	refused(fleet.Unsealed, b.dirs(0, 1)...)
	b.stop(0, 1, 2)
	refused(fleet.OutOfReach, b.dirs(1)...)
	refused(fleet.OutOfReach, b.configs[1].Dir, t.TempDir())
	refused(fleet.Invalid, b.dirs(1, 1)...)
	twin := t.TempDir()
	require.NoError(t, os.CopyFS(twin, os.DirFS(b.configs[1].Dir)))
	require.Equal(t, fleet.Duplicate, refused(fleet.OutOfReach, b.configs[1].Dir, twin).Disks[1].Problem.Reason)
	restore()
	require.Equal(t, fleet.RolledBack, refused(fleet.OutOfReach, b.dirs(1, 0)...).Disks[1].Problem.Reason)

	b.start(0, 1, 2)
	b.whole()
	b.holds("a")
	require.EqualValues(t, 1, b.member(1).Generation())
}

// noVolumes is a scheduler of a fleet that has none.
type noVolumes struct{ orchestrator.Scheduler }

func (noVolumes) VoidCalls(context.Context) error                        { return nil }
func (noVolumes) Volumes(context.Context) ([]scheduling.Volume, error)   { return nil, nil }
func (noVolumes) Machines(context.Context) ([]scheduling.Machine, error) { return nil, nil }

func rebuildable(t *testing.T) (*bed, func(pki.Role, RebuildRequest) (Rebuilt, error)) {
	b := newBed(t, 3)
	for i := range b.configs {
		b.configs[i].Scheduler, b.configs[i].Lease = noVolumes{}, time.Second
	}
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	return b, func(role pki.Role, req RebuildRequest) (Rebuilt, error) {
		p := b.configs[0].Peers
		return Remote{rpc.NewClient(b.credentials(role, "ada"), pki.Operator), []string{p["op0"], p["op1"], p["op2"]}}.Rebuild(t.Context(), req)
	}
}

func TestRebuildStartsFromWhatIsLeftAndIsRecorded(t *testing.T) {
	bubble.Parallel(t, testRebuildStartsFromWhatIsLeftAndIsRecorded)
}

func testRebuildStartsFromWhatIsLeftAndIsRecorded(t *testing.T) {
	b, rebuild := rebuildable(t)
	req := RebuildRequest{Reason: "two disks burned"}
	old := b.put(2, "a")
	_, err := rebuild(pki.Admin, req)
	require.ErrorContains(t, err, "has a quorum")
	b.stop(0, 1)
	restores := []func(){b.copyOf(0), b.copyOf(1)}
	b.wipe(0, 1)
	_, err = rebuild(pki.Admin, req)
	require.ErrorContains(t, err, "[op0 op1] don't answer")
	b.start(0, 1)
	_, err = rebuild(pki.Viewer, req)
	require.Equal(t, fleet.Denied, fleet.ReasonOf(err))

	rebuilt, err := rebuild(pki.Admin, req)
	require.NoError(t, err)
	require.EqualValues(t, "op2", rebuilt.Operator)
	b.whole()
	b.holds("a")
	_, err = b.stores[0].Put(t.Context(), old, nil)
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err), "a version from before the rebuild")
	overrides, err := b.stores[0].Overrides(t.Context())
	require.NoError(t, err)
	require.Len(t, overrides, 1)
	require.Equal(t, []string{"ada", req.Reason}, []string{overrides[0].By, overrides[0].Reason})

	// The two lost disks turn up again. They are a majority of the old ledger, and must not run it.
	b.put(2, "b")
	b.stop(0, 1)
	for _, restore := range restores {
		restore()
	}
	b.start(0, 1)
	b.says(0, "has ended")
	b.says(1, "has ended")
	b.refusesWrites(0)
}

func TestRebuildNeedsNoDiskAtAll(t *testing.T) {
	bubble.Parallel(t, testRebuildNeedsNoDiskAtAll)
}

func testRebuildNeedsNoDiskAtAll(t *testing.T) {
	b, rebuild := rebuildable(t)
	b.stop(0, 1, 2)
	b.wipe(0, 1, 2)
	b.start(1)
	_, err := rebuild(pki.Admin, RebuildRequest{Reason: "all gone", ConfirmedStopped: true})
	require.NoError(t, err)
	b.put(1, "a")
	b.start(0, 2)
	b.whole()
	b.holds("a")
}

func TestRebuildIsRefusedByAReplicaWithAnOlderDisk(t *testing.T) {
	bubble.Parallel(t, testRebuildIsRefusedByAReplicaWithAnOlderDisk)
}

func testRebuildIsRefusedByAReplicaWithAnOlderDisk(t *testing.T) {
	b, rebuildFreshest := rebuildable(t)
	b.put(2, "a")
	b.stop(0, 1)
	b.wipe(0, 1)
	b.start(0, 1)
	req := RebuildRequest{Reason: "chosen while op2 was starting", ConfirmedStopped: true}
	client := rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator)
	_, err := rebuild.Call(t.Context(), client, b.stores[0].replica.peers["op0"], req)
	require.ErrorContains(t, err, "op2 has come back with a fresher disk than op0")

	_, err = rebuildFreshest(pki.Admin, req)
	require.NoError(t, err)
	b.whole()
	b.holds("a")
}
