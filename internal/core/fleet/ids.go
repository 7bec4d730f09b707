// Package fleet holds the nouns that every part shares: identifiers, log positions, memberships,
// testimony and the ledger's records. It is plain data, with no I/O.
package fleet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

type (
	// ClusterName is a tenant's name for its cluster: lower-case letters, digits and hyphens.
	ClusterName string
	// ClusterUID tells a cluster from an earlier one of the same name.
	ClusterUID string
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
	// EtcdClusterID is the ID that etcd's peers check. Each generation that begins with a rewrite has its own.
	EtcdClusterID uint64
	// Starts counts how often a member was started on a volume.
	Starts uint64
)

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
	// Carried is the generation of a member that kept running, and so kept its ID, from an earlier one.
	// Lineage is the generation that named its etcd cluster. Each is zero if it is the one that issued the ID.
	Carried Generation `json:"carried,omitempty"`
	Lineage Generation `json:"lineage,omitempty"`
}

// Generation returns the generation that the data belongs to.
func (i Identity) Generation() Generation { return cmp.Or(i.Carried, i.Member.Generation()) }

// In returns the identity of the same volume and member in a generation, and in the etcd cluster that
// another generation named.
func (i Identity) In(g, lineage Generation) Identity {
	i.Carried, i.Lineage = 0, 0
	if g != i.Member.Generation() {
		i.Carried = g
	}
	if lineage != i.Member.Generation() {
		i.Lineage = lineage
	}
	return i
}

// LineageOf returns the generation that named the member's etcd cluster.
func (i Identity) LineageOf() Generation { return cmp.Or(i.Lineage, i.Member.Generation()) }

// EtcdCluster is the cluster ID in the member's log. A running etcd can't change it.
func (i Identity) EtcdCluster() EtcdClusterID { return i.UID.EtcdClusterID(i.LineageOf()) }

// FloorKey names the member's floor in its generation.
func (i Identity) FloorKey() FloorKey { return i.Member.FloorKey(i.Generation()) }

// FloorKey names one member in one generation: generation<<32 | the serial of its ID. A floor says
// nothing of another generation, which may have been abandoned.
type FloorKey uint64

// FloorKey names the member's floor in a generation.
func (m MemberID) FloorKey(g Generation) FloorKey { return FloorKey(NewMemberID(g, uint32(m))) }

// Generation returns the generation that the floor belongs to.
func (k FloorKey) Generation() Generation { return Generation(k >> 32) }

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
