package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func checkInitURL(location string) error {
	return checkSetup(hosts.Part{BackupURL: location, Operator: &hosts.Operator{Clocks: fleet.ClocksRun, Endpoint: hosts.DefaultEndpoint}})
}

func TestInitTakesEveryKindOfStore(t *testing.T) {
	for _, location := range []string{"/srv/backups", "/srv/monkey=1", "file:///srv/backups?key=/k", "s3://b/p?region=r&key=/k", "azblob://c/p?storage_account=a"} {
		require.NoError(t, checkInitURL(location))
	}
	for _, location := range []string{"backups", "file://./backups", "gs://bucket", "s3://"} {
		require.Error(t, checkInitURL(location), location)
	}
}

func TestAKeyThatWouldNotEncryptIsRefused(t *testing.T) {
	for _, location := range []string{"/srv?key=/k", "file:///srv&key=/k", "file:///srv#key=/k", "file:///srv%3Fkey=/k", "file:///srv?Key=/k", "file:///srv?key=k", "s3://b/p&key=/k", "s3://b?region=r?key=/k"} {
		require.ErrorContains(t, checkInitURL(location), "key=", location)
		_, err := backup.Open(t.Context(), location)
		require.ErrorContains(t, err, "key=", location)
	}
}

func TestAnImportByAnotherURLIsEncryptedToo(t *testing.T) {
	bubble.Run(t, testAnImportByAnotherURLIsEncryptedToo)
}

func testAnImportByAnotherURLIsEncryptedToo(t *testing.T) {
	o, dir := newOnCallWithKey(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "requorum-store.txt"), nil, 0o600))
	require.Contains(t, o.run(2, "import", "shop", stoppedMember(t), "--wait", "0", "--backup-url", dir), "key=")
	require.NoDirExists(t, filepath.Join(dir, "shop"))
}

func newOnCallWithKey(t *testing.T) onCall {
	return onCall{admintest.Start(t, func(s *api.Setup) { s.BackupURL = "file:///srv/backups?key=/etc/backup.key" }), t}
}

func TestAProvisionerIsToldThatBackupsAreEncrypted(t *testing.T) {
	bubble.Run(t, testAProvisionerIsToldThatBackupsAreEncrypted)
}

func testAProvisionerIsToldThatBackupsAreEncrypted(t *testing.T) {
	o := newOnCallWithKey(t)
	o.Add(admintest.Healthy("shop", "z1r0m0", "z1r1m0", "z2r0m0"))
	o.Dir = t.TempDir()
	require.NoError(t, access.WriteRoles(o.Dir, []string{o.Address}, o.Authority, "portal", pki.Provisioner))
	require.Contains(t, o.run(0, "delete", "shop", "--destroy-data", "--no-backup"), "with its values encrypted")
}
