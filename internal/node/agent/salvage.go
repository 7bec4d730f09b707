package agent

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net/http"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func (a *agent) salvage(ctx context.Context, req api.SalvageRequest, w http.ResponseWriter) error {
	s, release, err := a.use(req.Identity.Volume)
	if err != nil {
		return err
	}
	defer release()
	return relay(w, func(out io.Writer) error {
		if req.Remnants != nil {
			return a.salvageRemnants(s, req, out)
		}
		_, err := inTurn(ctx, a, s, false, func() (rpc.None, error) { return rpc.None{}, a.salvageInTurn(s, req, out) })
		return err
	})
}

// lockSealed locks a volume that holds the member, sealed.
func (a *agent) lockSealed(s *slot, id fleet.Identity) (*volume.Lock, volume.Manifest, error) {
	lock, m, err := a.lockSettled(s)
	if err == nil && (m.Identity != id || !m.Sealed()) {
		lock.Release()
		return nil, m, fleet.Refuse(fleet.Mismatch, "volume %s does not hold member %s, sealed", s.id, id.Member)
	}
	return lock, m, err
}

func (a *agent) salvageInTurn(s *slot, req api.SalvageRequest, w io.Writer) error {
	lock, m, err := a.lockSealed(s, req.Identity)
	if err != nil {
		return err
	}
	defer lock.Release()
	t := a.read(s, m, etcddir.Read)
	if t.Disk == nil {
		return t.Fault
	}
	out := bufio.NewWriter(w)
	err = etcddir.Salvage(volume.DataDir(s.dir), req.Loss, out)
	if fault := finding(err); fault != nil && t.Fault != nil && *fault == *t.Fault {
		err = nil // its testimony says that the log is damaged past here
	}
	return cmp.Or(err, out.Flush(), lock.Attached())
}

// salvageRemnants does not take the volume's turn, since a source's member runs on it.
func (a *agent) salvageRemnants(s *slot, req api.SalvageRequest, w io.Writer) error {
	if !Owns(a.glance(s).manifest, refOf(req.Identity)) {
		return fleet.Refuse(fleet.Mismatch, "%s does not have the data of %s", a.machine, s.id)
	}
	out := bufio.NewWriter(w)
	return cmp.Or(etcddir.SalvageRemnants(volume.DataDir(s.dir), req.Remnants.Source, req.Loss, req.Remnants.After, out), out.Flush())
}
