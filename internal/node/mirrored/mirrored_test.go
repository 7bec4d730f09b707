package mirrored_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/lab/slow"
	"requorum/internal/node/keeper"
	"requorum/internal/node/mirrored"
	"requorum/internal/wire/saves"
)

var (
	self  = fleet.Identity{UID: "u", Volume: "a.1", Member: fleet.NewMemberID(1, 1)}
	three = fleet.Membership{{ID: self.Member}, {ID: self.Member + 1}, {ID: self.Member + 2}}
	noted = fleet.MirrorNotes{Waits: []fleet.MirrorLink{{ID: "m", Address: "k"}}}
	first = fleet.Position{Term: 1, Index: 1}
)

// machine is a keeper that can lose its process, and the ledger's word to it.
type machine struct {
	t        *testing.T
	dir      string
	mu       sync.Mutex
	keeper   *keeper.Keeper
	life     context.Context
	kill     context.CancelFunc
	standing mirror.Standing
	dials    int
	// slow is how long each save takes to reach it.
	slow time.Duration
	// unreadable fails a read of its entries.
	unreadable bool
}

type slowLink struct {
	net.Conn
	takes time.Duration
}

func (l slowLink) Write(p []byte) (int, error) {
	time.Sleep(l.takes)
	return l.Conn.Write(p)
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, dir: t.TempDir(), standing: mirror.Standing{Live: true}}
	m.start()
	return m
}

func (m *machine) start() {
	k, err := keeper.Open(keeper.Config{Dir: m.dir, Machine: "k", SegmentBytes: 512, Ask: func(_ context.Context, refs []mirror.Ref) ([]mirror.Standing, error) {
		m.mu.Lock()
		defer m.mu.Unlock()
		return slices.Repeat([]mirror.Standing{m.standing}, len(refs)), nil
	}})
	require.NoError(m.t, err)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.keeper = k
	m.life, m.kill = context.WithCancel(m.t.Context())
}

func (m *machine) stop() {
	m.kill()
	synctest.Wait()
}

func (m *machine) rule(s mirror.Standing) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.standing = s
}

func (m *machine) dial(_ context.Context, _ string, ref mirror.Ref) (io.ReadWriteCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life.Err() != nil {
		return nil, errors.New("no keeper")
	}
	m.dials++
	near, far := net.Pipe()
	go m.keeper.Serve(m.life, ref, far) //nolint:errcheck // the member hears why
	return slowLink{near, m.slow}, nil
}

// member stands in for Raft's loop: it saves, and only then appends to the log in memory.
type member struct {
	*mirrored.Set
	mu   sync.Mutex
	base fleet.Index
	log  []mirror.Entry
	// stored are the entries from first to base, which only its files have.
	stored   []mirror.Entry
	detached atomic.Bool
	opening  atomic.Bool
	enough   fleet.Index
	// ahead makes it save as a follower does.
	ahead  bool
	keeper *machine
}

func (m *member) Fetch(_ context.Context, _ string, ref mirror.Ref, after, last fleet.Position) (io.ReadCloser, error) {
	if m.keeper.unreadable {
		return nil, errors.New("the keeper has died")
	}
	var tail bytes.Buffer
	return io.NopCloser(&tail), m.keeper.keeper.ReadOwn(ref, after, last, &tail)
}

func (*member) Changes(mirror.Save) ([]fleet.LoggedChange, error) { return nil, nil }

func (m *member) Keep(save mirror.Save) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.log = append(m.log[:save.After.Index-m.base], save.Entries...)
	return nil
}

func (m *member) Base() fleet.Index {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.base
}

func (m *member) Entries(after, last fleet.Index, room int64) ([]mirror.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	entries := m.log[after-m.base : last-m.base]
	for i, e := range entries {
		room -= int64(len(e.Data))
		if room < 0 && i > 0 {
			return slices.Clone(entries[:i]), nil
		}
	}
	return slices.Clone(entries), nil
}

func blank(voters fleet.Membership) mirror.State {
	return mirror.State{Hard: mirror.Hard{Term: 1, Commit: 1}, Log: fleet.LogAt(first), Config: &mirror.Config{At: first, Membership: voters}}
}

func boot(t *testing.T, k *machine, state mirror.State, log []mirror.Entry, notes fleet.MirrorNotes) *member {
	m := &member{base: state.Log.Base.Index, log: slices.Clone(log), keeper: k}
	m.Set = mirrored.New(mirrored.Config{Log: m, Volume: m, Dial: k.dial, Changed: func() {}, Enough: func() fleet.Index { return m.enough }, Opened: func() bool { return !m.opening.Load() }, Prove: func() error {
		if m.detached.Load() {
			return errors.New("detached")
		}
		return nil
	}}, self, state, notes)
	t.Cleanup(func() { m.Enter(fleet.Identity{}) })
	return m
}

// save returns a channel that is closed when the save counts.
func (m *member) save(t *testing.T, save mirror.Save) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		everywhere := m.Save
		if m.ahead {
			everywhere = m.SaveAhead
		}
		if err := everywhere(save, func() error { return nil }); err != nil {
			t.Error(err)
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if save.Config != nil {
			m.base = save.After.Index
		}
		m.log = append(slices.Clone(m.log[:save.After.Index-m.base]), save.Entries...)
	}()
	return done
}

func (m *member) put(t *testing.T, term fleet.Term, value string) <-chan struct{} {
	state := m.State()
	return m.save(t, mirror.Save{Hard: mirror.Hard{Term: term, Commit: state.Hard.Commit}, After: state.Log.Last, Entries: []mirror.Entry{{Term: term, Data: []byte(value)}}})
}

// mirrored returns a channel that is closed when the mirrors have every save so far.
func (m *member) mirrored(t *testing.T) <-chan struct{} {
	done := make(chan struct{})
	mark, _ := m.Newest()
	go func() {
		if m.Await(t.Context(), mark) == nil {
			close(done)
		}
	}()
	return done
}

func counts(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-time.After(time.Minute):
		return false
	}
}

// sealed returns the mirror's testimony, and its entries after a position.
func (m *machine) sealed(after fleet.Position) (_ fleet.Disk, entries []mirror.Entry) {
	said := m.keeper.Testify("m", true)
	require.Nil(m.t, said.Fault)
	require.True(m.t, said.Sealed)
	var tail bytes.Buffer
	require.NoError(m.t, m.keeper.ReadTail("m", after, said.Disk.Log.Last, &tail))
	for save, err := range saves.ReadTail(&tail, after, said.Disk.Log.Last) {
		require.NoError(m.t, err)
		entries = append(entries, save.Entries...)
	}
	return *said.Disk, entries
}

func TestAMirrorHoldsEverySaveThatCounted(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			dice, k := rand.New(rand.NewPCG(seed, 0)), newMachine(t)
			m := boot(t, k, blank(three), nil, noted)
			m.ahead = seed >= 30
			require.NoError(t, m.Aligned(t.Context()))
			for step := range 60 {
				state := m.State()
				save := mirror.Save{Hard: state.Hard, After: state.Log.Last}
				switch dice.IntN(10) {
				case 0: // a new leader overwrites what was not committed
					save.Hard.Term++
					save.After, _ = state.Log.At(state.Hard.Commit)
				case 1:
					save.Hard.Term++
					save.After = fleet.Position{Term: save.Hard.Term, Index: state.Hard.Commit + 1 + fleet.Index(dice.IntN(9))}
					save.Hard.Commit, save.Config = save.After.Index, &mirror.Config{At: save.After, Membership: three}
				case 2, 3:
					save.Hard.Commit = state.Log.Last.Index
				case 4:
					k.rule(mirror.Standing{Live: true, Spare: state.Hard.Commit - 1})
					require.NoError(t, k.keeper.Review(t.Context()))
				}
				for n := range 1 + dice.IntN(3) {
					save.Entries = append(save.Entries, mirror.Entry{Term: save.Hard.Term, Data: fmt.Append(nil, step, n)})
				}
				done := m.save(t, save)
				if dice.IntN(6) == 0 {
					k.stop()
					k.start()
				}
				require.True(t, counts(done), "seed %d", seed)
			}
			if m.ahead {
				require.True(t, counts(m.mirrored(t)), "seed %d", seed)
			}
			k.stop()
			k.rule(mirror.Standing{})
			k.start()
			want := m.State()
			from, _ := want.Log.At(max(want.Log.Base.Index, want.Hard.Commit-1))
			disk, entries := k.sealed(from)
			require.Equal(t, m.log[from.Index-m.base:], entries, "seed %d", seed)
			require.Equal(t, want.Hard.Commit, disk.Commit.Index, "seed %d", seed)
		})
	}
}

func TestOnlyAReleaseEndsTheWaitForADeadKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := boot(t, k, blank(three), nil, noted)
		require.True(t, counts(m.put(t, 1, "a")))
		k.stop()
		held := m.put(t, 1, "b")
		require.False(t, counts(held))
		require.True(t, m.Status()[0].Stalls)
		m.Note(self, fleet.MirrorNotes{Released: []fleet.MirrorID{"m"}})
		require.True(t, counts(held))
		m.Note(self, noted) // a late attach
		require.Empty(t, m.Status())
	})
}

func TestASealedMirrorLetsNoSaveCountEvenAfterItsKeeperRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := boot(t, k, blank(three), nil, noted)
		require.True(t, counts(m.put(t, 1, "a")))
		before, _ := k.sealed(first)
		held := m.put(t, 1, "b")
		require.False(t, counts(held))
		k.stop()
		k.start() // with a ledger that still calls it live
		require.False(t, counts(held))
		after, _ := k.sealed(first)
		require.Equal(t, before, after)
	})
}

func TestAKeeperThatReturnsEmptyLetsNoSaveCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := boot(t, k, blank(three), nil, noted)
		require.True(t, counts(m.put(t, 1, "a")))
		k.stop()
		require.NoError(t, os.RemoveAll(k.dir))
		k.rule(mirror.Standing{})
		k.start()
		held := m.put(t, 1, "b")
		require.False(t, counts(held))
		require.Equal(t, fleet.Empty, k.keeper.Testify("m", false).Fault.Reason)
		k.rule(mirror.Standing{Live: true})
		require.False(t, counts(held), "its seal may have gone with it, and the ledger may be an old one")
		require.True(t, m.Status()[0].Lost)
		require.Equal(t, fleet.Empty, k.keeper.Testify("m", false).Fault.Reason)
	})
}

func TestAStartMakesAMirrorAnewOnlyIfItWasNeverInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		k.rule(mirror.Standing{Live: true, InForce: true})
		m := boot(t, k, blank(three), nil, noted)
		held := m.put(t, 1, "a")
		require.False(t, counts(held))
		require.True(t, m.Status()[0].Lost)
		k.rule(mirror.Standing{Live: true})
		require.True(t, counts(held))
		require.False(t, m.Status()[0].Lost)
		_, entries := k.sealed(first)
		require.Equal(t, m.log, entries)
	})
}

func TestANewMirrorStallsNothingUntilItIsAligned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		k.stop()
		m := boot(t, k, blank(three), nil, fleet.MirrorNotes{})
		m.Note(self, noted)
		require.True(t, counts(m.put(t, 1, "a")))
		require.False(t, m.Status()[0].Aligned)
		k.start()
		require.NoError(t, m.Aligned(t.Context()))
		k.stop()
		require.False(t, counts(m.put(t, 1, "b")))
	})
}

func TestAStartOverwritesNoMirrorThatHasMore(t *testing.T) {
	for _, voters := range []fleet.Membership{three, three[:1]} {
		synctest.Test(t, func(t *testing.T) {
			k := newMachine(t)
			m := boot(t, k, blank(voters), nil, noted)
			require.True(t, counts(m.put(t, 1, "on both")))
			state, log := m.State(), m.log
			require.True(t, counts(m.put(t, 1, "on the mirror alone")))
			m.Enter(fleet.Identity{})

			k.unreadable = true
			err := boot(t, k, state, log, noted).Aligned(t.Context())
			_, entries := k.sealed(first)
			require.Equal(t, fleet.Behind, fleet.ReasonOf(err))
			require.Equal(t, m.log, entries)
		})
	}
}

func TestAStartTopsUpItsVolumeAndItsOtherMirror(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		both := fleet.MirrorNotes{Waits: []fleet.MirrorLink{noted.Waits[0], {ID: "more", Address: "k"}}}
		m := boot(t, k, blank(three), nil, both)
		require.True(t, counts(m.put(t, 1, "kept")))
		kept := m.State().Log.Last
		require.True(t, counts(m.put(t, 1, "replaced")))
		state, log := m.State(), m.log
		m.Note(self, fleet.MirrorNotes{Released: []fleet.MirrorID{"m"}})
		require.True(t, counts(m.save(t, mirror.Save{Hard: mirror.Hard{Term: 2, Vote: three[1].ID, Commit: 2}, After: kept, Entries: []mirror.Entry{{Term: 2, Data: []byte("undone")}}})))
		want := m.State()
		m.Enter(fleet.Identity{})

		again := boot(t, k, state, log, both)
		require.NoError(t, again.Aligned(t.Context()))
		require.Equal(t, []any{m.log, want.Hard, want.Log}, []any{again.log, again.State().Hard, again.State().Log})
		_, entries := k.sealed(first)
		require.Equal(t, m.log, entries)
	})
}

func TestAProcessWhoseVolumeWasTakenOverwritesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		old := boot(t, k, blank(three), nil, noted)
		require.True(t, counts(old.put(t, 1, "a")))
		old.detached.Store(true)
		moved := boot(t, k, old.State(), old.log, noted)
		require.True(t, counts(moved.put(t, 2, "b")))
		require.False(t, counts(old.put(t, 1, "stale")))
		_, entries := k.sealed(first)
		require.Equal(t, moved.log, entries)
	})
}

func TestAFrozenMemberGivesItsTailWithTheSaveInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := boot(t, k, blank(three), nil, noted)
		require.True(t, counts(m.put(t, 1, "a")))
		require.True(t, counts(m.put(t, 1, "b")))
		k.stop()
		require.False(t, counts(m.put(t, 2, "c")))
		after, last := fleet.Position{Term: 1, Index: 2}, fleet.Position{Term: 2, Index: 4}
		var tail bytes.Buffer
		require.NoError(t, m.ReadTail(after, last, &tail))
		var entries []mirror.Entry
		for save, err := range saves.ReadTail(&tail, after, last) {
			require.NoError(t, err)
			entries = append(entries, save.Entries...)
		}
		require.Equal(t, []mirror.Entry{{Term: 1, Data: []byte("b")}, {Term: 2, Data: []byte("c")}}, entries)
		require.Equal(t, fleet.Mismatch, fleet.ReasonOf(m.ReadTail(after, fleet.Position{Term: 1, Index: 4}, io.Discard)))
	})
}

func TestAFollowerRunsOnlyAFewSavesAheadOfItsKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := boot(t, k, blank(three), nil, noted)
		require.NoError(t, m.Aligned(t.Context()))
		k.stop()
		m.ahead = true
		ahead := 0
		for ; counts(m.put(t, 1, "a")); ahead++ {
			require.Less(t, ahead, 20)
		}
		require.Positive(t, ahead)
		require.True(t, m.Status()[0].Stalls)
		all := m.mirrored(t)
		require.False(t, counts(all))
		k.start()
		require.True(t, counts(all))
		_, entries := k.sealed(first)
		require.Len(t, entries, ahead+1)
	})
}

func TestOnlyALeadersEntriesAreSavedAhead(t *testing.T) {
	entries := []mirror.Entry{{Term: 1}}
	for name, c := range map[string]struct {
		voted fleet.MemberID
		save  mirror.Save
	}{
		"a term":     {save: mirror.Save{Hard: mirror.Hard{Term: 2}}},
		"a vote":     {save: mirror.Save{Hard: mirror.Hard{Term: 1, Vote: self.Member + 1}}},
		"a snapshot": {save: mirror.Save{Hard: mirror.Hard{Term: 1}, Config: blank(three).Config}},
		"a change":   {save: mirror.Save{Hard: mirror.Hard{Term: 1}, Entries: entries, Changes: []fleet.LoggedChange{{Index: 2}}}},
		"its own":    {self.Member, mirror.Save{Hard: mirror.Hard{Term: 1, Vote: self.Member}, Entries: entries}},
	} {
		synctest.Test(t, func(t *testing.T) {
			k, state := newMachine(t), blank(three)
			state.Hard.Vote, c.save.After = c.voted, first
			m := boot(t, k, state, nil, noted)
			require.NoError(t, m.Aligned(t.Context()))
			k.stop()
			m.ahead = true
			require.False(t, counts(m.save(t, c.save)), name)
		})
	}
}

func TestAStatusSaysHowMuchIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := boot(t, k, blank(three), nil, fleet.MirrorNotes{})
		require.True(t, counts(m.put(t, 1, "a long tail")))
		sending := func() int64 {
			synctest.Wait()
			return m.Status()[0].Sending
		}
		k.slow = time.Second
		m.Note(self, noted)
		require.EqualValues(t, len("a long tail"), sending())
		require.NoError(t, m.Aligned(t.Context()))
		require.Zero(t, sending())

		m.put(t, 1, "more")
		require.EqualValues(t, len("more"), sending())
		k.stop()
		time.Sleep(2 * k.slow)
		require.Zero(t, sending(), "a link that has failed is busy with nothing")
	})
}

func TestANewMirrorThatLacksMuchStallsNothingWhileItTakesThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := boot(t, k, blank(three), nil, fleet.MirrorNotes{})
		require.True(t, counts(m.put(t, 1, strings.Repeat("x", 20<<20))))
		k.slow = 4 * time.Second
		m.Note(self, noted)
		synctest.Wait()
		began := time.Now()
		require.True(t, counts(m.put(t, 1, "meanwhile")))
		require.Zero(t, time.Since(began))
		require.False(t, m.Status()[0].Aligned)

		require.NoError(t, m.Aligned(t.Context()))
		require.Empty(t, m.Status()[0].Problem)
		_, entries := k.sealed(first)
		require.Len(t, entries, 2)
		require.Equal(t, "meanwhile", string(entries[1].Data))
	})
}

// behindBy returns a member with so many committed entries of 100 KB, and no mirror.
func behindBy(t *testing.T, k *machine, count int) *member {
	entries := slices.Repeat([]mirror.Entry{{Term: 1, Data: make([]byte, 100_000)}}, count)
	state := blank(three).Apply(mirror.Save{Hard: mirror.Hard{Term: 1, Commit: fleet.Index(1 + count)}, After: first, Entries: entries})
	return boot(t, k, state, entries, fleet.MirrorNotes{})
}

func TestABacklogGoesInPiecesWhileTheMemberWritesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := behindBy(t, k, 100)
		k.slow = time.Second
		m.Note(self, noted)
		for range 8 {
			synctest.Wait()
			require.Equal(t, []any{int64(1e6), false}, []any{m.Status()[0].Sending, m.Status()[0].Stalls})
			require.True(t, counts(m.put(t, 1, "meanwhile")))
			time.Sleep(k.slow)
		}
		require.NoError(t, m.Aligned(t.Context()))
		_, entries := k.sealed(first)
		require.Equal(t, m.log, entries)
	})
}

func TestAGenerationOpensOnlyOnAMirrorWithTheWholeBacklog(t *testing.T) {
	for _, count := range []int{15, 300} {
		synctest.Test(t, func(t *testing.T) {
			k := newMachine(t)
			m := behindBy(t, k, count)
			m.opening.Store(true)
			require.True(t, counts(m.put(t, 1<<32, "its own")))
			k.slow = time.Second
			m.Note(self, noted)
			require.NoError(t, m.Aligned(t.Context()))
			require.Equal(t, first.Index, m.Status()[0].Base)
			_, entries := k.sealed(fleet.Position{Term: 1, Index: m.Status()[0].Base})
			require.Len(t, entries, count+1)
			require.Equal(t, "its own", string(entries[len(entries)-1].Data))
		})
	}
}

func TestAnOpeningSendsItsBacklogInPiecesOverOneConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := behindBy(t, k, 300)
		m.opening.Store(true)
		require.True(t, counts(m.put(t, 1<<32, strings.Repeat("x", 5<<20))))
		k.slow = time.Second
		m.Note(self, noted)
		synctest.Wait()
		require.EqualValues(t, 1e6, m.Status()[0].Sending)
		require.NoError(t, m.Aligned(t.Context()))
		require.Equal(t, 1, k.dials)
	})
}

func TestOnlyAMirrorThatAGenerationOpensOnLeavesOutWhatIsArchived(t *testing.T) {
	for opening, base := range map[bool]fleet.Index{true: 250, false: first.Index} {
		synctest.Test(t, func(t *testing.T) {
			m := behindBy(t, newMachine(t), 300)
			m.enough = 250
			m.opening.Store(opening)
			m.Note(self, noted)
			require.NoError(t, m.Aligned(t.Context()))
			require.Equal(t, base, m.Status()[0].Base)
		})
	}
}

func TestAStandbyBeginsWhereTheWordSaysIfThatIsLaterThanItsKeeperAsks(t *testing.T) {
	for name, c := range map[string]struct {
		opening, sealed bool
		base            fleet.Index
	}{
		"in the heir's generation": {opening: true, base: 280},
		"once that has opened":     {base: first.Index},
		"in a later generation":    {opening: true, sealed: true, base: 250},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := behindBy(t, newMachine(t), 300)
			m.enough = 250
			m.opening.Store(c.opening)
			m.BeginAfter(280)
			if c.sealed {
				m.Enter(fleet.Identity{})
				m.Enter(self)
			}
			m.Note(self, noted)
			require.NoError(t, m.Aligned(t.Context()))
			require.Equal(t, c.base, m.Status()[0].Base, name)
		})
	}
}
