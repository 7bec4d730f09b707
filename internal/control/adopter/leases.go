package adopter

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/adoption"
	"requorum/internal/wire/api"
)

// etcd raises a TTL to one and a half of its election time-outs as it applies the grant. That comes to
// ownLeastTTL seconds in the fleet's members, and to mostLeastTTL with the longest time-out that etcd takes.
const ownLeastTTL, mostLeastTTL = 2, 75

// roundUp gives a grant in the old log the TTL that its client was told. It may be nil.
func (o *oldCluster) roundUp(ctx context.Context, grant *pb.LeaseGrantRequest) error {
	if grant == nil || grant.TTL >= mostLeastTTL {
		return nil
	}
	err := o.learnLeastTTL(ctx)
	grant.TTL = max(grant.TTL, o.leastTTL.Load())
	return err
}

// learnLeastTTL takes a lease, since the time-out can't be read from outside. That makes no revision.
func (o *oldCluster) learnLeastTTL(ctx context.Context) error {
	if o.leastTTL.Load() != 0 {
		return nil
	}
	client, err := o.any()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	granted, err := client.Grant(ctx, 1)
	if err != nil {
		return err
	}
	o.leastTTL.Store(granted.TTL)
	_, _ = client.Revoke(ctx, granted.ID) // or it runs out
	return nil
}

// checkpointsAtOnce keeps a request to about batchBytes.
const checkpointsAtOnce = 50_000

// clearCheckpoints has every lease of the copy begin with its whole TTL. The renewal that cleared a checkpoint in
// the old cluster may have fallen in a gap.
func (t *attempt) clearCheckpoints(ctx context.Context, state api.CopyState) (_ api.CopyState, err error) {
	for ids := range slices.Chunk(state.Checkpointed, checkpointsAtOnce) {
		b, cleared := batch{last: state.Copy.Link}, new(pb.LeaseCheckpointRequest)
		for _, id := range ids {
			cleared.Checkpoints = append(cleared.Checkpoints, &pb.LeaseCheckpoint{ID: id})
		}
		if err = b.add(&pb.InternalRaftRequest{LeaseCheckpoint: cleared}, adoption.Mark{At: state.Copy.At}); err == nil {
			state, err = t.sendWhole(ctx, b)
		}
		if err != nil {
			break
		}
	}
	return state, err
}
