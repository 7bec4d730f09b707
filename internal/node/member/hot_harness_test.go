package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/node/keeper"
	"requorum/internal/node/pace"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// keeping is a real keeper, whose ledger wants every mirror.
type keeping struct {
	// unreadable fails a top-up.
	unreadable atomic.Bool
	*keeper.Keeper
	c       *cluster
	address string
	// hung is held while the keeper hangs.
	hung    sync.RWMutex
	mirrors atomic.Int64
}

func (c *cluster) newKeeper() *keeping {
	k := &keeping{c: c, address: newAddress().Control}
	var err error
	k.Keeper, err = keeper.Open(keeper.Config{Dir: c.t.TempDir(), Machine: "k", Ask: func(_ context.Context, refs []mirror.Ref) ([]mirror.Standing, error) {
		return slices.Repeat([]mirror.Standing{{Live: true}}, len(refs)), nil
	}})
	require.NoError(c.t, err)
	mux, life := http.NewServeMux(), c.t.Context()
	api.KeeperLink.HandleLink(mux, func(_ context.Context, ref mirror.Ref) (func(io.ReadWriteCloser), error) {
		return func(link io.ReadWriteCloser) { _ = k.Serve(life, ref, slowLink{link, k}) }, nil // the member hears why
	})
	api.ReadOwnMirror.HandleStream(mux, func(_ context.Context, req api.OwnMirrorRequest, w http.ResponseWriter) error {
		if k.unreadable.Load() {
			return errors.New("the keeper has died")
		}
		return k.ReadOwn(req.Ref, req.After, req.Last, w)
	})
	l, err := net.Listen("tcp", k.address)
	require.NoError(c.t, err)
	host, _, _ := net.SplitHostPort(k.address)
	go rpc.Serve(life, l, c.issue(pki.Agent, "k", host), mux) //nolint:errcheck // it ends with the test
	return k
}

type slowLink struct {
	io.ReadWriteCloser
	k *keeping
}

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.ReadWriteCloser.Read(p)
	l.k.hung.RLock()
	defer l.k.hung.RUnlock()
	return n, err
}

func (k *keeping) hang() (wake func()) {
	k.hung.Lock()
	wake = sync.OnceFunc(k.hung.Unlock)
	k.c.t.Cleanup(wake)
	return wake
}

func (k *keeping) newMirror() (fleet.MirrorID, fleet.MirrorNotes) {
	id := fleet.MirrorID(fmt.Sprint("m", k.mirrors.Add(1)))
	return id, fleet.MirrorNotes{Waits: []fleet.MirrorLink{{ID: id, Keeper: "k", Address: k.address}}}
}

func (p *process) tell(notes fleet.MirrorNotes) {
	require.NoError(p.c.t, errOf(api.TellMirrors.Call(p.c.context(), p.c.agent, p.Address.Control, message.MirrorsRequest{Identity: p.Identity, Notes: notes})))
}

func aligned(s message.MemberState) bool {
	return len(s.Mirrors) > 0 && !slices.ContainsFunc(s.Mirrors, func(m message.MirrorStatus) bool { return !m.Aligned })
}

// attach returns a mirror that is in force.
func (k *keeping) attach(p *process) fleet.MirrorID {
	id, notes := k.newMirror()
	p.tell(notes)
	p.await(aligned)
	return id
}

func (k *keeping) read(id fleet.MirrorID, seal bool) fleet.Disk {
	said := k.Testify(id, seal)
	require.Nil(k.c.t, said.Fault)
	return *said.Disk
}

func (p *process) freeze(through fleet.Generation) fleet.Disk {
	disk, err := api.Freeze.Call(p.c.context(), p.c.agent, p.Address.Control, api.FreezeRequest{Identity: p.Identity, Through: through})
	require.NoError(p.c.t, err)
	return disk
}

// prepare seals a survivor and a mirror, stores the tail, and returns the order that carries the survivor on.
func (k *keeping) prepare(p *process, old fleet.MirrorID, g fleet.Generation) (message.CarryRequest, fleet.MirrorID) {
	t, base := k.c.t, p.freeze(g-1)
	freshest, origin := base, fleet.Origin{Source: p.Identity.Volume, Hot: true}
	if kept := k.read(old, true); kept.Log.Last.Compare(base.Log.Last) > 0 {
		after, shared := base.Log.Shared(kept.Log)
		require.True(t, shared)
		file, err := os.Create(volume.TailPath(p.Volume))
		require.NoError(t, err)
		require.NoError(t, k.ReadTail(old, after, kept.Log.Last, file))
		require.NoError(t, file.Close())
		freshest, origin.Tail = kept, []fleet.Stretch{{Mirror: old, After: after, Last: kept.Log.Last}}
	}
	origin.Log = freshest.Log
	last := evidence.Memberships(freshest, freshest.Log.Last.Index)[0]
	if self, _ := last.Find(p.Identity.Member); self.Learner {
		origin.Opening = append(origin.Opening, fleet.Change{Kind: fleet.Promote, Member: self.ID})
	}
	for _, peer := range last {
		if peer.ID != p.Identity.Member {
			origin.Opening = append(origin.Opening, fleet.Change{Kind: fleet.Remove, Member: peer.ID})
		}
	}
	id, notes := k.newMirror()
	return message.CarryRequest{From: p.Identity, To: p.Identity.In(g, p.Identity.LineageOf()), Origin: origin, Mirrors: notes}, id
}

func (p *process) carry(req message.CarryRequest) (message.MemberState, error) {
	s, err := api.CarryMember.Call(p.c.context(), p.c.agent, p.Address.Control, req)
	if err == nil {
		p.Identity = req.To
	}
	return s, err
}

// recoverHot makes the survivor the next generation, and opens that. It returns the new mirror.
func (k *keeping) recoverHot(p *process, old fleet.MirrorID) fleet.MirrorID {
	req, id := k.prepare(p, old, p.Identity.Generation()+1)
	require.NoError(k.c.t, errOf(p.carry(req)))
	p.await(aligned)
	serve(time.Hour, p)
	return id
}

// joiner is an empty learner of a carried member's generation.
func (p *process) joiner() *process {
	g, j := p.Identity.Generation(), p.c.place(p.Identity.Generation())
	j.Identity = j.Identity.In(g, p.Identity.LineageOf())
	require.NoError(p.c.t, os.Mkdir(j.Volume, 0o700))
	return j.rewrite(fleet.AsEmpty, fleet.Origin{})
}

// load writes new keys through each member until it is stopped, and then returns those that were acknowledged.
func (c *cluster) load(members ...*process) (stop func() []string) {
	ctx, cancel := context.WithCancel(c.context())
	var writers sync.WaitGroup
	var mu sync.Mutex
	var acknowledged []string
	for i := range 4 * len(members) {
		kv := pb.NewKVClient(members[i%len(members)].dial(c.tenant))
		writers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				key := fmt.Sprintf("load/%p/%d/%d", &mu, i, n)
				if errOf(kv.Put(ctx, &pb.PutRequest{Key: []byte(key)})) != nil {
					pace.Sleep(ctx, 10*time.Millisecond)
					continue
				}
				mu.Lock()
				acknowledged = append(acknowledged, key)
				mu.Unlock()
			}
		})
	}
	return func() []string {
		cancel()
		writers.Wait()
		return acknowledged
	}
}

// holds checks that the member has each key, and that none was written twice.
func (p *process) holds(keys []string) {
	reply, err := p.client().Get(p.c.context(), "load/", clientv3.WithPrefix())
	require.NoError(p.c.t, err)
	found := map[string]bool{}
	for _, kv := range reply.Kvs {
		found[string(kv.Key)] = true
		require.EqualValues(p.c.t, 1, kv.Version, "%s was applied twice", kv.Key)
	}
	require.NotEmpty(p.c.t, keys)
	for _, key := range keys {
		require.True(p.c.t, found[key], "%s was acknowledged and is lost", key)
	}
}

// progresses waits for so many more revisions.
func (p *process) progresses(n fleet.Revision) {
	from := p.state().Revision
	p.await(func(s message.MemberState) bool { return s.Revision >= from+n })
}

func (p *process) peerClient() *http.Client {
	creds, err := pki.Load(p.Credentials)
	require.NoError(p.c.t, err)
	return rpc.NewClient(creds, pki.Member)
}
