package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/rows"
	"requorum/internal/wire/api"
)

// compareOld compares the copy on a retired volume with a member's.
func (o *Operator) compareOld(ctx context.Context, c fleet.Cluster, agent string, req plan.CompareOldRequest) (plan.Likeness, error) {
	found, err := o.likeness(ctx, c, agent, req, false)
	if err != nil {
		return found, err
	}
	return o.withCommit(ctx, c, agent, req.Old, found, o.store.Certificates)
}

// withCommit adds what a retired volume's log shows or may have had committed, if a recovery has ended its generation.
func (o *Operator) withCommit(ctx context.Context, c fleet.Cluster, agent string, old fleet.Identity, found plan.Likeness,
	certificates func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error),
) (plan.Likeness, error) {
	if found.Fault != nil && found.Fault.Reason != fleet.Damaged && found.Fault.Reason != fleet.Empty { // its log may outlast its database
		return found, nil
	}
	g, ref := old.Generation(), message.VolumeRef{UID: c.UID, Volume: old.Volume}
	var last fleet.Position
	if g == 0 { // it has lost its manifest
		var err error
		if found, err = o.withLogAlone(ctx, agent, ref, found, &last); err != nil {
			return found, err
		}
		g = cmp.Or(found.Commit, last).Term.Generation()
	}
	if g == 0 || g > c.Origin.After {
		return found, nil
	}
	decisions := sync.OnceValues(func() ([]fleet.Certificate, error) {
		return within(ctx, ledgerTimeout, func(ctx context.Context) ([]fleet.Certificate, error) { return certificates(ctx, c.Spec.Name) })
	})
	found.Next = c.Origin
	if g != c.Origin.After {
		all, err := decisions()
		found.Next = fleet.OriginAfter(c.UID, g, all)
		if err != nil || found.Next.After != g {
			return found, err
		}
	}
	t, err := api.Testify.Call(ctx, o.Agents, agent, message.TestifyRequest{VolumeRef: ref})
	if t.Disk != nil {
		found.Commit, last = t.Disk.Commit, t.Disk.Log.Last
	}
	switch {
	case err != nil, t.Fault == nil:
	case t.Fault.Reason != fleet.Unchecked:
		found, err = o.withLogAlone(ctx, agent, ref, found, &last)
	case found.Differs == nil:
		found.Fault = t.Fault
	}
	if err != nil || found.Next.Kind() != fleet.SameHistory || last.Compare(found.Next.Log.Last) <= 0 {
		return found, err
	}
	all, err := decisions()
	if !plan.RulesOutTails(c.UID, g, all) {
		found.Doubted = last
	}
	return found, err
}

// withLogAlone reads the log of a volume whose testimony has none of it, or only the part before some damage. It raises last to its end.
func (o *Operator) withLogAlone(ctx context.Context, agent string, ref message.VolumeRef, found plan.Likeness, last *fleet.Position) (plan.Likeness, error) {
	log, err := api.ReadOldCommit.Call(ctx, o.Agents, agent, ref)
	if log.Index > found.Commit.Index {
		found.Commit = log.Position
	}
	if log.Last.Compare(*last) > 0 {
		*last = log.Last
	}
	if fleet.ReasonOf(err) == "" {
		return found, err
	}
	if found.Differs == nil {
		found.Fault = fleet.Refuse(fleet.Unchecked, "its log was not read: %v", err)
	}
	return found, nil
}

// endingOf reads what the certificates say of a generation's end.
func (o *Operator) endingOf(ctx context.Context, c fleet.Cluster, g fleet.Generation) (*fleet.Ending, error) {
	all, err := within(ctx, ledgerTimeout, func(ctx context.Context) ([]fleet.Certificate, error) { return o.store.Certificates(ctx, c.Spec.Name) })
	return new(plan.EndingOf(c.UID, g, all)), err
}

// likeness compares every row, or else the current ones. The first leads to the second if a compaction excused any.
func (o *Operator) likeness(ctx context.Context, c fleet.Cluster, agent string, req plan.CompareOldRequest, current bool) (found plan.Likeness, _ error) {
	stored, err := api.ListOldRows.Open(ctx, o.Agents, agent, api.OldRowsRequest{Identity: req.Old, Current: current})
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok {
		return plan.Likeness{Fault: refusal}, nil
	} else if err != nil {
		return found, err
	}
	defer stored.Close()
	old, oldFailed, err := api.ReadRows(stored)
	if err != nil {
		return found, err
	}
	live, err := api.ListRows.Open(ctx, o.Members, req.With.Address.Control, api.RowsRequest{Identity: c.Identity(req.With), Old: old.Heading})
	if err != nil {
		return found, fmt.Errorf("listing the rows of %s: %w", req.With.Volume, err)
	}
	defer live.Close()
	newer, newerFailed, err := api.ReadRows(live)
	if err != nil {
		return found, err
	}
	compare := rows.Compare
	if current {
		compare = rows.CompareCurrent
	}
	found.Differs, found.Partial = compare(old, newer), rows.Inconclusive(old.Heading, newer.Heading)
	if err := cmp.Or(oldFailed(), newerFailed()); err != nil || current || found.Differs != nil || !rows.LeavesCurrent(old.Heading, newer.Heading) {
		return found, err
	}
	return o.likeness(ctx, c, agent, req, true)
}
