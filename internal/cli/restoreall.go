package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	restoreAllArguments = "restore --all --latest --accept-data-loss --confirm-stopped --reason TEXT"
	// restoresAtOnce keeps the reference store busy, at 85 MB/s a stream, while half of them replay or boot.
	restoresAtOnce = 32
	// Each then waits for over a minute where clocks may stop (rule 11), and needs no turn for that.
	waitingAtOnce = 512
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
		for _, c := range all {
			if c.State == api.StoredUnused {
				fmt.Fprintf(w, "An import or restore of %s has not opened. If none is under way: %s\n", c.Name, g.command("erase %s --uid %s --destroy-data", c.Name, c.UID))
			} else if c.Missing != "" && c.Successor == "" {
				fmt.Fprintf(w, "The latest of %s (%s) can't be restored: %s.\n", c.Name, c.UID, oneLine(c.Missing))
			}
		}
		if n := len(missingAmong(all)) + len(contestedAmong(all)); n > 0 {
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

// contestedAmong returns the UIDs of each name that a person must choose among.
func contestedAmong(all []api.Stored) map[fleet.ClusterName][]fleet.ClusterUID {
	choices := map[fleet.ClusterName][]fleet.ClusterUID{}
	for _, c := range all {
		if c.State == api.StoredContested {
			choices[c.Name] = append(choices[c.Name], c.UID)
		}
	}
	return choices
}

// showPassedOver names each cluster that was neither deleted nor restored, and is not restored now.
func (g *globals) showPassedOver(w io.Writer, all []api.Stored) {
	for _, c := range all {
		switch {
		case c.State != api.StoredNamesake || c.Successor != "":
		case c.NewestTime.IsZero():
			fmt.Fprintf(w, "NOT RESTORED: %s (%s) was never deleted, and the store has nothing of it that can be restored.\n", c.Name, c.UID)
		default:
			fmt.Fprintf(w, "NOT RESTORED: %s (%s) was never deleted, but this fleet has declined it, or has another of that name. To get it: %s\n",
				c.Name, c.UID, g.command("restore %s --uid %s --latest --as NEW", c.Name, c.UID))
		}
	}
}

type restoredCluster struct {
	Cluster  fleet.ClusterName `json:"cluster"`
	Revision fleet.Revision    `json:"revision"`
	Error    string            `json:"error,omitempty"`
}

// restoreAll can be run again after any failure. It then takes those that are still missing.
func (g *globals) restoreAll(cmd *cobra.Command, client *access.Client, req message.RestoreRequest, authority string, wait time.Duration) error {
	ctx := cmd.Context()
	if err := (message.OverrideRequest{Reason: req.Reason, RevokeLeases: req.RevokeLeases}).Check(); err != nil {
		return err
	}
	if !req.ConfirmedStopped {
		return fleet.Refuse(fleet.Unsealed, "the store can't show that the lost fleet's clusters have stopped, and two copies of one would both take writes. Once you know that it is off for good, add --confirm-stopped")
	}
	all, err := access.Await(ctx, client, api.ListStored, rpc.None{})
	missing := missingAmong(all)
	if err == nil {
		err = succeedFleet(ctx, client, authority)
	}
	if err == nil {
		err = holdNames(cmd, client, missing)
	}
	if err != nil {
		return err
	}
	recorded, err := recordedRestores(ctx, client, all)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(recorded)) {
		missing = append(missing, api.Stored{Name: name})
	}
	results, failures := make([]restoredCluster, len(missing)), make([]error, len(missing))
	var restores sync.WaitGroup
	var printing sync.Mutex
	turns, unopened := make(chan struct{}, restoresAtOnce), make(chan struct{}, waitingAtOnce)
	for i, c := range missing {
		unopened <- struct{}{}
		turns <- struct{}{}
		restores.Go(func() {
			defer func() { <-unopened }()
			var err error
			made, begun := recorded[c.Name]
			if !begun {
				made, err = restoreMissing(ctx, client, c, req, wait)
			}
			<-turns
			if err == nil {
				err = awaitRestored(ctx, client, c.Name, false, made, wait)
			}
			results[i].Cluster, results[i].Revision, failures[i] = c.Name, made.Revision, err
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
	contested := contestedAmong(all)
	for _, name := range slices.Sorted(maps.Keys(contested)) {
		refusal := mustChoose(name, contested[name])
		results, failures = slices.Concat(results, []restoredCluster{{Cluster: name, Error: oneLine(refusal.Error())}}), slices.Concat(failures, []error{refusal})
		if g.output == "text" {
			fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", name, oneLine(refusal.Error()))
		}
	}
	notices := cmd.ErrOrStderr()
	if g.output == "text" {
		notices = cmd.OutOrStdout()
	}
	g.showPassedOver(notices, slices.DeleteFunc(slices.Clone(all), func(c api.Stored) bool { return recorded[c.Name].Key != "" }))
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	err = g.print(cmd, results, func(w io.Writer) {
		done := "Restored"
		if wait <= 0 {
			done = "Recorded the restores of"
		}
		fmt.Fprintf(w, "%s %d of %s that the fleet lacked.\n", done, len(results)-len(failures), counted(len(results), "cluster"))
	})
	return cmp.Or(cmp.Or(failures...), firstUnread(all), err)
}

// recordedRestores returns the snapshots of the restores that an earlier run began, and that have yet to take writes.
func recordedRestores(ctx context.Context, client *access.Client, all []api.Stored) (map[fleet.ClusterName]fleet.Backup, error) {
	recorded := map[fleet.ClusterName]fleet.Backup{}
	for _, c := range all {
		if c.State != api.StoredNamesake {
			continue
		}
		h, err := access.Read(ctx, client, api.GetHistory, c.Name)
		if err != nil && fleet.ReasonOf(err) != fleet.NotFound {
			return nil, err
		}
		pending := h.Record.Override
		for _, cert := range slices.Backward(h.Certificates) {
			if cert.Case.Opened == h.Record.Opened {
				pending = cmp.Or(pending, cert.Override)
			}
		}
		if !h.Record.Inherited && !h.Record.Deleting && pending != nil && pending.Restore && pending.Block.Backup != nil {
			recorded[c.Name] = *pending.Block.Backup
		}
	}
	return recorded, nil
}

// succeedFleet does nothing with no directory. The key in it never leaves this machine.
func succeedFleet(ctx context.Context, client *access.Client, dir string) error {
	if dir == "" {
		return nil
	}
	authority, err := pki.LoadAuthority(dir)
	if err != nil {
		return fleet.Refuse(fleet.Invalid, "%v", err)
	}
	own, err := os.ReadFile(client.AuthorityFile())
	if err != nil {
		return err
	}
	lost, err := authority.Vouch(own)
	if err == nil {
		_, err = access.Change(ctx, client, api.SucceedFleet, lost)
	}
	return err
}

// holdChosen gives a record to a lost fleet's cluster that has none, as --all does.
func holdChosen(cmd *cobra.Command, client *access.Client, ref message.ClusterRef) error {
	ctx := cmd.Context()
	if _, err := access.Read(ctx, client, api.GetHistory, ref.Cluster); fleet.ReasonOf(err) != fleet.NotFound {
		return err
	}
	all, err := access.Await(ctx, client, api.ListStored, rpc.None{})
	return cmp.Or(err, holdNames(cmd, client, slices.DeleteFunc(all, func(c api.Stored) bool {
		return c.Name != ref.Cluster || c.UID != ref.UID || c.State != api.StoredMissing && c.State != api.StoredContested
	})))
}

// holdNames gives a record to each that has none. It is blocked until it is restored.
func holdNames(cmd *cobra.Command, client *access.Client, missing []api.Stored) error {
	if len(missing) == 0 {
		return nil
	}
	var specs []fleet.Spec
	for _, c := range missing {
		specs = append(specs, c.Spec)
	}
	applied, err := client.Apply(cmd.Context(), api.ApplyRequest{Specs: specs})
	for _, c := range missing {
		if c.Fleet == "" && slices.Contains(applied.Created, c.Name) {
			fmt.Fprintf(cmd.ErrOrStderr(), "DEFAULT SETTINGS: the store has no record of %s, so apply your fleet file again.\n", c.Name)
		}
	}
	return err
}

func restoreMissing(ctx context.Context, client *access.Client, c api.Stored, req message.RestoreRequest, wait time.Duration) (made fleet.Backup, err error) {
	req.ClusterRef = message.ClusterRef{Cluster: c.Name, UID: c.UID}
	if err := aimAtLatest(ctx, client, &req, true); err != nil {
		return made, err
	}
	made, err = access.Await(ctx, client, api.Restore, req)
	// A machine replays one database at a time, and a small fleet has fewer machines than there are restores.
	for end := time.Now().Add(max(wait, time.Minute)); fleet.ReasonOf(err) == fleet.Busy && time.Now().Before(end); time.Sleep(importPoll) {
		made, err = access.Await(ctx, client, api.Restore, req)
	}
	return made, err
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
