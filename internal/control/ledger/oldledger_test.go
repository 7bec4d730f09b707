package ledger

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// stopsBecause waits for a replica's status to give a reason, and fails if the replica opens first.
func (s *site) stopsBecause(replica int, why string) {
	s.t.Helper()
	r := s.stores[replica].replica
	require.Eventually(s.t, func() bool {
		status, _ := r.status(s.t.Context(), rpc.None{})
		return strings.Contains(status.Why, why) || r.open.Load() != nil
	}, patience, 10*time.Millisecond)
	require.True(s.t, r.open.Load() == nil, "the old ledger has opened")
	s.answersNothing(replica)
}

// The rebuilt ledger has reached only the store, and has too few places to write a chain there.
func TestNoTakeoverRevivesALedgerThatWasRebuilt(t *testing.T) {
	bubble.Parallel(t, testNoTakeoverRevivesALedgerThatWasRebuilt)
}

func testNoTakeoverRevivesALedgerThatWasRebuilt(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(0, 1, 2)
	for i := range s.away {
		s.away[i].Store(true)
	}
	s.start(2)
	require.NoError(t, (&heldBed{bed: s.bed}).rebuild(RebuildRequest{Reason: "two zones are off", ConfirmedStopped: true}))
	require.Eventually(t, func() bool {
		floor, _ := s.configs[2].Backups.LedgerFloor(t.Context(), s.configs[2].Credentials.Fleet, "op2")
		return floor.Rebuilds() > 0
	}, patience, 10*time.Millisecond)
	s.stop(2)
	s.away[0].Store(false)
	s.away[1].Store(false)
	s.start(0)
	s.stopsBecause(0, "a rebuild has replaced this ledger")
}

// The holders have a history that ends at the survivor's last term and index, and has another start.
func TestNoTakeoverGoesOnFromACopyThatForked(t *testing.T) {
	bubble.Parallel(t, testNoTakeoverGoesOnFromACopyThatForked)
}

func testNoTakeoverGoesOnFromACopyThatForked(t *testing.T) {
	s := newSite(t, 3, 3)
	survivor := s.stores[0]
	s.stop(0, 1, 2)
	disk, err := survivor.replica.remains(false)
	require.NoError(t, err)
	kept, err := survivor.own.Claim(t.Context(), api.ClaimRequest{})
	require.NoError(t, err)
	n, sound := survivor.packer.readNote(kept.Note)
	require.True(t, sound)
	n.History.Revision += 100
	n.History.Starts = append(n.History.Starts, fleet.LedgerStart{ID: fleet.StartID{Epoch: n.History.Epoch(), Name: "true"}, Revision: n.History.Revision})
	n.Last = disk.Log.Last
	text, err := json.Marshal(n)
	require.NoError(t, err)
	for i := range s.holders {
		_, err := s.holders[i].Load().Hold(t.Context(), api.HoldRequest{Offer: place.Offer{History: n.History, Note: survivor.packer.pack(text)}})
		require.NoError(t, err)
	}
	s.start(0)
	s.stopsBecause(0, "old copy")
}

func TestAnAnswerWaitsForTheHoldersThoughItsRunHasJustEnded(t *testing.T) {
	bubble.Parallel(t, testAnAnswerWaitsForTheHoldersThoughItsRunHasJustEnded)
}

func testAnAnswerWaitsForTheHoldersThoughItsRunHasJustEnded(t *testing.T) {
	b := running(t, 1)
	s := b.stores[0]
	server := s.replica.open.Load()
	b.stop(0)
	err := s.answer(t.Context(), server, true, reading, func(context.Context, *etcdserver.EtcdServer) (int64, error) { return 1, nil })
	require.ErrorIs(t, err, errRestarted)
}

func TestARescueAfterATakeoverGoesOnFromTheDeadSurvivorsWrites(t *testing.T) {
	bubble.Parallel(t, testARescueAfterATakeoverGoesOnFromTheDeadSurvivorsWrites)
}

func testARescueAfterATakeoverGoesOnFromTheDeadSurvivorsWrites(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(1, 2)
	s.has(0)
	a := s.put(0, "a")
	s.stop(0)
	_, err := Rescue(s.dirs(1, 2), "")
	require.NoError(t, err)
	s.start(1, 2)
	s.has(1, a)
	s.start(0)
	s.whole()
	s.has(0, a)
}

// A ledger that starts full is in this state from when it has made room until its next beat.
func TestARunWritesNothingBeforeItsStart(t *testing.T) {
	bubble.Parallel(t, testARunWritesNothingBeforeItsStart)
}

func testARunWritesNothingBeforeItsStart(t *testing.T) {
	b := running(t, 1)
	b.stores[0].onRecord.Store(nil)
	require.NoError(t, b.stores[0].Sync(t.Context()))
	b.refusesWrites(0)
}
