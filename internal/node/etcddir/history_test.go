package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// etcd marks its own snapshots beside Raft's loop, so one can fall anywhere in the install of a leader's.
func TestAMembersOwnMarkDoesNotHideALeadersSnapshot(t *testing.T) {
	t.Parallel()
	for name, install := range map[string]func(*script){
		"before its commit": func(w *script) { w.snapshot(3, 50); w.snapshot(1, 4); w.save(3, 50, w.entries(3, 51, 1, 1)...) },
		"after its commit":  func(w *script) { w.snapshot(3, 50); w.save(3, 50, w.entries(3, 51, 1, 1)...); w.snapshot(1, 4) },
	} {
		dir := synthetic(t, 4, func(w *script) {
			w.save(1, 5, w.entries(1, 1, 10, 1)...)
			install(w)
		})
		writeDatabase(t, walfile.Locate(dir).Incoming(50), 3, 50)
		d, err := Read(dir)
		require.NoError(t, err, name)
		require.Equal(t, fleet.Position{Term: 3, Index: 50}, d.Applied, name)
		require.Equal(t, fleet.Position{Term: 3, Index: 51}, d.Log.Last, name)
	}
}

func TestANamesakesDatabaseIsForeignEvenIfItLacksTheMember(t *testing.T) {
	h := &walfile.History{Metadata: walfile.Metadata{IDs: walfile.IDs{Member: 4}, Name: string(fleet.NewVolumeID("a", 4).Of("own"))}}
	for uid, want := range map[fleet.ClusterUID]fleet.Reason{"own": "", "deleted": fleet.Damaged} {
		founder := &membership.Member{ID: 1, Attributes: membership.Attributes{Name: string(fleet.NewVolumeID("a", 1).Of(uid))}}
		db := &etcddb.Database{Applied: fleet.Position{Term: 1, Index: 300}, Members: []*membership.Member{founder}}
		require.Equal(t, want, fleet.ReasonOf(belongs(db, h)))
	}
}
