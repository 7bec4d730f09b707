package cli

import (
	"encoding/json"
	"os"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/hostmeter"
	"requorum/internal/lab/drill/report"
)

func drillMeterCommand() *cobra.Command {
	var name string
	cmd := &cobra.Command{
		Use: "meter", Short: "Record this host's use for a drill on many hosts, until it is ended", Args: cobra.NoArgs,
		Long: "Print this host's counters of CPU, disks and packets twenty times a second, as lines of JSON.\n" +
			"Give the file to `drill merge --meters`, whose report then shows what the host did in the recovery.",
		Example: "  requorum drill meter > meters/$(hostname)",
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := json.NewEncoder(cmd.OutOrStdout())
			return hostmeter.Record(cmd.Context(), func(s hostmeter.Sample) error {
				if name != "" {
					s.Host = name
				}
				return out.Encode(s)
			})
		},
	}
	cmd.Flags().StringVar(&name, "name", "", "what the report calls this host (default: its host name)")
	return cmd
}

// addMeters gives a report the samples in every file of a directory.
func addMeters(r *report.Report, dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return fleet.Refuse(fleet.Invalid, "--meters: %v", err)
	}
	defer root.Close()
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	fault := r.FaultTime()
	for _, entry := range entries {
		file, err := root.Open(entry.Name())
		if err != nil {
			return err
		}
		samples, err := hostmeter.Read(file, fault.Add(-time.Second), fault.Add(report.MeterFor))
		if file.Close(); err != nil {
			return fleet.Refuse(fleet.Invalid, "%s is not what `drill meter` prints: %v", file.Name(), err)
		}
		if len(samples) == 0 {
			return fleet.Refuse(fleet.Invalid, "%s has no sample from the time of the fault, %s", file.Name(), timestamp(fault))
		}
		r.AddMeter(samples)
	}
	r.Summarize()
	return nil
}
