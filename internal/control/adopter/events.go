package adopter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// through is the last revision that is alike in both.
	through atomic.Int64
	// ahead is the first change that only one has made so far.
	ahead atomic.Pointer[[2]*mvccpb.KeyValue]
}

func (t *attempt) newComparison(life context.Context) (*comparison, error) {
	client, err := t.dialCopy()
	if err != nil {
		return nil, err
	}
	c := &comparison{copy: client}
	c.life, c.end = context.WithCancelCause(readingCopy(life))
	context.AfterFunc(c.life, func() { _ = client.Close() })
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
	}
}

// follow begins after the copy's revision. The old member's watch ends if that loses its leader, and so might fall silent.
func (c *comparison) follow(ctx context.Context, old *clientv3.Client) error {
	now, err := briefly(readingCopy(ctx), func(ctx context.Context) (*clientv3.GetResponse, error) { return c.copy.Get(ctx, "\x00") })
	if err != nil {
		return err
	}
	c.through.Store(now.Header.Revision)
	all := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithRev(now.Header.Revision + 1)}
	go func() {
		c.end(c.match(old.Watch(clientv3.WithRequireLeader(c.life), "", all...), c.copy.Watch(c.life, "", all...)))
	}()
	return nil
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
			return fmt.Errorf("a watch of the comparison ended: %w", cmp.Or(news.Err(), errors.New("it was closed")))
		}
		for _, event := range news.Events {
			*side = append(*side, event.Kv) // a deletion has no version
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
			c.ahead.Store(&[2]*mvccpb.KeyValue{nth(was, 0), nth(is, 0)})
		}
	}
}

// eventDiffers names the old cluster's key if they changed two. It is the copy that has left something out, as a rule.
func eventDiffers(old, fresh *mvccpb.KeyValue) error {
	if old != nil && string(old.Key) != string(fresh.GetKey()) {
		fresh = nil
	}
	return keyDiffers(old, fresh)
}

func headAt(changes []*mvccpb.KeyValue, revision int64) *mvccpb.KeyValue {
	if head := nth(changes, 0); head.GetModRevision() == revision {
		return head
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
			return keyDiffers(ahead[0], ahead[1])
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
