// Package rotation replaces a fleet's certificate authority. Whoever has its key takes the operators from stage to stage
// (see pki.Stage), and between two stages has one of them survey the fleet.
package rotation

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// A machine has this long to answer, which includes a write for each of its members.
	machinePatience, machinesAtOnce = 5 * time.Second, 256
	// A person counts as a user for a day after their last call. A client or gateway that has gone counts for an hour,
	// since it often comes back with another key or name.
	personCountsFor, programCountsFor = 25 * time.Hour, time.Hour
	// clockSlack allows for two machines' clocks, when a client that was sent away from one has turned up at the other.
	clockSlack = 5 * time.Second
)

// Surveyor is what an operator needs to ask the whole fleet.
type Surveyor struct {
	Peers                      map[fleet.OperatorID]string
	Machines                   []scheduling.Machine
	Clusters                   []fleet.Cluster
	Revoked                    pki.Revoked
	Operators, Agents, Members *http.Client
}

// Survey tells every part the news, and returns who has yet to act on it.
func (s Surveyor) Survey(ctx context.Context, news api.TrustNews) (behind []string, users []api.OldUser) {
	var mu sync.Mutex
	var sightings []api.Sighting
	silent := map[fleet.MachineID]error{}
	var calls errgroup.Group
	calls.SetLimit(machinesAtOnce)
	tell := func(client *http.Client, address string, unanswered func(error)) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, machinePatience)
			defer cancel()
			report, err := api.TellTrust.Call(ctx, client, address, news)
			mu.Lock()
			defer mu.Unlock()
			if behind, sightings = append(behind, report.Behind...), append(sightings, report.Sightings...); err != nil {
				unanswered(err)
			}
			return nil
		})
	}
	for id, address := range s.Peers {
		tell(s.Operators, address, func(error) { behind = append(behind, "operator/"+string(id)) })
	}
	for _, m := range s.Machines {
		tell(s.Agents, m.Agent, func(err error) { silent[m.ID] = err })
	}
	_ = calls.Wait() // none fails
	// A member whose agent has died goes on serving, and must accept its clients' new certificates.
	for _, c := range s.Clusters {
		for _, m := range c.Members {
			if silent[m.Machine] != nil && m.Address.Control != "" {
				tell(s.Members, m.Address.Control, func(error) {})
			}
		}
	}
	_ = calls.Wait() // none fails
	for _, id := range slices.Sorted(maps.Keys(silent)) {
		// After the retirement, silence says nothing of a machine's certificate.
		if news.Trust.UnderWay() {
			users = append(users, api.OldUser{Kind: api.SilentMachine, Name: string(id)})
		} else if rpc.BadCertificate(silent[id]) {
			users = append(users, api.OldUser{Kind: api.SilentMachine, Name: string(id), Seen: time.Now()})
		}
	}
	if slices.Sort(behind); !news.Trust.UnderWay() {
		return behind, users
	}
	return behind, append(users, oldUsers(sightings, s.Revoked, time.Now())...)
}

// oldUsers returns the holders who have an old connection open, or have not shown a new certificate since their last old one.
// Those who have been revoked are shut out already.
func oldUsers(sightings []api.Sighting, revoked pki.Revoked, now time.Time) []api.OldUser {
	type holder struct {
		pki.Identity
		key string
	}
	moved := map[holder]time.Time{}
	for _, s := range sightings {
		if h := (holder{s.Holder, s.Key}); !s.Old && s.At.After(moved[h]) {
			moved[h] = s.At
		}
	}
	seen := map[api.OldUser]time.Time{}
	for _, s := range sightings {
		if revoked.Has(s.Holder.String()) || revoked.Has(pki.Identity{Role: pki.Key, Name: s.Key}.String()) {
			continue
		}
		user, countsFor := api.OldUser{Kind: string(s.Holder.Role), Name: s.Holder.Name}, personCountsFor
		switch s.Holder.Role {
		case pki.Tenant:
			cluster, _, _ := strings.Cut(s.Holder.Name, "/")
			user, countsFor = api.OldUser{Kind: "client", Name: cluster, User: s.Holder.User}, programCountsFor
		case pki.Platform:
			user.Kind, countsFor = "gateway", programCountsFor
		}
		gone := now.Sub(s.At) > countsFor || moved[holder{s.Holder, s.Key}].Add(clockSlack).After(s.At)
		if s.Old && (s.Open || !gone) && s.At.After(seen[user]) {
			seen[user] = s.At
		}
	}
	var users []api.OldUser
	for user, at := range seen {
		user.Seen = at
		users = append(users, user)
	}
	slices.SortFunc(users, func(a, b api.OldUser) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name), cmp.Compare(a.User, b.User))
	})
	return users
}
