package fleet

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

// VolumeID is "<cluster>.<serial>-<tag>", and is also the name of the member that runs on the volume.
// The tag comes from the cluster's UID, so no later cluster of that name has a volume of this one.
// Volumes that were made before there were tags have none.
type VolumeID string

// tagBytes leaves two clusters of one name one chance in four billion of sharing a tag.
const tagBytes = 4

// NewVolumeID returns the short form of a volume's name, which lacks the tag.
func NewVolumeID(c ClusterName, serial uint32) VolumeID {
	return VolumeID(fmt.Sprintf("%s.%d", c, serial))
}

// Of returns the name in full, for the cluster with that UID.
func (v VolumeID) Of(uid ClusterUID) VolumeID {
	sum := sha256.Sum256([]byte(uid))
	return VolumeID(fmt.Sprintf("%s-%x", v.Short(), sum[:tagBytes]))
}

// Short returns the name without its tag. That is enough for a person to type, and is the same in
// every run of a drill.
func (v VolumeID) Short() VolumeID {
	dot := strings.IndexByte(string(v), '.')
	if hyphen := strings.LastIndexByte(string(v), '-'); dot >= 0 && hyphen > dot {
		return v[:hyphen]
	}
	return v
}

// Cluster returns the name of the cluster that the volume was created for.
func (v VolumeID) Cluster() ClusterName {
	name, _, _ := strings.Cut(string(v), ".")
	return ClusterName(name)
}

// Serial returns the volume's number, or zero for a name that Requorum did not issue.
func (v VolumeID) Serial() uint32 {
	_, text, _ := strings.Cut(string(v.Short()), ".")
	serial, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return uint32(serial)
}

// Resolve returns the full name of the member that a person named by the short one. Any other name
// is returned as it is.
func (c Cluster) Resolve(v VolumeID) VolumeID {
	if c.Member(v) == nil && v == v.Short() && (c.Member(v.Of(c.UID)) != nil || c.Dissenter(v.Of(c.UID)) != nil) {
		return v.Of(c.UID)
	}
	return v
}

// OfNamesake reports whether two names show volumes of different clusters of one name.
func (v VolumeID) OfNamesake(other VolumeID) bool {
	tag, otherTag := v[len(v.Short()):], other[len(other.Short()):]
	return v.Cluster() == other.Cluster() && len(tag) == 1+2*tagBytes && len(otherTag) == len(tag) && tag != otherTag
}
