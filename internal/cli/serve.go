package cli

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/node/agent"
	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
)

func init() { register(serveCommand) }

// leaveWait is how long a machine that is told to stop waits for its mirrors to be moved. With its
// members' own time to stop, it fits in the 30 s that a pod is given.
const leaveWait, leavePoll = 15 * time.Second, 20 * time.Millisecond

func serveCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "serve DIR [-- FLAG...]", Short: "Run the operator, machine or gateway that a directory was made for",
		Long: "Run what `requorum init` or `requorum join` made in DIR. Flags after -- go to `requorum operator` or\n" +
			"`requorum agent`. A machine's members go on running when this stops.",
		Example: "  requorum serve /var/lib/requorum/machine\n  requorum serve /var/lib/requorum/operator -- --backup-every 30m",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, site, flags := cmd.Context(), hosts.Site(args[0]), args[1:]
			part, err := site.Read()
			switch {
			case err != nil:
				return err
			case part.Operator != nil:
				return serveOperator(ctx, operatorCommand(g), site, part, flags)
			case len(part.Operators) == 0 || part.Machine == nil && part.Gateway == nil:
				return fleet.Refuse(fleet.Invalid, "the part.json in %s is incomplete: run `requorum join` again", site)
			case site.Expired():
				return fleet.Refuse(fleet.Denied, "the certificate in %s has run out, or its authority has been retired: run `requorum join` again, which keeps the volumes", site)
			}
			creds, err := pki.Load(site.Credentials())
			if err != nil {
				return err
			}
			if part.Machine != nil {
				return serveMachine(ctx, agentCommand(g), site, part, creds, flags)
			}
			if len(flags) > 0 {
				return fleet.Refuse(fleet.Invalid, "a gateway takes no flags")
			}
			return serveGateway(ctx, site, g.output)
		},
	}
}

// runPart runs a part's own command, so that its flags and their defaults are written once.
func runPart(ctx context.Context, part *cobra.Command, flags ...string) error {
	if err := parsePart(part, flags); err != nil {
		return err
	}
	part.SetContext(ctx)
	return part.RunE(part, nil)
}

func parsePart(part *cobra.Command, flags []string) error {
	if err := part.ParseFlags(flags); err != nil {
		return fleet.Refuse(fleet.Invalid, "%v", err)
	}
	if extra := part.Flags().Args(); len(extra) > 0 {
		return fleet.Refuse(fleet.Invalid, "serve takes one directory, and then only flags, not %q", extra[0])
	}
	return nil
}

func serveMachine(ctx context.Context, command *cobra.Command, site hosts.Site, p hosts.Part, creds *pki.Credentials, more []string) error {
	// The port comes first: it keeps a second process from touching the directory.
	l, err := net.Listen("tcp", p.Machine.Disks())
	if err != nil {
		return err
	}
	defer l.Close()
	disks, err := hosts.OpenDisks(*p.Machine, orchestrator.MachineDir(site))
	if err != nil {
		return err
	}
	disks.Lost, disks.CheckOwner = seekOperators(p, creds), agent.CheckOwner
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, life := errgroup.WithContext(life)
	defer context.AfterFunc(ctx, func() {
		// A keeper that just stopped would stall its members, until the operators had missed it.
		disks.Leave(creds, p.Operators)
		for until := time.Now().Add(leaveWait); agent.Busy() && time.Now().Before(until); {
			time.Sleep(leavePoll)
		}
		stop()
	})()
	group.Go(func() error { return disks.Serve(life, l, creds, p.Operators) })
	group.Go(func() error {
		return runPart(life, command, append([]string{
			"--machine-dir", string(site), "--credentials", string(site.Credentials()), "--listen", p.Machine.Agent(),
			"--operators", strings.Join(p.Operators, ","), "--backup-url", p.BackupURL,
		}, more...)...)
	})
	err = group.Wait()
	if disks.Leave(creds, p.Operators); os.Getpid() == 1 {
		stopContainer()
	}
	return err
}

// stopContainer lets the members hand over and end. They can't outlive the first process of a container.
func stopContainer() {
	lists, _ := filepath.Glob("/proc/self/task/*/children") // the pattern is well formed
	for _, list := range lists {
		text, _ := os.ReadFile(list) // its thread may have ended
		for field := range strings.FieldsSeq(string(text)) {
			if pid, err := strconv.Atoi(field); err == nil {
				_ = syscall.Kill(pid, syscall.SIGTERM) // it may have ended
			}
		}
	}
	for {
		if _, err := syscall.Wait4(-1, nil, 0, nil); err != nil && !errors.Is(err, syscall.EINTR) {
			return
		}
	}
}
