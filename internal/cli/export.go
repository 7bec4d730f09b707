package cli

import (
	"io"

	"github.com/goccy/go-yaml"
	"github.com/spf13/cobra"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/rpc"
)

func init() { register(exportCommand) }

type exportedFleet struct {
	Rebalance    bool               `json:"rebalance"`
	Mirror       fleet.MirrorPolicy `json:"mirror"`
	SuspectAfter string             `json:"suspectAfter"`
	Clusters     []exportedCluster  `json:"clusters"`
}

func (f exportedFleet) text() ([]byte, error) { return yaml.Marshal(f) }

type exportedCluster struct {
	Name        fleet.ClusterName `json:"name"`
	client.Spec `yaml:",inline"`
}

func exportCommand(g *globals) *cobra.Command {
	var labels []string
	cmd := &cobra.Command{
		Use: "export", Short: "Print the clusters and settings as a fleet file",
		Long:    "Print a file that `requorum apply` would find nothing to change for. It has no data and no credentials.",
		Example: "  requorum export > fleet.yaml\n  requorum export -l team=payments",
		Args:    cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, operators *access.Client, _ []string) error {
			if err := fleet.CheckSelectors(labels); err != nil {
				return err
			}
			all, err := access.Read(cmd.Context(), operators, api.Export, rpc.None{})
			if err != nil {
				return err
			}
			file := exportedFleet{*all.Rebalance, *all.Mirror, fleetfile.WrittenTime(all.SuspectAfter), []exportedCluster{}}
			for _, spec := range all.Specs {
				if spec.Labels.Match(labels) {
					file.Clusters = append(file.Clusters, exportedCluster{spec.Name, fleetfile.Written(spec)})
				}
			}
			text, err := file.text()
			if err != nil {
				return err
			}
			return g.print(cmd, file, func(w io.Writer) { _, _ = w.Write(text) }) // Main reports a failed write
		}),
	}
	cmd.Flags().StringSliceVarP(&labels, "label", "l", nil, "only clusters with all these `LABELS`, each KEY=VALUE or KEY")
	return cmd
}
