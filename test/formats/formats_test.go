package formats

import (
	"archive/tar"
	"bytes"
	"compress/bzip2"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

const patience, pollEvery = 3 * time.Minute, 100 * time.Millisecond

// contents are the keys of each cluster.
type contents map[fleet.ClusterName]map[string]string

var releases = map[string]contents{
	"2d3517c": {
		"shop": {"/before": "first", "/after-recovery": "second"},
		"bank": {"/before": "first", "/after-override": "third"},
	},
	"9e8158b":  withLeaseAndArchive,
	"ddde32ba": withLeaseAndArchive,
	"0.1":      withLeaseAndArchive,
}

var withLeaseAndArchive = contents{
	"shop": {"/before": "first", "/after-recovery": "second", "/leased": "held", "/archived": "fourth"},
	"bank": {"/before": "first", "/after-override": "third"},
}

var volumesOfShop = map[string][]fleet.VolumeID{
	"2d3517c": {"shop.1", "shop.2", "shop.3"}, "9e8158b": {"shop.1", "shop.2", "shop.3"}, "ddde32ba": {"shop.2", "shop.3", "shop.6"},
	"0.1": {"shop.1", "shop.2", "shop.3"},
}

// mostOfShop is the zone that has two of its three members.
var mostOfShop = map[string]string{"2d3517c": "z2", "9e8158b": "z0", "ddde32ba": "z2", "0.1": "z2"}

// generationOf is a cluster's in a sample. In that of 0.1, shop was recovered twice.
func generationOf(name fleet.ClusterName, release string) fleet.Generation {
	if name == "shop" && release == "0.1" {
		return 3
	}
	return 2
}

func TestMain(m *testing.M) { drilltest.Main(m) }

func TestAFleetThatAReleaseLeftComesBackWhole(t *testing.T) {
	t.Parallel()
	for release, keys := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			f := unpack(t, release, keys)
			backups := filepath.Join(t.TempDir(), "shop")
			require.NoError(t, os.CopyFS(backups, os.DirFS(filepath.Join(f.dir, "backups", "shop"))))

			f.run("up", "--detach")
			for name, volumes := range map[fleet.ClusterName][]fleet.VolumeID{"shop": volumesOfShop[release], "bank": {"bank.1", "bank.5", "bank.6"}} {
				f.await(name, 2)
				record := read[access.Explanation](t, f, "explain", string(name)).Record
				require.Equal(t, generationOf(name, release), record.Generation, "%s needs no recovery", name)
				for _, v := range volumes {
					require.True(t, record.Member(v) != nil || record.Member(v.Of(record.UID)) != nil, "%s is sound, and keeps its name", v)
				}
			}
			require.Contains(t, f.run("audit"), fmt.Sprintf("%d of %[1]d", generationOf("shop", release)+generationOf("bank", release)))
			overrides := read[[]fleet.Override](t, f, "overrides")
			require.Len(t, overrides, 1)
			require.Equal(t, "a sample", overrides[0].Reason)
			require.Empty(t, f.run("salvage", "bank"), "the kept volumes can be read, and have no lost write")
			kept := f.run("salvage", "bank", "--list")
			require.Contains(t, kept, "bank.2")
			require.Contains(t, kept, "bank.3")

			t.Log("the old volumes are evidence for a recovery")
			f.run("sim", "kill", mostOfShop[release])
			f.await("shop", generationOf("shop", release)+1)
			f.run("sim", "revive", mostOfShop[release])

			if release != "2d3517c" { // the others have an archive, and a test of their own for it
				return
			}
			t.Log("an old backup is all that is left")
			f.run("pause", "--fleet", "--reason", "a test")
			for _, m := range read[access.Explanation](t, f, "explain", "shop").Record.Members {
				f.run("sim", "kill", string(m.Machine), "--volumes", "lose")
			}
			require.NoError(t, os.RemoveAll(filepath.Join(f.dir, "backups", "shop")))
			require.NoError(t, os.CopyFS(filepath.Join(f.dir, "backups", "shop"), os.DirFS(backups)))
			f.run("resume", "--fleet")
			f.eventually(func(t *assert.CollectT) {
				plan := read[struct{ ID string }](t, f, "plan", "shop")
				out, err := f.try("override", "shop", "--plan", plan.ID, "--accept-data-loss", "--confirm-stopped", "--reason", "a test")
				require.NoError(t, err, out)
			})
			f.await("shop", 4)
			require.FileExists(t, filepath.Join(backups, "..", read[access.Explanation](t, f, "explain", "shop").Record.Origin.Backup.Key))
			f.run("audit")
		})
	}
}

func TestTheLeaseMirrorsAndArchiveOfAReleaseStillServe(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"9e8158b", "ddde32ba", "0.1"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			useLeaseMirrorsAndArchive(t, release)
		})
	}
}

func useLeaseMirrorsAndArchive(t *testing.T, release string) {
	f := unpack(t, release, releases[release])
	f.run("up", "--detach")
	f.await("shop", 2)
	leased, err := f.client("shop").Get(t.Context(), "/leased")
	require.NoError(t, err)
	lease, err := f.client("shop").TimeToLive(t.Context(), clientv3.LeaseID(leased.Kvs[0].Lease))
	require.NoError(t, err)
	require.EqualValues(t, 3_000_000, lease.GrantedTTL)

	t.Log("the old snapshots and archive give the last write before the upgrade")
	f.run("restore", "shop", "--to-revision", "5", "--as", "restored")
	f.keys = contents{"shop": f.keys["shop"], "restored": f.keys["shop"]}
	f.await("restored", 1)

	t.Log("the fleet has kept its version, and goes on from the same data once that is raised")
	require.Equal(t, fleet.Version01, read[api.Upgrade](t, f, "upgrade", "status").FleetVersion)
	f.eventually(func(t *assert.CollectT) {
		require.Equal(t, fleet.NewestVersion, read[api.Upgrade](t, f, "upgrade", "finish").FleetVersion)
	})

	t.Log("the old mirrors stand in for two lost volumes")
	f.run("sim", "kill", mostOfShop[release], "--volumes", "lose")
	f.await("shop", generationOf("shop", release)+1)
	require.Len(t, read[[]fleet.Override](t, f, "overrides"), 1)
	f.run("audit")
}

func TestWhatAReleaseLeftHalfDoneIsFinished(t *testing.T) {
	t.Parallel()
	before := map[string]string{"/before": "first"}
	f := unpack(t, "9e8158b-midway", contents{"recovering": before, "accepted": before, "decided": before})
	f.start()
	for name := range f.keys {
		f.eventually(func(t *assert.CollectT) {
			out, err := f.try("resume", string(name))
			require.NoError(t, err, out)
		})
	}
	for name := range f.keys {
		f.await(name, 2)
	}
	overrides := read[[]fleet.Override](t, f, "overrides")
	require.Len(t, overrides, 2)
	for _, o := range overrides {
		require.Equal(t, fleet.CarriedOut, o.Outcome, o.Cluster)
	}
	f.run("audit")
}

func TestADeletionThatRelease01BeganStillStoresTheLastWrites(t *testing.T) {
	t.Parallel()
	f := unpack(t, "0.1-deleting", contents{"back": {"/before": "first", "/late": "second"}})
	const uid = "pdnnqhrmvleeorqjzgokrekawf"
	text, err := os.ReadFile(filepath.Join(f.dir, "backups", "leaving", uid+".spec"))
	require.NoError(t, err)
	stored, err := fleet.ParseRecordCopy(text)
	require.NoError(t, err)
	require.True(t, stored.Record.OwesLastWrites())

	f.start()
	f.eventually(func(t *assert.CollectT) {
		_, _ = f.try("resume", "leaving") // unless the clock is behind the sample's, its pause has run out
		require.Empty(t, read[[]message.Summary](t, f, "list"))
	})
	f.run("restore", "leaving", "--uid", uid, "--latest", "--as", "back")
	f.await("back", 1)
}

// site is a fleet's directory, and this checkout's binary.
type site struct {
	t           *testing.T
	binary, dir string
	keys        contents
}

func unpack(t *testing.T, sample string, keys contents) site {
	f := site{t, drilltest.Binary(t), extract(t, sample), keys}
	// With these, `up` issues every other certificate anew.
	require.NoError(t, newAuthority(t, layout.Dir(f.dir).Authority()).Issue(layout.Dir(f.dir).Credentials("platform"), pki.Identity{Role: pki.Platform, Name: "host"}))

	// Its addresses are in its logs, so it waits for any other fleet that has them.
	laid, err := layout.Open(f.dir)
	require.NoError(t, err)
	drilltest.AwaitRoom(t)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		claim, err := net.Listen("tcp", laid.Hosts[0].At(-1))
		require.NoError(c, err)
		t.Cleanup(func() { _ = claim.Close() }) // nothing was accepted
	}, 5*patience, pollEvery)
	t.Cleanup(func() {
		if t.Failed() {
			for name := range keys {
				out, _ := f.try("explain", string(name))
				t.Log(out)
			}
		}
		f.run("down")
	})
	return f
}

// newAuthority gives the sample's authority a new key. It keeps the name, from which the fleet's ID comes.
func newAuthority(t *testing.T, dir string) *pki.Authority {
	authority, err := pki.CreateAuthority(dir)
	require.NoError(t, err)
	name, err := os.ReadFile(filepath.Join(dir, "name.txt"))
	if errors.Is(err, fs.ErrNotExist) { // release 2d3517c stored no fleet's ID
		return authority
	}
	require.NoError(t, err)
	pair, err := tls.LoadX509KeyPair(pki.Dir(dir).Cert(), pki.Dir(dir).Key())
	require.NoError(t, err)
	self := pair.Leaf
	self.RawSubject, self.Subject = nil, pkix.Name{CommonName: string(name)}
	der, err := x509.CreateCertificate(rand.Reader, self, self, self.PublicKey, pair.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(pki.Dir(dir).Cert(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	authority, err = pki.LoadAuthority(dir)
	require.NoError(t, err)
	return authority
}

// start runs the fleet, and does not wait for its clusters to be healthy.
func (f site) start() {
	up := exec.Command(f.binary, "up", "--dir", f.dir)
	require.NoError(f.t, up.Start())
	f.t.Cleanup(func() {
		f.run("down")
		_ = up.Wait() // how it ends after a down is not under test
	})
}

func (f site) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, f.binary, append(args, "--dir", f.dir)...)
	cmd.Dir = f.dir
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		out = append(out, exit.Stderr...)
	}
	return string(out), err
}

func (f site) run(args ...string) string {
	f.t.Helper()
	out, err := f.try(args...)
	require.NoError(f.t, err, "%v\n%s", args, out)
	return out
}

func read[T any](t require.TestingT, f site, args ...string) (reply T) {
	out, err := f.try(append(args, "-o", "json")...)
	require.NoError(t, err, "%v\n%s", args, out)
	require.NoError(t, json.Unmarshal([]byte(out), &reply))
	return reply
}

func (f site) eventually(check func(t *assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, check, patience, pollEvery)
}

// await returns when a cluster is healthy, in that generation or a later one, and has just the sample's keys.
func (f site) await(name fleet.ClusterName, generation fleet.Generation) {
	f.t.Helper()
	f.eventually(func(t *assert.CollectT) {
		summary := read[access.Explanation](t, f, "explain", string(name)).Summary
		require.Equal(t, message.Healthy, summary.State)
		require.GreaterOrEqual(t, summary.Generation, generation)
	})
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	reply, err := f.client(name).Get(ctx, "/", clientv3.WithPrefix())
	require.NoError(f.t, err)
	got := map[string]string{}
	for _, kv := range reply.Kvs {
		got[string(kv.Key)] = string(kv.Value)
	}
	require.Equal(f.t, f.keys[name], got)
}

func (f site) client(name fleet.ClusterName) *clientv3.Client {
	tenant := read[access.Tenant](f.t, f, "env", string(name))
	config, err := tenant.TLS()
	require.NoError(f.t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: tenant.Endpoints, TLS: config, Logger: zap.NewNop()})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() }) // the fleet may be down already
	return client
}

// extract returns a new directory with a sample's files.
func extract(t *testing.T, sample string) string {
	dir := t.TempDir()
	packed, err := os.ReadFile(filepath.Join("testdata", sample+".tar.bz2"))
	require.NoError(t, err)
	for archive := tar.NewReader(bzip2.NewReader(bytes.NewReader(packed))); ; {
		entry, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		require.True(t, filepath.IsLocal(entry.Name))
		path := filepath.Join(dir, entry.Name)
		if entry.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(path, 0o700))
			continue
		}
		content, err := io.ReadAll(archive)
		require.NoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	}
	return dir
}
