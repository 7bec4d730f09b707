package fleet

import (
	"slices"
	"strings"
)

// Program names one build of a release, such as 0.2/3f9a12bc. All builds of release 0.1 are named 0.1, since its agents don't tell them apart.
type Program string

// Build tells a program's file from every other.
type Build string

// ProgramOf names a build of a release.
func ProgramOf(release Version, build Build) Program {
	if release == Version01 {
		return Program(release.String())
	}
	return Program(release.String() + "/" + string(build))
}

// Release is the program's number. It is 0.1 for a name that has none.
func (p Program) Release() (release Version) {
	number, _, _ := strings.Cut(string(p), "/")
	_ = release.UnmarshalText([]byte(number)) // which leaves it as it is
	return release
}

// Staging is the part of a rollout that agents obey. It says which clusters stay on the last release, though their
// machines have a new one. The zero value keeps none there.
type Staging struct {
	// From is the last release. It has a program for each kind of processor.
	From []Program `json:"from,omitzero"`
	// Moved are the clusters that run their machines' own programs, in order. With Everyone, all do.
	Moved    []ClusterName `json:"moved,omitzero"`
	Everyone bool          `json:"everyone,omitzero"`
}

// Active reports whether a rollout is under way.
func (s Staging) Active() bool { return len(s.From) > 0 }

// IsLast reports whether a program is the release that the rollout comes from.
func (s Staging) IsLast(p Program) bool { return slices.Contains(s.From, p) }

// Holds reports whether a cluster stays on the last release.
func (s Staging) Holds(name ClusterName) bool {
	_, moved := slices.BinarySearch(s.Moved, name)
	return s.Active() && !s.Everyone && !moved
}

// StagingCopy is a staging as the ledger had it at a revision. Every agent keeps one.
type StagingCopy struct {
	Staging
	Revision int64 `json:"revision,omitzero"`
}
