// Package member runs one etcd member behind the gate, and answers for it on a control port.
package member

import (
	"os"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

// Config is what an agent starts a member with.
type Config struct {
	// Volume is the volume's directory, as an absolute path. The member takes its lock, so the agent
	// lets go of it first; the member waits a few seconds for that.
	Volume string
	// Identity and Starts must equal the manifest's. The agent bumps the start counter first.
	Identity fleet.Identity
	Starts   fleet.Starts
	Address  fleet.Address
	// Stable is the host:port that leads to whichever member can answer, if the platform has one.
	Stable string
	// Machine is the only one whose agent it answers.
	Machine fleet.MachineID
	// Credentials has a certificate for pki.Member, named for the cluster and its UID, and valid for the hosts
	// in Address.
	Credentials pki.Dir
	// Promises is the file, off the volume, in which it notes its last promise.
	Promises string
	Tuning   fleet.Tuning
	// Limits and ClientCA are its first. An operator may give it others while it runs.
	Limits   fleet.Limits
	ClientCA fleet.ClientCA
	// Mirrored is the entry of its floor, which each of its mirrors has held.
	Mirrored fleet.Index
	// Revoked are those that its agent could not add to the file in Credentials, one to a line.
	Revoked string
}

// These pass Mirrored and Revoked. In a rollback an agent starts the last release's program, which would refuse a flag.
const mirroredVariable, revokedVariable = "REQUORUM_MEMBER_MIRRORED", "REQUORUM_MEMBER_REVOKED"

// maxRevokedBytes is within Linux's limit for one variable. A longer list reaches a member with its agent's next lease.
const maxRevokedBytes = 64 << 10

// clientCAVariable keeps several kilobytes out of the command line, which people read.
const clientCAVariable = "REQUORUM_CLIENT_CA"

// Args returns the arguments of the member's process, after the name of the binary.
func (c Config) Args() []string {
	args := []string{
		"member", "--volume", c.Volume,
		"--uid", string(c.Identity.UID), "--name", string(c.Identity.Volume),
		"--id", strconv.FormatUint(uint64(c.Identity.Member), 10), "--starts", strconv.FormatUint(uint64(c.Starts), 10),
		"--carried", strconv.Itoa(int(c.Identity.Carried)), "--lineage", strconv.Itoa(int(c.Identity.Lineage)),
		"--client", c.Address.Client, "--peer", c.Address.Peer, "--control", c.Address.Control, "--stable", c.Stable,
		"--machine", string(c.Machine), "--credentials", string(c.Credentials), "--promises", c.Promises,
		"--quota-bytes", strconv.FormatInt(c.Tuning.QuotaBytes, 10), "--compaction", c.Tuning.Compaction.String(),
		"--request-bytes", strconv.FormatInt(c.Tuning.RequestBytes, 10), "--txn-ops", strconv.FormatInt(c.Tuning.TxnOps, 10),
		"--watch-progress", c.Tuning.WatchProgress.String(), "--log-level", c.Tuning.LogLevel,
	}
	if l := c.Limits; l != (fleet.Limits{}) { // no cluster has any while release 0.1, which lacks these flags, may run
		args = append(args, "--writes-per-second", strconv.FormatInt(l.WritesPerSecond, 10), "--bytes-per-second", strconv.FormatInt(l.BytesPerSecond, 10),
			"--connections", strconv.FormatInt(l.Connections, 10), "--watches", strconv.FormatInt(l.Watches, 10))
	}
	if c.Tuning.Retry { // as above
		args = append(args, "--retry")
	}
	return args
}

// Env returns what to add to the environment of the member's process.
func (c Config) Env() []string {
	revoked := c.Revoked
	if len(revoked) > maxRevokedBytes || strings.Contains(revoked, "\x00") { // or no member would start
		revoked = ""
	}
	// The Go runtime sizes itself before main runs. The member takes more cores when it needs them.
	return []string{
		"GOMAXPROCS=1", mirroredVariable + "=" + strconv.FormatUint(uint64(c.Mirrored), 10), revokedVariable + "=" + revoked,
		clientCAVariable + "=" + string(c.ClientCA),
	}
}

// Bind declares the flags that Args writes, and reads what Env does.
func (c *Config) Bind(f *pflag.FlagSet) {
	mirrored, _ := strconv.ParseUint(os.Getenv(mirroredVariable), 10, 64) // it is unset if there is none
	c.Mirrored = fleet.Index(mirrored)
	c.Revoked, c.ClientCA = os.Getenv(revokedVariable), fleet.ClientCA(os.Getenv(clientCAVariable))
	f.StringVar(&c.Volume, "volume", "", "the volume's directory")
	f.StringVar((*string)(&c.Identity.UID), "uid", "", "the cluster's UID")
	f.StringVar((*string)(&c.Identity.Volume), "name", "", "the volume's ID")
	f.Uint64Var((*uint64)(&c.Identity.Member), "id", 0, "the member's ID")
	f.Uint32Var((*uint32)(&c.Identity.Carried), "carried", 0, "its generation, if that is not the one of its ID")
	f.Uint32Var((*uint32)(&c.Identity.Lineage), "lineage", 0, "the generation that named its etcd cluster, if that is not the one of its ID")
	f.Uint64Var((*uint64)(&c.Starts), "starts", 0, "the volume's start counter")
	f.StringVar(&c.Address.Client, "client", "", "host:port for etcd clients")
	f.StringVar(&c.Address.Peer, "peer", "", "host:port for the cluster's other members")
	f.StringVar(&c.Address.Control, "control", "", "host:port for the agent and the operators")
	f.StringVar(&c.Stable, "stable", "", "host:port of the cluster's stable address, for the member list")
	f.StringVar((*string)(&c.Machine), "machine", "", "the machine whose agent started it")
	f.StringVar((*string)(&c.Credentials), "credentials", "", "the directory of the member's certificate")
	f.StringVar(&c.Promises, "promises", "", "the file, off the volume, in which to note what it has synced")
	f.Int64Var(&c.Tuning.QuotaBytes, "quota-bytes", 0, "the most that the database may grow to (default 16 GiB)")
	f.Int64Var(&c.Tuning.RequestBytes, "request-bytes", 0, "the largest request (default 1.5 MiB)")
	f.Int64Var(&c.Tuning.TxnOps, "txn-ops", 0, "the most operations in a transaction (default 128)")
	f.DurationVar(&c.Tuning.WatchProgress, "watch-progress", 0, "how often an idle watch that asks is told the revision (default 10m)")
	f.StringVar(&c.Tuning.LogLevel, "log-level", "", "etcd's: debug, info, warn or error (default error)")
	f.BoolVar(&c.Tuning.Retry, "retry", false, "let gateways end the clients' TLS, and send their calls again")
	f.Int64Var(&c.Limits.WritesPerSecond, "writes-per-second", 0, "the most writes that the cluster takes (default: no limit)")
	f.Int64Var(&c.Limits.BytesPerSecond, "bytes-per-second", 0, "the most bytes of writes that the cluster takes (default: no limit)")
	f.Int64Var(&c.Limits.Connections, "connections", 0, "the most connections of clients (default 30,000)")
	f.Int64Var(&c.Limits.Watches, "watches", 0, "the most watches (default 500,000)")
	f.DurationVar(&c.Tuning.Compaction, "compaction", 0, "how long history is kept (default: until the tenant compacts it)")
}
