package api

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"requorum/internal/core/fleet"
)

// maxUserBytes is the most that X.509 allows in a common name.
const maxUserBytes = 64

// CheckUser refuses the name of an etcd user that a certificate can't carry. An empty one names nobody.
func CheckUser(user string) error {
	if len(user) > maxUserBytes || !utf8.ValidString(user) || strings.ContainsFunc(user, unicode.IsControl) {
		return fleet.Refuse(fleet.Invalid, "a certificate can't name the user %.80q: use up to %d bytes of UTF-8, with no control character", user, maxUserBytes)
	}
	return nil
}
