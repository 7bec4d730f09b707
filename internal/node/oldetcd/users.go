package oldetcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
)

// A stock stream outlives its token, and keeps none alive. Once the token has run out, only root can
// learn that the stream's rights still stand: no user, role or password has changed since it opened.

// usersRevision counts the changes to the old cluster's users and roles. It is zero if it is unknown, or auth is off.
type usersRevision uint64

// usersTries go to each member of five.
const usersTries = 5

// askUsers also returns the revision that the keys had then. It needs a quorum, and writes an entry to the old log.
func (t *target) askUsers(ctx context.Context) (usersRevision, fleet.Revision) {
	client, err := t.client(root)
	if err != nil {
		return 0, 0
	}
	ctx = clientv3.WithRequireLeader(metadata.NewOutgoingContext(ctx, nil))
	for try := 1; try <= usersTries; try++ {
		brief, cancel := context.WithTimeout(ctx, time.Duration(try)*entryWait)
		reply, err := pb.NewAuthClient(client.ActiveConnection()).AuthStatus(brief, new(pb.AuthStatusRequest), unbounded...)
		cancel()
		if reply.GetEnabled() { // turning it on is not counted as a change
			return usersRevision(reply.AuthRevision), fleet.Revision(reply.GetHeader().GetRevision())
		} else if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded {
			break
		}
	}
	return 0, 0
}

// lastUsers is the last answer, so that an event for many streams costs the old log one entry.
type lastUsers struct {
	asking *semaphore.Weighted
	users  usersRevision
	at     fleet.Revision
}

// usersStood reports whether the users are known to have been at a revision of theirs when the keys had reached one of theirs.
func (t *target) usersStood(ctx context.Context, users usersRevision, at fleet.Revision) bool {
	last := &t.last
	if users == 0 || last.asking.Acquire(ctx, 1) != nil {
		return false
	}
	defer last.asking.Release(1)
	if last.users != users || last.at < at {
		last.users, last.at = t.askUsers(ctx)
	}
	return last.users == users && last.at >= at
}
