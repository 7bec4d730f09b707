package operator

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// judgeMirrors answers a keeper from a read of the ledger that began after it asked (rule 12).
func (o *Operator) judgeMirrors(ctx context.Context, refs []mirror.Ref) ([]mirror.Standing, error) {
	o.inventory.awaitFirst(ctx) // which may show that the ledger is an old copy
	if !slices.ContainsFunc(refs, o.mayBeNew) {
		o.store.AwaitCompany(ctx)
	}
	if err := o.syncLedger(ctx); err != nil {
		return nil, err
	}
	keeper, standings := fleet.MachineID(rpc.Caller(ctx).Name), make([]mirror.Standing, len(refs))
	for i, ref := range refs {
		if r, exists := o.store.Peek(ref.Of.Volume.Cluster()); exists && r.Mirror(ref.ID) != nil {
			standings[i] = o.store.JudgeMirror(o.hints.floorsOf, keeper, ref).ArchivedThrough(o.archiving(&r.Cluster).Spares())
			for _, m := range r.Members {
				if agent := o.hints.machine(m.Machine).Agent; standings[i].Live && agent != "" && m.Volume != ref.Of.Volume {
					standings[i].Agents = append(standings[i].Agents, agent)
				}
			}
		} else if r.Will.HasStandby(ref.ID, keeper) {
			standings[i] = o.judgeStandby(&r.Cluster, keeper, ref)
		} else {
			standings[i] = o.judgeUnlisted(ctx, keeper, ref)
			standings[i].Unnamed = o.store.JudgeMirror(o.hints.floorsOf, keeper, ref).Unnamed
		}
	}
	return standings, nil
}

func (o *Operator) judgeStandby(c *fleet.Cluster, keeper fleet.MachineID, ref mirror.Ref) mirror.Standing {
	return o.store.JudgeMirror(o.hints.floorsOf, keeper, ref).ReachingBackTo(o.archiving(c).Spares())
}

// mayBeNew reports whether a generation's first write may be waiting for that mirror.
func (o *Operator) mayBeNew(ref mirror.Ref) bool {
	r, _ := o.store.Peek(ref.Of.Volume.Cluster())
	m := r.Mirror(ref.ID)
	if m == nil && r.Will.At(fleet.WillDrafted, fleet.WillMade) && r.Will.Heir == ref.Of {
		return false
	}
	return m == nil || m.State == fleet.Attaching
}

// nonce has 80 random bits.
func nonce() string { return strings.ToLower(rand.Text()[:16]) }

// surroundings is the part of an observation that takes no look.
func (o *Operator) surroundings(seen *plan.Observation) {
	settings := o.store.CachedSettings()
	grounds := o.hints.pictureWith(settings.Drained).groundsOf(seen.Cluster.Spec.Pool)
	seen.Operator, seen.Machines, seen.Zones, seen.Nonce = o.id, grounds.Machines, grounds.Zones, nonce()
	seen.Remainder, seen.Booked, seen.Line = grounds.Remainder, o.inventory.rooms.bookings(), o.currentLine().Line
	seen.Policy = plan.Policy{Lease: max(o.Lease, settings.LongestLease), Clocks: o.Clocks, Mirror: settings.Mirror, Cold: o.Cold, Clusters: o.store.Count()}
	seen.Policy.Retention, seen.Policy.Rebalance = o.Backups.request(seen.Cluster).Retain, settings.Policy().Rebalance
	seen.Policy.Version, seen.Policy.Wills = o.store.FleetVersion(), !o.NoWills
	seen.Wardens = o.wardens.of(seen.Cluster.UID)
	// The ledger outlives that zone if an operator elsewhere can seal the store, and take it over.
	_, unsealable := o.backups.Conditional()
	if most := o.zones().Concentration(); most != nil && (most.Operators == most.Of || unsealable != nil) {
		seen.Policy.LedgerZone = fleet.Zone(most.Zone)
	}
}

// mirrorVerdict is what mirrorsDue found of one version of a record, under one policy and version of the fleet.
type mirrorVerdict struct {
	version ledger.Version
	policy  fleet.MirrorPolicy
	release fleet.Version
	due     bool
}

// mirrorsDue reports whether a cluster's mirrors or its will are not those that it should have. Every listing asks
// that of every cluster, so the answer is kept until its record or a machine changes.
func (o *Operator) mirrorsDue(c fleet.Cluster) bool {
	verdicts, name := o.hints.picture.Load().verdicts, c.Spec.Name
	if verdicts == nil {
		return false // no machine is known yet
	}
	if kept, ok := verdicts.Load(name); ok {
		if v := kept.(mirrorVerdict); v.version == o.store.CachedVersion(name) && v.policy == o.store.CachedSettings().Mirror && v.release == o.store.FleetVersion() {
			return v.due
		}
	}
	r, _ := o.store.Peek(name)
	seen := plan.Observation{Cluster: r.Cluster}
	o.surroundings(&seen)
	due, err := contain(slog.With("cluster", name), func() bool { return plan.MirrorsDue(seen) || plan.WillDue(seen) })
	verdicts.Store(name, mirrorVerdict{r.Version, seen.Policy.Mirror, seen.Policy.Version, due || err != nil})
	return due || err != nil
}

// relayTail copies the entries that a source lacks from the logs that have them to its agent (rule 14).
func (o *Operator) relayTail(ctx context.Context, e reconcile.RelayTail, moved func()) error {
	to, tail := e.To, e.Tail
	head, err := json.Marshal(api.PutTailRequest{To: to, After: tail[0].After, Last: tail[len(tail)-1].Last})
	if err != nil {
		return err
	}
	parts := []io.Reader{bytes.NewReader(append(head, '\n'))}
	for _, stretch := range tail {
		entries, err := api.ReadTail.Open(ctx, o.Agents, o.hints.machine(stretch.Machine).Agent, api.TailRequest{UID: to.UID, Stretch: stretch})
		if err != nil {
			return fmt.Errorf("reading the entries after %v on %s: %s", stretch.After, stretch.Machine, err.Error())
		}
		defer entries.Close()
		parts = append(parts, io.TeeReader(entries, progress(moved)))
	}
	if _, err := api.PutTail.Upload(ctx, o.Agents, o.hints.machine(e.Machine).Agent, io.MultiReader(parts...)); err != nil {
		return fmt.Errorf("storing the tail for %s: %s", to.Volume, err.Error())
	}
	return nil
}

// progress is called for each write.
type progress func()

func (moved progress) Write(b []byte) (int, error) {
	moved()
	return len(b), nil
}
