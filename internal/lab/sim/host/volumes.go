package host

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/durable"
	"requorum/internal/lab/sim/disk"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/lab/world"
	"requorum/internal/node/agent"
	"requorum/internal/wire/rpc"
)

// The places under disks/ for a volume that no machine has.
const (
	shelf    = "shelf"    // detached
	leaving  = "leaving"  // taken from its machine, where a process may still have it open
	arriving = "arriving" // a copy that is not complete
	trash    = "trash"
)

func (h *host) at(place string, v fleet.VolumeID) string {
	return h.Dir.Path("disks", place, string(v))
}

func (h *host) prepareDisks() error {
	err := errors.Join(os.RemoveAll(h.at(arriving, "")), os.RemoveAll(h.at(trash, "")))
	dirs := []string{h.at(shelf, ""), h.at(leaving, ""), h.at(arriving, ""), h.at(trash, "")}
	for _, n := range h.nodes {
		if m := h.Dir.Machine(n.machine.ID); n.machine.ID != "" {
			dirs = append(dirs, m.Volumes(), m.State(), filepath.Dir(m.Placement("")), filepath.Dir(h.formerPlacement(n, "")))
		}
	}
	for _, dir := range dirs {
		err = errors.Join(err, os.MkdirAll(dir, 0o755))
	}
	// Whoever copied the directory here may not have synced it. No log means that it has never run.
	if err == nil && h.Durable() && !exists(h.Dir.Log(proc.Keeper)) {
		err = disk.Sync(string(h.Dir))
	}
	return err
}

// A turnstile lets the moves of one volume through one at a time, and never an older after a newer.
type turnstile struct {
	sync.Mutex
	sequence uint64
}

func (h *host) inTurn(m wire.Move, do func() error) error {
	if !filepath.IsLocal(string(m.Volume)) || m.Volume == "." || strings.Contains(string(m.Volume), "/") {
		return fleet.Refuse(fleet.Invalid, "%q is not a volume's ID", m.Volume)
	}
	h.mu.Lock()
	t := h.volumes[m.Volume]
	if t == nil {
		t = &turnstile{}
		h.volumes[m.Volume] = t
	}
	h.mu.Unlock()
	t.Lock()
	defer t.Unlock()
	if m.Sequence < t.sequence {
		return errors.New("a later move has overtaken this one")
	}
	t.sequence = m.Sequence
	return do()
}

func serve[Reply any](h *host, mux *http.ServeMux, method rpc.Method[wire.Move, Reply], do func(context.Context, wire.Move) (Reply, error)) {
	method.Handle(mux, func(ctx context.Context, m wire.Move) (reply Reply, err error) {
		err = h.inTurn(m, func() error { reply, err = do(ctx, m); return err })
		return reply, err
	})
}

func (h *host) serveVolumes(mux *http.ServeMux) {
	plain := func(do func(wire.Move) error) func(context.Context, wire.Move) (rpc.None, error) {
		return func(_ context.Context, m wire.Move) (rpc.None, error) { return rpc.None{}, do(m) }
	}
	serve(h, mux, wire.Detach, plain(h.detach))
	serve(h, mux, wire.Attach, plain(h.attach))
	serve(h, mux, wire.Drop, plain(func(m wire.Move) error { return h.discard(h.at(shelf, m.Volume)) }))
	serve(h, mux, wire.Fetch, h.fetch)
	serve(h, mux, wire.Place, h.place)
	wire.Export.HandleStream(mux, func(ctx context.Context, m wire.Move, w http.ResponseWriter) error {
		return h.inTurn(m, func() error { return h.export(ctx, m, w) })
	})
}

// onMachine calls do while the machine's condition can't change, unless that condition bars it.
func (h *host) onMachine(id fleet.MachineID, bars func(wire.Condition) bool, do func(*node) error) error {
	n := h.nodes[string(id)]
	if n == nil || n.machine.ID == "" {
		return fleet.Refuse(fleet.Invalid, "%s has no machine %q", h.Self, id)
	}
	n.still.Lock()
	defer n.still.Unlock()
	if bars(h.condition(n)) {
		return fleet.Refuse(fleet.OutOfReach, "%s does not answer", id)
	}
	return do(n)
}

func (h *host) detach(m wire.Move) error {
	mounted, taken, shelved := h.Dir.Machine(m.Machine).Volume(m.Volume), h.at(leaving, m.Volume), h.at(shelf, m.Volume)
	err := h.onMachine(m.Machine, func(c wire.Condition) bool { return c.Unreachable }, func(n *node) error {
		if err := h.unplace(n, m.Volume); err != nil {
			return err
		}
		if exists(taken) || exists(shelved) || !exists(mounted) { // an earlier attempt took it
			return h.discard(mounted)
		}
		if err := os.Rename(mounted, taken); err != nil || m.Owner == "" {
			return err
		}
		if err := agent.CheckOwner(taken, message.VolumeRef{UID: m.Owner, Volume: m.Volume}); err != nil {
			return cmp.Or(os.Rename(taken, mounted), err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Paths into the volume now fail, so whatever can still write to it is already running.
	inUse, err := h.cutWrites(m, taken)
	switch {
	case err != nil:
		return err
	case m.Discard:
		return errors.Join(h.discard(taken), h.discard(shelved))
	case exists(shelved):
	case !exists(taken):
		return missing(m.Volume)
	case inUse:
		// Its holder keeps the original, with its locks and mappings, and the next machine gets a copy.
		if err = disk.Copy(taken, h.at(arriving, m.Volume)); err == nil {
			err = os.Rename(h.at(arriving, m.Volume), shelved)
		}
	default:
		err = os.Rename(taken, shelved)
	}
	if err != nil {
		return err
	}
	return errors.Join(h.shelved(m), h.discard(taken))
}

// cutWrites cuts off the volume's member, and reports whether it or its agent may be using dir.
func (h *host) cutWrites(m wire.Move, dir string) (inUse bool, err error) {
	all, err := proc.Select(h.Dir, func(p proc.Process) bool { return p.Machine == string(m.Machine) })
	for _, p := range all {
		switch {
		case p.Role == proc.Agent:
			for _, file := range p.Files() {
				inUse = inUse || strings.HasPrefix(file+"/", dir+"/")
			}
		case p.Name == string(m.Volume):
			inUse, err = true, errors.Join(err, p.CutWrites())
		}
	}
	return inUse, err
}

// shelved finishes a volume's arrival on the shelf.
func (h *host) shelved(m wire.Move) error {
	if m.Limits.ColdCache {
		if err := disk.Chill(h.at(shelf, m.Volume)); err != nil { // the agent will find what is wrong with it
			slog.Warn("a volume stays in the page cache", "volume", m.Volume, "error", err)
		}
	}
	return h.sync(h.at(shelf, ""))
}

func (h *host) attach(m wire.Move) error {
	dir, shelved := h.Dir.Machine(m.Machine), h.at(shelf, m.Volume)
	if m.New {
		if err := errors.Join(h.discard(shelved), os.Mkdir(shelved, 0o700)); err != nil {
			return err
		}
	}
	err := h.onMachine(m.Machine, wire.Condition.Silent, func(n *node) error {
		if !exists(shelved) {
			return missing(m.Volume)
		}
		// A member that was cut off here must not find its volume at the old path. A kubelet, too,
		// ends the old pod before it mounts the volume again.
		if exists(h.formerPlacement(n, m.Volume)) {
			if err := proc.KillAll(h.Dir, func(p proc.Process) bool { return p.Volume == dir.Volume(m.Volume) }); err != nil {
				return err
			}
		}
		if err := errors.Join(h.discard(dir.Volume(m.Volume)), h.discard(h.at(leaving, m.Volume)), os.MkdirAll(dir.Volumes(), 0o755)); err != nil {
			return err
		}
		h.limitSpeed(n, m, shelved)
		return os.Rename(shelved, dir.Volume(m.Volume))
	})
	if err != nil {
		return err
	}
	return h.sync(dir.Volumes())
}

func (h *host) fetch(ctx context.Context, m wire.Move) (int64, error) {
	var inbound *world.Link
	if err := h.onMachine(m.Machine, wire.Condition.Silent, func(n *node) error { inbound = n.inbound; return nil }); err != nil {
		return 0, err
	}
	stream, err := wire.Export.Open(ctx, h.client, h.HostAddr(m.From), m)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	counter, partial := world.NewLink(), h.at(arriving, m.Volume)
	if err := disk.Receive(counter.Reader(ctx, inbound.At(m.Limits.CopyRate).Reader(ctx, stream)), partial); err != nil {
		return 0, errors.Join(err, h.discard(partial))
	}
	if err := errors.Join(h.discard(h.at(shelf, m.Volume)), os.Rename(partial, h.at(shelf, m.Volume))); err != nil {
		return 0, err
	}
	return counter.Bytes.Load(), h.shelved(m)
}

func (h *host) export(ctx context.Context, m wire.Move, to io.Writer) error {
	if !exists(h.at(shelf, m.Volume)) {
		return missing(m.Volume)
	}
	h.mu.Lock()
	if h.outbound[m.Former] == nil {
		h.outbound[m.Former] = world.NewLink()
	}
	outbound := h.outbound[m.Former]
	h.mu.Unlock()
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(disk.Send(w, h.at(shelf, m.Volume))) }()
	if _, err := io.CopyBuffer(to, outbound.At(m.Limits.CopyRate).Reader(ctx, r), make([]byte, 256<<10)); err != nil {
		slog.Warn("a volume was not sent", "volume", m.Volume, "error", err)
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (h *host) sync(path string) error {
	if !h.Durable() {
		return nil
	}
	return durable.Sync(path)
}

// discard takes a directory away at once, if there is one, and deletes it in the background.
func (h *host) discard(dir string) error {
	if !exists(dir) {
		return nil
	}
	doomed := h.at(trash, fleet.VolumeID(rand.Text()))
	if err := os.Rename(dir, doomed); err != nil {
		return err
	}
	go func() { _ = os.RemoveAll(doomed) }() // the next start empties the trash
	return nil
}

// exists is true unless the path is known to lead nowhere.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, os.ErrNotExist)
}

func missing(v fleet.VolumeID) error {
	return fleet.Refuse(fleet.Empty, "volume %s has no directory", v)
}

func runs(all []proc.Process, volume string) bool {
	return slices.ContainsFunc(all, func(p proc.Process) bool { return p.Volume == volume })
}
