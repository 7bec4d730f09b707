package etcddir

import (
	"cmp"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"

	"requorum/internal/core/fleet"
)

const rootUser = "root"

// Releases gathers the revocations of leases among the committed entries that an override gives up. A lease
// that ended there has no holder left, so it can go however long it is, and nobody is waited for.
type Releases struct {
	// after is the last entry that was kept, or has been added.
	after fleet.Position
	// found is by lease.
	found map[int64][]loggedRevoke
	// kept are leases that the source is known to have. granted are others, which began in lost entries and so can't come back.
	kept, granted map[int64]bool
	// attached are the keys that lost entries may have given to each lease.
	attached map[int64]map[string]bool
	auth     lostAuth
}

// lostAuth is what the lost entries so far may have done to users, roles and auth.
type lostAuth struct{ Changed, Enabled, Gap bool }

// loggedRevoke is a request to revoke a lease. The log does not say whether it was denied, which depends on the
// caller's rights and the lease's keys at that time, and the source has older ones.
type loggedRevoke struct {
	Payload  []byte
	Caller   auth.AuthInfo
	Attached [][]byte
	Auth     lostAuth
}

// judgeable reports whether the request was permitted in its time, provided that the source permits it.
func (r loggedRevoke) judgeable(users auth.AuthStore) bool {
	hadUsers := max(users.Revision(), r.Caller.Revision) > 1
	guarded := users.IsAuthEnabled() || r.Auth.Enabled || r.Auth.Gap && hadUsers
	if !guarded || r.Caller.Username == rootUser {
		return true
	}
	denied := func(key []byte) bool { return users.IsPutPermitted(&r.Caller, key) != nil }
	return r.Auth == lostAuth{} && !slices.ContainsFunc(r.Attached, denied)
}

// NewReleases begins after the last entry that is kept. kept has the source's long leases, as far as they are known.
func NewReleases(after fleet.Position, kept ...fleet.TenantLease) *Releases {
	r := &Releases{after: after, found: map[int64][]loggedRevoke{}, kept: map[int64]bool{}, granted: map[int64]bool{}, attached: map[int64]map[string]bool{}}
	for _, l := range kept {
		r.kept[l.ID] = true
	}
	return r
}

// After is the entry that it has reached.
func (r *Releases) After() fleet.Position { return r.after }

// Add takes an excerpt's entries. It may overlap what is there, or leave a gap.
func (r *Releases) Add(entries [][]byte) error {
	for _, raw := range entries {
		e, err := parseEntry(raw)
		if err != nil {
			return err
		}
		r.add(e)
	}
	return nil
}

// AddRemnants takes those of a directory's log that it shows to be committed.
func (r *Releases) AddRemnants(dataDir string) error {
	found, err := locate(dataDir).remnants(r.after)
	if err != nil {
		return err
	}
	return found.each(func(e entry) error {
		if e.Index <= found.commits[e.Term] {
			r.add(e)
		}
		return nil
	})
}

func (r *Releases) add(e entry) {
	if e.Compare(r.after) <= 0 {
		return
	}
	r.auth.Gap, r.after = r.auth.Gap || e.Index != r.after.Index+1, e.Position
	switch asked := request(e); {
	case asked == nil:
	case asked.LeaseGrant != nil:
		if id := asked.LeaseGrant.ID; !r.kept[id] && r.found[id] == nil { // or else it was refused, or follows the release
			r.granted[id] = true
		}
	case asked.LeaseRevoke != nil && r.granted[asked.LeaseRevoke.ID]:
		delete(r.granted, asked.LeaseRevoke.ID)
	case asked.LeaseRevoke != nil:
		id, caller := asked.LeaseRevoke.ID, auth.AuthInfo{Username: asked.GetHeader().GetUsername(), Revision: asked.GetHeader().GetAuthRevision()}
		found := loggedRevoke{Payload: slices.Clone(e.payload), Caller: caller, Auth: r.auth}
		for key := range r.attached[id] {
			found.Attached = append(found.Attached, []byte(key))
		}
		r.found[id] = append(r.found[id], found)
	case asked.AuthEnable != nil:
		r.auth.Enabled = true
	case changesRights(asked):
		r.auth.Changed = true
	default:
		r.attach(asked.Put, asked.Txn)
	}
}

// changesRights is true for all that raises the users' revision, since a request of an older one is denied.
func changesRights(r *pb.InternalRaftRequest) bool {
	return cmp.Or(r.AuthDisable != nil, r.AuthUserAdd != nil, r.AuthUserDelete != nil, r.AuthUserChangePassword != nil,
		r.AuthUserGrantRole != nil, r.AuthUserRevokeRole != nil, r.AuthRoleAdd != nil, r.AuthRoleDelete != nil,
		r.AuthRoleGrantPermission != nil, r.AuthRoleRevokePermission != nil)
}

// attach takes both branches of a transaction. Either argument may be nil.
func (r *Releases) attach(put *pb.PutRequest, txn *pb.TxnRequest) {
	if id := put.GetLease(); id != 0 && !r.granted[id] {
		if r.attached[id] == nil {
			r.attached[id] = map[string]bool{}
		}
		r.attached[id][string(put.Key)] = true
	}
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		r.attach(op.GetRequestPut(), op.GetRequestTxn())
	}
}

// all is empty for nil.
func (r *Releases) all() (all []loggedRevoke) {
	if r != nil {
		for _, id := range slices.Sorted(maps.Keys(r.found)) {
			all = append(all, r.found[id]...)
		}
	}
	return all
}
