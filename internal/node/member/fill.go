package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/turns"
	"requorum/internal/wire/rpc"
)

const (
	// A joiner looks for a free turn at both ends every turnPoll. After turnWait it asks to be told its sources afresh.
	turnPoll, turnWait = 50 * time.Millisecond, 10 * time.Second
)

// filling is a joiner's side of a copy.
type filling struct {
	asking sync.Mutex
	// turn is set while a source has been asked.
	turn atomic.Pointer[turns.Turn]
}

// tryTurn uses the agent's directory, which all of a machine's members share.
func (m *member) tryTurn(way turns.Way, urgent bool) (turns.Turn, bool) {
	if m.Promises == "" {
		return turns.Turn{}, true
	}
	return turns.Try(filepath.Dir(filepath.Dir(m.Promises)), way, urgent)
}

// fill gets a copy of the database from the first source that is free while this machine is.
func (m *member) fill(ctx context.Context, req message.FillRequest) (none rpc.None, _ error) {
	if err := m.expectJoiner(req.Identity); err != nil {
		return none, err
	}
	if !m.filling.asking.TryLock() {
		return none, fleet.Refuse(fleet.Busy, "a copy has been asked for already")
	}
	defer m.filling.asking.Unlock()
	for began := time.Now(); ; {
		err := m.askSources(ctx, req)
		if fleet.ReasonOf(err) != fleet.Busy || time.Since(began) > turnWait || !sleep(ctx, turnPoll) {
			return none, err
		}
	}
}

// askSources holds this machine's turn only while it asks, so that a busy source holds up no other copy.
func (m *member) askSources(ctx context.Context, req message.FillRequest) error {
	turn, taken := m.tryTurn(turns.In, req.Urgent)
	if !taken {
		return fleet.Refuse(fleet.Busy, "its machine is receiving another copy")
	}
	defer turn.End()
	m.filling.turn.Store(&turn)
	defer m.filling.turn.Store(nil)
	var failure error = fleet.Refuse(fleet.Invalid, "no source was named")
	self := m.node.identity()
	for _, source := range slices.DeleteFunc(slices.Clone(req.Sources), func(p fleet.Peer) bool { return len(p.URLs) == 0 }) {
		_, err := sendCopy.Call(ctx, m.peers, peerAddress(source), copyRequest{peerOf(self, source.ID), self.Member, m.Address.Peer, req.Urgent})
		if err == nil {
			return nil
		} else if fleet.ReasonOf(failure) != fleet.Busy {
			failure = err
		}
		if m.filling.turn.Load() == nil { // the copy began, and has used the turn
			return err
		}
	}
	return failure
}

// takeCopy stores a copy and indexes its keys meanwhile. It is then checked and installed like a snapshot from the leader.
func (m *member) takeCopy(ctx context.Context, body io.Reader) (none rpc.None, _ error) {
	began, turn := time.Now(), m.filling.turn.Swap(nil)
	if turn == nil || m.holdSnapshots() {
		return none, fleet.Refuse(fleet.Mismatch, "member %s has asked for no copy", m.Identity.Member)
	}
	in, err := openCopy(body, *turn)
	if err != nil {
		return none, err
	}
	if err := m.expectPeer(in.heading.To); err != nil {
		return none, err
	}
	hurry(in.heading.Bytes)
	indexed := make(chan *etcdhooks.Index, 1)
	go func() { indexed <- etcdhooks.BuildIndex(m.node.EtcdServer, in.rows) }()
	at := in.message.GetSnapshot().GetMetadata()
	err = m.storeCopy(in, at.GetIndex())
	close(in.rows)
	turn.End()
	stored, index := time.Now(), <-indexed
	if err != nil {
		return none, err
	}
	// Raft takes no snapshot that leaves the member out. The entry that adds it will make it a learner again.
	if own := uint64(m.Identity.Member); !slices.Contains(at.ConfState.Learners, own) && !slices.Contains(at.ConfState.Voters, own) {
		at.ConfState.Learners = append(at.ConfState.Learners, own)
	}
	etcdhooks.OfferIndex(m.node.EtcdServer, index)
	defer etcdhooks.OfferIndex(m.node.EtcdServer, nil)
	m.node.compared.Store(false) // its source may not be the leader
	defer func() { go m.compareAfresh(context.WithoutCancel(ctx)) }()
	if err := m.node.takeCommitted(context.WithoutCancel(ctx), position(at.GetTerm(), at.GetIndex()), in.message); err != nil {
		m.disk.receiving.Store(0)
		return none, err
	}
	slog.Info("received a copy", "bytes", in.heading.Bytes, "transfer", stored.Sub(began), "install", time.Since(stored), "indexedMeanwhile", index.Used())
	return none, nil
}

func (m *member) storeCopy(pages io.Reader, index uint64) error {
	dir := datadir.ToSnapDir(m.dataDir())
	m.disk.receiving.Store(0)
	arriving := newArrivingSnapshot(io.NopCloser(pages), dir, &m.disk.receiving)
	defer arriving.end()
	if _, err := snap.New(m.node.Logger(), dir).SaveDBFrom(arriving, index); err != nil {
		m.disk.receiving.Store(0)
		return errors.Join(fmt.Errorf("storing the copy: %w", err), m.expectLog())
	}
	return nil
}
