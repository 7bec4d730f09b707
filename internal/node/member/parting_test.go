package member

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAQuietWatchThatIsSentAwayOutlivesACompaction(t *testing.T) { sendQuietWatchAway(t, 1) }

// A watch that has had such a report on an idle cluster is one that starts in the future, too.
func TestAQuietWatchBesideOneThatStartsInTheFutureOutlivesACompaction(t *testing.T) {
	sendQuietWatchAway(t, 1<<40)
}

// sendQuietWatchAway gives its stream a second watch, which starts no sooner than that revision. A stream waits only
// a moment for its progress, so a busy machine may need another attempt. None may lose an event.
func sendQuietWatchAway(t *testing.T, beside int64) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	gateway, writer := rpc.NewClient(c.issue(pki.Platform, "gateway"), pki.Member), p.client()
	attempt := func(key string) error {
		var d dialer
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{p.Address.ClientURL()}, TLS: c.tenant.Client(pki.Member), DialOptions: []grpc.DialOption{grpc.WithContextDialer(d.dial)},
		})
		require.NoError(t, err)
		defer client.Close()
		ctx := c.context()
		quiet := client.Watch(ctx, key, clientv3.WithRev(c.put(writer, "other", "")+1))
		c.put(writer, "other", "")
		compacted := c.put(writer, "other", "")
		if _, err := writer.Compact(ctx, compacted); err != nil {
			return err
		}
		recent := client.Watch(ctx, key, clientv3.WithRev(compacted))
		client.Watch(ctx, "later", clientv3.WithRev(max(beside, compacted)))
		d.sendOff(p, gateway)
		c.put(writer, key, "v")

		require.NotEmpty(t, (<-recent).Events, "a watch that can resume is told of nothing but its events")
		for r := range quiet {
			if r.Err() != nil {
				return r.Err()
			} else if len(r.Events) > 0 {
				require.EqualValues(t, 1, r.Events[0].Kv.Version)
				return nil
			}
		}
		return errors.New("the watch ended")
	}
	var err error
	for i, end := 0, time.Now().Add(soon); i == 0 || err != nil && time.Now().Before(end); i++ {
		err = attempt(fmt.Sprint("quiet", i))
		t.Log("attempt", i, err)
	}
	require.NoError(t, err)
}

// watchingClient is a stream's far end.
type watchingClient struct {
	grpc.ServerStream
	requests chan *pb.WatchRequest
	told     map[int64]int64
}

func (c *watchingClient) RecvMsg(m any) error {
	r, open := <-c.requests
	if !open {
		return context.Canceled
	}
	m.(*pb.WatchRequest).RequestUnion = r.RequestUnion
	return nil
}

func (c *watchingClient) SendMsg(m any) error {
	r := m.(*pb.WatchResponse)
	c.told[r.WatchId] = r.Header.Revision
	return nil
}

func TestOnlyWatchesThatCouldNotResumeAreToldTheLastProgress(t *testing.T) {
	client := &watchingClient{requests: make(chan *pb.WatchRequest, 1), told: map[int64]int64{}}
	defer close(client.requests)
	s := newPartingWatches(client)
	send := func(revision int64, r *pb.WatchResponse) {
		r.Header = &pb.ResponseHeader{Revision: revision}
		require.NoError(t, s.SendMsg(r))
	}
	const fromNow, old, ahead, busy, notified, cancelled, refused = 0, 1, 2, 3, 4, 5, clientv3.InvalidWatchID
	for _, w := range []struct{ id, start int64 }{{fromNow, 0}, {refused, 50}, {old, 5}, {ahead, 20}, {busy, 0}, {notified, 0}, {cancelled, 0}} {
		client.requests <- createWatch("k", w.start)
		require.NoError(t, s.RecvMsg(new(pb.WatchRequest)))
		send(10, &pb.WatchResponse{WatchId: w.id, Created: true, Canceled: w.id == refused})
	}
	send(25, &pb.WatchResponse{WatchId: old, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: 18}}}})
	send(25, &pb.WatchResponse{WatchId: busy, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: 19}}}})
	send(25, &pb.WatchResponse{WatchId: notified})
	send(25, &pb.WatchResponse{WatchId: cancelled, Canceled: true})
	clear(client.told)

	require.True(t, s.begin(20))
	send(28, &pb.WatchResponse{WatchId: ahead})
	require.Empty(t, client.told, "a watch that can resume is told nothing")
	send(30, &pb.WatchResponse{WatchId: clientv3.InvalidWatchID})
	require.Equal(t, map[int64]int64{fromNow: 30, old: 30}, client.told)
}

func TestAWatchThatIsNamedMinusOneIsNotTakenForTheProgressOfAll(t *testing.T) {
	const named = clientv3.InvalidWatchID
	client := &watchingClient{told: map[int64]int64{}}
	s := newPartingWatches(client)
	for _, id := range []int64{named, 1} {
		require.NoError(t, s.SendMsg(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 10}, WatchId: id, Created: true}))
	}
	require.True(t, s.begin(20))
	require.NoError(t, s.SendMsg(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 30}, WatchId: named}))
	require.Equal(t, map[int64]int64{named: 30, 1: 10}, client.told)
}
