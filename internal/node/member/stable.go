package member

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/node/member/leases"
	"requorum/internal/node/member/peering"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// etcd's tools take each address in the member list for one member. The stable address leads to any member, so
// this file makes the list, and a defragmentation, speak for the whole cluster.

const (
	// awayURL is listed for a member that can't answer. It refuses connections at once, so a health check of that
	// member fails, and a client that follows the list does not wait for a dead host.
	awayURL = "https://127.0.0.1:1"
	// rollCallWait is short, since Patroni asks for the list when a call has just failed.
	rollCallWait = 500 * time.Millisecond
)

var defragmentPeer = rpc.New[peering.Ref, rpc.None]("peer/defragment", pki.Member)

// rollCall returns the members whose gates are open. It is called from behind this member's own.
func (m *member) rollCall(ctx context.Context) map[fleet.MemberID]bool {
	ctx, cancel := context.WithTimeout(ctx, rollCallWait)
	defer cancel()
	var mu sync.Mutex
	open := map[fleet.MemberID]bool{m.node.id(): true}
	m.others.Each(func(address string, ref peering.Ref) {
		answer, _ := leases.AskOpen.Call(ctx, m.others.Client, address, ref) // one that is silent is not open
		mu.Lock()
		defer mu.Unlock()
		open[ref.Member] = answer
	})
	return open
}

func (m *member) listAtStableAddress(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		reply, err := handler(ctx, req)
		if err != nil || m.Stable == "" {
			return reply, err
		}
		open := m.rollCall(ctx)
		for _, listed := range reply.(*pb.MemberListResponse).Members {
			listed.ClientURLs = []string{awayURL}
			if open[fleet.MemberID(listed.ID)] {
				listed.ClientURLs = []string{"https://" + m.Stable}
			}
		}
		return reply, nil
	}
}

// dialledByOwnAddress reports whether the client asked for this very member. A JSON call's host comes in a header of its own.
func (m *member) dialledByOwnAddress(ctx context.Context) bool {
	hosts := slices.Concat(metadata.ValueFromIncomingContext(ctx, ":authority"), metadata.ValueFromIncomingContext(ctx, "x-forwarded-host"))
	return slices.Contains(hosts, m.Address.Client)
}

// defragmentAll goes on to the other voters, unless the client chose this member. The handler has checked the client's rights by then.
func (m *member) defragmentAll(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		reply, err := handler(ctx, req)
		if err != nil || m.Stable == "" || m.dialledByOwnAddress(ctx) {
			return reply, err
		}
		var missed []string
		members, open := m.node.membership(), m.rollCall(ctx)
		for _, id := range m.otherVoters() {
			peer, listed := members.Find(id)
			if !listed || !open[id] {
				missed = append(missed, fmt.Sprintf("member %s does not answer", id))
			} else if _, err := defragmentPeer.Call(ctx, m.others.Client, peering.Address(peer), peering.RefOf(m.node.identity(), id)); err != nil {
				missed = append(missed, fmt.Sprintf("member %s: %v", id, err))
			}
		}
		if len(missed) > 0 {
			return nil, status.Errorf(codes.FailedPrecondition, "requorum: only some members were defragmented: %s", strings.Join(missed, "; "))
		}
		return reply, nil
	}
}

// defragmentForPeer skips a repeat that would gain nothing: `etcdctl defrag --cluster` asks once for each member.
func (m *member) defragmentForPeer(ctx context.Context, ref peering.Ref) (none rpc.None, _ error) {
	if err := m.others.Expect(ref); err != nil {
		return none, err
	}
	return none, m.withTurnAndRoom(ctx, func() error {
		compacted, room := m.compactedTo(), m.room()
		if last := m.upkeep.packedAt; last != nil && *last == compacted && room.Used >= room.File/10*9 {
			return nil
		}
		if err := m.node.defragment(); err != nil {
			return err
		}
		m.upkeep.packedAt = &compacted
		return nil
	})
}
