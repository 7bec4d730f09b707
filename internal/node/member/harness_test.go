package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/leases"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/threads"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// soon is far longer than anything takes, so that a busy machine passes too.
const soon = time.Minute

// TestMain makes the test binary a member when it is started as one.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "member" {
		walfile.UseSmallSegments()
		os.Exit(m.Run())
	}
	leases.CheckpointEvery, bodyTimeout = 2*time.Second, 10*time.Second
	if idle, err := time.ParseDuration(os.Getenv(forgetful) + "s"); err == nil {
		logins.TokenIdle = idle
	}
	if os.Getenv(endlessCompaction) != "" {
		storePace.SweepRest = time.Hour
	}
	if os.Getenv(jammedDisk) != "" {
		go feignJam()
	}
	var config Config
	flags := pflag.NewFlagSet("member", pflag.ExitOnError)
	config.Bind(flags)
	_ = flags.Parse(os.Args[2:]) // exits on an error
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	run := Run
	if os.Getenv(faulty) != "" {
		run = runFaulty
	}
	fmt.Fprintln(os.Stderr, run(ctx, config))
	os.Exit(1)
}

// cluster plays the agent and the operator for real member processes.
type cluster struct {
	t               testing.TB
	dir             string
	authority       *pki.Authority
	agent, operator *http.Client
	tenant          *pki.Credentials
	tuning          fleet.Tuning
	// noBound leaves members with the least bound on leases. Otherwise they are told the highest.
	noBound bool
	serial  uint32
}

const testUID = "uid"

type process struct {
	Config
	c      *cluster
	cmd    *exec.Cmd
	exited chan struct{}
	// relay, if set, is where its peers dial it.
	relay fleet.Address
}

func (p *process) peerURL() string { return cmp.Or(p.relay, p.Address).PeerURL() }

func newCluster(t testing.TB) *cluster {
	c := &cluster{t: t, dir: t.TempDir()}
	var err error
	c.authority, err = pki.CreateAuthority(filepath.Join(c.dir, "authority"))
	require.NoError(t, err)
	c.agent = rpc.NewClient(c.issue(pki.Agent, "m0"), pki.Member)
	c.operator = rpc.NewClient(c.issue(pki.Operator, "op0"), pki.Member)
	c.tenant = c.issue(pki.Tenant, pki.TenantOf("shop", testUID).Name)
	return c
}

// whole returns three voters with open gates. The first leads.
func whole(t testing.TB) (*cluster, []*process) {
	c := newCluster(t)
	members := c.form(3)
	serve(time.Hour, members...)
	return c, members
}

func (c *cluster) form(voters int) []*process {
	members := []*process{c.create(fleet.AsSource).run()}
	for range voters - 1 {
		members = append(members, members[0].join(c.create(fleet.AsEmpty).run()))
	}
	return members
}

func (c *cluster) issue(role pki.Role, name string, hosts ...string) *pki.Credentials {
	dir := pki.Dir(filepath.Join(c.dir, string(role)+"-"+name))
	require.NoError(c.t, c.authority.Issue(dir, pki.Identity{Role: role, Name: name}, hosts...))
	creds, err := pki.Load(dir)
	require.NoError(c.t, err)
	return creds
}

var hosts atomic.Uint32

// newAddress uses a loopback host of its own, so that no other test or client can take its ports.
func newAddress() fleet.Address {
	pid, n := os.Getpid(), hosts.Add(1)
	host, port := fmt.Sprintf("127.%d.%d.%d", 200+pid>>16%50, pid>>8&255, pid&255), 12000+3*int(n)
	at := func(port int) string { return fmt.Sprintf("%s:%d", host, port) }
	return fleet.Address{Client: at(port), Peer: at(port + 1), Control: at(port + 2)}
}

// place returns a member of a generation, on a volume that the caller has yet to fill.
func (c *cluster) place(g fleet.Generation) *process {
	c.serial++
	p := &process{c: c, Config: Config{Address: newAddress(), Machine: "m0", Tuning: c.tuning}}
	p.Identity = fleet.Identity{UID: testUID, Volume: fleet.NewVolumeID("shop", c.serial), Member: fleet.NewMemberID(g, c.serial)}
	p.Volume = filepath.Join(c.dir, string(p.Identity.Volume))
	host, _, err := net.SplitHostPort(p.Address.Peer)
	require.NoError(c.t, err)
	p.Credentials = c.issue(pki.Member, pki.MemberOf("shop", testUID).Name, host).Dir
	return p
}

// create makes a volume of the first generation.
func (c *cluster) create(kind fleet.RewriteKind) *process {
	p := c.place(1)
	require.NoError(c.t, os.Mkdir(p.Volume, 0o700))
	return p.rewrite(kind, fleet.Origin{})
}

// recover makes a second generation from copies of the volumes, the first being its source.
func (c *cluster) recover(old ...*process) []*process {
	var next []*process
	var origin fleet.Origin
	for i, o := range old {
		p, kind := c.place(2), fleet.AsWarm
		require.NoError(c.t, os.CopyFS(p.Volume, os.DirFS(o.Volume)))
		if i == 0 {
			disk, err := etcddir.Read(p.dataDir())
			require.NoError(c.t, err)
			origin.Log, kind = disk.Log, fleet.AsSource
		}
		next = append(next, p.rewrite(kind, origin))
	}
	return next
}

func (p *process) rewrite(kind fleet.RewriteKind, origin fleet.Origin) *process {
	g := p.Identity.Generation()
	require.NoError(p.c.t, etcddir.Rewrite(p.dataDir(), etcddir.Target{
		Kind: kind, IDs: walfile.IDsOf(p.Identity), Generation: g,
		Name: string(p.Identity.Volume), PeerURL: p.peerURL(), Origin: origin,
	}))
	p.writeManifest(volume.Manifest{Identity: p.Identity})
	return p
}

func (p *process) writeManifest(m volume.Manifest) {
	require.NoError(p.c.t, os.WriteFile(volume.ManifestPath(p.Volume), m.Encode(), 0o600))
}

func (p *process) command() *exec.Cmd {
	cmd := exec.Command(os.Args[0], p.Args()...)
	cmd.Env = append(os.Environ(), p.Env()...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (p *process) start() *process { return p.launch(p.command()) }

// exitOfAPanic is the status with which Go ends a program that panics.
const exitOfAPanic = 2

func (p *process) launch(cmd *exec.Cmd) *process {
	exited := make(chan struct{})
	p.cmd, p.exited = cmd, exited
	if cmd.Stderr == nil {
		cmd.Stderr = p.c.t.Output()
	}
	if cmd.Args[0] == os.Args[0] {
		require.NoError(p.c.t, threads.Start(cmd))
	} else {
		require.NoError(p.c.t, cmd.Start()) // stock etcd, with the usual timer slack
	}
	go func() {
		_ = cmd.Wait() // it is always killed
		close(exited)
	}()
	p.c.t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have exited
		<-exited
		assert.NotEqual(p.c.t, exitOfAPanic, cmd.ProcessState.ExitCode(), "member %s panicked", p.Identity.Member)
	})
	return p
}

func (p *process) run() *process {
	p.start().await(func(s message.MemberState) bool { return s.Booted })
	return p
}

// runWith sets those variables in its environment.
func (p *process) runWith(names ...string) *process {
	cmd := p.command()
	for _, name := range names {
		cmd.Env = append(cmd.Env, name+"=1")
	}
	p.launch(cmd).state()
	return p
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // it may have exited
	<-p.exited
}

func (p *process) signal(s syscall.Signal) { require.NoError(p.c.t, p.cmd.Process.Signal(s)) }

func (p *process) look(prove time.Duration) (message.MemberState, error) {
	return api.LookMember.Call(p.c.context(), p.c.operator, p.Address.Control, api.LookRequest{Identity: p.Identity, Prove: prove})
}

func (p *process) await(want func(message.MemberState) bool) (s message.MemberState) {
	p.c.t.Helper()
	eventually(p.c.t, func() (err error) {
		if s, err = p.look(0); err == nil && !want(s) {
			err = fmt.Errorf("member %s is %+v", p.Identity.Member, s)
		}
		return err
	})
	return s
}

func (p *process) state() message.MemberState {
	return p.await(func(s message.MemberState) bool { return s.Booted })
}

func (p *process) propose(proposal fleet.Proposal) error {
	_, err := api.Propose.Call(p.c.context(), p.c.operator, p.Address.Control, message.ProposeRequest{Identity: p.Identity, Proposal: proposal})
	return err
}

// change asks a leader until it has made the change.
func (p *process) change(kind fleet.ChangeKind, of *process) {
	p.c.t.Helper()
	change := fleet.Change{Kind: kind, Member: of.Identity.Member, URLs: []string{of.peerURL()}}
	asked := false
	eventually(p.c.t, func() error {
		from := p.state().Membership
		if asked && made(change, from) { // a call that timed out took effect
			return nil
		}
		asked = true
		return p.propose(fleet.Proposal{Change: change, From: from})
	})
}

func (p *process) join(joiner *process) *process {
	p.change(fleet.AddLearner, joiner)
	p.change(fleet.Promote, joiner)
	return joiner
}

func (p *process) grant(d time.Duration) {
	eventually(p.c.t, func() error {
		lease := api.Lease{Identity: p.Identity, Until: api.Now().Add(d), Duration: d}
		_, err := api.PushLease.Call(p.c.context(), p.c.agent, p.Address.Control, lease)
		if err == nil && !p.c.noBound {
			_, err = api.PushLeaseBound.Call(p.c.context(), p.c.agent, p.Address.Control, api.LeaseBound{Identity: p.Identity, Longest: 9e9 * time.Second})
		}
		return err
	})
}

func (p *process) ready(wait time.Duration) bool {
	balancer := rpc.NewClient(p.c.issue(pki.Platform, "gateway"), pki.Member)
	defer balancer.CloseIdleConnections()
	ready, err := api.Ready.Call(p.c.context(), balancer, p.Address.Control, api.ReadyRequest{Cluster: "shop", Wait: wait})
	require.NoError(p.c.t, err)
	return ready
}

func serve(lease time.Duration, members ...*process) {
	for _, p := range members {
		p.grant(lease)
	}
	for _, p := range members {
		// A member that is slow, or is taking a snapshot, says so without waiting.
		for began := time.Now(); !p.ready(soon - time.Since(began)); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) >= soon {
				p.c.t.Fatalf("it never became ready, and is %+v", p.state())
			}
		}
	}
}

// client is etcd's own, which retries. dial gives a bare connection, which doesn't.
func (p *process) client() *clientv3.Client { return p.c.client(p.Address.ClientURL()) }

func (c *cluster) client(endpoints ...string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: c.tenant.Client(pki.Member), Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(askIfWithheld)}})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (p *process) dial(creds *pki.Credentials) *grpc.ClientConn {
	return p.dialThrough(creds, askIfWithheld)
}

// askIfWithheld repeats a call whose result was withheld (rule 20), since a starved cluster may hold an election in any test.
func askIfWithheld(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	for {
		if err := invoke(ctx, method, req, reply, conn, options...); !isWithheld(err) {
			return err
		}
	}
}

func isWithheld(err error) bool { return errors.Is(err, livegate.UnknownOutcome(errFirstProposal)) }

func (p *process) dialThrough(creds *pki.Credentials, calls grpc.UnaryClientInterceptor) *grpc.ClientConn {
	conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(creds.Client(pki.Member))), grpc.WithUnaryInterceptor(calls))
	require.NoError(p.c.t, err)
	p.c.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func webClient(config *tls.Config) *http.Client {
	return &http.Client{Timeout: soon, Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, DisableKeepAlives: true}}
}

func (c *cluster) context() context.Context { return c.contextFor(2 * soon) }

// bulkContext is for a load of thousands of writes.
func (c *cluster) bulkContext() context.Context { return c.contextFor(10 * soon) }

func (c *cluster) contextFor(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) put(client *clientv3.Client, key, value string, options ...clientv3.OpOption) (revision int64) {
	c.t.Helper()
	eventually(c.t, func() error {
		reply, err := client.Put(c.context(), key, value, options...)
		if err == nil {
			revision = reply.Header.Revision
		}
		return err
	})
	return revision
}

func (c *cluster) get(client *clientv3.Client, key string, options ...clientv3.OpOption) string {
	c.t.Helper()
	reply, err := client.Get(c.context(), key, options...)
	require.NoError(c.t, err)
	if len(reply.Kvs) == 0 {
		return ""
	}
	return string(reply.Kvs[0].Value)
}

func eventually(t testing.TB, try func() error) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.NoError(t, try()) }, soon, 2*time.Millisecond)
}
