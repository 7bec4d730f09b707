package backup

import (
	"net/url"
	"path/filepath"
	"strings"

	"gocloud.dev/blob/fileblob"

	"requorum/internal/wire/storeurl"
)

// Directory returns the path of a store that is a directory. A relative one begins at base.
func Directory(location, base string) (path string, isDir bool) {
	path = location
	if strings.Contains(location, "://") {
		u, err := url.Parse(location)
		if err != nil || u.Scheme != fileblob.Scheme {
			return "", false
		}
		path = u.Path
		if u.Host == "." {
			path = "." + path
		}
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(base, path)
	}
	return path, location != ""
}

// Absolute returns a location that means the same to a process in another working directory than base.
func Absolute(location, base string) string {
	path, isDir := Directory(location, base)
	switch u, _ := url.Parse(location); {
	case isDir && !strings.Contains(location, "://"):
		return path
	case isDir && u.Host == ".":
		u.Host, u.Path = "", path
		return u.String()
	}
	return location
}

// Encrypts reports whether a location has a key.
func Encrypts(location string) bool {
	_, _, keyed := storeurl.SplitKey(location)
	return keyed
}
