package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func isolateSDK(t testing.TB) {
	// The SDK gets everything from here, so it looks for nothing on the machine or the network.
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}

// faultyS3 is just enough of S3, with two objects a page, and a fault that can answer in its place.
type faultyS3 struct {
	query   string
	mu      sync.Mutex
	objects map[string][]byte
	uploads int
	fault   fault
}

type fault func(w http.ResponseWriter, r *http.Request) (answered bool)

func newFaultyS3(t *testing.T) *faultyS3 {
	isolateSDK(t)
	f := &faultyS3{objects: map[string][]byte{}}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	f.query = "?region=us-east-1&use_path_style=true&endpoint=" + server.URL
	return f
}

func (f *faultyS3) set(fault fault) { f.mu.Lock(); f.fault = fault; f.mu.Unlock() }

func (f *faultyS3) keys() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.objects))
}

func (f *faultyS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	f.mu.Lock()
	defer f.mu.Unlock()
	key, q := strings.TrimPrefix(r.URL.Path, "/bucket/"), r.URL.Query()
	switch object, found := f.objects[key]; {
	case f.fault != nil && f.fault(w, r):
	case q.Has("list-type"):
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(f.objects)), func(k string) bool {
			return !strings.HasPrefix(k, q.Get("prefix")) || k <= max(q.Get("continuation-token"), q.Get("start-after"))
		})
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated>", len(keys) > 2)
		if len(keys) > 2 {
			fmt.Fprintf(w, "<NextContinuationToken>%s</NextContinuationToken>", keys[1])
		}
		for _, k := range keys[:min(2, len(keys))] {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified></Contents>", k, len(f.objects[k]), time.Now().Format(time.RFC3339))
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case q.Has("versioning"):
		fmt.Fprint(w, "<VersioningConfiguration/>")
	case q.Has("uploads") && r.Method == http.MethodGet:
		fmt.Fprint(w, "<ListMultipartUploadsResult><IsTruncated>false</IsTruncated></ListMultipartUploadsResult>")
	case q.Has("uploads"):
		f.uploads++
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case q.Has("uploadId") && r.Method == http.MethodDelete:
		f.uploads--
	case q.Has("uploadId"): // parts are dropped, and their completion gets a blank 200
	case r.Method == http.MethodPut && found && r.Header.Get("If-None-Match") == "*":
		http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
	case r.Method == http.MethodPut:
		f.objects[key] = body
	case r.Method == http.MethodDelete:
		delete(f.objects, key)
	case !found:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	default:
		w.Header().Set("Content-Length", fmt.Sprint(len(object)))
		_, _ = w.Write(object)
	}
}

// answer gives a 200 and a text to the first few requests whose method and URL contain some words.
func answer(times int, text string, words ...string) fault {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if times == 0 || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(r.Method+" "+r.URL.String(), word) }) {
			return false
		}
		times--
		fmt.Fprint(w, text)
		return true
	}
}

const always = -1

func TestAPageThatIsNoListingLeavesTheStoreUnread(t *testing.T) {
	f, c := newFaultyS3(t), Cluster{"shop", "u"}
	s := open(t, "s3://bucket"+f.query)
	putAt(t, s, c, 1, 1, []byte("old"))
	newest := putAt(t, s, c, 1, 2, []byte("new"))
	for _, page := range []string{
		"", "<html><body>Back soon</body></html>", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
		"<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>shop/u/a</Key></Contents></ListBucketResult>",
		"<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>shop/u/",
	} {
		for _, request := range []string{"list-type", "continuation-token", recordSuffix + "?"} {
			f.set(answer(always, page, request))
			_, err := s.Newest(t.Context(), c)
			require.Error(t, err, "%q for %s", page, request)
		}
	}
	f.set(answer(1, "Back soon", recordSuffix+"?"))
	require.Equal(t, newest, listed(t, s, c)[0])
}

func TestABlankReplyIsNoUpload(t *testing.T) {
	for name, trial := range map[string]struct {
		size  int64
		fault fault
	}{
		"to the completion": {3 * partBytes, nil}, "to the snapshot": {10, answer(always, "", "PUT", ".db?")},
		"to the record": {10, answer(always, "", "PUT", recordSuffix)}, "to all but listings": {10, answer(always, "", "/shop/")},
	} {
		// A store for each, or one trial would find the object that another had really stored.
		f := newFaultyS3(t)
		s := open(t, "s3://bucket"+f.query)
		f.set(trial.fault)
		_, err := s.put(t.Context(), Cluster{"shop", "u"}, record{Backup: fleet.Backup{Bytes: trial.size}}, bytes.NewReader(make([]byte, trial.size)))
		require.ErrorContains(t, err, "the store took", name)
	}
}

func TestACancelledUploadLeavesNoParts(t *testing.T) {
	f := newFaultyS3(t)
	s := open(t, "s3://bucket"+f.query)
	ctx, cancel := context.WithCancel(t.Context())
	f.set(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("partNumber") {
			cancel()
		}
		return false
	})
	_, err := s.put(ctx, Cluster{"shop", "u"}, record{Backup: fleet.Backup{Bytes: 8 * partBytes}}, bytes.NewReader(make([]byte, 8*partBytes)))
	require.ErrorIs(t, err, context.Canceled)
	f.set(nil)
	require.Zero(t, f.uploads)
}

func TestABadDownloadCondemnsNoSoundBackup(t *testing.T) {
	f, c, path := newFaultyS3(t), Cluster{"shop", "u"}, filepath.Join(t.TempDir(), "out")
	s := open(t, "s3://bucket"+f.query)
	b := putAt(t, s, c, 1, 1, []byte("a snapshot"))
	for _, wrong := range []string{"", "a snap", "A SNAPSHOT", "<html>Back soon</html>"} {
		f.set(answer(1, wrong, "GET", ".db?"))
		require.NoError(t, s.Fetch(t.Context(), b, path), wrong)
	}
	for _, lasting := range []fault{
		answer(always, "a snap", "GET", ".db?"), answer(always, "<html>Back soon</html>", "GET", ".db?"),
		func(w http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, ".db") {
				http.NotFound(w, r)
			}
			return strings.HasSuffix(r.URL.Path, ".db")
		},
	} {
		f.set(lasting)
		err := s.Fetch(t.Context(), b, path)
		require.Error(t, err)
		require.Empty(t, fleet.ReasonOf(err))
		require.NoFileExists(t, path)
	}
	require.Equal(t, []fleet.Backup{b}, listed(t, s, c))
}

func TestThePathOfAURLIsAPrefix(t *testing.T) {
	f, c := newFaultyS3(t), Cluster{"shop", "u"}
	b := putAt(t, open(t, "s3://bucket/prod/etcd"+f.query), c, 1, 1, []byte("a snapshot"))
	require.Equal(t, []string{"prod/etcd/" + markKey, "prod/etcd/" + b.Key, "prod/etcd/" + b.Key + recordSuffix}, f.keys())
	for _, same := range []string{"/prod/etcd/" + f.query, f.query + "&prefix=prod/etcd/", "/prod" + f.query + "&prefix=etcd/"} {
		require.Equal(t, []fleet.Backup{b}, listed(t, openUnmarked(t, "s3://bucket"+same), c))
	}
}

func TestBackupsAreReadFromAStoreThatHasNoMarkYet(t *testing.T) {
	dir, c := t.TempDir(), Cluster{"shop", "u"}
	s := open(t, dir)
	b := putAt(t, s, c, 1, 1, []byte("a snapshot"))
	require.NoError(t, os.Remove(filepath.Join(dir, markKey)))
	require.Equal(t, []fleet.Backup{b}, listed(t, s, c))
	require.NoError(t, s.Fetch(t.Context(), b, filepath.Join(t.TempDir(), "out")))
}
