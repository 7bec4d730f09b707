package adopter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
)

// comparison checks every change of a key as both clusters make it. So the fence has only the last few left to wait for,
// whatever the size of the database. A nil one has not begun.
type comparison struct {
	life context.Context
	end  context.CancelCauseFunc
	copy *clientv3.Client
	// after is the revision that it began at, and deleted has the keys that were deleted since.
	after   int64
	deleted sync.Map
	// through is the last revision that is alike in both.
	through atomic.Int64
	// ahead is the first change that only one has made so far.
	ahead atomic.Pointer[mismatch]
}

func (t *attempt) newComparison(life context.Context) (*comparison, error) {
	client, err := t.dialCopy()
	if err != nil {
		return nil, err
	}
	c := &comparison{copy: client}
	c.life, c.end = context.WithCancelCause(readingCopy(life))
	return c, nil
}

func (c *comparison) holds() bool { return c.failure() == nil }

func (c *comparison) failure() error {
	if c == nil {
		return context.Canceled
	}
	return context.Cause(c.life)
}

func (c *comparison) stop() {
	if c != nil {
		c.end(nil)
		_ = c.copy.Close() // it has only read
	}
}

// follow watches both from now, and compares from the later of those revisions. The old member's watch ends if that
// loses its leader, and so might fall silent.
func (c *comparison) follow(ctx context.Context, old *clientv3.Client) error {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, c.stop)()
	all := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithCreatedNotify()}
	watches := []clientv3.WatchChan{old.Watch(clientv3.WithRequireLeader(c.life), "", all...), c.copy.Watch(c.life, "", all...)}
	for _, watch := range watches {
		created := <-watch
		if !created.Created || created.Err() != nil {
			return watchEnded(created)
		}
		c.after = max(c.after, created.Header.Revision)
	}
	c.through.Store(c.after)
	go func() { c.end(c.match(watches[0], watches[1])) }()
	return nil
}

func watchEnded(last clientv3.WatchResponse) error {
	return fmt.Errorf("a watch of the comparison ended: %w", cmp.Or(last.Err(), errors.New("it was closed")))
}

func (c *comparison) wasDeleted(key string) bool {
	_, found := c.deleted.Load(key)
	return found
}

// match returns at the first difference, or when a watch ends. etcd never splits a revision's events.
func (c *comparison) match(old, fresh clientv3.WatchChan) error {
	var was, is []*mvccpb.KeyValue
	for {
		var news clientv3.WatchResponse
		var open bool
		side := &was
		select {
		case news, open = <-old:
		case news, open = <-fresh:
			side = &is
		}
		if !open || news.Err() != nil {
			return watchEnded(news)
		}
		for _, event := range news.Events {
			if event.Kv.ModRevision <= c.after {
				continue
			}
			*side = append(*side, event.Kv) // a deletion has no version
			if event.Type == mvccpb.Event_DELETE {
				c.deleted.Store(string(event.Kv.Key), true)
			}
		}
		for len(was) > 0 && len(is) > 0 {
			revision := min(was[0].ModRevision, is[0].ModRevision)
			for a, b := headAt(was, revision), headAt(is, revision); a != nil || b != nil; a, b = headAt(was, revision), headAt(is, revision) {
				if !proto.Equal(a, b) {
					return eventDiffers(a, b)
				}
				was, is = was[1:], is[1:]
			}
			c.ahead.Store(nil)
			c.through.Store(revision)
		}
		if len(was)+len(is) > 0 {
			c.ahead.Store(&mismatch{head(was), head(is)})
		}
	}
}

// eventDiffers names the old cluster's key if they changed two. It is the copy that has left something out, as a rule.
func eventDiffers(old, fresh *mvccpb.KeyValue) error {
	if old != nil && string(old.Key) != string(fresh.GetKey()) {
		fresh = nil
	}
	return mismatch{old, fresh}.err()
}

func headAt(changes []*mvccpb.KeyValue, revision int64) *mvccpb.KeyValue {
	if first := head(changes); first.GetModRevision() == revision {
		return first
	}
	return nil
}

// reach returns once the changes are alike up to two revisions that the clusters had at the same entry.
func (c *comparison) reach(ctx context.Context, old, fresh fleet.Revision) error {
	for {
		if err := c.failure(); err != nil {
			return err
		}
		through, ahead := fleet.Revision(c.through.Load()), c.ahead.Load()
		if old == fresh && through >= old {
			return nil
		} else if through == min(old, fresh) && ahead != nil {
			return ahead.err()
		}
		if pace.Sleep(ctx, time.Millisecond) {
			continue
		} else if old != fresh {
			return differ("the revision", fmt.Sprint(old), fmt.Sprint(fresh))
		}
		return fleet.Refuse(fleet.Behind, "the comparison has reached revision %d of %d", through, old)
	}
}

// finish compares the copy with an old member that has applied the same entries, and can apply no more.
func (c *comparison) finish(ctx context.Context, old oldMember, fresh fleet.Revision) error {
	if err := c.reach(ctx, fleet.Revision(old.Header.Revision), fresh); err != nil {
		return err
	}
	was, is, err := factsOf(ctx, leasesOf, old.client, c.copy)
	return cmp.Or(err, firstOf(differences(was, is)))
}
