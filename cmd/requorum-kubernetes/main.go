// Command requorum-kubernetes is the controller, and what prepares the other pods. It is a program of
// its own, so that no member pays for Kubernetes' libraries.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/rest"

	"requorum/internal/control/kubernetes"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

// A zone's death changes the status of thousands of clusters.
const requestsPerSecond = 100

// serverCAFile is where every pod with a service account has the API server's authority.
const serverCAFile = "/var/run/secrets/kubernetes.io/serviceaccount/ca.crt"

func connect() (dynamic.Interface, error) {
	config, err := rest.InClusterConfig()
	if err != nil {
		return nil, err
	}
	config.QPS, config.Burst = requestsPerSecond, 2*requestsPerSecond
	return dynamic.NewForConfig(config)
}

func controllerCommand() *cobra.Command {
	var c kubernetes.Controller
	cmd := &cobra.Command{
		Use: "controller DIR", Short: "Keep a namespace's objects and its fleet in step", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := connect()
			c.Dir = args[0]
			if err != nil {
				return err
			}
			resolver, _ := os.ReadFile("/etc/resolv.conf") // without one, the domain is the usual
			c.Domain = kubernetes.ClusterDomain(string(resolver), c.Namespace)
			return c.Run(cmd.Context(), client)
		},
	}
	cmd.Flags().StringVar(&c.Namespace, "namespace", "", "the fleet's")
	cmd.Flags().StringSliceVar(&c.OperatorZones, "operator-zones", nil, "the zones that have an operator")
	return cmd
}

func prepareCommand() *cobra.Command {
	var s kubernetes.Settings
	cmd := &cobra.Command{
		Use: "prepare-operator DIR NAME", Short: "Make an operator's disk ready for `requorum serve`", Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := connect()
			if err != nil {
				return err
			}
			if s.ServerCA, err = os.ReadFile(serverCAFile); err != nil {
				return err
			}
			return kubernetes.PrepareOperator(cmd.Context(), client, s, hosts.Site(args[0]), fleet.OperatorID(args[1]))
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
			client, err := connect()
			if err != nil {
				return err
			}
			return kubernetes.NoteZone(cmd.Context(), client, hosts.Site(args[0]), args[1])
		},
	}
}

func main() {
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
