package sums

import (
	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

var roleName = schema.AuthRoles.String()

// rightsFormat keeps the accounts from being compared with those of a release that sums the roles' rows.
const rightsFormat = 1

// rights sums what each role allows. A grant that is denied may reorder and join its role's permissions,
// with no new revision of the users, so the rows of two right copies can differ at one such revision.
type rights struct {
	each map[string]uint64
	sum  uint64
}

func (r *rights) put(name, row []byte) {
	if r.each == nil {
		r.each = map[string]uint64{}
	}
	r.each[string(name)] = rightsOf(name, row)
	r.sum += r.each[string(name)]
}

func (r *rights) delete(name []byte) {
	r.sum -= r.each[string(name)]
	delete(r.each, string(name))
}

func rightsOf(name, row []byte) uint64 {
	var role authpb.Role
	if proto.Unmarshal(row, &role) != nil {
		return checksumOf(name, row).spread()
	}
	allowed := map[[2]string]authpb.Permission_Type{}
	for _, p := range role.KeyPermission {
		keys, kind := [2]string{string(p.Key), string(p.RangeEnd)}, p.PermType
		if other, found := allowed[keys]; found && other != kind {
			kind = authpb.Permission_READWRITE
		}
		allowed[keys] = kind
	}
	sum := checksumOf(name, role.Name).spread()
	for keys, kind := range allowed {
		sum += mix(mix(checksumOf([]byte(keys[0]), []byte(keys[1])).spread()+uint64(len(keys[0]))) + uint64(kind))
	}
	return mix(sum)
}
