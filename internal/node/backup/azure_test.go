//go:build external

package backup

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAzure(t *testing.T) {
	if _, err := exec.LookPath("azurite-blob"); err != nil {
		t.Skip("needs Microsoft's emulator on PATH: npm install azurite")
	}
	const account, key = "test", "dGVzdC1zZWNyZXQ="
	host := fmt.Sprintf("127.199.%d.%d", rand.N(256), 1+rand.N(254))
	// With a key, the SDK looks for nothing on the machine or the network.
	for name, value := range map[string]string{
		"AZURE_STORAGE_ACCOUNT": account, "AZURE_STORAGE_KEY": key, "AZURITE_ACCOUNTS": account + ":" + key,
		"AZURE_STORAGE_SAS_TOKEN": "", "AZURE_STORAGE_CONNECTION_STRING": "", "AZURE_STORAGEBLOB_CONNECTIONSTRING": "",
	} {
		t.Setenv(name, value)
	}
	emulator := exec.Command("azurite-blob", "--blobHost", host, "--location", t.TempDir(), "--disableTelemetry", "--skipApiVersionCheck", "--silent")
	emulator.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, emulator.Start())
	t.Cleanup(func() { _, _ = emulator.Process.Kill(), emulator.Wait() })

	// The emulator has no soft delete.
	var keepsDeleted atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host + ":10000"})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if keepsDeleted.Load() && strings.Contains(r.URL.Query().Get("include"), "deleted") {
			w.Header().Set("Content-Type", "application/xml")
			fmt.Fprint(w, "<EnumerationResults><Blobs><Blob><Name>kept</Name><Deleted>true</Deleted></Blob></Blobs></EnumerationResults>")
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()

	s := openUnmarked(t, "azblob://backups/prod/etcd?protocol=http&localemu=true&domain="+front.Listener.Addr().String())
	require.Eventually(t, func() bool {
		_, _ = s.azure.client.Create(t.Context(), nil) // the mark says whether it exists
		return s.Mark(t.Context()) == nil
	}, 90*time.Second, 250*time.Millisecond)
	contract(t, s)

	keepsDeleted.Store(true)
	for range 2 {
		_, err := s.Erase(t.Context(), Cluster{"whole", "u"})
		require.ErrorContains(t, err, "soft-deleted")
	}
}
