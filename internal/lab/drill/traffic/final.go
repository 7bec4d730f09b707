package traffic

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
)

const (
	// attempts and attemptTimeout bound the calls made before and after the traffic.
	attempts       = 6
	attemptTimeout = 20 * time.Second
	// catchUp is how long the watch may take to deliver the last write.
	catchUp = 30 * time.Second
)

// persist repeats an idempotent call until it succeeds.
func persist[T any](ctx context.Context, call func(context.Context) (T, error)) (reply T, err error) {
	for try := range attempts {
		if !sleep(ctx, time.Duration(try)*5*redial) {
			return reply, context.Cause(ctx)
		}
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		reply, err = call(attempt)
		cancel()
		if err == nil {
			break
		}
	}
	return reply, err
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (t *Tenant) events(reply clientv3.WatchResponse) []history.Event {
	events := make([]history.Event, len(reply.Events))
	for i, e := range reply.Events {
		events[i] = history.Event{Key: strings.TrimPrefix(string(e.Kv.Key), t.prefix), Cell: cellOf(e.Kv), Era: eraOf(reply.Header)}
	}
	return events
}

// watch follows the cluster's keys as an application would: it resumes where it left off, and
// skips ahead only when it is told that history was compacted.
func (t *Tenant) watch(ctx context.Context) {
	t.mu.Lock()
	t.watched, t.watches = t.first, []history.Watch{{From: t.first + 1}}
	t.mu.Unlock()
	for ok := true; ok; ok = sleep(ctx, redial) {
		for reply := range t.Client.Watch(ctx, t.prefix, clientv3.WithPrefix(), clientv3.WithRev(int64(t.watched+1))) {
			events := t.events(reply)
			t.mu.Lock()
			current := &t.watches[len(t.watches)-1]
			current.Events = append(current.Events, events...)
			if len(events) > 0 {
				t.watched = events[len(events)-1].Revision
			}
			if reply.CompactRevision != 0 {
				current.Compacted, t.watched = true, fleet.Revision(reply.CompactRevision)
				t.watches = append(t.watches, history.Watch{From: t.watched + 1})
			}
			t.mu.Unlock()
		}
	}
}

// ReadFinal reads everything back, once Run has returned. A last write marks the end of the record,
// since a write that timed out can still arrive after it.
func (t *Tenant) ReadFinal(ctx context.Context) (*history.Final, error) {
	tries := 0
	end, err := persist(ctx, func(context.Context) (fleet.Revision, error) {
		tries++
		op := t.begin(history.Op{Kind: history.Put, Key: fmt.Sprintf("end/%d", tries), Due: time.Since(t.epoch)}, t.Client)
		t.finish(t.Client, op, smallValue)
		if !op.Answered {
			return 0, errors.New(op.Error)
		}
		return op.Revision, nil
	})
	if err != nil {
		return nil, fmt.Errorf("the last write: %w", err)
	}
	final := &history.Final{BaseRevision: min(t.first, end-1)}
	if err := t.replay(ctx, final, end); err != nil {
		return nil, fmt.Errorf("replaying the log: %w", err)
	}
	if final.Base, err = t.list(ctx, final.BaseRevision); err != nil {
		return nil, err
	}
	if final.Keys, err = t.list(ctx, end); err != nil {
		return nil, err
	}
	if final.BadPreload, err = t.checkPreload(ctx); err != nil {
		return nil, fmt.Errorf("reading the preloaded keys: %w", err)
	}
	t.endWatch(ctx, end)
	return final, nil
}

// replay reads the cluster's own log of writes, from as far back as it goes.
func (t *Tenant) replay(ctx context.Context, final *history.Final, end fleet.Revision) error {
	for last := final.BaseRevision; last < end; {
		// A long log takes many attempts. Only one that brings nothing has failed.
		_, err := persist(ctx, func(ctx context.Context) (struct{}, error) {
			from := last
			for reply := range t.Client.Watch(ctx, t.prefix, clientv3.WithPrefix(), clientv3.WithRev(int64(last+1))) {
				if reply.CompactRevision != 0 {
					last = fleet.Revision(reply.CompactRevision)
					final.BaseRevision, final.Log = last, nil
				}
				for _, e := range t.events(reply) {
					final.Log, last = append(final.Log, e), e.Revision
					if last >= end {
						return struct{}{}, nil
					}
				}
			}
			if last > from && last < end {
				return struct{}{}, nil
			}
			return struct{}{}, fmt.Errorf("the watch ended at revision %d of %d", last, end)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Tenant) list(ctx context.Context, at fleet.Revision) (map[string]history.Cell, error) {
	reply, err := persist(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return t.Client.Get(ctx, t.prefix, clientv3.WithPrefix(), clientv3.WithRev(int64(at)))
	})
	if err != nil {
		return nil, fmt.Errorf("listing the keys at revision %d: %w", at, err)
	}
	cells := make(map[string]history.Cell, len(reply.Kvs))
	for _, kv := range reply.Kvs {
		cells[strings.TrimPrefix(string(kv.Key), t.prefix)] = cellOf(kv)
	}
	return cells, nil
}

func (t *Tenant) endWatch(ctx context.Context, end fleet.Revision) {
	ctx, cancel := context.WithTimeout(ctx, catchUp)
	defer cancel()
	behind := func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.watched < end
	}
	for behind() && sleep(ctx, redial/10) {
	}
	t.stopWatch()
	last := &t.watches[len(t.watches)-1]
	last.Events = slices.DeleteFunc(last.Events, func(e history.Event) bool { return e.Revision > end })
}
