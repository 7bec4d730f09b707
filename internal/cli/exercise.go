package cli

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/outside"
	"requorum/internal/wire/access"
)

func init() { register(exerciseCommand) }

// stepFlag adds to a list that another flag shares, so that the steps stay in the order given.
type stepFlag struct {
	steps *[]outside.Step
	fault bool
}

func (stepFlag) String() string { return "" }
func (stepFlag) Type() string   { return "NAME=COMMAND" }
func (f stepFlag) Set(text string) error {
	name, command, found := strings.Cut(text, "=")
	if !found {
		return errors.New("write it as NAME=COMMAND")
	}
	*f.steps = append(*f.steps, outside.Step{Name: name, Command: command, Fault: f.fault})
	return nil
}

func exerciseCommand(g *globals) *cobra.Command {
	var c outside.Config
	var target time.Duration
	var flawless bool
	cmd := &cobra.Command{
		Use: "exercise TENANT.json... --fault NAME=COMMAND...", Short: "Drill a real fleet: write to it, run your faults, and check every request",
		Long: "Be a client, with etcd's default settings, of each cluster in a file from `requorum env CLUSTER -o json`. Run the\n" +
			"steps in turn, and check the whole history. It leaves keys under drill/ and preload/, so use clusters made for it.",
		Example: "  requorum exercise tenants/*.json --fault 'zone a dies=./cut a' --step 'it returns=./mend a'",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			if len(c.Steps) == 0 {
				return fleet.Refuse(fleet.Invalid, "give a --fault or a --step")
			}
			for _, path := range files {
				t, err := readTarget(path)
				if err != nil {
					return fleet.Refuse(fleet.Invalid, "%s is not from `requorum env CLUSTER -o json`: %v", path, err)
				}
				c.Targets = append(c.Targets, t)
			}
			c.Log = cmd.ErrOrStderr()
			r, err := outside.Run(cmd.Context(), c)
			if err != nil {
				return err
			}
			var worst time.Duration
			for _, s := range r.Steps {
				if s.Fault {
					worst = max(worst, s.P99)
				} else if flawless && s.Failed > 0 {
					r.Problems = append(r.Problems, fmt.Sprintf("%s failed with no fault: %s", counted(s.Failed, "request"), s.Name))
				}
			}
			if target > 0 && worst > target {
				r.Problems = append(r.Problems, fmt.Sprintf("the time to writable is over the target of %s", target))
			}
			if err := g.print(cmd, r, func(w io.Writer) { showExercise(w, r, len(files), worst) }); err != nil || len(r.Problems) == 0 {
				return err
			}
			return errors.New("the drill did not hold")
		},
	}
	f := cmd.Flags()
	f.Var(stepFlag{&c.Steps, true}, "fault", "a command that breaks something and returns at once")
	f.Var(stepFlag{&c.Steps, false}, "step", "a command that returns when its work is done, such as a drain")
	f.Float64Var(&c.Writes, "writes", 7.5, "writes a second to each cluster, beside the probes")
	f.Int64Var(&c.Data, "data", 1<<20, "bytes to load into each cluster first")
	f.DurationVar(&c.Grace, "grace", time.Minute, "how long after a step the clusters have to take writes")
	f.DurationVar(&target, "target", 0, "fail if a fault's p99 time to writable is longer")
	f.BoolVar(&flawless, "flawless", false, "fail if any request does during a step that is no fault")
	return cmd
}

func readTarget(path string) (outside.Target, error) {
	var tenant access.Tenant
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &tenant)
	}
	if err != nil {
		return outside.Target{}, err
	}
	pair, err := tls.LoadX509KeyPair(tenant.Cert, tenant.Key)
	if err != nil {
		return outside.Target{}, err
	}
	authority, err := os.ReadFile(tenant.CACert)
	config := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	return outside.Target{Name: fleet.ClusterName(strings.TrimSuffix(filepath.Base(path), ".json")), Endpoints: tenant.Endpoints, TLS: config}, err
}

func showExercise(w io.Writer, r outside.Result, clusters int, worst time.Duration) {
	seconds := func(d time.Duration) string {
		if d == history.Never {
			return "never"
		}
		return fmt.Sprintf("%.2f s", d.Seconds())
	}
	table := newColumns(w, "STEP", "FIGURE", "MEDIAN", "P99", "FAILED REQUESTS")
	for _, s := range r.Steps {
		table.row(s.Name, map[bool]string{true: "time to writable", false: "longest wait"}[s.Fault], seconds(s.Median), seconds(s.P99), fmt.Sprintf("%d of %d", s.Failed, s.Sent))
	}
	table.flush()
	for _, s := range r.Steps {
		for _, cause := range slices.Sorted(maps.Keys(s.Failures)) {
			f := s.Failures[cause]
			fmt.Fprintf(w, "%s: %d failed from %s to %s, in %s: %s\n", s.Name, f.Count, seconds(f.From), seconds(f.To), firstFew(f.Clusters, namesShown), oneLine(cause))
		}
	}
	fmt.Fprintf(w, "%d writes were acknowledged by %s, and %d lost.\n", r.Acknowledged, counted(clusters, "cluster"), r.Lost)
	for _, problem := range r.Problems {
		fmt.Fprintf(w, "PROBLEM: %s\n", oneLine(problem))
	}
	fmt.Fprintf(w, "time to writable p99: %s\n", seconds(worst))
}
