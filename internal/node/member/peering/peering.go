// Package peering addresses the calls that the members of one cluster make to each other.
package peering

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"requorum/internal/core/fleet"
)

const (
	// AskWait is how long a client's call waits for the other members to answer a question.
	AskWait = time.Second
	// TellWait bounds a call that only passes news on, and is made again if it fails.
	TellWait = 300 * time.Millisecond
)

// Ref names the member that a call between members is for.
type Ref struct {
	UID    fleet.ClusterUID `json:"uid"`
	Member fleet.MemberID   `json:"member"`
	// Carried is the caller's generation, if that is not the one of the member's ID.
	Carried fleet.Generation `json:"carried,omitempty"`
}

// RefOf names a member in the caller's own generation.
func RefOf(caller fleet.Identity, member fleet.MemberID) Ref {
	return Ref{caller.UID, member, fleet.Identity{Member: member}.In(caller.Generation(), 0).Carried}
}

// Address is where a member takes its peers' calls.
func Address(p fleet.Peer) string { return strings.TrimPrefix(p.URLs[0], "https://") }

// Others is one member's way to the rest of its cluster.
type Others struct {
	Client *http.Client
	// Self is who this member is now. That changes when it is carried into a new generation, or rejoins one.
	Self func() fleet.Identity
	// Membership is the one that this member has applied.
	Membership func() fleet.Membership
}

// Expect refuses a call that was meant for another member, or that comes from another generation.
func (o Others) Expect(ref Ref) error {
	if self := o.Self(); ref != RefOf(self, self.Member) {
		return fleet.Refuse(fleet.Mismatch, "this is member %s in generation %d, not %+v", self.Member, self.Generation(), ref)
	}
	return nil
}

// Each makes a call to every other member at once, and waits for them all.
func (o Others) Each(call func(address string, ref Ref)) {
	var all sync.WaitGroup
	for _, peer := range o.Membership() {
		if peer.ID != o.Self().Member {
			all.Go(func() { call(Address(peer), RefOf(o.Self(), peer.ID)) })
		}
	}
	all.Wait()
}
