package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/node/threads"
	"requorum/internal/platform/gateway"
	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func init() { register(gatewayCommand, carryCommand, holdPortsCommand) }

func gatewayCommand(*globals) *cobra.Command {
	cfg := gateway.Config{Answered: threads.NoteMessage}
	var credentials, scheduler string
	var index int
	cmd := &cobra.Command{
		Use: "gateway", Short: "Run one gateway, which serves clusters' stable addresses", Args: cobra.NoArgs,
		Example: "  requorum gateway --credentials pki/platform --scheduler s:7100",
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Credentials, err = pki.Load(pki.Dir(credentials)); err != nil {
				return err
			}
			client := rpc.NewClient(cfg.Credentials, pki.Platform)
			cfg.Routes = func(ctx context.Context, after uint64) (orchestrator.RoutesReply, error) {
				return orchestrator.Routes.Call(ctx, client, scheduler, orchestrator.RoutesRequest{Gateway: index, After: after})
			}
			fitCores(cmd.Context())
			return gateway.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringVar(&credentials, "credentials", "", "the directory of a platform's certificate")
	f.StringVar(&scheduler, "scheduler", "", "the scheduler's HOST:PORT")
	f.IntVar(&index, "index", 0, "which of the scheduler's gateways this is")
	f.StringVar((*string)(&cfg.Zone), "zone", "", "the `ZONE` that it runs in, whose members it prefers")
	f.BoolVar(&cfg.Passive, "passive", false, "close no client's connection, as a plain load balancer does not; for comparison")
	for _, name := range []string{"credentials", "scheduler"} {
		_ = cmd.MarkFlagRequired(name) // fails only for a flag that does not exist
	}
	return cmd
}

// gatewayGCPercent keeps a storm of routes from doubling a gateway's memory. Passing bytes on makes no garbage.
const gatewayGCPercent = 50

const carry = "carry-clients"

// serveGateway minds the process that does the gateway's work. That runs this same program, even if another has been installed since.
func serveGateway(ctx context.Context, site hosts.Site, output string) error {
	return gateway.Mind(ctx, string(site), func() *exec.Cmd {
		return &exec.Cmd{Path: "/proc/self/exe", Args: []string{os.Args[0], carry, string(site), "-o", output}, Stdout: os.Stdout, Stderr: os.Stderr}
	}, threads.Start)
}

func carryCommand(*globals) *cobra.Command {
	return &cobra.Command{
		Use: carry + " DIR", Short: "Do the work of the gateway that `requorum serve` runs", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // or else ps calls it exe
			site := hosts.Site(args[0])
			part, err := site.Read()
			if err != nil {
				return err
			} else if part.Gateway == nil {
				return fleet.Refuse(fleet.Invalid, "%s is not a gateway's directory", site)
			}
			creds, err := pki.Load(site.Credentials())
			if err != nil {
				return err
			}
			return carryClients(cmd.Context(), site, part, creds)
		},
	}
}

func carryClients(ctx context.Context, site hosts.Site, part hosts.Part, creds *pki.Credentials) error {
	fitCores(ctx)
	debug.SetGCPercent(gatewayGCPercent)
	// It turns clients away before their connections would get it killed.
	if _, err := memlimit.Set(); err != nil {
		slog.Warn("can't read the memory limit; set GOMEMLIMIT if there is one", "err", err)
	}
	client := rpc.NewClient(creds, pki.Operator)
	go site.Credentials().KeepFresh(ctx, func(ctx context.Context, key []byte) (pki.Signed, error) {
		return hosts.AskAny(ctx, client, part.Operators, api.SignCertificate, api.SignRequest{PublicKey: key})
	})
	go hosts.FollowMoves(ctx, client, creds, part.Operators, seekOperators(part, creds))
	follower := hosts.NewFollower(site, part, client)
	defer follower.Save()
	cfg := gateway.Config{Credentials: creds, Routes: follower.Routes, Stranded: follower.Hurry, Answered: threads.NoteMessage, Zone: part.Gateway.Zone}
	if port := part.Gateway.SharedPort; port != 0 {
		cfg.Shared = net.JoinHostPort(part.Gateway.Bind, fmt.Sprint(port))
	}
	host, _ := os.Hostname() // without it, only gateways that share a certificate can't be told apart
	cfg.Tell = func(ctx context.Context, traffic api.Traffic) {
		traffic.Host = host
		for _, operator := range part.Operators {
			go hosts.AskAny(ctx, client, []string{operator}, api.TellTraffic, traffic) //nolint:errcheck // it is told again soon
		}
	}
	cfg.Handover = &gateway.Handover{Dir: string(site), Holder: portHolder}
	return gateway.Carry(ctx, cfg)
}

const holdPorts = "hold-ports"

// portHolder runs the program that is installed now.
func portHolder() *exec.Cmd { return exec.Command(os.Args[0], holdPorts) }

func holdPortsCommand(*globals) *cobra.Command {
	return &cobra.Command{
		Use: holdPorts, Short: "Keep a gateway's ports open until the next one starts", Args: cobra.NoArgs, Hidden: true,
		RunE: func(*cobra.Command, []string) error { return gateway.HoldPorts() },
	}
}
