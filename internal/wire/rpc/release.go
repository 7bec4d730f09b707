package rpc

import (
	"net/http"

	"requorum/internal/core/fleet"
)

// releaseHeader names the release of the program that makes a call. It is no field of the request, which release 0.1
// would refuse. A call that goes by a line has no headers, and is from the program that opened the line.
const releaseHeader = "Requorum-Release"

var ownRelease = []string{fleet.NewestVersion.String()}

// ReleaseOf returns the release of a request's caller. One that names none is of 0.1, or older.
func ReleaseOf(r *http.Request) (release fleet.Version) {
	if named := r.Header.Get(releaseHeader); named != "" {
		_ = release.UnmarshalText([]byte(named)) // a name that can't be read counts as none
	}
	return release
}
