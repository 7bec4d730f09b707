// Package upgrade finds out which release each part of a fleet runs, and keeps out the machines whose release is too old.
//
// Only the programs of the last release may run beside this one, and only until the fleet's version is raised. A part
// of this release says so when it is asked, and in each call that it makes. A part of 0.1 does neither. Nothing else in
// the product asks what another part can do: it reads the fleet's version.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// A part that has not answered after answerWithin counts as silent.
const answerWithin, askAtOnce = 3 * time.Second, 256

// The kinds of part.
const operator, machine, member, gateway = "operator", "machine", "member", "gateway"

// reply is the way in which a part met the question.
type reply uint8

const (
	silent    reply = iota
	before01        // its program is from before release 0.1
	release01       // it lacks the call, and has those of 0.1
	answered
)

// answer is what one operator or agent said.
type answer struct {
	api.Part
	reply reply
	api.Releases
}

// census has an answer for every operator and machine.
type census []answer

// take asks them all.
func (w *Watch) take(ctx context.Context) (census, error) {
	machines, err := w.Scheduler.Machines(ctx)
	if err != nil {
		return nil, fmt.Errorf("listing the fleet's machines: %w", err)
	}
	all := make(census, len(w.Peers)+len(machines))
	var asking errgroup.Group
	asking.SetLimit(askAtOnce)
	for i, id := range slices.Sorted(maps.Keys(w.Peers)) {
		asking.Go(func() error {
			all[i] = ask(ctx, api.Part{Kind: operator, Name: string(id)}, w.Operators, w.Peers[id], api.DeleteBackedUp.IsMissing)
			return nil
		})
	}
	for i, m := range machines {
		asking.Go(func() error {
			all[len(w.Peers)+i] = ask(ctx, api.Part{Kind: machine, Name: string(m.ID)}, w.Agents, m.Agent, api.FillArchive.IsMissing)
			return nil
		})
	}
	return all, cmp.Or(asking.Wait(), ctx.Err())
}

// ask puts the question to one part. No release before 0.2 names itself, so 0.1 is told from the earlier ones by a call that it brought.
func ask(ctx context.Context, part api.Part, client *http.Client, address string, lacksCallOf01 func(context.Context, *http.Client, string) (bool, error)) answer {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	said, err := api.AskRelease.Call(ctx, client, address, rpc.None{})
	if err == nil {
		return answer{part, answered, said}
	} else if !errors.Is(err, rpc.ErrNoSuchCall) {
		return answer{Part: part}
	}
	switch lacks, err := lacksCallOf01(ctx, client, address); {
	case err != nil:
		return answer{Part: part}
	case lacks:
		return answer{Part: part, reply: before01}
	}
	return answer{Part: part, reply: release01}
}

// judge says what stands between a fleet of that version and the newest.
func (c census) judge(version fleet.Version) api.Upgrade {
	u := api.Upgrade{FleetVersion: version, Release: fleet.NewestVersion}
	gateways := map[string]api.GatewayCall{}
	for _, a := range c {
		if a.reply == silent {
			u.Silent = append(u.Silent, a.Part)
		} else if a.Own < u.Release {
			u.Older = append(u.Older, a.Part)
		}
		for _, volume := range slices.Sorted(maps.Keys(a.Members)) {
			if part, release := (api.Part{Kind: member, Name: string(volume)}), a.Members[volume]; release == nil {
				u.Silent = append(u.Silent, part)
			} else if *release < u.Release {
				u.Older = append(u.Older, part)
			}
		}
		for name, call := range a.Gateways { // one that was restarted may have turned to another operator
			if last, seen := gateways[name]; !seen || call.Age < last.Age {
				gateways[name] = call
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(gateways)) {
		if gateways[name].Release < u.Release {
			u.Older = append(u.Older, api.Part{Kind: gateway, Name: name})
		}
	}
	u.Due = version < u.Release && len(u.Older)+len(u.Silent) == 0
	return u
}

// highestVersion is the highest fleet version that any part remembers, and that this program knows.
func (c census) highestVersion() (highest fleet.Version) {
	for _, a := range c {
		highest = max(highest, a.FleetVersion)
	}
	return min(highest, fleet.NewestVersion)
}

// names returns the parts of one kind that met the question in one way.
func (c census) names(kind string, way reply) (names []string) {
	for _, a := range c {
		if a.Kind == kind && a.reply == way {
			names = append(names, a.Name)
		}
	}
	return names
}

// refuseToJoin stops an operator that was put straight into a fleet from before 0.1. One such operator among newer
// ones stops nobody, since that would cost the ledger its quorum.
func (c census) refuseToJoin(self fleet.OperatorID) error {
	others := slices.DeleteFunc(slices.Clone(c), func(a answer) bool { return a.Name == string(self) })
	old := others.names(operator, before01)
	if len(old) == 0 || len(others.names(operator, release01))+len(others.names(operator, answered)) > 0 {
		return nil
	}
	return fleet.Refuse(fleet.Mismatch, "the operator %s runs a program from before release 0.1, which can't work beside this one: "+
		"put the last program back here, and upgrade every part to 0.1 first", old[0])
}
