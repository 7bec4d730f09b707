package fleet

import (
	"fmt"
	"strconv"
	"strings"
)

// Version is the number of a release of Requorum.
//
// A fleet has one too, in its settings, and that one only rises. It names the oldest release whose programs may still
// run in the fleet. So whatever an older program could not read or obey waits until the fleet's version has reached
// the release that brought it:
//
//	if seen.Policy.Version >= fleet.Version02 { ... }
//
// The zero value is 0.1, which stored no version, and which allows nothing new.
type Version uint32

// The releases whose programs this one works with.
const (
	Version01 Version = iota
	Version02

	// NewestVersion is this program's release. A new fleet begins at it.
	NewestVersion = Version02
)

func (v Version) String() string { return fmt.Sprintf("0.%d", uint64(v)+1) }

// MarshalText writes the number as people know it.
func (v Version) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText also reads the numbers of later releases.
func (v *Version) UnmarshalText(text []byte) error {
	digits, found := strings.CutPrefix(string(text), "0.")
	minor, err := strconv.ParseUint(digits, 10, 32)
	if !found || err != nil || minor == 0 {
		return Refuse(Invalid, "%q is not the number of a release, such as %s", text, NewestVersion)
	}
	*v = Version(minor - 1)
	return nil
}
