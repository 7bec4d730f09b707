package agent

import (
	"archive/tar"
	"cmp"
	"context"
	"io"
	"net/http"
	"os"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/rpc"
)

// Any earlier generation may have named a log's etcd cluster, and a rebuild of the ledger leaps over 100,000. So all are tried, up to
// mostGenerations. A member's ID that shows a later one is nearly sure to be stock etcd's, and gets a search of only stockReach.
const mostGenerations, stockReach = 1 << 24, 1 << 16

// MayDestroy returns why an order to destroy one cluster's data does not cover a volume, or nil if it does.
// log is zero if the volume has none that can be read.
func MayDestroy(m volume.Manifest, log walfile.IDs, order message.VolumeRef) *fleet.Refusal {
	if held := cmp.Or(m.Identity, m.Becoming); held.UID != "" && held.UID != order.UID {
		return fleet.Refuse(fleet.Foreign, "%s holds the data of %s, of cluster %s", order.Volume, held.Volume, held.UID)
	}
	if log != (walfile.IDs{}) && !logOf(order.UID, log) {
		return fleet.Refuse(fleet.Foreign, "%s holds the log of another cluster, whose etcd ID is %x", order.Volume, log.Cluster)
	}
	return nil
}

// logOf reports whether a log is of some generation of a cluster.
func logOf(uid fleet.ClusterUID, log walfile.IDs) bool {
	if log.Member.Generation() > mostGenerations {
		return fleet.LogOwner(log).IsOf(uid, stockReach)
	}
	return fleet.LogOwner(log).IsOf(uid, mostGenerations)
}

func (a *agent) clearForDeletion(ctx context.Context, order message.VolumeRef) (rpc.None, error) {
	return rpc.None{}, a.ifOwned(ctx, order, true, func(string) error { return nil })
}

func (a *agent) packVolume(ctx context.Context, order message.VolumeRef, w http.ResponseWriter) error {
	return relay(w, func(out io.Writer) error {
		return a.ifOwned(ctx, order, false, func(dir string) error {
			files := tar.NewWriter(out)
			return cmp.Or(files.AddFS(os.DirFS(dir)), files.Close())
		})
	})
}

// ifOwned does something under a volume's lock, if that has no other cluster's data than the order's.
func (a *agent) ifOwned(ctx context.Context, order message.VolumeRef, impatient bool, do func(dir string) error) error {
	s, release, err := a.use(order.Volume)
	if err != nil {
		return err
	}
	defer release()
	_, err = inTurn(ctx, a, s, impatient, func() (none rpc.None, _ error) {
		lock, err := volume.TryLock(s.dir)
		if err != nil {
			return none, err
		}
		defer lock.Release()
		if err := CheckOwner(s.dir, order); err != nil {
			return none, err
		}
		return none, cmp.Or(do(s.dir), lock.Attached())
	})
	return err
}

// CheckOwner is MayDestroy for a directory. It passes over damage, which names nobody. A failure to read is no damage, and may hide a name.
func CheckOwner(dir string, order message.VolumeRef) error {
	m, fault := volume.Read(dir)
	if fault != nil && fault.Reason == fleet.Unchecked {
		return fault
	}
	log, err := walfile.Owner(volume.DataDir(dir))
	if reason := fleet.ReasonOf(err); err != nil && reason != fleet.Empty && reason != fleet.Damaged {
		return unchecked(err)
	}
	if refusal := MayDestroy(m, log, order); refusal != nil {
		return refusal
	}
	return nil
}
