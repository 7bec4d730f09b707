package adopter

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// checkAlike fails unless a copy that has passed goal with this revision has left no write out. One that has
// gets to the goal's revision with a later write, and from then on each of its revisions names another write.
// It asks only the old leader, since a call at any endpoint may land on a member that is cut off.
func (a *Adopter) checkAlike(ctx context.Context, r adoption.Record, leader oldMember, goal adoption.Reach, revision fleet.Revision) error {
	if revision == goal.Revision { // or the old cluster could meet a copy that is ahead by chance
		if now, err := leader.committed(ctx); err != nil || now.Revision == revision { // there has been no later write
			return err
		}
	}
	if err := os.MkdirAll(a.Scratch, 0o700); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(a.Scratch, ".level-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	fresh, err := (&attempt{Adopter: a, name: r.Spec.Name, claimed: r, dir: dir}).dialCopy()
	if err != nil {
		return err
	}
	defer fresh.Close()
	return compareRevision(ctx, leader.client, fresh, revision)
}

// compareRevision is fatal only if both clusters have all that a revision changed, and that differs.
func compareRevision(ctx context.Context, old, fresh *clientv3.Client, revision fleet.Revision) error {
	ctx, cancel := context.WithTimeout(readingCopy(ctx), feedTimeout)
	defer cancel()
	was, oldErr := changesAt(ctx, old, int64(revision))
	is, freshErr := changesAt(ctx, fresh, int64(revision))
	if err := cmp.Or(oldErr, freshErr); err != nil || slices.EqualFunc(was, is, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }) {
		return err
	}
	for _, c := range []*clientv3.Client{old, fresh} { // a compaction at that revision may have dropped some of its changes
		if _, err := c.Get(ctx, "\x00", clientv3.WithRev(int64(revision)-1), clientv3.WithCountOnly()); err != nil {
			return err
		}
	}
	return fatal{fleet.Refuse(fleet.Mismatch, "revision %d is another write in the copy than in the old cluster: one of them has been restored, or they have applied a write differently", revision)}
}

// changesAt waits for a revision. etcd never splits one's events.
func changesAt(ctx context.Context, c *clientv3.Client, revision int64) (changes []*mvccpb.KeyValue, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for news := range c.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision)) {
		if news.Err() != nil {
			return nil, watchEnded(news)
		}
		for _, event := range news.Events {
			if event.Kv.GetModRevision() == revision {
				changes = append(changes, event.Kv)
			}
		}
		if len(news.Events) > 0 {
			break
		}
	}
	if len(changes) == 0 {
		return nil, cmp.Or(ctx.Err(), errors.New("the revision that was to be compared has no change left"))
	}
	return changes, nil
}
