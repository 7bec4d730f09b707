// Package storeurl reads the location of a backup store, for every command and file that takes one.
package storeurl

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// Forms says what IsURL takes.
const Forms = "file:///path, s3://bucket or azblob://container"

// IsURL reports whether a location is the URL of a kind of store that a fleet can use.
func IsURL(location string) bool {
	u, err := url.Parse(location)
	return err == nil && (u.Scheme == "file" || (u.Scheme == "s3" || u.Scheme == "azblob") && u.Host != "")
}

// SplitKey takes the parameter key out of a URL, and leaves the rest as it was written. It names a file of
// age identities. The first encrypts, and any decrypts.
func SplitKey(location string) (rest, keyFile string, keyed bool) {
	base, query, has := strings.Cut(location, "?")
	if !has || !strings.Contains(base, "://") {
		return location, "", false
	}
	others := slices.DeleteFunc(strings.Split(query, "&"), func(parameter string) bool {
		name, value, _ := strings.Cut(parameter, "=")
		if name == "key" {
			keyed = true
			keyFile, _ = url.QueryUnescape(value) // CheckKey refuses an empty one
		}
		return name == "key"
	})
	if len(others) == 0 {
		return base, keyFile, keyed
	}
	return base + "?" + strings.Join(others, "&"), keyFile, keyed
}

// misplacedKey finds a key that would be taken for part of a path, or of another parameter.
var misplacedKey = regexp.MustCompile(`(?i)([?&#;, ]|%3f|%26)key(=|%3d)`)

// CheckKey refuses a location that names a key which would not encrypt.
func CheckKey(location string) error {
	switch rest, keyFile, keyed := SplitKey(location); {
	case misplacedKey.MatchString(rest):
		return fleet.Refuse(fleet.Invalid, "the backup store's key= must be a parameter of its URL, as in file:///DIR?key=FILE or s3://BUCKET?region=REGION&key=FILE")
	case keyed && !strings.HasPrefix(keyFile, "/"):
		return fleet.Refuse(fleet.Invalid, "the backup store's key= must be the absolute path of a key file")
	}
	return nil
}
