package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/contender"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/drill/traffic"
)

func init() { register(drillCommand, demoCommand) }

// maxSeed keeps a new seed short enough to type again.
const maxSeed = 1_000_000

func newSeed() uint64 { return 1 + rand.Uint64N(maxSeed) }

// reportFiles are where a report is written, besides standard output.
type reportFiles struct{ json, plot string }

func (f *reportFiles) flags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.json, "json", "", "also write the report as JSON to this file")
	cmd.Flags().StringVar(&f.plot, "plot", "", "write a plot of clusters writable over time to this SVG file")
}

// check finds a wrong path before a long run, and not after it.
func (f *reportFiles) check() error {
	for _, path := range []string{f.json, f.plot} {
		if info, err := os.Stat(filepath.Dir(path)); err != nil || !info.IsDir() {
			return fleet.Refuse(fleet.Invalid, "%s can't be written: %s is not a directory", path, filepath.Dir(path))
		}
	}
	return nil
}

func (f *reportFiles) finish(g *globals, cmd *cobra.Command, r *report.Report) error {
	err := g.print(cmd, r, r.Text)
	if f.json != "" {
		text, failed := json.Marshal(r)
		err = errors.Join(err, failed, renameio.WriteFile(f.json, append(text, '\n'), 0o644))
	}
	if f.plot != "" {
		err = errors.Join(err, renameio.WriteFile(f.plot, report.Plot([]*report.Report{r}), 0o644))
	}
	if !r.Summary.Passed {
		err = errors.Join(err, fmt.Errorf("the drill failed, with seed %d", r.Seed))
	}
	return err
}

func drillCommand(g *globals) *cobra.Command {
	var (
		o             drill.Options
		files         reportFiles
		shard, start  string
		operatorFlags []string
		passive       bool
		gateway       string
	)
	cmd := &cobra.Command{
		Use: "drill SCENARIO", Short: "Run a scenario's traffic and faults, and judge what clients saw", Args: cobra.ExactArgs(1),
		Long: "Start a fleet, send traffic through real etcd clients, inject the scenario's faults, and check\n" +
			"every request and reply. With --dir, drill the fleet that is running there, and leave it running.",
		Example: "  requorum drill scenarios/storm.yaml --json storm.json\n" +
			"  requorum drill scenarios/storm.yaml --contender reattach --seed 7\n" +
			"  requorum drill scenarios/storm.yaml --operator-flag=--admission=false\n" +
			"  requorum drill scenarios/harborline.yaml --dir fleet --seed 7 --shard 3/40 --start 1800000000",
		RunE: func(cmd *cobra.Command, args []string) error {
			sc, err := drill.Load(args[0])
			if err != nil {
				return err
			}
			sc.OperatorFlags = append(sc.OperatorFlags, operatorFlags...)
			sc.Fleet.World.PassiveGateway = sc.Fleet.World.PassiveGateway || passive
			if passive && cmd.Flags().Changed("dir") {
				return fleet.Refuse(fleet.Invalid, "a running fleet has its gateways already: give it world.passiveGateway when it is made")
			}
			if err := errors.Join(files.check(), parseShard(shard, &o), chooseStart(start, cmd.InOrStdin(), &o), chooseGateway(gateway, sc, cmd.Flags().Changed("dir"))); err != nil {
				return err
			}
			// REQUORUM_DIR is not enough: a drill breaks a running fleet only when it is named.
			o.Attach = cmd.Flags().Changed("dir")
			if o.Attach {
				o.Dir = g.dir
			}
			if !cmd.Flags().Changed("seed") {
				if o.Shards > 1 && !o.LoadOnly {
					return fleet.Refuse(fleet.Invalid, "shards need a common --seed")
				}
				o.Seed = newSeed()
			}
			o.Log = func(line string) { fmt.Fprintln(cmd.ErrOrStderr(), line) }
			r, err := drill.Run(cmd.Context(), *sc, o)
			if r == nil || cmd.Context().Err() != nil {
				return err
			}
			return errors.Join(files.finish(g, cmd, r), err)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&o.Seed, "seed", 0, "the seed of the traffic and the world's delays (default: a new one)")
	flags.StringVar(&o.Contender, "contender", report.Requorum, "what recovers the clusters: requorum, restore, force or reattach")
	flags.BoolVar(&o.StockClient, "stock-client", false, "give the clients etcd's default settings: no keep-alive, and gRPC's own back-off")
	flags.BoolVar(&passive, "passive-gateway", false, "put the clusters behind a balancer that resets no connection")
	flags.StringVar(&gateway, "gateway", "", "give every cluster this gateway, pass or retry (default: as in the scenario)")
	flags.BoolVar(&o.Keep, "keep", false, "keep the fleet's directory, with its logs and every history")
	flags.StringArrayVar(&operatorFlags, "operator-flag", nil, "a flag for the operators, such as --warm=false; may be repeated")
	flags.StringVar(&shard, "shard", "", "with --dir: send the traffic of shard I/N, counted from 0; shard 0 injects the faults")
	flags.BoolVar(&o.LoadOnly, "load-only", false, "with --dir: load the scenario's data and stop, so that a later run can start on time")
	flags.StringVar(&start, "start", "", "when the traffic begins, as Unix seconds or RFC 3339, or - to read that from standard input once ready (default: once the data is loaded)")
	flags.BoolVar(&o.Outside, "outside-faults", false, "with --dir and --start: inject nothing, since something else will, on time")
	files.flags(cmd)
	cmd.AddCommand(drillMergeCommand(g), drillMeterCommand(), drillPlotCommand(), drillFleetCommand(), drillAgeCommand(), drillMemberCommand(), drillCrowdsCommand())
	return cmd
}

func chooseGateway(name string, sc *drill.Scenario, running bool) error {
	switch {
	case name == "":
		return nil
	case !slices.Contains(fleet.Gateways, name):
		return fleet.Refuse(fleet.Invalid, "--gateway is pass or retry, and not %.20q", name)
	case running:
		return fleet.Refuse(fleet.Invalid, "a running fleet's clusters have chosen their gateway already: change that with `requorum apply`")
	}
	for i := range sc.Fleet.Clusters {
		sc.Fleet.Clusters[i].Tuning.Retry = name == fleet.GatewayRetry
	}
	return nil
}

func parseShard(text string, o *drill.Options) error {
	if text == "" {
		return nil
	}
	i, n, _ := strings.Cut(text, "/")
	shard, err := strconv.Atoi(i)
	o.Shards, _ = strconv.Atoi(n)
	if err != nil || o.Shards < 1 {
		return fleet.Refuse(fleet.Invalid, "--shard must look like 0/4, not %q", text)
	}
	o.Shard = shard
	return nil
}

func chooseStart(text string, input io.Reader, o *drill.Options) (err error) {
	switch text {
	case "":
	case "-":
		o.AskStart = func(ctx context.Context) (time.Time, error) { return readStart(ctx, input) }
	default:
		o.Start, err = parseStart(text)
	}
	return err
}

func readStart(ctx context.Context, input io.Reader) (time.Time, error) {
	line := make(chan string, 1)
	go func() { // a read can't be interrupted
		lines := bufio.NewScanner(input)
		lines.Scan() // with no line, the empty text is refused
		line <- strings.TrimSpace(lines.Text())
	}()
	select {
	case text := <-line:
		return parseStart(text)
	case <-ctx.Done():
		return time.Time{}, context.Cause(ctx)
	}
}

func parseStart(text string) (start time.Time, err error) {
	if seconds, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil {
		start = time.Unix(seconds, 0)
	} else if start, err = time.Parse(time.RFC3339, text); err != nil {
		return time.Time{}, fleet.Refuse(fleet.Invalid, "--start must be Unix seconds or look like 2030-01-02T15:04:05Z, not %q", text)
	}
	if wait := time.Until(start); wait < 0 || wait > 24*time.Hour {
		return time.Time{}, fleet.Refuse(fleet.Invalid, "--start must be within the next day, and is %s", start.Format(time.RFC3339))
	}
	return start, nil
}

func loadReports(paths []string) (reports []*report.Report, err error) {
	reports = make([]*report.Report, len(paths))
	for i := 0; i < len(paths) && err == nil; i++ {
		reports[i], err = report.Load(paths[i])
	}
	return reports, err
}

func drillMergeCommand(g *globals) *cobra.Command {
	var files reportFiles
	var meters string
	cmd := &cobra.Command{
		Use: "merge JSON...", Short: "Make one report of the JSON of every shard of a run", Args: cobra.MinimumNArgs(1),
		Example: "  requorum drill merge shard-*.json --meters meters --json harborline.json",
		RunE: func(cmd *cobra.Command, args []string) error {
			shards, err := loadReports(args)
			if err = errors.Join(err, files.check()); err != nil {
				return err
			}
			r, err := report.Merge(shards)
			if err == nil && meters != "" {
				err = addMeters(r, meters)
			}
			if err != nil {
				return err
			}
			return files.finish(g, cmd, r)
		},
	}
	cmd.Flags().StringVar(&meters, "meters", "", "a `DIR` that has what 'drill meter' printed on each of the fleet's hosts")
	files.flags(cmd)
	return cmd
}

func drillPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use: "plot JSON...", Short: "Print an SVG plot of clusters writable over time, with a line for each run", Args: cobra.MinimumNArgs(1),
		Example: "  requorum drill plot requorum.json reattach.json restore.json > storm.svg",
		RunE: func(cmd *cobra.Command, args []string) error {
			runs, err := loadReports(args)
			if err == nil {
				_, err = cmd.OutOrStdout().Write(report.Plot(runs))
			}
			return err
		},
	}
}

func drillFleetCommand() *cobra.Command {
	return &cobra.Command{
		Use: "fleet SCENARIO", Short: "Print a scenario's fleet file, to start it by hand", Args: cobra.ExactArgs(1),
		Example: "  requorum drill fleet scenarios/harborline.yaml > fleet.yaml",
		RunE: func(cmd *cobra.Command, args []string) error {
			sc, err := drill.Load(args[0])
			if err == nil {
				_, err = io.WriteString(cmd.OutOrStdout(), sc.FleetText)
			}
			return err
		},
	}
}

func drillAgeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "age SCENARIO DIR", Short: "Write a scenario's aged data straight into a stopped machine's new volumes", Args: cobra.ExactArgs(2),
		Long: "Give each volume under DIR the data of its aged group, at the disk's speed. A volume that has ever had a key is refused.\n" +
			"Stop every machine first, and start none until all have their data.",
		Example: "  requorum drill age scenarios/storm-real.yaml /var/lib/requorum/machine",
		RunE: func(cmd *cobra.Command, args []string) error {
			sc, err := drill.Load(args[0])
			if err != nil {
				return err
			}
			aged, err := sc.AgeVolumes(args[1])
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "volumes aged: %d\n", len(aged))
			}
			return err
		},
	}
}

func drillMemberCommand() *cobra.Command {
	var volume, config string
	cmd := &cobra.Command{
		Use: "member", Short: "Run stock etcd for a contender", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return contender.RunMember(cmd.Context(), volume, config) },
	}
	cmd.Flags().StringVar(&volume, "volume", "", "the volume's directory")
	cmd.Flags().StringVar(&config, "config", "", "the member's settings, as JSON")
	return cmd
}

func drillCrowdsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "crowds", Short: "Run a drill's crowds of clients", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return traffic.ServeCrowds(os.Stdin, os.Stdout) },
	}
}

func demoCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "demo", Short: "Start a small fleet, kill a zone under load, and check every write", Args: cobra.NoArgs,
		Long: "Start a small fleet in a temporary directory, write to it, kill a zone, show the recovery,\n" +
			"check every acknowledged write, and clean up.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			if g.output == "json" {
				out = cmd.ErrOrStderr()
			}
			r, err := drill.Demo(cmd.Context(), drill.Options{Seed: newSeed()}, out)
			if r == nil || cmd.Context().Err() != nil {
				return err
			}
			return errors.Join(new(reportFiles).finish(g, cmd, r), err)
		},
	}
}
