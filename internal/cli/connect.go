package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// clusterFanOut bounds the clusters that one command asks about at once.
const clusterFanOut = 16

type (
	runFunc   = func(*cobra.Command, []string) error
	fleetFunc = func(*cobra.Command, *access.Client, []string) error
)

// asViewer runs a command with the least privilege in --dir, and asAdmin with the most.
func (g *globals) asViewer(run fleetFunc) runFunc { return g.connected(access.OpenViewer, run) }
func (g *globals) asAdmin(run fleetFunc) runFunc  { return g.connected(access.Open, run) }

func (g *globals) connected(open func(string) (*access.Client, error), run fleetFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		if err := sim.CheckNoTwin(g.dir); err != nil {
			return err
		}
		client, err := open(g.dir)
		if err != nil {
			return err
		}
		defer client.Close()
		return renewing(cmd.Context(), client, func() error { return run(cmd, client, args) })
	}
}

// renewing renews the certificate while a command runs, which may be for months, and after it.
func renewing(ctx context.Context, client *access.Client, run func() error) error {
	renew := func(ctx context.Context) {
		if err := client.Renew(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("could not renew your certificate, which expires soon", "error", err)
		}
	}
	running, stop := context.WithCancel(ctx)
	var meanwhile sync.WaitGroup
	meanwhile.Go(func() {
		for client.AwaitRenewal(running) {
			renew(running)
		}
	})
	err := run()
	stop()
	meanwhile.Wait()
	if !errors.Is(err, access.ErrNoOperator) && !rpc.BadCertificate(err) {
		renew(ctx)
		if trust := client.Trust(); trust.UnderWay() {
			_ = client.Follow(ctx, trust) // a role that this command did not use stays listed by `authority status`
		}
	}
	return err
}

// complete offers names from the live fleet to the shell.
func (g *globals) complete(names func(api.Overview) []string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
		client, err := access.OpenViewer(g.dir)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer client.Close()
		view, _ := client.Overview(cmd.Context()) // with no answer there is nothing to offer
		return slices.DeleteFunc(names(view), func(name string) bool {
			return !strings.HasPrefix(name, prefix) || slices.Contains(args, name)
		}), cobra.ShellCompDirectiveNoFileComp
	}
}

func (g *globals) completeClusters() cobra.CompletionFunc {
	return g.complete(func(view api.Overview) (names []string) {
		for _, c := range view.Clusters {
			names = append(names, string(c.Name))
		}
		return names
	})
}

// choose returns the named clusters or, with none named, those that the filter accepts.
func choose(ctx context.Context, client *access.Client, named []string, filter func(message.Summary) bool) ([]fleet.ClusterName, error) {
	var names []fleet.ClusterName
	for _, name := range named {
		if !slices.Contains(names, fleet.ClusterName(name)) {
			names = append(names, fleet.ClusterName(name))
		}
	}
	if len(names) > 0 {
		return names, nil
	}
	view, err := client.Overview(ctx)
	for _, c := range sortedByName(view.Clusters) {
		if filter(c) {
			names = append(names, c.Name)
		}
	}
	return names, err
}

func everyCluster(message.Summary) bool { return true }

// forEach calls f for every item, a few at a time, with a progress bar on a terminal. It stops at
// the first error.
func forEach[In, Out any](cmd *cobra.Command, items []In, f func(context.Context, In) (Out, error)) ([]Out, error) {
	done := func() {}
	if len(items) > 1 && onTerminal(os.Stderr) {
		bars := mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(50))
		bar := bars.AddBar(int64(len(items)), mpb.BarRemoveOnComplete(),
			mpb.PrependDecorators(decor.Name(cmd.Name()+" ")), mpb.AppendDecorators(decor.CountersNoUnit("%d/%d")))
		done = bar.Increment
		defer bars.Wait()
		defer bar.Abort(true)
	}
	results := make([]Out, len(items))
	group, ctx := errgroup.WithContext(cmd.Context())
	group.SetLimit(clusterFanOut)
	for i, item := range items {
		group.Go(func() (err error) {
			defer done()
			if err = ctx.Err(); err == nil {
				results[i], err = f(ctx, item)
			}
			return err
		})
	}
	return results, group.Wait()
}
