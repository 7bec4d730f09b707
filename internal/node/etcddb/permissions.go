package etcddb

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// etcd compares a grant only with the first of the role's permissions that has the same first key, and otherwise keeps the old
// one too. Logs hold such grants, so that can't change. A grant that is to replace the old permission is marked instead.

// replacingMark is a field that etcd does not know.
var replacingMark = protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1)

// MarkReplacing sets or clears a grant's mark.
func MarkReplacing(grant *pb.AuthRoleGrantPermissionRequest, replacing bool) {
	var mark []byte
	if replacing {
		mark = slices.Clone(replacingMark)
	}
	grant.ProtoReflect().SetUnknown(mark)
}

// IsReplacing reports whether a grant has that mark.
func IsReplacing(r *pb.InternalRaftRequest) bool {
	grant := r.GetAuthRoleGrantPermission()
	return grant.GetPerm() != nil && bytes.Equal(grant.ProtoReflect().GetUnknown(), replacingMark)
}

func sameRange(a, b *authpb.Permission) bool {
	return bytes.Equal(a.GetKey(), b.GetKey()) && bytes.Equal(a.GetRangeEnd(), b.GetRangeEnd())
}

// comparedWith returns the index of the only permission that etcd would replace, or -1.
func comparedWith(held []*authpb.Permission, granted *authpb.Permission) int {
	return slices.IndexFunc(held, func(p *authpb.Permission) bool { return bytes.Equal(p.Key, granted.GetKey()) })
}

// Replacement returns the change that must come before a marked grant is applied, and nil for any other request. It joins the role's
// permissions on that range and puts them where etcd looks. That changes nobody's rights to a key, so the grant may be denied or applied again.
func Replacement(r *pb.InternalRaftRequest) func(backend.UnsafeReadWriter) {
	if !IsReplacing(r) {
		return nil
	}
	grant := r.AuthRoleGrantPermission
	return func(tx backend.UnsafeReadWriter) { moveFirst(tx, []byte(grant.Name), grant.Perm) }
}

// ReadyReplacement makes that change by itself, in a database that nobody compares meanwhile.
func ReadyReplacement(be backend.Backend, r *pb.InternalRaftRequest) {
	if change := Replacement(r); change != nil {
		tx := be.BatchTx()
		tx.LockOutsideApply()
		change(tx)
		tx.Unlock()
		be.ForceCommit() // as etcd does after each change of a role
	}
}

func moveFirst(tx backend.UnsafeReadWriter, name []byte, granted *authpb.Permission) {
	var role authpb.Role
	if _, rows := tx.UnsafeRange(schema.AuthRoles, name, nil, 0); len(rows) == 0 || proto.Unmarshal(rows[0], &role) != nil {
		return
	}
	first := comparedWith(role.KeyPermission, granted)
	if !slices.ContainsFunc(role.KeyPermission[first+1:], func(p *authpb.Permission) bool { return sameRange(p, granted) }) {
		return
	}
	var joined *authpb.Permission
	role.KeyPermission = slices.DeleteFunc(role.KeyPermission, func(p *authpb.Permission) bool {
		switch {
		case !sameRange(p, granted):
			return false
		case joined == nil:
			joined = p
		case joined.PermType != p.PermType:
			joined.PermType = authpb.Permission_READWRITE
		}
		return true
	})
	role.KeyPermission = slices.Insert(role.KeyPermission, first, joined)
	tx.UnsafePut(schema.AuthRoles, name, pbutil.MustMarshalMessage(&role))
}
