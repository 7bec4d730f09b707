package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/fleetfile"
)

func init() { register(upCommand, downCommand) }

// progressEvery is how often `up` reports when its output is not a terminal.
const progressEvery = 5 * time.Second

func upCommand(g *globals) *cobra.Command {
	var file string
	var detach bool
	var o sim.Options
	cmd := &cobra.Command{
		Use: "up", Short: "Start a local fleet, or bring one back with its data", Args: cobra.NoArgs,
		Long: "Start every process of the fleet in --dir, and wait until its clusters are healthy. With no fleet file,\n" +
			"a new fleet has nine machines and one cluster, called example. Logs are in the directory's logs/.",
		Example: "  requorum up -f fleet.yaml --detach\n  requorum up    # runs until Ctrl-C",
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.File, err = fileForUp(g.dir, file); err != nil {
				return err
			}
			line, began := progressLine{to: cmd.ErrOrStderr(), shown: time.Now()}, time.Now()
			o.Progress = line.show
			f, err := sim.Up(cmd.Context(), g.dir, o)
			line.clear()
			if f == nil || err != nil && detach {
				return err
			}
			warnOfConcentration(cmd.ErrOrStderr(), f.OperatorZones().Concentration())
			if err != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "requorum:", err)
			} else {
				err = g.print(cmd, map[string]any{"dir": f.Dir, "clusters": line.total}, func(w io.Writer) {
					if line.total == 0 {
						fmt.Fprintf(w, "The fleet is up, and HAS NO CLUSTERS. Create some with: %s\n", g.command("apply -f FLEET"))
						return
					}
					fmt.Fprintf(w, "%s healthy after %s. Try: %s\n", counted(line.total, "cluster"), rounded(time.Since(began)), g.command("status"))
				})
				if detach {
					return err
				}
			}
			fmt.Fprintln(cmd.ErrOrStderr(), "Ctrl-C stops the fleet and keeps its data.")
			return f.Attend(cmd.Context())
		},
	}
	cmd.Flags().StringVarP(&file, "file", "f", "", "the fleet file")
	cmd.Flags().BoolVarP(&detach, "detach", "d", false, "return when all clusters are healthy, and leave the fleet running")
	partFlags(cmd, &o)
	return cmd
}

func partFlags(cmd *cobra.Command, o *sim.Options) {
	cmd.Flags().StringArrayVar(&o.OperatorFlags, "operator-flag", nil, "a flag for a new fleet's operators, such as --operator-flag=--warm=false; repeatable")
}

// fileForUp returns the named file, or else the example for a new fleet and nil for an old one.
func fileForUp(dir, path string) (*fleetfile.File, error) {
	if path != "" {
		return fleetfile.Load(path)
	}
	if _, err := sim.Open(dir); fleet.ReasonOf(err) != fleet.NotFound {
		return nil, err
	}
	example := fleetfile.Default()
	example.Clusters = []fleet.Spec{{Name: "example", Members: 3}}
	return &example, nil
}

// A progressLine is rewritten in place on a terminal, and repeated now and then elsewhere.
type progressLine struct {
	to    io.Writer
	shown time.Time
	total int
}

func (p *progressLine) show(healthy, total int) {
	p.total = total
	if onTerminal(p.to) {
		p.clear()
		fmt.Fprintf(p.to, "%d of %d clusters are healthy", healthy, total)
	} else if time.Since(p.shown) >= progressEvery {
		p.shown = time.Now()
		fmt.Fprintf(p.to, "%d of %d clusters are healthy\n", healthy, total)
	}
}

func (p *progressLine) clear() {
	if onTerminal(p.to) {
		fmt.Fprint(p.to, "\r\x1b[K")
	}
}

func downCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "down", Short: "Stop every process of a local fleet, and keep its data", Args: cobra.NoArgs,
		Example: "  requorum down && requorum up --detach",
		RunE:    func(cmd *cobra.Command, _ []string) error { return sim.Down(cmd.Context(), g.dir) },
	}
}
