// Package backup keeps etcd snapshots and archived logs in a directory or an object store, for a restore
// or an override. Automatic recovery reads them only when no database is left.
//
// A backup is two objects under CLUSTER/UID/: the snapshot, which stock etcdutl restores, and a
// record with its checksum. The record is written last, so a backup without one does not exist.
//
// A store's answers are checked. An error from any call that lists means that the store is unread,
// and says nothing of what it holds.
package backup

import (
	"context"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	_ "gocloud.dev/blob/s3blob" // registers s3://

	"requorum/internal/core/fleet"
	"requorum/internal/wire/storeurl"
)

// Store is a backup store. It is safe for concurrent use.
type Store struct {
	bucket *blob.Bucket
	// dir is set for a directory, raw for S3, and azure for Azure.
	dir   string
	raw   *rawBucket
	azure *azureContainer
	// name is the location as errors give it.
	name string
	// keyFile is set if snapshots and segments are encrypted.
	keyFile string
	// writer is set for an operator or an agent, and operators for an agent.
	writer    *writer
	operators Operators
	// foreign is set for another fleet's store, in which nothing is marked or removed.
	foreign bool
	// Stored, if set before any use, is told of each object that has been uploaded.
	Stored func(key string, bytes int64)
	// lastTimed is what TimeEntriesBy was given, or nil.
	lastTimed func(fleet.Position) TimedEntry
	// names is what Names last read.
	names atomic.Value
	// listsRevoked is what OwnedSince was when this process last wrote RevokedKey.
	listsRevoked atomic.Pointer[time.Time]
	// conditions is what CheckConditions last found.
	conditions atomic.Pointer[verdict]
	// stallLimit replaces the constant, if it is set.
	stallLimit time.Duration
}

// Cluster names whose backups are meant. A new cluster with an old name has none.
type Cluster struct {
	Name fleet.ClusterName
	UID  fleet.ClusterUID
}

// isPlain reports whether a folder's name can be a cluster's name or UID. Anybody may have put others in the store.
var isPlain = regexp.MustCompile(`^[a-z0-9-]+$`).MatchString

func (c Cluster) prefix() string {
	return url.PathEscape(string(c.Name)) + "/" + url.PathEscape(string(c.UID)) + "/"
}

var bytesRead atomic.Int64

// BytesRead is how many bytes of snapshots this process has read from any store.
func BytesRead() int64 { return bytesRead.Load() }

// Open opens the store at a gocloud.dev/blob URL, or in a directory. It touches neither, so a store that is
// out of reach fails only the calls that need it.
func Open(ctx context.Context, location string) (*Store, error) {
	if err := storeurl.CheckKey(location); err != nil {
		return nil, err
	}
	location, keyFile, _ := storeurl.SplitKey(location)
	s, err := openPlace(ctx, location)
	if err == nil {
		s.keyFile = keyFile
	}
	return s, err
}

func openPlace(ctx context.Context, location string) (*Store, error) {
	if location == "" {
		return nil, fleet.Refuse(fleet.Invalid, "there is no backup store: give --backup-url")
	}
	if !strings.Contains(location, "://") {
		return openDir(location)
	}
	u, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, fleet.Refuse(fleet.Invalid, "the backup store's URL: %v", err)
	case u.Scheme == fileblob.Scheme && strings.Contains(strings.ToLower(u.RawQuery), "key"):
		// The S3 driver refuses what it does not know. Here a misspelt key would leave backups in the clear.
		return nil, fleet.Refuse(fleet.Invalid, "%s has an unknown parameter: write ?key=FILE", u.Redacted())
	case u.Scheme == fileblob.Scheme && u.Host == ".":
		return openDir("." + u.Path)
	case u.Scheme == fileblob.Scheme && (u.Host != "" && u.Host != "localhost" || u.Path == ""):
		return nil, fleet.Refuse(fleet.Invalid, "%s names no absolute path: write file:///DIR", u.Redacted())
	case u.Scheme == fileblob.Scheme:
		return openDir(u.Path)
	}
	return openBucket(ctx, *u)
}

// openBucket takes a URL's path for a prefix. The drivers ignore it.
func openBucket(ctx context.Context, u url.URL) (*Store, error) {
	s, path := &Store{name: u.Scheme + "://" + u.Host + u.Path}, strings.Trim(u.Path, "/")
	u.Path, u.RawPath = "", ""
	if path != "" {
		query := u.Query()
		query.Set("prefix", path+"/"+query.Get("prefix"))
		u.RawQuery = query.Encode()
	}
	var err error
	if s.bucket, err = blob.OpenBucket(ctx, u.String()); err != nil {
		return nil, fleet.Refuse(fleet.Invalid, "the backup store: %v", err)
	}
	showProgress(s.bucket)
	if raw := (&rawBucket{name: u.Host, prefix: u.Query().Get("prefix")}); s.bucket.As(&raw.client) {
		s.raw = raw
	}
	if azure := (&azureContainer{prefix: u.Query().Get("prefix")}); s.bucket.As(&azure.client) {
		s.azure = azure
	}
	return s, nil
}

// Close releases the store.
func (s *Store) Close() error { return s.bucket.Close() }
