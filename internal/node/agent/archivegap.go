package agent

import (
	"context"
	"io"
	"log/slog"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
)

// logCopy is the log on a volume or in a mirror.
type logCopy struct {
	fleet.Log
	// each visits the entries after one that it has, up to a committed one, a segment's worth at a time.
	each func(after, last fleet.Position, visit func(etcddir.Excerpt) error) error
}

// fillArchive uploads what one volume or mirror on this machine has of a gap, and returns where the gap then ends.
func (a *agent) fillArchive(ctx context.Context, req api.FillArchiveRequest) (none fleet.Position, _ error) {
	open := a.openVolumeLog
	if req.Mirror != "" {
		open = a.openMirrorLog
	}
	log, err := open(req)
	if err == nil && req.Mirror == "" && !log.Has(req.Gap.Last) {
		log, err = a.openAsideLog(req)
	}
	from, has := req.Gap.StartIn(log.Log)
	if !has || req.Gap.Reaches != 0 && from != req.Gap.After { // only the store's last entry shows that a tail is of its history
		return req.Gap.Last, err
	}
	store, err := a.archiveStore()
	if err != nil {
		return none, err
	}
	cluster, since := backup.Cluster{Name: req.Volume.Cluster(), UID: req.UID}, req.Gap.Reached.Time
	before, err := store.SegmentsEndingAt(ctx, cluster, from)
	if err == nil && len(before) > 0 {
		err = log.agreesWith(ctx, store, cluster, before[0])
	}
	if err != nil {
		return none, err
	}
	branch, err := store.ArchiveBranch(ctx, cluster)
	if err != nil {
		return none, err
	}
	slog.Info("uploading entries that the archive lacks", "volume", req.Volume, "mirror", req.Mirror, "from", from, "to", req.Gap.Last)
	return from, log.each(from, req.Gap.Last, func(x etcddir.Excerpt) error {
		revision := req.Gap.Reached.Revision
		if x.Last == req.Gap.Last {
			revision = max(revision, req.Gap.Reaches)
		}
		g, err := putExcerpt(ctx, store, cluster, branch, x, revision, committedBy(x, since, req.Gap.By))
		since = g.At
		return err
	})
}

// openVolumeLog takes no lock, so that no recovery waits for the store. A rewrite meanwhile only makes a read fail.
func (a *agent) openVolumeLog(req api.FillArchiveRequest) (none logCopy, _ error) {
	if !validID(req.Volume) {
		return none, fleet.Refuse(fleet.Invalid, "%q is not a volume ID", req.Volume)
	}
	dir := volume.DataDir(a.Machine.Volume(req.Volume))
	owner, err := walfile.Owner(dir)
	if err != nil && fleet.ReasonOf(err) == "" {
		return none, err
	} else if !logOf(req.UID, owner) {
		return none, nil
	}
	return volumeLog(dir, 0)
}

// openAsideLog returns the log that an override's source had, which stays until the override opens.
func (a *agent) openAsideLog(req api.FillArchiveRequest) (none logCopy, _ error) {
	aside, was, err := findAside(a.Machine.Volume(req.Volume))
	if aside == nil || was.Identity.UID != req.UID {
		return none, err
	}
	return copyOfLog(aside.Log(), 0)
}

func volumeLog(dir string, from fleet.Index) (logCopy, error) {
	return copyOfLog(etcddir.LogIn(dir), from)
}

func copyOfLog(dir etcddir.LogDir, from fleet.Index) (logCopy, error) {
	log, err := dir.From(from)
	return logCopy{log, func(after, last fleet.Position, visit func(etcddir.Excerpt) error) error {
		x, err := dir.Excerpt(after, last, segmentBytes)
		for ; err == nil; x, err = x.Next(segmentBytes) {
			if err := visit(x); err != nil || x.Last == last {
				return err
			}
		}
		return err
	}}, err
}

// openMirrorLog returns the part of a mirror that has the gap's end.
func (a *agent) openMirrorLog(req api.FillArchiveRequest) (found logCopy, _ error) {
	t := a.keeper.Testify(req.Mirror, false)
	if t.Fault != nil && t.Fault.Reason == fleet.Unchecked {
		return found, t.Fault
	} else if t.Fault != nil || t.Of.UID != req.UID {
		return found, nil
	}
	found.Log = t.Disk.Log
	if i := slices.IndexFunc(t.Earlier, func(l fleet.Log) bool { return l.Has(req.Gap.Last) }); i >= 0 {
		found.Log = t.Earlier[i]
	}
	found.each = func(after, last fleet.Position, visit func(etcddir.Excerpt) error) error {
		tail, pipe := io.Pipe()
		defer tail.Close()
		go func() { pipe.CloseWithError(a.keeper.Salvage(req.Mirror, after, last, pipe)) }()
		return etcddir.EachExcerpt(tail, after, last, segmentBytes, visit)
	}
	return found, nil
}
