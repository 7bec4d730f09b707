package agent_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// tenant is a cluster of one member, and the writes that it has acknowledged.
type tenant struct {
	*machine
	id      fleet.Identity
	at      fleet.Address
	written []string
}

// attach gives the machine an empty volume, with its member placed.
func (m *machine) attach(cluster fleet.ClusterName) *tenant {
	return m.attachAs(identity(cluster, 1, 1))
}

func (m *machine) attachAs(id fleet.Identity) *tenant {
	c := &tenant{machine: m, id: id}
	require.NoError(m.t, os.Mkdir(c.path(), 0o700))
	c.place()
	return c
}

func (c *tenant) place() {
	c.at = fleet.Address{Client: c.address(), Peer: c.address(), Control: c.address()}
	text, err := json.Marshal(c.at)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.Machine.Placement(c.id.Volume), text, 0o600))
}

// create makes a cluster that runs and holds some writes.
func (m *machine) create(cluster fleet.ClusterName) *tenant {
	c := m.attach(cluster)
	must(m, api.Rewrite, c.firstRewrite())
	must(m, api.Run, c.permit())
	c.write(5)
	return c
}

func (c *tenant) path() string { return c.Machine.Volume(c.id.Volume) }
func (c *tenant) data() string { return volume.DataDir(c.path()) }
func (c *tenant) ref() message.VolumeRef {
	return message.VolumeRef{UID: c.id.UID, Volume: c.id.Volume}
}
func (c *tenant) pids() []int { return pidsIn(c.path() + "\x00") }

func (c *tenant) look() message.VolumeState { return must(c.machine, api.LookVolume, c.ref()) }
func (c *tenant) permit() message.Permit {
	return message.Permit{Identity: c.id, Starts: c.look().Starts}
}

func (c *tenant) sealRequest() message.TestifyRequest {
	return message.TestifyRequest{VolumeRef: c.ref(), Seal: c.id.Generation()}
}

func (c *tenant) seal() fleet.Testimony { return must(c.machine, api.Testify, c.sealRequest()) }

func (c *tenant) firstRewrite() message.RewriteRequest {
	return message.RewriteRequest{Kind: fleet.AsSource, To: c.id, PeerURL: c.at.PeerURL(), Origin: fleet.Origin{Source: c.id.Volume}}
}

// nextRewrite makes the volume the source of the next generation.
func (c *tenant) nextRewrite(t fleet.Testimony) message.RewriteRequest {
	require.Nil(c.t, t.Fault)
	to := fleet.Identity{UID: c.id.UID, Volume: c.id.Volume, Member: fleet.NewMemberID(c.id.Generation()+1, 1)}
	return message.RewriteRequest{Kind: fleet.AsSource, From: c.id.Member, To: to, PeerURL: c.at.PeerURL(), Origin: fleet.Origin{Source: to.Volume, Log: t.Disk.Log}}
}

// resume finishes a recovery, and checks that nothing was lost.
func (c *tenant) resume(req message.RewriteRequest) {
	c.t.Helper()
	must(c.machine, api.Rewrite, req)
	c.id = req.To
	must(c.machine, api.Run, c.permit())
	c.verify()
}

func (c *tenant) signal(sig syscall.Signal) int {
	pids := c.pids()
	require.Len(c.t, pids, 1)
	require.NoError(c.t, syscall.Kill(pids[0], sig))
	return pids[0]
}

// powerOff kills the agent and then the member, which is therefore not restarted.
func (c *tenant) powerOff() {
	c.killAgent()
	c.signal(syscall.SIGKILL)
	c.eventually("the member is dead", func() bool {
		lock, err := volume.TryLock(c.path())
		if err == nil {
			lock.Release()
		}
		return err == nil
	})
}

// copyTo copies the volume at one instant, as a disk snapshot would.
func (c *tenant) copyTo(dir string) {
	if len(c.pids()) > 0 {
		c.signal(syscall.SIGSTOP)
		defer c.signal(syscall.SIGCONT)
	}
	out, err := exec.Command("cp", "-a", c.path(), dir).CombinedOutput()
	require.NoError(c.t, err, "%s", out)
}

func (c *tenant) replaceWith(dir string) {
	require.NoError(c.t, os.Rename(c.path(), dir+".replaced"))
	require.NoError(c.t, os.Rename(dir, c.path()))
}

func (c *tenant) client() *clientv3.Client {
	creds := c.credentials(pki.TenantOf(c.id.Volume.Cluster(), c.id.UID))
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{c.at.ClientURL()}, TLS: creds.Client(pki.Member), Logger: zap.NewNop()})
	require.NoError(c.t, err)
	return client
}

func (c *tenant) put(client *clientv3.Client) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	key := fmt.Sprintf("key-%06d", len(c.written))
	_, err := client.Put(ctx, key, key)
	if err == nil {
		c.written = append(c.written, key)
	}
	return err == nil
}

func (c *tenant) write(n int) {
	c.t.Helper()
	client := c.client()
	defer client.Close()
	for range n {
		c.eventually("a write is acknowledged", func() bool { return c.put(client) })
	}
}

// load writes without a pause until stop is called.
func (c *tenant) load() (stop func()) {
	client := c.client()
	ctx, cancel := context.WithCancel(c.t.Context())
	var writer sync.WaitGroup
	begun := make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	writer.Go(func() {
		for ctx.Err() == nil {
			if !c.put(client) {
				time.Sleep(poll)
			}
			begin()
		}
	})
	<-begun
	return func() {
		cancel()
		_ = client.Close()
		writer.Wait()
	}
}

// verify checks that the member answers, and has every acknowledged write.
func (c *tenant) verify() {
	c.t.Helper()
	client := c.client()
	defer client.Close()
	held := map[string]bool{}
	c.eventually("a read is answered", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		reply, err := client.Get(ctx, "key-", clientv3.WithPrefix())
		if err != nil {
			return false
		}
		for _, kv := range reply.Kvs {
			held[string(kv.Value)] = true
		}
		return true
	})
	for _, key := range c.written {
		require.True(c.t, held[key], "%s was acknowledged and lost", key)
	}
}

// awaitFloor waits until the agent has heard a floor that includes every acknowledged write.
func (c *tenant) awaitFloor() fleet.Floor {
	var floor fleet.Floor
	c.eventually("the floor covers the writes", func() bool {
		floor = c.look().Floors[c.id.FloorKey()]
		return int(floor.Revision) > len(c.written)
	})
	return floor
}

func (c *tenant) awaitFault(want ...fleet.Reason) {
	c.t.Helper()
	var state message.VolumeState
	c.eventually("the start is refused", func() bool {
		state = c.look()
		return state.Fault != nil && !state.Running
	})
	require.Contains(c.t, want, state.Fault.Reason, state.Fault.Detail)
	require.Empty(c.t, c.pids())
}
