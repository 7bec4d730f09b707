package backup

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// versioning makes a faultyS3 keep versions and unfinished uploads. It answers AccessDenied to the requests that contain denied.
type versioning struct {
	f        *faultyS3
	versions []version
	uploads  []string
	denied   string
}

func newVersioning(t *testing.T) (*versioning, *Store) {
	v := &versioning{f: newFaultyS3(t)}
	v.f.set(v.answer)
	return v, open(t, "s3://bucket/prod"+v.f.query)
}

func (v *versioning) deny(word string) { v.f.mu.Lock(); v.denied = word; v.f.mu.Unlock() }

func (v *versioning) answer(w http.ResponseWriter, r *http.Request) bool {
	key, q := strings.TrimPrefix(r.URL.Path, "/bucket/"), r.URL.Query()
	switch {
	case v.denied != "" && q.Has(v.denied):
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	case q.Has("versioning"):
		fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	case q.Has("versions"):
		fmt.Fprint(w, "<ListVersionsResult><IsTruncated>false</IsTruncated>")
		for _, found := range v.versions {
			if kind := map[bool]string{true: "DeleteMarker", false: "Version"}[found.isMarker]; strings.HasPrefix(found.key, q.Get("prefix")) {
				fmt.Fprintf(w, "<%s><Key>%s</Key><VersionId>%s</VersionId></%[1]s>", kind, found.key, found.id)
			}
		}
		fmt.Fprint(w, "</ListVersionsResult>")
	case q.Has("versionId"):
		v.versions = slices.DeleteFunc(v.versions, func(found version) bool { return found.id == q.Get("versionId") })
		delete(v.f.objects, key)
	case q.Has("uploads") && r.Method == http.MethodGet:
		fmt.Fprint(w, "<ListMultipartUploadsResult><IsTruncated>false</IsTruncated>")
		for _, key := range v.uploads {
			if strings.HasPrefix(key, q.Get("prefix")) {
				fmt.Fprintf(w, "<Upload><Key>%s</Key><UploadId>1</UploadId><Initiated>%s</Initiated></Upload>", key, time.Now().Format(time.RFC3339))
			}
		}
		fmt.Fprint(w, "</ListMultipartUploadsResult>")
	case q.Has("uploads"):
		v.uploads = append(v.uploads, key)
		return false
	case q.Has("uploadId"):
		v.uploads = slices.DeleteFunc(v.uploads, func(begun string) bool { return begun == key })
	case r.Method == http.MethodPut:
		v.versions = append(v.versions, version{key, fmt.Sprint(time.Now().UnixNano()), false})
		return false
	case r.Method == http.MethodDelete:
		v.versions = append(v.versions, version{key, fmt.Sprint(time.Now().UnixNano()), true})
		delete(v.f.objects, key)
	default:
		return false
	}
	return true
}

// hiddenKeys asks the bucket itself for the keys of a cluster's versions, markers and uploads.
func hiddenKeys(t *testing.T, s *Store, c Cluster) (keys []string) {
	for _, prefix := range []string{s.raw.prefix + c.prefix(), s.raw.prefix + c.archivePrefix()} {
		versions, err := s.raw.client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &s.raw.name, Prefix: &prefix})
		require.NoError(t, err)
		for _, v := range versions.Versions {
			keys = append(keys, strings.TrimPrefix(*v.Key, s.raw.prefix))
		}
		for _, v := range versions.DeleteMarkers {
			keys = append(keys, strings.TrimPrefix(*v.Key, s.raw.prefix))
		}
		uploads, err := s.raw.client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: &s.raw.name, Prefix: &prefix})
		require.NoError(t, err)
		for _, u := range uploads.Uploads {
			keys = append(keys, strings.TrimPrefix(*u.Key, s.raw.prefix))
		}
	}
	return keys
}

// versionsContract is what a bucket that keeps versions must do.
func versionsContract(t *testing.T, s *Store) {
	c, other, ctx, small := Cluster{"versioned", "u"}, Cluster{"versioned", "u2"}, t.Context(), []byte("a snapshot")
	spared := putAt(t, s, other, 1, 1, small)
	require.NoError(t, s.PutSegment(ctx, c, &Segment{Last: at(1, 10), At: time.Now()}, Contents{}))
	prunedEarlier, seed := putAt(t, s, c, 1, 4, small), putAt(t, s, Cluster{c.Name, Imported}, 1, 1, small)
	putAt(t, s, c, 1, 5, small)
	kept, mistaken := putAt(t, s, c, 1, 15, small), putAt(t, s, c, 1, 20, small)
	require.NoError(t, s.remove(ctx, prunedEarlier.Key, prunedEarlier.Key+recordSuffix, mistaken.Key))
	_, err := s.raw.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &s.raw.name, Key: new(s.raw.prefix + c.prefix() + "unfinished.db")})
	require.NoError(t, err)

	require.NoError(t, s.Retain(ctx, c, 1, time.Now()))
	require.ElementsMatch(t, []string{kept.Key, kept.Key + recordSuffix, mistaken.Key, mistaken.Key, mistaken.Key + recordSuffix, c.prefix() + "unfinished.db"},
		hiddenKeys(t, s, c), "pruning leaves only what is kept, what somebody else deleted, and an upload that may still run")
	require.NoError(t, s.Delete(ctx, seed))
	require.Empty(t, hiddenKeys(t, s, Cluster{c.Name, Imported}))

	require.NoError(t, s.PutSegment(ctx, c, &Segment{After: at(1, 10), Last: at(1, 30), At: time.Now()}, Contents{}))
	erased, err := s.Erase(ctx, c)
	require.NoError(t, err)
	require.Equal(t, 6, erased)
	require.Empty(t, hiddenKeys(t, s, c))
	require.Equal(t, []fleet.Backup{spared}, listed(t, s, other))
	_, err = s.Erase(ctx, c)
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))
}

func TestNoVersionOutlastsPruningOrAnErasure(t *testing.T) {
	_, s := newVersioning(t)
	versionsContract(t, s)
}

func TestAnErasureFailsWhileAnythingMayBeLeft(t *testing.T) {
	for denied, permission := range map[string]string{"versions": "s3:ListBucketVersions", "versionId": "s3:DeleteObjectVersion", "uploads": "s3:ListBucketMultipartUploads"} {
		v, s := newVersioning(t)
		c := Cluster{"shop", "u"}
		putAt(t, s, c, 1, 1, []byte("a snapshot"))
		fresh := putAt(t, s, c, 1, 2, []byte("a snapshot"))
		v.deny(denied)
		require.NoError(t, s.Retain(t.Context(), c, 1, time.Now()), "backups go on")
		require.Equal(t, []fleet.Backup{fresh}, listed(t, s, c))
		for range 2 {
			_, err := s.Erase(t.Context(), c)
			require.ErrorContains(t, err, permission)
			require.Empty(t, listed(t, s, c))
		}
		v.deny("")
		_, _ = s.Erase(t.Context(), c) // it may have nothing left to do
		require.Empty(t, hiddenKeys(t, s, c), denied)
	}
}
