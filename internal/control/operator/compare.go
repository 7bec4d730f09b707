package operator

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
)

// sumTries bounds how often one comparison asks for sums. Each try takes a round trip, so a compaction seldom falls within two.
const sumTries = 8

// hashes has the voters hash their keys at one revision. If a compaction comes between their sums, they are asked again at a later one.
func (o *Operator) hashes(ctx context.Context, c fleet.Cluster, request plan.CompareRequest) (*plan.Comparison, error) {
	defer o.crew.noteCompared(c.UID, time.Now())
	for try := 1; ; try++ {
		found, err := o.askEachHash(ctx, c, request)
		if err != nil {
			return nil, err
		}
		later, needed := found.Retry()
		if !needed || !request.BySums || try == sumTries {
			return &found, nil
		}
		request.Revision = later
	}
}

func (o *Operator) askEachHash(ctx context.Context, c fleet.Cluster, request plan.CompareRequest) (plan.Comparison, error) {
	replies := make([]message.HashReply, len(request.Members))
	group, ctx := errgroup.WithContext(ctx)
	for i, m := range request.Members {
		group.Go(func() (err error) {
			replies[i], err = o.askHash(ctx, c.Identity(m), m.Address, request)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	found := plan.Comparison{}
	for i, m := range request.Members {
		found[m.ID] = replies[i]
	}
	return found, nil
}

func (o *Operator) askHash(ctx context.Context, id fleet.Identity, at fleet.Address, request plan.CompareRequest) (message.HashReply, error) {
	if request.BySums {
		return api.SumRows.Call(ctx, o.Members, at.Control, message.SumRequest{Identity: id, Revision: request.Revision, Lineup: request.Lineup})
	}
	reply, err := api.Hash.Call(ctx, o.Members, at.Control, api.HashRequest{Identity: id, Revision: request.Revision})
	reply.Scrubbed = request.Lineup // it answers only after a scrub of its own
	return reply, err
}
