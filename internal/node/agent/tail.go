package agent

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/saves"
)

// maxTailHeading bounds the line of JSON that a tail begins with.
const maxTailHeading = 4 << 10

// readTail streams a stretch of a sealed log on this machine (rule 14).
func (a *agent) readTail(ctx context.Context, req api.TailRequest, w http.ResponseWriter) error {
	at := req.Stretch
	if at.Mirror != "" {
		if t := a.keeper.Testify(at.Mirror, false); t.Fault == nil && t.Of.UID != req.UID {
			return fleet.Refuse(fleet.Foreign, "mirror %s is of another cluster", at.Mirror)
		}
		read := a.keeper.ReadTail
		if req.Salvage {
			read = a.keeper.Salvage
		}
		return relay(w, func(out io.Writer) error { return read(at.Mirror, at.After, at.Last, out) })
	}
	s, release, err := a.use(at.Volume)
	if err != nil {
		return err
	}
	defer release()
	var p *process
	a.locked(func() { p = s.proc })
	if p != nil {
		// The member has the volume's lock. It refuses unless it is frozen.
		stream, err := api.ReadMemberTail.Open(ctx, a.snapshots, p.Address.Control, req)
		if err != nil {
			return err
		}
		defer stream.Close()
		return rpc.Relay(w, stream)
	}
	return relay(w, func(out io.Writer) error {
		_, err := inTurn(ctx, a, s, false, func() (rpc.None, error) { return rpc.None{}, a.readVolumeTail(s, req, out) })
		return err
	})
}

func (a *agent) readVolumeTail(s *slot, req api.TailRequest, out io.Writer) error {
	lock, m, err := a.lockSettled(s)
	if err != nil {
		return err
	}
	defer lock.Release()
	switch ref := (message.VolumeRef{UID: req.UID, Volume: s.id}); {
	case !Owns(m, ref):
		return foreign(m, ref)
	case !m.Sealed():
		return fleet.Refuse(fleet.Unsealed, "volume %s could still change", s.id)
	}
	return cmp.Or(etcddir.ReadTail(volume.DataDir(s.dir), req.Stretch.After, req.Stretch.Last, out), lock.Attached())
}

// relay streams what write makes. That may outlast the call, so it can't be given w itself.
func relay(w http.ResponseWriter, write func(io.Writer) error) error {
	stream := piped(write)
	defer stream.Close()
	return rpc.Relay(w, stream)
}

func piped(write func(io.Writer) error) io.ReadCloser {
	stream, pipe := io.Pipe()
	go func() { pipe.CloseWithError(write(pipe)) }()
	return stream
}

// putTail stores a whole tail on its source's volume.
func (a *agent) putTail(ctx context.Context, stream io.Reader) (none rpc.None, _ error) {
	in := bufio.NewReaderSize(stream, maxTailHeading)
	var req api.PutTailRequest
	line, err := in.ReadSlice('\n')
	if err = cmp.Or(err, json.Unmarshal(line, &req)); err != nil {
		return none, fleet.Refuse(fleet.Invalid, "a tail must begin with one line of JSON: %v", err)
	}
	return none, a.storeTail(ctx, req, in)
}

// storeTail syncs nothing: whoever reads the tail checks every frame and both ends, and it can be sent again.
func (a *agent) storeTail(ctx context.Context, req api.PutTailRequest, in io.Reader) error {
	s, release, err := a.use(req.To.Volume)
	if err != nil {
		return err
	}
	defer release()
	switch v := a.glanceBriefly(ctx, s); {
	case v.unreadable != nil:
		return v.unreadable
	case v.dir != nil && v.manifest.Identity == fleet.Identity{}: // its base will come from the backup store
	case !Owns(v.manifest, refOf(req.To)):
		return a.unowned(s, refOf(req.To), v, 0).Fault
	case v.manifest.Identity == req.To:
		return nil // an earlier copy of this call got there
	case v.manifest.SealedThrough >= req.To.Generation() || v.manifest.Identity.Generation() >= req.To.Generation():
		return fleet.Refuse(fleet.Sealed, "volume %s is past the start of generation %d", s.id, req.To.Generation())
	}
	path := volume.TailPath(s.dir)
	file, err := os.CreateTemp(s.dir, filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	out := bufio.NewWriter(file)
	for _, err = range saves.ReadTail(io.TeeReader(in, out), req.After, req.Last) {
		// Only its last can be an error.
	}
	if err := cmp.Or(err, errors.Join(out.Flush(), file.Close())); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// dropTail deletes a tail that has been used, and any that an agent died while storing.
func dropTail(s *slot) {
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		if matches, _ := filepath.Match(filepath.Base(volume.TailPath(s.dir))+"*", entry.Name()); matches { // the pattern is sound
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, entry.Name())))
		}
	}
	if err != nil {
		slog.Warn("can't delete a tail", "volume", s.id, "err", err)
	}
}
