package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/rows"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// A backup is known to work only once it has been restored. A trial restores one into an agent's scratch space, and
// compares the checksum of every row with a running member's.

// failedTrialsEvery is how soon an operator hears of another's trial.
const failedTrialsEvery = 30 * time.Second

// keepTrying tries, once in each period, one of the replica's clusters at random, and one whose last trial failed.
func (o *Operator) keepTrying(ctx context.Context) {
	period, last := o.Backups.VerifyEvery, time.Now()
	every(ctx, min(failedTrialsEvery, cmp.Or(period, failedTrialsEvery)), func() {
		o.readTrials(ctx)
		if period == 0 || o.Backups.Every == 0 || time.Since(last) < period || !o.crew.calm.Load() {
			return
		}
		last = time.Now()
		failed, byFailure := o.unrestorable(), map[bool][]fleet.ClusterName{}
		for r := range o.store.Each {
			if name := r.Spec.Name; o.peers.owner(name) == o.id && r.Phase == fleet.Open && !r.Inherited {
				byFailure[slices.Contains(failed, name)] = append(byFailure[slices.Contains(failed, name)], name)
			}
		}
		for _, names := range byFailure {
			name := names[rand.N(len(names))]
			revision, err := o.verifyBackups(ctx, name)
			slog.Info("a restore was tried", "cluster", name, "revision", revision, "error", err)
		}
	})
}

func (o *Operator) readTrials(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	if failed, err := o.backups.FailedTrials(ctx, o.Credentials.Fleet); err == nil { // a store that is down is reported elsewhere
		o.failedTrials.Store(&failed)
	}
}

// unrestorable returns the clusters whose last trial failed.
func (o *Operator) unrestorable() (names []fleet.ClusterName) {
	for _, c := range *cmp.Or(o.failedTrials.Load(), new([]backup.Cluster)) {
		if r, exists := o.store.Cached(c.Name); exists && r.UID == c.UID {
			names = append(names, c.Name)
		}
	}
	slices.Sort(names)
	return names
}

// errUnrestorable marks a finding about the backups, as against a trial that could not be made.
var errUnrestorable = errors.New("its backups can't be restored")

// verifyBackups makes a trial, and notes its outcome if it has one.
func (o *Operator) verifyBackups(ctx context.Context, name fleet.ClusterName) (fleet.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	r, err := o.store.Get(ctx, name)
	if err != nil {
		return 0, err
	}
	revision, failure := o.tryRestore(ctx, r.Cluster)
	if failure != nil && !errors.Is(failure, errUnrestorable) {
		return 0, failure
	} else if now, _ := o.store.Cached(name); now.UID != r.UID || now.Generation != r.Generation {
		return 0, fleet.Refuse(fleet.Busy, "%s was recovered or deleted during the trial", name)
	}
	err = o.backups.NoteTrial(ctx, o.Credentials.Fleet, backup.Cluster{Name: name, UID: r.UID}, failure)
	o.readTrials(ctx)
	return revision, cmp.Or(failure, err)
}

func (o *Operator) tryRestore(ctx context.Context, c fleet.Cluster) (fleet.Revision, error) {
	serving := o.servingOrder(c)
	leader := slices.IndexFunc(serving, func(m fleet.Member) bool { return o.hints.sighting(m.Machine, m.Volume).Leads })
	if leader < 0 {
		return 0, fleet.Refuse(fleet.Busy, "%s has no leader that serves, so there is nothing to compare a restore with", c.Spec.Name)
	}
	if began, _ := o.backups.Began(ctx, c, o.store.Certificates); began != nil || c.Baseless != 0 { // the restore shows any other trouble
		return 0, fleet.Refuse(fleet.Busy, "%s has yet to get the first snapshot of its present history", c.Spec.Name)
	}
	m, agentOf := serving[0], func(m fleet.Member) string { return o.hints.machine(m.Machine).Agent }
	ctx, stop := o.untilSilent(ctx, m.Machine)
	defer stop()
	before, err := api.LookMember.Call(ctx, o.Members, m.Address.Control, api.LookRequest{Identity: c.Identity(m)})
	if err != nil {
		return 0, err
	}
	if _, err := api.FlushArchive.Call(ctx, o.Agents, agentOf(serving[leader]), c.Identity(serving[leader])); err != nil {
		return 0, fmt.Errorf("the archive was not brought up to date: %w", err)
	}
	stream, err := api.ListRestoredRows.Open(ctx, o.Agents, agentOf(m), message.ClusterRef{Cluster: c.Spec.Name, UID: c.UID})
	if fleet.ReasonOf(err) == fleet.Damaged {
		return 0, fmt.Errorf("%w: %w", errUnrestorable, err)
	} else if err != nil {
		return 0, err
	}
	defer stream.Close()
	restored, restoredFailed, err := api.ReadRows(stream)
	if err != nil {
		return 0, err
	}
	live, err := api.ListRows.Open(ctx, o.Members, serving[leader].Address.Control, api.RowsRequest{Identity: c.Identity(serving[leader]), Old: restored.Heading})
	if err != nil {
		return 0, err
	}
	defer live.Close()
	running, runningFailed, err := api.ReadRows(live)
	if err != nil {
		return 0, err
	}
	differs := rows.Compare(restored, running)
	switch err := cmp.Or(restoredFailed(), runningFailed()); {
	case err != nil:
		return 0, err
	case differs != nil:
		return 0, fmt.Errorf("%w: %w", errUnrestorable, fleet.Refuse(fleet.Diverged, "the result differs from the running cluster: %s", differs.Why))
	case restored.Revision < before.Floor.Revision:
		return 0, fmt.Errorf("%w: %w", errUnrestorable, fleet.Refuse(fleet.Behind, "they end at revision %d, and the cluster had reached %d", restored.Revision, before.Floor.Revision))
	}
	return restored.Revision, nil
}
