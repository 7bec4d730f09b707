package relay

import (
	"context"
	"errors"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/member/proposing"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// Handle adds the calls that the operators make to a copy.
func (c *Copy) Handle(mux *http.ServeMux) {
	api.FeedCopy.Handle(mux, c.feedCopy)
	api.RelayTo.Handle(mux, c.relayTo)
	api.PartRelay.Handle(mux, c.partRelay)
	api.NoteOld.Handle(mux, c.noteOld)
	api.AskCopy.Handle(mux, c.askCopy)
}

func (c *Copy) askCopy(_ context.Context, id fleet.Identity) (word api.CopyWord, _ error) {
	if err := c.Member.ExpectBooted(id); err != nil {
		return word, err
	} else if c.mayBeEmpty() {
		return word, fleet.Refuse(fleet.Behind, "%s has yet to get its cluster's data", c.Identity.Volume)
	}
	if relay := c.relay.Load(); relay != nil && !c.standby.Load() {
		source, old, _ := relay.Source()
		return api.CopyWord{Follows: true, Source: source, OldID: old, Dismissed: ReadDismissed(c.Volume)}, nil
	}
	return api.CopyWord{Opened: etcddb.CutOver(c.Sums.Backend())}, nil
}

func (c *Copy) feedCopy(ctx context.Context, req api.FeedCopyRequest) (none api.CopyState, _ error) {
	if err := c.Member.ExpectBooted(req.Identity); err != nil {
		return none, err
	} else if !c.Member.Leads() || c.Gate.Shut() != nil {
		return none, fleet.Refuse(fleet.NotLeader, "%s does not lead an open generation", c.Identity.Volume)
	}
	for _, data := range req.Requests {
		if ttl := proposing.LeaseRequest(data).GetLeaseGrant().GetTTL(); ttl > 0 && ttl <= lease.MaxLeaseTTL {
			if err := c.Leases.AwaitBound(ctx, time.Duration(ttl)*time.Second); err != nil {
				return none, err
			}
		}
		if err := c.proposeFed(ctx, data); err != nil {
			return none, err
		}
	}
	if err := c.Member.Barrier(ctx); err != nil {
		return none, err
	}
	state := api.CopyState{
		Copy: etcddb.Following(c.Sums.Backend()), Revision: fleet.Revision(c.Etcd.KV().Rev()),
		Users: c.Etcd.AuthStore().Revision(), Full: c.Member.Alarmed(pb.AlarmType_NOSPACE),
	}
	if len(req.Requests) == 0 {
		state.Leases = map[int64]int64{}
		for _, l := range c.Leases.Lessor().Leases() {
			state.Leases[int64(l.ID)] = l.TTL()
			if c.Leases.Lessor().Checkpointed(l) {
				state.Checkpointed = append(state.Checkpointed, int64(l.ID))
			}
		}
	}
	return state, nil
}

// proposeFed names its term, so that no other leader is passed the request. Nothing fed can then come between an opening's check and its entry.
func (c *Copy) proposeFed(ctx context.Context, data []byte) error {
	c.feeding.Lock()
	defer c.feeding.Unlock()
	term := c.Leases.Lessor().LeadsIn()
	if term == 0 {
		return fleet.Refuse(fleet.NotLeader, "%s has yet to begin its term, or has lost it", c.Identity.Volume)
	}
	r := new(pb.InternalRaftRequest)
	if err := proto.Unmarshal(data, r); err != nil {
		return err
	}
	if mark, _ := etcddb.MarkOf(r); mark.Opens && mark.After != 0 {
		if err := c.Member.Barrier(ctx); err != nil {
			return err
		} else if note := etcddb.Following(c.Sums.Backend()); note == nil || note.Link != mark.After {
			return nil // the answer shows how the copy stands
		}
	}
	return c.Member.ProposeIn(ctx, term, data) // the old cluster has put it in order with its leases and logins already
}

func (c *Copy) relayTo(_ context.Context, req api.RelayRequest) (reply api.RelayReply, _ error) {
	if err := c.Member.ExpectBooted(req.Identity); err != nil {
		return reply, err
	} else if len(req.Source.Endpoints) == 0 {
		return reply, fleet.Refuse(fleet.Invalid, "the old cluster has no address")
	}
	if relay := c.relay.Load(); relay != nil {
		users, _ := c.Etcd.AuthStore().UserList(nil) // it never fails
		reply.Wants = relay.Certify(req.Logins, req.LoginsSum, req.HasLogins && c.Etcd.AuthStore().IsAuthEnabled(), users.GetUsers())
		reply.Fresh = c.AwaitsOldCluster()
		relay.Expect(req.OldPeers)
		reply.InUse = relay.Point(req.Source, req.OldID, req.TrueProgress)
		if req.Hold > 0 {
			relay.Hold(req.Hold)
		}
	}
	return reply, nil
}

func (c *Copy) partRelay(ctx context.Context, req api.PartRequest) (none rpc.None, _ error) {
	if err := c.Member.ExpectBooted(req.Identity); err != nil {
		return none, err
	}
	err := c.Member.Barrier(ctx) // so that it knows of the last compaction, which its watches must be moved past
	if relay := c.relay.Load(); relay != nil {
		relay.Part(ctx, req.Hold)
		err = errors.Join(err, writeDismissed(c.Volume, req.Old))
	}
	return none, err
}

func (c *Copy) noteOld(_ context.Context, req api.NoteOldRequest) (none rpc.None, _ error) {
	if err := c.Member.ExpectBooted(req.Identity); err != nil {
		return none, err
	}
	return none, writeDismissed(c.Volume, req.Old)
}
