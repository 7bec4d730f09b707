package adopter

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
)

// Feeder feeds a standby cluster as an adoption's copy is fed. Each call reaches only the generation in the record that it is given.
type Feeder struct{ t attempt }

// NewFeeder returns one for a single goroutine.
func (a *Adopter) NewFeeder() *Feeder { return &Feeder{attempt{Adopter: a}} }

// ErrAlarm means that the source raised an alarm at the next entry. What it refused under that, the copy would take.
var ErrAlarm = errors.New("its source has raised an alarm")

func (f *Feeder) send(ctx context.Context, c fleet.Cluster, b batch) (api.CopyState, error) {
	f.t.claimed.UID = c.UID
	return f.t.sendTo(ctx, c, b.requests)
}

// State asks how the copy stands.
func (f *Feeder) State(ctx context.Context, c fleet.Cluster) (api.CopyState, error) {
	return f.send(ctx, c, batch{})
}

// Feed gives the copy those entries of a segment that it lacks, and returns how it stands after them.
func (f *Feeder) Feed(ctx context.Context, c fleet.Cluster, state api.CopyState, previous fleet.Position, entries [][]byte) (api.CopyState, error) {
	b, at := batch{last: state.Copy.Link}, state.Copy.At
	flush := func() (err error) {
		if len(b.requests) == 0 {
			return nil
		} else if state, err = f.send(ctx, c, b); err == nil && (state.Copy == nil || state.Copy.Link != b.last) {
			err = errors.New("the copy did not take all that it was sent")
		}
		b = batch{last: b.last}
		return err
	}
	for i, raw := range entries {
		e, err := walfile.ParseEntry(raw)
		if err != nil {
			return state, err
		}
		follows := previous == at
		if previous = e.Position; e.Index <= at.Index {
			continue
		} else if !follows {
			return state, fleet.Refuse(fleet.Diverged, "the archive's entry %s does not follow %s, which the copy has", e.Position, at)
		}
		r, alarm := requestOf(e)
		if alarm {
			return state, errors.Join(flush(), ErrAlarm)
		}
		if at = e.Position; r != nil || i == len(entries)-1 {
			if err := b.add(r, adoption.Mark{At: at}); err != nil {
				return state, err
			}
		}
		if b.bytes >= batchBytes || len(b.requests) >= batchEntries {
			if err := flush(); err != nil {
				return state, err
			}
		}
	}
	err := flush()
	return state, err
}

// requestOf leaves out a request that was fed to the source too late, when that was a copy itself.
func requestOf(e walfile.Entry) (_ *pb.InternalRaftRequest, alarm bool) {
	r := etcddb.Request(e)
	if r == nil {
		return nil, false
	} else if _, fed := etcddb.MarkOf(r); fed {
		return nil, false
	}
	r, refusal := translate(e.Payload)
	return r, refusal != nil
}

// Open ends the following. Its request is an empty transaction, which is archived at once, though it changes no key.
func (f *Feeder) Open(ctx context.Context, c fleet.Cluster) error {
	state, err := f.State(ctx, c)
	if err != nil || state.Copy == nil {
		return err
	}
	var b batch
	if err := b.add(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{}}, adoption.Mark{Opens: true}); err != nil {
		return err
	}
	if state, err = f.send(ctx, c, b); err == nil && state.Copy != nil {
		err = errors.New("the copy has yet to open")
	}
	return err
}
