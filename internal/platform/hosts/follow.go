package hosts

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
)

// In a storm the routes change all the time, and a gateway's disk is its clients' too.
const saveRoutesEvery, savesInARow = 10 * time.Second, 5

// Follower gets a gateway its routes. It keeps the last on the site's disk, so that a gateway can
// start while no operator answers.
type Follower struct {
	client      *http.Client
	operators   []string
	bind        string
	path        string
	credentials pki.Dir
	asking      int
	hurried     chan struct{}
	started     bool
	// known are the last routes, by port. through is as in routesHeld, and zero asks for them all.
	known   Routes
	through int64
	// saved is the tag of those on the disk.
	saved uint64
	saves *rate.Limiter
}

// NewFollower returns the follower of a site's gateway.
func NewFollower(s Site, p Part, client *http.Client) *Follower {
	return &Follower{
		client: client, operators: p.Operators, bind: p.Gateway.Bind, path: filepath.Join(string(s), "routes.json"), asking: rand.N(len(p.Operators)),
		saves: rate.NewLimiter(rate.Every(saveRoutesEvery), savesInARow), hurried: make(chan struct{}), credentials: s.Credentials(),
	}
}

// Routes is a gateway.Config.Routes. After a failure it asks the next operator.
func (f *Follower) Routes(ctx context.Context, after uint64) (orchestrator.RoutesReply, error) {
	if !f.started {
		f.started = true
		var saved Routes
		if text, err := os.ReadFile(f.path); err == nil && json.Unmarshal(text, &saved) == nil {
			f.known, f.saved = saved, saved.Tag
			return f.reply(after), nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, routesPoll+silentAfter)
	defer cancel()
	err := f.update(ctx)
	if f.saved != f.known.Tag && f.saves.Allow() {
		f.Save()
	}
	if err != nil {
		f.asking = (f.asking + 1) % len(f.operators)
		return orchestrator.RoutesReply{}, err
	}
	return f.reply(after), nil
}

// Save writes the routes to the disk, unless they are there. Call it when the gateway has stopped.
func (f *Follower) Save() {
	if f.saved == f.known.Tag {
		return
	}
	text, _ := json.Marshal(f.known) // it has only strings and numbers
	if err := durable.WriteFile(f.path, text, 0o600); err != nil {
		slog.Warn("the routes were not saved", "error", err)
		return
	}
	f.saved = f.known.Tag
}

func (f *Follower) update(ctx context.Context) error {
	next, through, err := f.askEither(ctx)
	if err != nil {
		return err
	}
	if next.Tag != f.known.Tag {
		if lost := f.lostFrom(next); len(lost) > 0 {
			_, err = putBackPorts.Call(ctx, f.client, f.operators[f.asking], lost) // the next routes have them
			return err
		}
		f.known = next
	}
	f.through = through
	return nil
}

// ask returns the next routes, which have only their tag if that is the known one.
func (f *Follower) ask(ctx context.Context, operator string, after int64) (next Routes, through int64, _ error) {
	changes, err := getRouteChanges.Call(ctx, f.client, operator, routesHeld{f.known.Tag, after})
	if err := f.credentials.Learn(changes.Trust); err != nil {
		slog.Warn("can't note the rotation of the fleet's authority", "error", err)
	}
	next = Routes{changes.Tag, changes.Changed}
	if err != nil || after == 0 || next.Tag == f.known.Tag {
		return next, changes.Through, err
	}
	next.Clusters = slices.Clone(f.known.Clusters)
	for _, r := range changes.Changed {
		if i, found := slices.BinarySearchFunc(next.Clusters, r, byPort); found {
			next.Clusters[i] = r
		} else {
			next.Clusters = slices.Insert(next.Clusters, i, r)
		}
	}
	if tagOf(next.Clusters) != next.Tag { // a ledger that was rebuilt has other versions, and may lack rows
		return f.ask(ctx, operator, 0)
	}
	return next, changes.Through, nil
}

// lostFrom returns the ports that new routes lack, with their clusters. A port is never given up, so the ledger has lost those.
func (f *Follower) lostFrom(routes Routes) (lost []Route) {
	kept, held := make(map[fleet.ClusterName]bool, len(routes.Clusters)), make(map[int]bool, len(routes.Clusters))
	for _, r := range routes.Clusters {
		kept[r.Cluster], held[r.Port] = true, true
	}
	for _, r := range f.known.Clusters {
		if !kept[r.Cluster] && !held[r.Port] {
			lost = append(lost, Route{Cluster: r.Cluster, Port: r.Port})
		}
	}
	return lost
}

func (f *Follower) reply(after uint64) orchestrator.RoutesReply {
	reply := orchestrator.RoutesReply{Version: f.known.Tag}
	if f.known.Tag == after {
		return reply
	}
	reply.Routes = make([]orchestrator.Route, 0, len(f.known.Clusters))
	for _, r := range f.known.Clusters {
		reply.Routes = append(reply.Routes, orchestrator.Route{Cluster: r.Cluster, Listen: net.JoinHostPort(f.bind, strconv.Itoa(r.Port)), Members: r.Members, Zones: r.Zones})
	}
	return reply
}
