package member

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"requorum/internal/core/fleet"
	"requorum/internal/core/ticket"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/proxied"
)

// retrying returns the voters of a cluster with `gateway: retry`, with open gates. The first leads.
func retrying(t *testing.T, voters int) (*cluster, []*process) {
	c := newCluster(t)
	c.tuning.Retry = true
	members := c.form(voters)
	serve(time.Hour, members...)
	return c, members
}

// introduce plays a gateway that has those credentials, and returns the answer to its last question.
func (p *process) introduce(gateway *pki.Credentials, questions ...proxied.Question) (_ net.Conn, a proxied.Answer, _ error) {
	config := gateway.Client(pki.Member)
	config.NextProtos = []string{proxied.Protocol}
	conn, err := tls.Dial("tcp", p.Address.Client, config)
	if err != nil {
		return nil, a, err
	}
	p.c.t.Cleanup(func() { _ = conn.Close() })
	for _, q := range questions {
		if err = errors.Join(proxied.Write(conn, q), proxied.Read(conn, &a)); err == nil && a.Refusal != "" {
			err = errors.New(a.Refusal)
		}
		if err != nil {
			break
		}
	}
	return conn, a, err
}

func (c *cluster) beginning(client *pki.Credentials) proxied.Question {
	pair, err := tls.LoadX509KeyPair(client.Dir.Cert(), client.Dir.Key())
	require.NoError(c.t, err)
	return proxied.Question{Client: pair.Certificate, Begin: true}
}

// introduced returns the tenant's connection through a gateway that the test plays, and a new ticket.
func (p *process) introduced() (*grpc.ClientConn, ticket.Ticket) {
	conn, answer, err := p.introduce(p.c.issue(pki.Platform, "gateway"), p.c.beginning(p.c.tenant))
	require.NoError(p.c.t, err)
	client, err := grpc.NewClient("passthrough:///member", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return conn, nil }))
	require.NoError(p.c.t, err)
	p.c.t.Cleanup(func() { _ = client.Close() })
	return client, newTicket(*answer.Stamp)
}

func newTicket(stamp ticket.Stamp) ticket.Ticket {
	t := ticket.Ticket{Stamp: stamp}
	_, _ = rand.Read(t.ID[:]) // it never fails
	return t
}

func (c *cluster) under(t ticket.Ticket, fields ...string) context.Context {
	return metadata.AppendToOutgoingContext(c.context(), append(fields, proxied.TicketField, proxied.FormatTicket(t))...)
}

// count writes a key and reads it back, so its reply says how often that has been done.
var count = &pb.TxnRequest{Success: []*pb.RequestOp{
	{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("count")}}},
	{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("count")}}},
}}

// never would do the same, but its comparison always fails.
var never = &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("k"), Result: pb.Compare_LESS}}, Success: count.Success}

// countUnder sends that until it is answered, as a gateway would.
func (p *process) countUnder(t ticket.Ticket) (version, revision int64) {
	conn, _ := p.introduced()
	eventually(p.c.t, func() error {
		reply, err := pb.NewKVClient(conn).Txn(p.c.under(t), count)
		if err == nil {
			version, revision = reply.Responses[1].GetResponseRange().Kvs[0].Version, reply.Header.Revision
		}
		return err
	})
	return version, revision
}

func (p *process) counted() int64 {
	reply, err := p.client().Get(p.c.context(), "count")
	require.NoError(p.c.t, err)
	return reply.Kvs[0].Version
}

func TestATicketOutlastsRestartsCopiesAndRecoveries(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := retrying(t, 2)
	_, first := members[0].introduced()
	_, revision := members[0].countUnder(first)
	isRemembered := func(p *process, after string) {
		version, again := p.countUnder(first)
		require.Equal(t, []int64{1, revision, 1}, []int64{version, again, p.counted()}, "after %s", after)
	}
	isRemembered(members[1], "it was sent to another member")

	joiner := members[0].join(c.create(fleet.AsEmpty).run())
	serve(time.Hour, joiner)
	isRemembered(joiner, "a copy of the database")

	members = append(members, joiner)
	for _, p := range members {
		p.kill()
	}
	for _, p := range members {
		p.run()
	}
	serve(time.Hour, members...)
	isRemembered(members[1], "a restart of every member")

	for _, p := range members {
		p.kill()
	}
	source := c.recover(members[1])[0].run()
	serve(time.Hour, source)
	isRemembered(source, "a recovery")
}

func TestAnOverrideEndsEveryTicket(t *testing.T) {
	t.Parallel()
	c, members := retrying(t, 1)
	// The override finds both copies only in the log, and replays them outside any member.
	_, used := members[0].introduced()
	members[0].countUnder(used)
	members[0].countUnder(used)
	members = c.override(members[0], time.Second)
	serve(time.Hour, members...)
	conn, fresh := members[0].introduced()
	for _, old := range []ticket.Ticket{used, newTicket(used.Stamp)} {
		var trailer metadata.MD
		_, err := pb.NewKVClient(conn).Txn(c.under(old), count, grpc.Trailer(&trailer))
		require.ErrorIs(t, err, errExpired)
		require.Equal(t, []string{proxied.FormatTicket(ticket.Ticket{Stamp: fresh.Stamp})}, trailer.Get(proxied.StampField))
	}
	version, _ := members[0].countUnder(fresh)
	require.EqualValues(t, 2, version)
}

func TestCopiesOfAWriteThatRaceHaveOneResult(t *testing.T) {
	t.Parallel()
	c, members := retrying(t, 3)
	var conns []*grpc.ClientConn
	var stamp ticket.Stamp
	for _, p := range members {
		conn, given := p.introduced()
		conns, stamp = append(conns, conn), given.Stamp
	}
	const writes = 20
	for range writes {
		grant, write := newTicket(stamp), newTicket(stamp)
		var leases, revisions [3]int64
		var all sync.WaitGroup
		for i, conn := range conns {
			all.Go(func() {
				eventually(t, func() error {
					granted, err1 := pb.NewLeaseClient(conn).LeaseGrant(c.under(grant), &pb.LeaseGrantRequest{TTL: 600})
					written, err2 := pb.NewKVClient(conn).Txn(c.under(write), count)
					leases[i], revisions[i] = granted.GetID(), written.GetHeader().GetRevision()
					return errors.Join(err1, err2)
				})
			})
		}
		all.Wait()
		require.Equal(t, [3]int64{leases[0], leases[0], leases[0]}, leases)
		require.Equal(t, [3]int64{revisions[0], revisions[0], revisions[0]}, revisions)
	}
	require.EqualValues(t, writes, members[0].counted())
	leases, err := members[0].client().Leases(c.context())
	require.NoError(t, err)
	require.Len(t, leases.Leases, writes)
}

func TestALaterCopySaysOnlyWhatIsKnown(t *testing.T) {
	t.Parallel()
	c, members := retrying(t, 1)
	conn, given := members[0].introduced()
	kv, stamp := pb.NewKVClient(conn), given.Stamp

	// The first copy fails, and the second would succeed.
	failed, put := newTicket(stamp), &pb.PutRequest{Key: []byte("k"), IgnoreValue: true}
	require.ErrorContains(t, errOf(kv.Put(c.under(failed), put)), "key not found")
	c.put(members[0].client(), "k", strings.Repeat("v", 2000))
	require.ErrorContains(t, errOf(kv.Put(c.under(failed), put)), proxied.Unknown)

	long, put := newTicket(stamp), &pb.PutRequest{Key: []byte("k"), PrevKv: true}
	require.NoError(t, errOf(kv.Put(c.under(long), put)))
	require.ErrorContains(t, errOf(kv.Put(c.under(long), put)), proxied.Unknown, "its reply is too long to keep")

	// A deposed leader may have the first copy, and an override from that one would apply it (rule 20).
	require.NoError(t, errOf(kv.Txn(c.under(newTicket(stamp)), never)))
	term := members[0].state().Term // a lone voter has no election
	require.ErrorContains(t, errOf(kv.Txn(c.under(newTicket(stamp), proxied.DoubtField, "1", proxied.TermField, fmt.Sprint(uint64(term-1))), never)), proxied.Unknown)
	require.NoError(t, errOf(kv.Txn(c.under(newTicket(stamp), proxied.DoubtField, "1", proxied.TermField, fmt.Sprint(uint64(term))), never)), "no leader has been deposed since")

	// A lease that was granted long ago has its count started again, or else the client would hold it for too long.
	leases, grant := pb.NewLeaseClient(conn), newTicket(stamp)
	granted, err := leases.LeaseGrant(c.under(grant), &pb.LeaseGrantRequest{TTL: 30})
	require.NoError(t, err)
	require.NoError(t, errOf(leases.LeaseRevoke(c.context(), &pb.LeaseRevokeRequest{ID: granted.ID})))
	require.ErrorContains(t, errOf(leases.LeaseGrant(c.under(grant, proxied.DoubtField, "40000"), &pb.LeaseGrantRequest{TTL: 30})), proxied.Unknown)

	require.ErrorContains(t, errOf(pb.NewKVClient(members[0].dial(c.tenant)).Put(c.under(long), put)), "only a gateway")
}

func TestOnlyAGatewayIntroducesAndOnlyTheTenant(t *testing.T) {
	t.Parallel()
	c, members := retrying(t, 1)
	p, gateway, tenant := members[0], c.issue(pki.Platform, "gateway"), c.beginning(c.tenant)
	refuses := func(why string, as *pki.Credentials, questions ...proxied.Question) {
		_, _, err := p.introduce(as, questions...)
		assert.Error(t, err, why)
	}
	_, _, err := p.introduce(gateway, tenant)
	require.NoError(t, err)
	refuses("a tenant could speak as any of its users", c.tenant, c.beginning(c.user("root")))
	refuses("an agent is no gateway", c.issue(pki.Agent, "m1"), tenant)
	refuses("it is another cluster's", gateway, c.beginning(c.issue(pki.Tenant, pki.TenantOf("other", "other").Name)))
	refuses("it is another fleet's", gateway, c.beginning(newCluster(t).tenant))
	refuses("a gateway has no rights of its own", gateway, c.beginning(gateway))
	refuses("it names no client", gateway, proxied.Question{Begin: true})

	signed := func(side string, hash crypto.Hash) proxied.Question {
		return proxied.Question{Offer: true, Sign: []byte(strings.Repeat(" ", 64) + "TLS 1.3, " + side + " CertificateVerify\x00hash"), Hash: hash}
	}
	_, answer, err := p.introduce(gateway, signed("server", crypto.SHA256))
	require.NoError(t, err)
	require.NotEmpty(t, answer.Signature)
	refuses("that would open the peers' ports", gateway, signed("client", crypto.SHA256))
	refuses("its first bytes would be signed as a hash", gateway, signed("server", 0))

	p.kill()
	p.Tuning.Retry = false
	serve(time.Hour, p.run())
	refuses("the cluster no longer chooses it", gateway, tenant)
	refuses("the cluster no longer chooses it", gateway, signed("server", crypto.SHA256))
}
