//go:build external

package backup

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// realS3 is a server with the bucket backups, and a store in that.
type realS3 struct {
	*Store
	addr string
}

// startS3 needs SeaweedFS's weed on PATH.
func startS3(t testing.TB) realS3 {
	dir, host := t.TempDir(), fmt.Sprintf("127.199.%d.%d", rand.N(256), 1+rand.N(254))
	isolateSDK(t)
	users := filepath.Join(dir, "s3.json")
	require.NoError(t, os.WriteFile(users, []byte(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "test", "secretKey": "test-secret"}]}]}`), 0o600))
	log, err := os.Create(filepath.Join(dir, "weed.log"))
	require.NoError(t, err)
	defer log.Close()
	// Its parts reach each other through sockets that are named for their ports, so two servers on the same ports would mix.
	port := 2000 + 4*rand.N(1500)
	weed := exec.Command("weed", "server", "-dir="+dir, "-ip="+host, "-ip.bind="+host, "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-s3", "-s3.ip.bind="+host, "-s3.config="+users, "-s3.port.iceberg=0",
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
		fmt.Sprint("-s3.port=", port), fmt.Sprint("-master.port=", port+1), fmt.Sprint("-volume.port=", port+2), fmt.Sprint("-filer.port=", port+3))
	weed.Dir, weed.Stdout, weed.Stderr = dir, log, log
	weed.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, weed.Start())
	t.Cleanup(func() {
		_, _ = weed.Process.Kill(), weed.Wait()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s", text)
		}
	})

	addr := fmt.Sprint(host, ":", port)
	s := openUnmarked(t, "s3://backups/prod/etcd?region=us-east-1&use_path_style=true&endpoint=http://"+addr)
	var client *s3.Client
	require.True(t, s.bucket.As(&client))
	require.Eventually(t, func() bool {
		_, _ = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("backups")}) // the write says whether it exists
		return s.bucket.WriteAll(t.Context(), "ready", make([]byte, 1<<20), nil) == nil
	}, 90*time.Second, 250*time.Millisecond)
	require.NoError(t, s.Mark(t.Context()))
	return realS3{s, addr}
}

// behind opens another store in the bucket, through a proxy that can answer in its place.
func (server realS3) behind(t testing.TB, front fault, query string) *Store {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.addr})
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !front(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(listener.Close)
	return open(t, fmt.Sprint("s3://backups/", rand.Int(), "?region=us-east-1&use_path_style=true&endpoint=", listener.URL, query))
}

// likeGoogle differs from S3 as Google Cloud Storage's endpoint is reported to.
func likeGoogle(w http.ResponseWriter, r *http.Request) bool {
	r.Header.Set("Accept-Encoding", r.Header.Get("Accept-Encoding")+",gzip(gfe)")
	refused := r.URL.Query().Has("delete") || r.Header.Get("X-Amz-Checksum-Crc32")+r.Header.Get("X-Amz-Checksum-Algorithm")+r.Header.Get("X-Amz-Trailer") != ""
	if refused {
		http.Error(w, "<Error><Code>InvalidArgument</Code></Error>", http.StatusBadRequest)
	}
	return refused
}

func TestS3(t *testing.T) {
	server := startS3(t)
	s, client, addr := server.Store, server.raw.client, server.addr
	contract(t, s)

	t.Run("with Google's differences", func(t *testing.T) {
		contract(t, server.behind(t, likeGoogle, "&request_checksum_calculation=when_required"))
	})
	t.Run("a segment takes one request, and many are deleted by one", func(t *testing.T) {
		counted, c := new(requests), Cluster{"shop", "u"}
		s := server.behind(t, counted.count, "")
		require.Equal(t, map[string]int{"PUT": 50}, counted.during(func() { putSegments(t, s, c, 0, 50) }))
		require.Equal(t, map[string]int{"GET": 1, "LIST": 1, "POST": 1}, counted.during(func() {
			require.NoError(t, s.pruneArchive(t.Context(), c, fleet.Backup{Applied: at(1, 50)}, func(fleet.Position) bool { return false }))
		}))
	})
	t.Run("no version outlasts pruning or an erasure", func(t *testing.T) {
		_, err := client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
			Bucket: new("backups"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		})
		require.NoError(t, err)
		versionsContract(t, s)
		_, err = s.Erase(t.Context(), Cluster{"whole", "u"})
		require.NoError(t, err, "it was stored before the bucket kept versions")
		require.Empty(t, hiddenKeys(t, s, Cluster{"whole", "u"}))
	})
	t.Run("a locked version fails an erasure", func(t *testing.T) {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("locked"), ObjectLockEnabledForBucket: new(true)})
		require.NoError(t, err)
		locked, c := open(t, "s3://locked?region=us-east-1&use_path_style=true&endpoint=http://"+addr), Cluster{"shop", "u"}
		_, err = client.PutObjectLegalHold(t.Context(), &s3.PutObjectLegalHoldInput{
			Bucket: new("locked"), Key: new(putAt(t, locked, c, 1, 1, []byte("a snapshot")).Key), LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn},
		})
		require.NoError(t, err)
		_, err = locked.Erase(t.Context(), c)
		require.ErrorContains(t, err, "Object Lock")
	})
}
