// Package contender is the ways that people recover etcd without Requorum, scripted to their best
// case. Each runs stock etcd in the simulated world, through the same scheduler and gateway, and
// shares none of Requorum's decisions.
package contender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// The contenders.
const (
	Restore  = "restore"
	Force    = "force"
	Reattach = "reattach"
)

// Names lists them.
var Names = []string{Restore, Force, Reattach}

const (
	// Detection is how long after a fault a contender learns of it: about when Requorum does.
	Detection = fleet.DefaultSuspectAfter
	// fanOut bounds the clusters that are built or backed up at once.
	fanOut = 16
)

// Contender keeps a bare fleet's clusters alive.
type Contender struct {
	kind, binary, dir string
	fleet             *sim.Fleet
	authority         *pki.Authority
	store             *backup.Store
	control           *http.Client
	queue             queue
	machines          []scheduling.Machine
	clusters          []*cluster
	// life ends with Close. work counts what runs until then.
	life context.Context
	end  context.CancelFunc
	work sync.WaitGroup

	mu   sync.Mutex
	load map[fleet.MachineID]int
	// kept has the dead machines whose volumes can be moved.
	dead, kept map[fleet.MachineID]bool
	failures   []error
	noticed    sync.Once
}

// Start builds the fleet file's clusters in a bare fleet. The world's limits are not yet on.
func Start(ctx context.Context, kind string, f *sim.Fleet, binary string) (_ *Contender, err error) {
	c := &Contender{
		kind: kind, binary: binary, dir: filepath.Join(f.Dir, "contender"), fleet: f,
		queue: queue{scheduler: f.Scheduler(), queued: map[scheduling.Verb]int{}},
		load:  map[fleet.MachineID]int{}, dead: map[fleet.MachineID]bool{}, kept: map[fleet.MachineID]bool{},
	}
	c.life, c.end = context.WithCancel(context.WithoutCancel(ctx))
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if c.authority, err = f.Authority(); err != nil {
		return nil, err
	}
	creds, err := c.issue("platform", pki.Identity{Role: pki.Platform, Name: "contender"})
	if err != nil {
		return nil, err
	}
	c.control = rpc.NewClient(creds, pki.Member)
	if c.machines, err = c.queue.scheduler.Machines(ctx); err != nil {
		return nil, err
	}
	for _, spec := range f.Layout().File.Clusters {
		cl := &cluster{Contender: c, spec: spec, state: message.Creating}
		for i := range spec.Members {
			m, err := cl.newMember(slices.Concat(spec.Layout, make([]string, spec.Members))[i])
			if err != nil {
				return nil, err
			}
			cl.members = append(cl.members, m)
		}
		c.clusters = append(c.clusters, cl)
	}
	return c, c.each(ctx, (*cluster).build)
}

func (c *Contender) each(ctx context.Context, do func(*cluster, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fanOut)
	for _, cl := range c.clusters {
		group.Go(func() error { return do(cl, ctx) })
	}
	return group.Wait()
}

func (c *Contender) issue(name string, id pki.Identity, hosts ...string) (*pki.Credentials, error) {
	dir := c.credentialsOf(name)
	if err := c.authority.Issue(dir, id, hosts...); err != nil {
		return nil, err
	}
	return pki.Load(dir)
}

func (c *Contender) credentialsOf(name string) pki.Dir {
	return pki.Dir(filepath.Join(c.dir, "credentials", name))
}

// place takes the emptiest live machine in a place that has none of the cluster's members, in the
// zone that has the fewest.
func (c *cluster) place(within string) (fleet.MachineID, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	zones, free := map[fleet.Zone]int{}, []scheduling.Machine(nil)
	for _, m := range c.machines {
		switch {
		case slices.ContainsFunc(c.members, func(other *member) bool { return other.machine == m.ID }):
			zones[m.Zone]++
		case !c.dead[m.ID] && c.load[m.ID] < m.Capacity && (within == "" || m.Site().In(within)):
			free = append(free, m)
		}
	}
	if len(free) == 0 {
		return "", fmt.Errorf("no machine has room for a member of %s", c.spec.Name)
	}
	best := slices.MinFunc(free, func(a, b scheduling.Machine) int {
		return cmp.Or(cmp.Compare(zones[a.Zone], zones[b.Zone]), cmp.Compare(c.load[a.ID], c.load[b.ID]))
	})
	c.load[best.ID]++
	return best.ID, nil
}

func (c *Contender) find(name fleet.ClusterName) *cluster {
	return c.clusters[slices.IndexFunc(c.clusters, func(cl *cluster) bool { return cl.spec.Name == name })]
}

// Connect returns a cluster's stable address and credentials.
func (c *Contender) Connect(_ context.Context, name fleet.ClusterName) (access.Tenant, error) {
	cl := c.find(name)
	return access.Tenant{Endpoints: []string{"https://" + cl.endpoint}, CACert: cl.tenant.CA(), Cert: cl.tenant.Cert(), Key: cl.tenant.Key()}, nil
}

// Arm takes the backups that Restore needs, and switches the world's limits on.
func (c *Contender) Arm(ctx context.Context) (err error) {
	if c.kind == Restore {
		if c.store, err = backup.Open(ctx, c.fleet.BackupURL()); err != nil {
			return err
		}
		if err := c.store.Mark(ctx); err != nil {
			return err
		}
		if err := c.each(ctx, (*cluster).backUp); err != nil {
			return err
		}
	}
	return c.fleet.Enforce(ctx)
}

// Clusters reports each cluster's state.
func (c *Contender) Clusters(context.Context) (all []message.Summary, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cl := range c.clusters {
		all = append(all, message.Summary{Name: cl.spec.Name, State: cl.state, Members: cl.spec.Members, Voters: cl.voters})
	}
	return all, nil
}

// TwoVoters returns when a cluster that was rebuilt from one member got its second, if it has.
func (c *Contender) TwoVoters(name fleet.ClusterName) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.find(name).twoVoters
}

// Err says why any recovery gave up.
func (c *Contender) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(c.failures...)
}

func (c *Contender) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && c.life.Err() == nil {
		c.failures = append(c.failures, err)
	}
}

// Close stops the scripts. The members' processes end with the fleet.
func (c *Contender) Close() {
	c.end()
	c.work.Wait()
	for _, cl := range c.clusters {
		cl.hangUp()
	}
	if c.store != nil {
		_ = c.store.Close() // nothing is being written
	}
}

// Killed tells of a place that has just died, and of its volumes. A contender handles one incident:
// the places that it has been told of by Detection after the first.
func (c *Contender) Killed(place string, volumes sim.Volumes) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.machines {
		if m.Site().In(place) {
			c.dead[m.ID], c.kept[m.ID] = true, volumes == sim.Keep
		}
	}
	c.noticed.Do(func() {
		c.work.Go(func() {
			if pause(c.life, Detection) {
				c.fail(c.respond())
			}
		})
	})
}

// respond plans every cluster's moves, and then runs all the scripts at once.
func (c *Contender) respond() error {
	var moves []*move
	var scripts []func()
	// The longest boots go first, so that they pass while the others wait.
	bytes := map[*cluster]int64{}
	for _, cl := range c.clusters {
		bytes[cl] = cl.bytes()
	}
	for i, cl := range slices.SortedStableFunc(slices.Values(c.clusters), func(a, b *cluster) int { return cmp.Compare(bytes[b], bytes[a]) }) {
		cl.order = i
		script, err := cl.plan()
		if err != nil {
			return err
		}
		moves = append(moves, cl.moves...)
		scripts = append(scripts, func() {
			if err := script(c.life); err != nil {
				c.fail(fmt.Errorf("%s: %w", cl.spec.Name, err))
			}
		})
	}
	c.queue.add(moves)
	for _, script := range scripts {
		c.work.Go(script)
	}
	return nil
}

func initialCluster(members []*member) string {
	var peers []string
	for _, m := range members {
		peers = append(peers, string(m.volume)+"="+m.peerURL)
	}
	return strings.Join(peers, ",")
}
