//go:build external

package backup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// TestS3 needs SeaweedFS's weed on PATH.
func TestS3(t *testing.T) {
	dir, host := t.TempDir(), fmt.Sprintf("127.199.%d.%d", rand.N(256), 1+rand.N(254))
	isolateSDK(t)
	users := filepath.Join(dir, "s3.json")
	require.NoError(t, os.WriteFile(users, []byte(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "test", "secretKey": "test-secret"}]}]}`), 0o600))
	log, err := os.Create(filepath.Join(dir, "weed.log"))
	require.NoError(t, err)
	defer log.Close()
	weed := exec.Command("weed", "server", "-dir="+dir, "-ip="+host, "-ip.bind="+host, "-master.telemetry=false",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-s3", "-s3.ip.bind="+host, "-s3.config="+users, "-s3.port.iceberg=0",
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock")
	weed.Dir, weed.Stdout, weed.Stderr = dir, log, log
	weed.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, weed.Start())
	t.Cleanup(func() {
		_, _ = weed.Process.Kill(), weed.Wait()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s", text)
		}
	})

	s := openUnmarked(t, "s3://backups/prod/etcd?region=us-east-1&use_path_style=true&endpoint=http://"+host+":8333")
	var client *s3.Client
	require.True(t, s.bucket.As(&client))
	require.Eventually(t, func() bool {
		_, _ = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("backups")}) // the write says whether it exists
		return s.bucket.WriteAll(t.Context(), "ready", make([]byte, 1<<20), nil) == nil
	}, 90*time.Second, 250*time.Millisecond)
	require.NoError(t, s.Mark(t.Context()))
	contract(t, s)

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
		locked, c := open(t, "s3://locked?region=us-east-1&use_path_style=true&endpoint=http://"+host+":8333"), Cluster{"shop", "u"}
		_, err = client.PutObjectLegalHold(t.Context(), &s3.PutObjectLegalHoldInput{
			Bucket: new("locked"), Key: new(putAt(t, locked, c, 1, 1, []byte("a snapshot")).Key), LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn},
		})
		require.NoError(t, err)
		_, err = locked.Erase(t.Context(), c)
		require.ErrorContains(t, err, "Object Lock")
	})
}
