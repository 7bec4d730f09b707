package etcddir

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/fleet"
)

const rootUser = "root"

// entriesToEnableAuth is the fewest that do so in a cluster with no user: root, its role, and the switch.
const entriesToEnableAuth = 3

// LostLeases gathers what became of leases in the entries that an override gives up. One that ended there has no holder
// left, so it can go however long it is, and nobody is waited for. One that began there may still have a holder.
type LostLeases struct {
	// after is the last entry that was kept, or has been added.
	after fleet.Position
	// kept are the leases that the source is known to have.
	kept map[int64]fleet.TenantLease
	// released has the revocations of each lease that may be the source's.
	released map[int64][]loggedRevoke
	// granted are the leases that began in lost entries, and may be alive.
	granted map[int64]loggedGrant
	// attached are the keys that lost entries may have given to each lease.
	attached map[int64]map[string]bool
	replaced replacedKeys
	deleted  deletedKeys
	auth     lostAuth
}

// lostAuth counts the lost entries so far that changed users or roles, that enabled auth, and that are missing.
type lostAuth struct{ Changed, Enabled, Missing int }

type loggedGrant struct {
	ttl  int64
	user auth.AuthInfo
	auth lostAuth
	// shared is set once another login may have given it a key, which its own user may have no right to.
	shared bool
}

// loggedRevoke is a request to revoke a lease. The log does not say whether it was denied, which depends on the
// caller's rights and the lease's keys at that time, and the source has older ones.
type loggedRevoke struct {
	Lease    lease.LeaseID
	Caller   auth.AuthInfo
	Attached [][]byte
	Auth     lostAuth
	At       fleet.Position
}

// permitted reports whether the request is sure to have been, in its time. keys are the lease's in the source.
func (r loggedRevoke) permitted(users auth.AuthStore, keys []string) bool {
	hadUsers := max(users.Revision(), r.Caller.Revision) > 1 || r.Auth.Changed > 0
	guarded := users.IsAuthEnabled() || r.Auth.Enabled > 0 || r.Auth.Missing > 0 && hadUsers || r.Auth.Missing >= entriesToEnableAuth
	if !guarded || r.Caller.Username == rootUser {
		return true
	}
	denied := func(key []byte) bool { return users.IsPutPermitted(&r.Caller, key) != nil }
	mayWrite := !slices.ContainsFunc(r.Attached, denied) && !slices.ContainsFunc(keys, func(key string) bool { return denied([]byte(key)) })
	return r.Auth == lostAuth{} && (mayWrite || users.IsAdminPermitted(&r.Caller) == nil)
}

// NewLostLeases begins after the last entry that is kept. kept has the source's long leases, as far as they are known.
func NewLostLeases(after fleet.Position, kept ...fleet.TenantLease) *LostLeases {
	l := &LostLeases{
		after: after, kept: map[int64]fleet.TenantLease{}, released: map[int64][]loggedRevoke{},
		granted: map[int64]loggedGrant{}, attached: map[int64]map[string]bool{}, replaced: replacedKeys{}, deleted: deletedKeys{keys: map[uint64]bool{}},
	}
	for _, lease := range kept {
		l.kept[lease.ID] = lease
	}
	return l
}

// ForgetReleases keeps every long lease of the source.
func (l *LostLeases) ForgetReleases() { clear(l.released) }

// After is the entry that it has reached.
func (l *LostLeases) After() fleet.Position { return l.after }

// AddEntries takes committed ones. They may overlap what is there, or leave a gap.
func (l *LostLeases) AddEntries(entries [][]byte) error {
	for _, raw := range entries {
		e, err := parseEntry(raw)
		if err != nil {
			return err
		}
		l.add(leaseLogOf(e, true))
	}
	return nil
}

// Add is the same for the parts of some logs, in any order.
func (l *LostLeases) Add(logs ...fleet.LeaseLog) {
	for _, log := range slices.SortedStableFunc(slices.Values(logs), func(a, b fleet.LeaseLog) int { return a.After.Compare(b.After) }) {
		l.add(log)
	}
}

func (l *LostLeases) add(log fleet.LeaseLog) {
	switch {
	case log.Last.Compare(l.after) <= 0:
		return
	case log.After.Compare(l.after) <= 0:
	case log.After.Index < l.after.Index: // another override came between, and gave up the later releases
		for id, found := range l.released {
			if l.released[id] = slices.DeleteFunc(found, func(r loggedRevoke) bool { return r.At.Index >= log.After.Index }); len(l.released[id]) == 0 {
				delete(l.released, id)
			}
		}
		l.auth.Missing += entriesToEnableAuth
	default:
		l.auth.Missing += int(min(log.After.Index-l.after.Index, entriesToEnableAuth))
	}
	for _, e := range log.Events {
		if e.At.Compare(l.after) > 0 {
			l.note(e)
		}
	}
	l.after = log.Last
}

func (l *LostLeases) note(e fleet.LeaseEvent) {
	grant, granted := l.granted[e.Lease]
	own, kept := l.kept[e.Lease]
	caller := auth.AuthInfo{Username: e.User, Revision: e.UsersRevision}
	switch e.Kind {
	case fleet.LeaseGranted:
		if !kept || own.InDoubt || l.released[e.Lease] != nil || l.auth.Missing > 0 { // or else it was refused
			l.granted[e.Lease] = loggedGrant{max(e.TTL, grant.ttl), caller, l.auth, granted && (grant.shared || grant.user != caller || grant.auth != l.auth)}
		}
	case fleet.LeaseRevoked:
		if kept || !granted {
			found := loggedRevoke{Lease: lease.LeaseID(e.Lease), Caller: caller, Auth: l.auth, At: e.At}
			for key := range l.attached[e.Lease] {
				found.Attached = append(found.Attached, []byte(key))
			}
			l.released[e.Lease] = append(l.released[e.Lease], found)
		}
		if granted && (e.User == rootUser || caller == grant.user && l.auth == grant.auth && !grant.shared) {
			if delete(l.granted, e.Lease); !kept {
				delete(l.attached, e.Lease)
			}
		}
	case fleet.KeyAttached:
		if granted && caller != grant.user {
			grant.shared = true
			l.granted[e.Lease] = grant
		}
		if l.attached[e.Lease] == nil {
			l.attached[e.Lease] = map[string]bool{}
		}
		l.attached[e.Lease][string(e.Key)] = true
	case fleet.KeyReplaced, fleet.KeyCreated:
		gap := l.auth.Missing > 0 // in which the key may have been deleted, or the lease granted
		if e.Kind == fleet.KeyReplaced || gap || l.deleted.has(e.Key) {
			l.replaced.add(e.Key, replacement{At: e.At, Lease: e.Lease, NeedsSource: e.Lease != 0 && !granted && !gap})
		}
	case fleet.KeysDeleted:
		l.deleted.add(e.Key, e.End)
	case fleet.AuthEnabled:
		l.auth.Enabled++
	case fleet.RightsChanged:
		l.auth.Changed++
	}
}

// revocations is empty for nil.
func (l *LostLeases) revocations() (all []loggedRevoke) {
	if l != nil {
		for _, id := range slices.Sorted(maps.Keys(l.released)) {
			all = append(all, l.released[id]...)
		}
	}
	return all
}

// longest returns the longest TTL, up to a limit, among the leases that began in lost entries and may be alive. It is zero for nil.
func (l *LostLeases) longest(upTo time.Duration) (longest time.Duration) {
	if l != nil {
		for _, grant := range l.granted {
			if within(grant.ttl, upTo) {
				longest = max(longest, time.Duration(grant.ttl)*time.Second)
			}
		}
	}
	return longest
}

// Describe adds to a listing of the source's leases, which has that limit.
func (l *LostLeases) Describe(found *fleet.TenantLeases, upTo time.Duration) {
	ttls := map[int64]int64{}
	for id, lease := range l.kept {
		if l.attached[id] != nil {
			ttls[id] = lease.TTL
		}
	}
	for id, grant := range l.granted {
		if !within(grant.ttl, upTo) {
			ttls[id] = grant.ttl
		}
	}
	var lost []fleet.TenantLease
	keyBytes := 0
	for _, id := range slices.Sorted(maps.Keys(ttls)) {
		lease := fleet.TenantLease{ID: id, TTL: ttls[id], Keys: []string{}, KeyCount: len(l.attached[id])}
		for _, key := range slices.Sorted(maps.Keys(l.attached[id])) {
			if keyBytes += len(key); keyBytes <= maxListedKeyBytes {
				lease.Keys = append(lease.Keys, escapeBytes([]byte(key)))
			}
		}
		lost = append(lost, lease)
	}
	found.Lost, found.LostCount, found.LongestLost = shortest(lost), len(lost), int64(l.longest(upTo)/time.Second)
}

// leaseRelease is what a revocation in lost entries did to one of the source's leases.
type leaseRelease struct {
	Lease lease.LeaseID
	// Outlived is set if some key may have left the lease first. That key was never deleted, so it keeps the lease, and only Keys go.
	Outlived bool
	Keys     [][]byte
}

// releases returns one for each of the source's leases over a limit that some of the requests are sure to have revoked.
func releases(requests []loggedRevoke, replaced replacedKeys, users auth.AuthStore, lessor lease.Lessor, over time.Duration) (all []leaseRelease) {
	for _, r := range requests {
		l := lessor.Lookup(r.Lease)
		if l == nil || within(l.TTL(), over) || len(all) > 0 && all[len(all)-1].Lease == r.Lease || !r.permitted(users, l.Keys()) {
			continue
		}
		found := leaseRelease{Lease: r.Lease}
		for _, key := range slices.Sorted(slices.Values(l.Keys())) {
			if replaced.left(key, r, lessor) {
				found.Outlived = true
			} else {
				found.Keys = append(found.Keys, []byte(key))
			}
		}
		all = append(all, found)
	}
	return all
}
