package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	restoreAllArguments = "restore --all --latest --accept-data-loss --reason TEXT"
	// restoresAtOnce keeps the reference store busy, at 85 MB/s a stream, while half of them replay or boot.
	restoresAtOnce = 32
	// A fleet that wrote to the store within recentlyAlive is watched for watchOthers, which is longer than a round of its archive.
	recentlyAlive, watchOthers = 5 * time.Minute, 10 * time.Second
)

func (g *globals) showAllBackups(cmd *cobra.Command, client *access.Client) error {
	all, err := access.Await(cmd.Context(), client, api.ListStored, rpc.None{})
	if err != nil {
		return err
	}
	err = g.print(cmd, append([]api.Stored{}, all...), func(w io.Writer) {
		table := newColumns(w, "NAME", "UID", "STATE", "NEWEST REVISION", "NEWEST TIME")
		for _, c := range all {
			at := "-"
			if !c.NewestTime.IsZero() {
				at = timestamp(c.NewestTime)
			}
			table.row(c.Name, orDash(c.UID), c.State, c.NewestRevision, at)
		}
		table.flush()
		if n := len(missingAmong(all)); n > 0 {
			fmt.Fprintf(w, "\nThis fleet lacks %s. Once their own is off for good: %s\n", counted(n, "cluster"), g.command(restoreAllArguments))
		}
	})
	return cmp.Or(err, firstUnread(all))
}

func firstUnread(all []api.Stored) error {
	if i := slices.IndexFunc(all, func(c api.Stored) bool { return c.Unread != "" }); i >= 0 {
		return fmt.Errorf("what the store has of %s can't be read: %s", all[i].Name, oneLine(all[i].Unread))
	}
	return nil
}

// missingAmong returns those that the fleet lacks, the highest priority first.
func missingAmong(all []api.Stored) []api.Stored {
	missing := slices.DeleteFunc(slices.Clone(all), func(c api.Stored) bool { return c.State != api.StoredMissing })
	slices.SortStableFunc(missing, func(a, b api.Stored) int { return cmp.Compare(b.Spec.Priority, a.Spec.Priority) })
	return missing
}

type restoredCluster struct {
	Cluster  fleet.ClusterName `json:"cluster"`
	Revision fleet.Revision    `json:"revision"`
	Error    string            `json:"error,omitempty"`
}

// restoreAll can be run again after any failure. It then takes those that are still missing.
func (g *globals) restoreAll(cmd *cobra.Command, client *access.Client, req message.RestoreRequest, wait time.Duration) error {
	ctx := cmd.Context()
	if err := (message.OverrideRequest{Reason: req.Reason, RevokeLeases: req.RevokeLeases}).Check(); err != nil {
		return err
	}
	all, err := access.Await(ctx, client, api.ListStored, rpc.None{})
	missing := missingAmong(all)
	if err == nil && !req.ConfirmedStopped {
		err = checkStill(ctx, client, missing)
	}
	if err == nil {
		err = holdNames(ctx, client, missing)
	}
	if err != nil {
		return err
	}
	req.ConfirmedStopped = true // the command itself says that their fleet is gone
	results, failures := make([]restoredCluster, len(missing)), make([]error, len(missing))
	var restores sync.WaitGroup
	var printing sync.Mutex
	turns := make(chan struct{}, restoresAtOnce)
	for i, c := range missing {
		turns <- struct{}{}
		restores.Go(func() {
			defer func() { <-turns }()
			results[i].Cluster = c.Name
			results[i].Revision, failures[i] = restoreMissing(ctx, client, c, req, wait)
			if failures[i] != nil {
				results[i].Error = oneLine(failures[i].Error())
			}
			printing.Lock()
			defer printing.Unlock()
			if g.output == "text" {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", c.Name, cmp.Or(results[i].Error, fmt.Sprint("revision ", results[i].Revision)))
			}
		})
	}
	restores.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	err = g.print(cmd, results, func(w io.Writer) {
		done := "Restored"
		if wait <= 0 {
			done = "Recorded the restores of"
		}
		fmt.Fprintf(w, "%s %d of %s that the fleet lacked.\n", done, len(missing)-len(failures), counted(len(missing), "cluster"))
	})
	return cmp.Or(cmp.Or(failures...), firstUnread(all), err)
}

// checkStill refuses if the store shows that another fleet still runs some of those clusters. It can't show that none does.
func checkStill(ctx context.Context, client *access.Client, missing []api.Stored) error {
	const watched = 8
	recent := slices.DeleteFunc(slices.Clone(missing), func(c api.Stored) bool { return time.Since(c.NewestTime) > recentlyAlive })
	if len(recent) == 0 {
		return nil
	}
	slices.SortFunc(recent, func(a, b api.Stored) int { return b.NewestTime.Compare(a.NewestTime) })
	select {
	case <-ctx.Done():
	case <-time.After(watchOthers):
	}
	for _, c := range recent[:min(len(recent), watched)] {
		if now, err := newestRevision(ctx, client, message.ClusterRef{Cluster: c.Name, UID: c.UID}); err == nil && now > c.NewestRevision {
			return fleet.Refuse(fleet.Unsealed, "another fleet is still writing to %s, so nothing was restored. Turn that fleet off for good, or restore the lost clusters by name", c.Name)
		}
	}
	return ctx.Err()
}

// holdNames gives a record to each that has none. It is blocked until it is restored.
func holdNames(ctx context.Context, client *access.Client, missing []api.Stored) error {
	if len(missing) == 0 {
		return nil
	}
	var specs []fleet.Spec
	for _, c := range missing {
		specs = append(specs, c.Spec)
	}
	_, err := client.Apply(ctx, api.ApplyRequest{Specs: specs})
	return err
}

func restoreMissing(ctx context.Context, client *access.Client, c api.Stored, req message.RestoreRequest, wait time.Duration) (_ fleet.Revision, err error) {
	req.ClusterRef = message.ClusterRef{Cluster: c.Name, UID: c.UID}
	if req.To.Revision, err = newestRevision(ctx, client, req.ClusterRef); err != nil {
		return 0, err
	}
	made, err := access.Await(ctx, client, api.Restore, req)
	// A machine replays one database at a time, and a small fleet has fewer machines than there are restores.
	for end := time.Now().Add(max(wait, time.Minute)); fleet.ReasonOf(err) == fleet.Busy && time.Now().Before(end); time.Sleep(importPoll) {
		made, err = access.Await(ctx, client, api.Restore, req)
	}
	if err != nil {
		return 0, err
	}
	return made.Revision, awaitRestored(ctx, client, c.Name, false, made, wait)
}

func (g *globals) verifyBackups(cmd *cobra.Command, client *access.Client, args []string) error {
	name := args[0]
	revision, err := access.Await(cmd.Context(), client, api.VerifyBackups, fleet.ClusterName(name))
	if err != nil {
		return err
	}
	return g.print(cmd, map[string]any{"cluster": name, "revision": revision}, func(w io.Writer) {
		fmt.Fprintf(w, "The store restores %s to revision %d, and the result matches the running cluster.\n", name, revision)
	})
}
