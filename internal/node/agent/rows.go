package agent

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/rows"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/sums"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// slowestRead is in bytes a second.
const slowestRead = 2 << 20

func (a *agent) listOldRows(_ context.Context, req api.OldRowsRequest, w http.ResponseWriter) error {
	var heading rows.Heading
	var all []rows.Row
	err := a.readOldCopy(refOf(req.Identity), func(held fleet.Identity, path string) error {
		if held.Member != req.Member || req.Member != 0 && held != req.Identity {
			return fleet.Refuse(fleet.Mismatch, "volume %s now holds member %v", req.Volume, held.Member)
		}
		table, err := sums.Read(path)
		if err != nil {
			return err
		}
		heading, all = table.Rows(table.Heading().End)
		if req.Current {
			all, err = sums.Current(path, all)
		}
		return err
	})
	if err != nil {
		return err
	}
	if api.WriteRows(w, heading, all) != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (a *agent) showOldWrites(_ context.Context, req api.OldWritesRequest) ([]api.OldWrite, error) {
	var writes []api.OldWrite
	err := a.readOldCopy(req.VolumeRef, func(_ fleet.Identity, path string) error {
		return sums.Writes(path, req.Revision, func(kv *mvccpb.KeyValue, deleted bool) {
			write := api.OldWrite{Key: kv.Key}
			if !deleted {
				write.Held = etcddir.KeyValue(kv)
			}
			writes = append(writes, write)
		})
	})
	if err != nil {
		return nil, err
	}
	return writes, nil
}

func (a *agent) readOldCommit(ctx context.Context, ref message.VolumeRef) (api.OldLog, error) {
	s, release, err := a.use(ref.Volume)
	if err != nil {
		return api.OldLog{}, err
	}
	defer release()
	return inTurn(ctx, a, s, true, func() (log api.OldLog, _ error) {
		err := a.readAtRest(s, ref, func(fleet.Identity) (err error) {
			log.Position, log.Last, err = etcddir.LastEntries(volume.DataDir(s.dir))
			return err
		})
		return log, err
	})
}

// readOldCopy reads the database of a volume where no member runs. It takes no turn, since a recovery that
// wants the volume as a base must not wait for it. So it believes the result only if nothing has changed meanwhile.
func (a *agent) readOldCopy(ref message.VolumeRef, read func(held fleet.Identity, path string) error) error {
	s, release, err := a.use(ref.Volume)
	if err != nil {
		return err
	}
	// A disk that hangs must not keep the operator's turn at comparing.
	late, done := time.NewTimer(diskPatience), make(chan error, 1)
	go func() {
		defer release()
		done <- a.readAtRest(s, ref, func(held fleet.Identity) error {
			path := etcddir.DatabasePath(volume.DataDir(s.dir))
			file, err := os.Stat(path)
			if errors.Is(err, fs.ErrNotExist) {
				return fleet.Refuse(fleet.Empty, "volume %s has no database", s.id)
			} else if err != nil {
				return err
			}
			late.Reset(diskPatience + time.Duration(file.Size()/slowestRead)*time.Second)
			return read(held, path)
		})
	}()
	select {
	case err := <-done:
		return err
	case <-late.C:
		return fleet.Refuse(fleet.Unchecked, "volume %s does not answer", s.id)
	}
}

func (a *agent) readAtRest(s *slot, ref message.VolumeRef, read func(held fleet.Identity) error) error {
	atRest := func() (view, error) {
		v := a.glance(s)
		var running bool
		switch a.locked(func() { running = s.proc != nil }); {
		case v.unnamed() && !running: // its database may be sound
		case v.unreadable != nil:
			return v, v.unreadable
		case v.dir == nil:
			return v, fleet.Refuse(fleet.NotPlaced, "volume %s is not mounted on %s", s.id, a.machine)
		case !Owns(v.manifest, ref):
			return v, a.unowned(s, ref, v, 0).Fault
		case running:
			return v, fleet.Refuse(fleet.Unsealed, "volume %s could still change", s.id)
		}
		return v, nil
	}
	before, err := atRest()
	if err != nil {
		return err
	}
	err = read(before.manifest.Identity)
	if after, changed := atRest(); changed != nil || !os.SameFile(before.dir, after.dir) || after.manifest.Identity != before.manifest.Identity {
		return fleet.Refuse(fleet.Mismatch, "volume %s changed while it was read", s.id)
	}
	if err != nil {
		return finding(err)
	}
	return nil
}
