// Package relay is a member's part in an adoption (rule 21).
//
// While a cluster is the copy of one that is being adopted, it changes only by the requests that the operator feeds it,
// and its members pass their clients' calls on to the old cluster. The database says whether that is so,
// and therefore it outlasts restarts and recoveries.
package relay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/leases"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/oldetcd"
	"requorum/internal/node/sums"
)

// Member is what a copy needs of its member, beside etcd.
type Member interface {
	// ExpectBooted refuses a call that was meant for another member, or that comes before etcd has booted.
	ExpectBooted(fleet.Identity) error
	Leads() bool
	// IsStranger reports whether the member has yet to learn that it belongs to the cluster, or has been removed.
	IsStranger() bool
	Alarmed(pb.AlarmType) bool
	// DialledByOwnAddress reports whether a call came to this member's own address, and not through a gateway.
	DialledByOwnAddress(context.Context) bool
	// Barrier returns when an entry that is proposed now is applied, and known to be committed.
	Barrier(context.Context) error
	// ProposeIn gives Raft an entry, which it drops unless this member leads in that term.
	ProposeIn(context.Context, fleet.Term, []byte) error
}

// Copy is what one member knows of its cluster's adoption. A cluster that was never adopted has one too, which passes nothing on.
type Copy struct {
	Member Member
	Gate   *livegate.Gate
	// Identity is the one that the member started with, and Volume is its directory.
	Identity fleet.Identity
	Volume   string
	// These are set as the member boots. Member.ExpectBooted guards them from the operators' calls.
	Etcd   *etcdserver.EtcdServer
	Sums   *sums.Guard
	Leases *leases.Leases
	Logins *logins.Logins

	// relay is set while the cluster is the copy of another.
	relay atomic.Pointer[oldetcd.Relay]
	// standby is set if that other is in another fleet, and no call is passed on.
	standby atomic.Bool
	// feeding is held while a fed request is checked and proposed.
	feeding sync.Mutex
	// cutOver is when this process saw its cluster stop following another, if it did.
	cutOver atomic.Pointer[time.Time]
}

// cutoverGrace is added to every lease at the opening. The old leader renews leases until it notices that it has no
// quorum, which takes two of its election time-outs.
const cutoverGrace = 10 * time.Second

var errFollowing = errors.New("requorum: this cluster is the copy of another until its cutover")

// Learn reads a database that has just been opened, or has just been fed its last request.
func (c *Copy) Learn(be backend.Backend) {
	if note := etcddb.Following(be); note != nil && note.Of == c.Identity.UID {
		c.standby.Store(note.Standby)
		c.relay.CompareAndSwap(nil, oldetcd.NewRelay())
		return
	}
	relay := c.relay.Load()
	if relay == nil {
		return
	}
	c.Leases.Lessor().StartAfresh(cutoverGrace)
	c.cutOver.Store(new(time.Now()))
	c.relay.Store(nil)
	relay.Open()
}

// Following reports whether the cluster is the copy of another.
func (c *Copy) Following() bool { return c.relay.Load() != nil }

// Vet is asked before each request is applied. A copy's own compactions and revocations fail here.
func (c *Copy) Vet(r *pb.InternalRaftRequest) error {
	if r.GetHeader().GetID() != 0 && !c.Following() {
		return nil
	}
	if c.Following() && etcddb.OwnUpkeep(r) {
		return errFollowing
	}
	entry, _ := etcdhooks.ConsistentIndex(c.Etcd).ConsistentApplyingIndex()
	err := etcddb.TakeFed(c.Sums.Backend(), r, fleet.Index(entry))
	if mark, _ := etcddb.MarkOf(r); mark.Opens {
		c.Learn(c.Sums.Backend())
	}
	return err
}
