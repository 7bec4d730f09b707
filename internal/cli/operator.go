package cli

import (
	"log/slog"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"requorum/internal/control/operator"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func init() { register(operatorCommand) }

func operatorCommand(*globals) *cobra.Command {
	var cfg operator.Config
	var credentials, authority, scheduler, endpoint string
	var peers, zones map[string]string
	var certLife time.Duration
	var admit, shares, wills, warm bool
	cmd := &cobra.Command{
		Use: "operator", Short: "Run one operator, with its member of the ledger", Args: cobra.NoArgs,
		Example: "  requorum operator --state /var/lib/requorum --credentials pki/op0 --authority pki/authority \\\n" +
			"    --peers op0=a:7000,op1=b:7000,op2=c:7000 --scheduler s:7100 --backup-url s3://backups",
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Lease < time.Second || cfg.SuspectAfter <= 0 || certLife <= 0 || cfg.Backups.Every < 0 || cfg.Backups.VerifyEvery < 0 || cfg.Backups.Keep < 1 {
				return fleet.Refuse(fleet.Invalid, "--lease must be at least 1s, and --suspect-after, --certificate-life and --backup-keep above zero")
			}
			if cfg.Clocks != fleet.ClocksRun && cfg.Clocks != fleet.ClocksMayStop {
				return fleet.Refuse(fleet.Invalid, "--clocks must be %s or %s, not %.60q", fleet.ClocksRun, fleet.ClocksMayStop, cfg.Clocks)
			}
			if cfg.Credentials, err = pki.Load(pki.Dir(credentials)); err != nil {
				return err
			}
			if cfg.Authority, err = pki.LoadAuthority(authority); err != nil {
				return err
			}
			cfg.Authority.Life, cfg.Peers = certLife, map[fleet.OperatorID]string{}
			for id, addr := range peers {
				cfg.Peers[fleet.OperatorID(id)] = addr
			}
			cfg.Zones = fleet.OperatorZones{}
			for id := range peers {
				cfg.Zones[fleet.OperatorID(id)] = zones[id]
			}
			for id := range zones {
				if peers[id] == "" {
					return fleet.Refuse(fleet.Invalid, "--peer-zones names %q, and --peers does not", id)
				}
			}
			if scheduler != "" {
				cfg.Scheduler = orchestrator.Dial(cfg.Credentials, scheduler)
			} else {
				driver, err := hosts.NewDriver(hosts.Config{
					State: cfg.State, Credentials: cfg.Credentials, Authority: cfg.Authority,
					Operators: hosts.Operator{Peers: cfg.Peers}.Addresses(), BackupURL: cfg.Backups.URL, Endpoint: endpoint,
				})
				if err != nil {
					return err
				}
				cfg.Scheduler, cfg.Front, cfg.Removed = driver, driver.Guard, driver.Removed
			}
			if cfg.Agents, cfg.Members, err = operator.Clients(cfg.Credentials); err != nil {
				return err
			}
			cfg.Lines = new(rpc.Lines)
			cfg.Agents = cfg.Lines.Before(cfg.Agents)
			cfg.NoAdmission, cfg.NoShares, cfg.NoWills, cfg.Cold = !admit, !shares, !wills, !warm
			// Its heap grows in a large storm, which must not get it killed.
			if _, err := memlimit.Set(); err != nil {
				slog.Warn("can't read the memory limit; set GOMEMLIMIT if there is one", "err", err)
			}
			fitCores(cmd.Context())
			return operator.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringVar(&cfg.State, "state", "", "this operator's directory")
	f.StringVar(&credentials, "credentials", "", "the directory of its certificate, which names it")
	f.StringVar(&authority, "authority", "", "the directory of the fleet's certificate authority")
	f.StringToStringVar(&peers, "peers", nil, "every operator as NAME=HOST:PORT; each also uses the next two ports")
	f.StringToStringVar(&zones, "peer-zones", nil, "every operator's zone as NAME=ZONE, so that status and whatif know what the ledger survives")
	f.StringVar(&scheduler, "scheduler", "", "the scheduler's HOST:PORT; without one, volumes are directories on the machines that have joined")
	f.StringVar(&endpoint, "endpoint", hosts.DefaultEndpoint, "with no scheduler, a cluster's address for clients; {cluster} and {port} are filled in")
	f.StringVar(&cfg.Bind, "bind", "", "the `HOST` to listen on, if not its own in --peers")
	f.DurationVar(&cfg.Lease, "lease", time.Minute, "how long a member's permission to serve lasts unless it is renewed")
	f.StringVar((*string)(&cfg.Clocks), "clocks", string(fleet.ClocksMayStop), "run, if the machines' clocks go on through a pause; a paused VM's may-stop")
	f.DurationVar(&cfg.SuspectAfter, "suspect-after", operator.DefaultSuspectAfter, "how long a machine may be silent before its volumes can be moved")
	f.DurationVar(&certLife, "certificate-life", pki.DefaultLife, "how long the certificates that it signs last")
	f.StringVar(&cfg.Backups.URL, "backup-url", "", "the backup store, as a gocloud.dev/blob URL")
	f.StringVar(&cfg.Installation, "installation", "", "a `NAME` that all operators have, and a copy of the fleet would not; only one installation writes the fleet's backups")
	f.DurationVar(&cfg.Backups.Every, "backup-every", time.Hour, "how often each cluster is backed up; 0 for never")
	f.DurationVar(&cfg.Backups.VerifyEvery, "backup-verify-every", time.Hour, "how often one cluster's backups are restored and compared with it; 0 for never")
	f.IntVar(&cfg.Backups.Keep, "backup-keep", 24, "how many periods' backups of each cluster are kept")
	f.BoolVar(&admit, "admission", true, "order and pace the steps; false sends each at once, for comparison")
	f.BoolVar(&shares, "shares", true, "share the clusters among the operators; false leaves one active, for comparison")
	f.BoolVar(&wills, "wills", true, "let a survivor recover its cluster by itself; false has an operator take each step, for comparison")
	f.BoolVar(&warm, "warm", true, "let surviving volumes rejoin with their data; false replaces them, for comparison")
	for _, name := range []string{"state", "credentials", "authority", "peers", "backup-url"} {
		_ = cmd.MarkFlagRequired(name) // fails only for a flag that does not exist
	}
	return cmd
}
