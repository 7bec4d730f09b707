package drill

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"requorum/internal/lab/drill/report"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

const demoScenario = `
fleet:
  world: {volumes: zonal}
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 3}
  rebalance: false
  clusters:
    - {name: billing, members: 5, layout: [z0, z0, z0, z1, z2], priority: 10}
    - {name: shop, count: 3, members: 3, layout: [z0, z0, z1]}
traffic: {writesPerSecond: 200, spyEvery: 250ms}
steady: 5s
groups:
  - {name: billing, data: 1MB, generation: new}
  - {name: shop, data: 1MB, generation: new}
faults:
  - {at: 4s, do: kill, target: z0}
`

// Demo kills a zone of a small fleet under load, and tells the story as it goes.
func Demo(ctx context.Context, o Options, w io.Writer) (*report.Report, error) {
	sc, err := Parse("demo", []byte(demoScenario))
	if err != nil {
		return nil, err
	}
	fmt.Fprint(w, "Four etcd clusters each have most of their members in zone z0. Clients will write to them,\n"+
		"and then z0 will die, with its operator. Its volumes can't leave it, so each cluster has only its\n"+
		"survivors, and mirrors of the logs that it lost.\n\n")
	o.Log = func(line string) { fmt.Fprintln(w, line) }
	o.Settled = func(ctx context.Context, d *Drill) error { return d.showCertificates(ctx, w) }
	r, err := Run(ctx, *sc, o)
	fmt.Fprintln(w)
	return r, err
}

// showCertificates prints what each cluster was last rebuilt from, and why.
func (d *Drill) showCertificates(ctx context.Context, w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nCLUSTER\tGENERATION\tPATH\tWHY THAT WAS SAFE")
	for _, name := range d.Clusters("") {
		past, err := access.Read(ctx, d.Admin, api.GetHistory, name)
		if err != nil {
			return err
		}
		for _, c := range past.Certificates[max(len(past.Certificates)-1, 0):] {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", name, c.Generation, c.Path(), c.Why)
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
