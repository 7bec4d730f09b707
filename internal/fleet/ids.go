// Package fleet holds the nouns that every part shares: identifiers, log positions, memberships,
// testimony and the ledger's records. It is plain data, with no I/O.
package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
)

type (
	// ClusterName is a tenant's name for its cluster: lower-case letters, digits and hyphens.
	ClusterName string
	// ClusterUID tells a cluster from an earlier one of the same name.
	ClusterUID string
	// VolumeID is "<cluster>.<serial>". It is also the name of the member that runs on the volume.
	VolumeID string
	// MachineID is a machine's name, such as z0r1m2.
	MachineID string
	// OperatorID is an operator replica's name, such as op0.
	OperatorID string
	// Generation counts a cluster's recoveries, from 1.
	Generation uint32
	// Term is a Raft term. Generation g uses the terms from g<<32.
	Term uint64
	// Index is a Raft log index.
	Index uint64
	// Revision is an etcd key-value revision.
	Revision int64
	// MemberID is an etcd member ID. Requorum's are generation<<32 | serial, and never reused.
	MemberID uint64
	// EtcdClusterID is the ID that etcd's peers check. Each generation has its own.
	EtcdClusterID uint64
	// Starts counts how often a member was started on a volume.
	Starts uint64
)

// NewVolumeID names a cluster's volume.
func NewVolumeID(c ClusterName, serial uint32) VolumeID {
	return VolumeID(fmt.Sprintf("%s.%d", c, serial))
}

// Cluster returns the cluster that the volume was created for.
func (v VolumeID) Cluster() ClusterName {
	name, _, _ := strings.Cut(string(v), ".")
	return ClusterName(name)
}

// FirstTerm is the lowest term of the generation.
func (g Generation) FirstTerm() Term { return Term(g) << 32 }

// Generation returns the generation that the term belongs to; 0 for stock etcd's terms.
func (t Term) Generation() Generation { return Generation(t >> 32) }

// NewMemberID returns the ID of a generation's member.
func NewMemberID(g Generation, serial uint32) MemberID { return MemberID(g)<<32 | MemberID(serial) }

// Generation returns the generation that the ID was issued in.
func (m MemberID) Generation() Generation { return Generation(m >> 32) }

// String prints the ID as etcd does.
func (m MemberID) String() string { return fmt.Sprintf("%x", uint64(m)) }

// EtcdClusterID returns the cluster ID of one of the cluster's generations.
func (u ClusterUID) EtcdClusterID(g Generation) EtcdClusterID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d", u, g))
	return EtcdClusterID(binary.BigEndian.Uint64(sum[:]))
}

// Identity says whose data a volume holds.
type Identity struct {
	UID    ClusterUID `json:"uid"`
	Volume VolumeID   `json:"volume"`
	Member MemberID   `json:"member"`
}

// Generation returns the generation that the data belongs to.
func (i Identity) Generation() Generation { return i.Member.Generation() }

// Address is where a member listens, each as host:port. The orchestrator assigns it.
type Address struct {
	Client  string `json:"client"`
	Peer    string `json:"peer"`
	Control string `json:"control"`
}

// PeerURL is the address as etcd's membership records it.
func (a Address) PeerURL() string { return "https://" + a.Peer }

// ClientURL is the address that etcd clients dial.
func (a Address) ClientURL() string { return "https://" + a.Client }
