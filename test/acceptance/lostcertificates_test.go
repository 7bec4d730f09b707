package acceptance

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/client"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/pki"
)

func TestClientsKeepTheirCertificatesWhenPlainHostsRestoreALostSite(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 26000)
	lost := up(t, "lease: 2s\nbackups: {url: 'file://"+h.store+"', every: 720h}\nclusters: [{name: shop}, {name: bank}]")
	lost.put(lost.etcd(), "in the snapshot")
	lost.run("backup", "shop")
	lost.run("backup", "bank")
	lost.awaitArchived(lost.put(lost.etcd(), "only in the archive"))
	keysOf := func(args ...string) access.Tenant {
		return report[access.Tenant](t, lost, append([]string{"env"}, args...)...)
	}
	kept, leaked, neighbours := keysOf("shop"), keysOf("shop", "--user", "leaked"), keysOf("bank")
	lost.run("revoke", "--certificate", leaked.Cert)
	lost.run("down")

	authority := filepath.Join(lost.dir, "authority")
	restoreAll := []string{"restore", "--all", "--latest", "--accept-data-loss", "--confirm-stopped", "--reason", "the site burnt", "--authority"}
	h.requireExit(2, "this fleet's own authority", append(restoreAll, filepath.Join(h.dir, "authority"))...)
	h.run(append(restoreAll, authority)...)
	platform, err := client.Open(h.dir)
	require.NoError(t, err)
	defer platform.Close()
	_, err = platform.Wait(t.Context(), "shop")
	require.NoError(t, err)

	members := report[access.Tenant](t, h.user, "env", "shop").Members
	config, err := kept.TLS()
	require.NoError(t, err)
	for _, url := range members {
		h.eventually(func(t *assert.CollectT) {
			ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Second)
			defer cancel()
			got, err := h.dial([]string{url}, config, "").Get(ctx, "only in the archive")
			require.NoError(t, err)
			require.Len(t, got.Kvs, 1)
		})
	}
	h.put(h.members(), "with a new certificate")

	// Whoever has the lost authority can't pass for anybody of the new fleet.
	signer, err := pki.LoadAuthority(authority)
	require.NoError(t, err)
	forged := pki.Dir(t.TempDir())
	require.NoError(t, signer.Issue(forged, pki.TenantOf("shop", report[message.Assessment](t, h.user, "explain", "shop").Record.UID)))
	for name, keys := range map[string]access.Tenant{"revoked": leaked, "a neighbour's": neighbours, "forged": {Cert: forged.Cert(), Key: forged.Key()}} {
		pair, err := tls.LoadX509KeyPair(keys.Cert, keys.Key)
		require.NoError(t, err)
		_, err = tls.Dial("tcp", strings.TrimPrefix(members[0], "https://"), &tls.Config{RootCAs: config.RootCAs, Certificates: []tls.Certificate{pair}, MaxVersion: tls.VersionTLS12})
		require.ErrorContains(t, err, "bad certificate", name)
	}

	// Each first member took its snapshot from its own machine, and not from the store again.
	var restorers int
	for _, machine := range h.machines {
		dirs, _ := filepath.Glob(filepath.Join(machine, "*", "restored")) // the pattern is valid
		for _, dir := range dirs {
			left, err := os.ReadDir(dir)
			require.NoError(t, err)
			require.Empty(t, left)
			restorers++
		}
	}
	require.Positive(t, restorers)
}

func TestARebuiltLedgerStillAcceptsALostFleetsClients(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 26000)
	lost := up(t, siteOn(h.store)+"clusters: [{name: shop}]")
	lost.awaitArchived(lost.put(lost.etcd(), "early"))
	config, err := report[access.Tenant](t, lost, "env", "shop").TLS()
	require.NoError(t, err)
	lost.run("down")
	h.run(append(restoreLostSite, "--authority", filepath.Join(lost.dir, "authority"))...)
	h.await(message.Healthy, 2)
	h.stop[h.operator]()
	h.rebuild()
	h.await(message.Healthy, 2)

	// A restore in place gives it only new members.
	h.run("restore", "shop", "--to-revision", fmt.Sprint(h.put(h.members(), "late")), "--accept-data-loss", "--revoke-leases", "1s", "--reason", "a slip")
	h.await(message.Healthy, 3)
	for _, url := range report[access.Tenant](t, h.user, "env", "shop").Members {
		h.put(h.dial([]string{url}, config, ""), "with the old certificate")
	}
}
