package adopter

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/oldetcd"
)

// callTimeout bounds a small call to either cluster. It spans an election.
const callTimeout = 3 * time.Second

// oldCluster makes calls at the old cluster's client ports.
type oldCluster struct {
	adoption.Source
	id uint64
	// peers returns those that it is known to have. It is nil if none are.
	peers func() oldetcd.Peers
	life  context.Context
	close context.CancelFunc
	// leastTTL is the shortest that it grants, or zero until that is known.
	leastTTL atomic.Int64
	// clients are by their endpoints.
	clients sync.Map
	// authOff is set from when auth was seen to be off until an entry turns it on.
	authOff atomic.Bool
}

// oldMember is one member's own word, and a client of that member alone.
type oldMember struct {
	*pb.StatusResponse
	url    string
	client *clientv3.Client
}

func newOldCluster(s adoption.Source, id uint64) *oldCluster {
	o := &oldCluster{Source: s, id: id}
	o.life, o.close = context.WithCancel(context.Background())
	return o
}

// peersOnRecord include the seats, which stay when all the members move.
func peersOnRecord(r adoption.Record) oldetcd.Peers {
	peers := slices.Clone(r.OldPeers)
	for _, s := range r.Seats {
		peers = append(peers, s.URL)
	}
	return peers
}

// oldClusterOf is for an adoption on record, and goes by that as it changes.
func (a *Adopter) oldClusterOf(r adoption.Record) *oldCluster {
	o := newOldCluster(r.Source, r.OldID)
	o.peers = func() oldetcd.Peers { return a.peersNow(r) }
	return o
}

func (a *Adopter) peersNow(r adoption.Record) oldetcd.Peers {
	if now := a.cached(r.Spec.Name); now.UID == r.UID {
		r = now.Record
	}
	return peersOnRecord(r)
}

// identify returns the ID of the one cluster that answers at a source's URLs, or zero if none does.
func identify(ctx context.Context, s adoption.Source) (uint64, error) {
	ids, peers := make([]uint64, len(s.Endpoints)), make([]oldetcd.Peers, len(s.Endpoints))
	var asking sync.WaitGroup
	for i, url := range s.Endpoints {
		asking.Go(func() { ids[i], peers[i], _ = oldetcd.Identify(ctx, url, s.Client) }) // one that is silent is asked before any call
	}
	asking.Wait()
	first := cmp.Or(ids...)
	if i := slices.IndexFunc(ids, func(id uint64) bool { return id != 0 && id != first }); i >= 0 {
		return 0, fleet.Refuse(fleet.Mismatch, "two clusters answer at those URLs: %x at %s, and %x at %s", first, s.Endpoints[slices.Index(ids, first)], ids[i], s.Endpoints[i])
	}
	for i, listed := range peers {
		if other := slices.IndexFunc(peers, listed.Excludes); other >= 0 {
			return 0, fleet.Refuse(fleet.Mismatch, "two clusters answer at those URLs: %s and %s have the same ID, but list no peer in common", s.Endpoints[i], s.Endpoints[other])
		}
	}
	return first, nil
}

func (o *oldCluster) any() (*clientv3.Client, error) { return o.at(o.Endpoints...) }

func (o *oldCluster) at(endpoints ...string) (*clientv3.Client, error) {
	key := strings.Join(endpoints, ",")
	if known, found := o.clients.Load(key); found {
		return known.(*clientv3.Client), nil
	}
	s := o.Source
	s.Endpoints = endpoints
	client, err := oldetcd.Dial(s, o.id, o.peers)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(o.life, func() { _ = client.Close() })
	o.clients.Store(key, client)
	return client, nil
}

// members lists them linearizably.
func (o *oldCluster) members(ctx context.Context) ([]adoption.Member, error) {
	client, err := o.any()
	if err != nil {
		return nil, err
	}
	return o.list(ctx, client)
}

// membersWithNoQuorum logs in, which needs one, only if the old cluster lists them for nobody else.
func (o *oldCluster) membersWithNoQuorum(ctx context.Context) ([]adoption.Member, error) {
	client, err := oldetcd.Dial(adoption.Source{Endpoints: o.Endpoints, Client: o.Client}, o.id, o.peers)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	if listed, err := o.list(ctx, client, clientv3.WithSerializable()); !isDenial(err) {
		return listed, err
	}
	return o.members(ctx)
}

func (o *oldCluster) list(ctx context.Context, client *clientv3.Client, how ...clientv3.OpOption) ([]adoption.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := client.MemberList(ctx, how...)
	if err != nil {
		return nil, err
	}
	return checkListed(membersOf(reply.Members))
}

var errProxy = errors.New("it lists a member with no peer URL, as a proxy does")

var errAnotherMember = errors.New("another old member has answered at the same URL")

var errOddReply = errors.New("a reply lacks what every stock etcd gives")

// checkListed passes only what a member can have said, in which each has a peer URL. etcd's transport panics at one that it can't parse.
func checkListed(listed []adoption.Member) ([]adoption.Member, error) {
	unreachable := func(m adoption.Member) bool {
		_, err := types.NewURLs(m.Peers)
		return err != nil
	}
	if len(listed) == 0 || slices.ContainsFunc(listed, unreachable) {
		return nil, errProxy
	}
	return listed, nil
}

// refuseProxies asks each URL by itself, since an adoption takes every answer at one URL for the same member's.
func refuseProxies(ctx context.Context, s adoption.Source, id uint64) error {
	refusals := make([]error, len(s.Endpoints))
	var asking sync.WaitGroup
	for i, url := range s.Endpoints {
		asking.Go(func() {
			one := newOldCluster(adoption.Source{Endpoints: []string{url}, Client: s.Client}, id)
			defer one.close()
			client, err := one.any()
			if err == nil {
				_, err = one.list(ctx, client, clientv3.WithSerializable())
			}
			if errors.Is(err, errProxy) {
				refusals[i] = fleet.Refuse(fleet.Mismatch, "give only the old members' own URLs, and not %s: %v", url, err)
			}
		})
	}
	asking.Wait()
	return cmp.Or(refusals...)
}

func membersOf(all []*pb.Member) (listed []adoption.Member) {
	for _, m := range all {
		listed = append(listed, adoption.Member{ID: fleet.MemberID(m.ID), Name: m.Name, Learner: m.IsLearner, Peers: m.PeerURLs, Clients: m.ClientURLs})
	}
	return listed
}

func peersOf(members []adoption.Member) (urls []string) {
	for _, m := range members {
		urls = append(urls, m.Peers[0])
	}
	return urls
}

// states asks each of some members about itself, and leaves out those that don't answer.
func (o *oldCluster) states(ctx context.Context, of []adoption.Member) map[fleet.MemberID]oldMember {
	states := map[fleet.MemberID]oldMember{}
	o.askEach(ctx, of, func(m oldMember) bool {
		states[fleet.MemberID(m.Header.MemberId)] = m
		return slices.ContainsFunc(of, func(m adoption.Member) bool { return states[m.ID].client == nil })
	})
	return states
}

// leader returns the member that says that it leads.
func (o *oldCluster) leader(ctx context.Context, among []adoption.Member) (leader oldMember, _ error) {
	o.askEach(ctx, among, func(m oldMember) bool {
		if m.Leader == m.Header.MemberId {
			leader = m
		}
		return leader.client == nil
	})
	if leader.client == nil {
		return leader, errors.New("no old member that answers is the leader")
	}
	return leader, nil
}

func (o *oldCluster) clientURLs(members []adoption.Member) []string {
	urls := slices.Clone(o.Endpoints)
	for _, m := range members {
		urls = append(urls, m.Clients...)
	}
	return slices.Compact(slices.Sorted(slices.Values(urls)))
}

// askEach asks at every client URL at once, and goes on while more are wanted. The one that a member lists may be of no use from here.
func (o *oldCluster) askEach(ctx context.Context, members []adoption.Member, wantsMore func(oldMember) bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	urls := o.clientURLs(members)
	answers := make(chan oldMember, len(urls))
	for _, url := range urls {
		go func() {
			var m oldMember
			if client, err := o.at(url); err == nil {
				m, _ = oldMember{url: url, client: client}.again(ctx) // it then has no status
			}
			answers <- m
		}()
	}
	for range urls {
		if m := <-answers; m.StatusResponse != nil && !wantsMore(m) {
			return
		}
	}
}

// again asks on the connection that there is. The client's own call would dial and log in anew, which needs a quorum.
func (m oldMember) again(ctx context.Context) (_ oldMember, err error) {
	was := m.GetHeader()
	m.StatusResponse, err = pb.NewMaintenanceClient(m.client.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
	if err == nil && m.Header == nil {
		m.StatusResponse, err = nil, errOddReply
	} else if err == nil && was != nil && was.MemberId != m.Header.MemberId { // a balancer's URL
		m.StatusResponse, err = nil, errAnotherMember
	}
	return m, err
}

func (m oldMember) applied() fleet.Index { return fleet.Index(m.GetRaftAppliedIndex()) }

// barrier commits an entry that changes nothing, and returns the member's state after it.
func (m oldMember) barrier(ctx context.Context) (oldMember, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// etcd answers a request before it counts it as applied, so it takes a second to be sure of the first.
	for range 2 {
		if reply, err := m.client.AlarmList(ctx); err != nil {
			return m, err
		} else if by := reply.Header.GetMemberId(); by != 0 && by != m.GetHeader().GetMemberId() {
			return m, errAnotherMember
		}
	}
	return m.again(ctx)
}

// committed returns a revision that is after every write so far, and an entry that is after that revision's.
func (m oldMember) committed(ctx context.Context) (none adoption.Reach, _ error) {
	m, err := m.barrier(ctx)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	later, err := m.again(ctx) // one reply's figures are not read together
	return adoption.Reach{Index: fleet.Index(later.GetRaftIndex()), Revision: fleet.Revision(m.Header.Revision)}, err
}

// mayTakeWrites reports whether a cluster that answers is not seen to be fenced. One that is fenced can log nobody in.
func mayTakeWrites(ctx context.Context, s adoption.Source, id uint64) bool {
	if id == 0 { // with no keys, one that wants them can't be identified
		return s.Bare() && slices.ContainsFunc(s.Endpoints, func(url string) bool { return listensWithTLS(ctx, url) })
	}
	o := newOldCluster(s, id)
	defer o.close()
	listed, err := o.membersWithNoQuorum(ctx)
	return isDenial(err) || errors.Is(err, errProxy) || err == nil && !adoption.Fenced(listed)
}

func listensWithTLS(ctx context.Context, url string) bool {
	address, secure := strings.CutPrefix(url, "https://")
	if !secure {
		return false
	}
	conn, err := (&net.Dialer{Timeout: callTimeout}).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	return err == nil
}
