// Command requorum-kubernetes is the controller, and what prepares the other pods. It is a program of
// its own, so that no member pays for Kubernetes' libraries.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/go-logr/logr"
	"github.com/spf13/cobra"
	"k8s.io/client-go/rest"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"requorum/internal/control/kubernetes"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

// A zone's death changes the status of thousands of clusters.
const requestsPerSecond = 100

// requestTimeout bounds what no context does: the client's first question, of which kinds the API server has.
const requestTimeout = 5 * time.Second

// serverCAFile is where every pod with a service account has the API server's authority.
const serverCAFile = "/var/run/secrets/kubernetes.io/serviceaccount/ca.crt"

// connect makes no call, so a pod that can do without the API server starts while that is away.
func connect() (client.Client, error) {
	config, err := rest.InClusterConfig()
	if err != nil {
		return nil, err
	}
	config.Timeout = requestTimeout
	return client.New(config, client.Options{Scheme: kubernetes.Scheme()})
}

func controllerCommand() *cobra.Command {
	var c kubernetes.Controller
	cmd := &cobra.Command{
		Use: "controller DIR", Short: "Keep Kubernetes' objects and the fleet in step", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := rest.InClusterConfig()
			if err != nil {
				return err
			}
			c.Dir, config.QPS, config.Burst = args[0], requestsPerSecond, 2*requestsPerSecond
			resolver, _ := os.ReadFile("/etc/resolv.conf") // without one, the domain is the usual
			c.Domain = kubernetes.ClusterDomain(string(resolver), c.Namespace)
			return c.Run(cmd.Context(), config)
		},
	}
	cmd.Flags().StringVar(&c.Namespace, "namespace", "", "the fleet's")
	cmd.Flags().StringSliceVar(&c.OperatorZones, "operator-zones", nil, "the zones that have an operator")
	cmd.Flags().BoolVar(&c.TenantNamespaces, "tenant-namespaces", false, "also serve the namespaces that are labelled for this fleet")
	cmd.Flags().TextVar(&c.FleetVersion, "fleet-version", c.FleetVersion, "raise the fleet's version to this, once every part runs that release")
	cmd.Flags().StringVar(&c.AuthoritySecret, "authority-secret", "", "a TLS Secret with the company's intermediate; a new key in it begins a rotation")
	cmd.Flags().IntVar(&c.Rotations, "authority-rotations", 0, "with no such Secret, how many times the fleet should have replaced its own key")
	cmd.Flags().BoolVar(&c.ReleaseClusterIPs, "release-cluster-ips", false, "turn the clusters' Services that have IP addresses into names")
	return cmd
}

func prepareCommand() *cobra.Command {
	var s kubernetes.Settings
	cmd := &cobra.Command{
		Use: "prepare-operator DIR NAME", Short: "Make an operator's disk ready for `requorum serve`", Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			kube, err := connect()
			if err != nil {
				return err
			}
			if s.ServerCA, err = os.ReadFile(serverCAFile); err != nil {
				return err
			}
			return kubernetes.PrepareOperator(cmd.Context(), kube, s, hosts.Site(args[0]), fleet.OperatorID(args[1]))
		},
	}
	cmd.Flags().StringVar(&s.Namespace, "namespace", "", "the fleet's")
	cmd.Flags().StringVar(&s.BackupURL, "backup-url", "", "the backup store")
	cmd.Flags().StringVar((*string)(&s.Clocks), "clocks", string(fleet.ClocksMayStop), "run or may-stop")
	return cmd
}

func checkCommand() *cobra.Command {
	var namespace string
	cmd := &cobra.Command{
		Use: "check-home DIR JOIN", Short: "Refuse to start in a copy of a fleet's namespace", Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			return kubernetes.CheckHome(namespace, args[1], hosts.Site(args[0]))
		},
	}
	cmd.Flags().StringVar(&namespace, "namespace", "", "the pod's")
	return cmd
}

func zoneCommand() *cobra.Command {
	return &cobra.Command{
		Use: "note-zone DIR NODE", Short: "Give a gateway the zone of its node", Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			kube, err := connect()
			if err != nil {
				return err
			}
			return kubernetes.NoteZone(cmd.Context(), kube, hosts.Site(args[0]), args[1])
		},
	}
}

func main() {
	log.SetLogger(logr.FromSlogHandler(slog.Default().Handler()))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "requorum-kubernetes", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(controllerCommand(), prepareCommand(), checkCommand(), zoneCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "requorum-kubernetes:", err)
		os.Exit(1)
	}
}
