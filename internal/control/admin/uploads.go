package admin

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

// A kept mirror, or a kept volume on a host's own disk, can't be moved. So a drain puts it in the backup store, and
// only then has it destroyed. What a salvage would print is stored as it is, so that reading it needs no disk.

// upload describes a kept copy that is in the store. The store has this too, since a rebuild of the ledger may forget it.
type upload struct {
	api.KeptVolume
	// Writes is unset if it showed none. Files is a tar file of a volume.
	Writes backup.Object `json:"writes,omitzero"`
	Files  backup.Object `json:"files,omitzero"`
	// Log and Speaks are a mirror's.
	Log    fleet.Log `json:"log,omitzero"`
	Speaks bool      `json:"speaks,omitempty"`
}

func (u upload) is(c fleet.Copy) bool { return u.Volume == c.Volume && u.Mirror == c.Mirror }

func storeOf(c fleet.Cluster) backup.Cluster { return backup.Cluster{Name: c.Spec.Name, UID: c.UID} }

// UploadKept takes a cluster's kept copies off the drained machines that they can't leave otherwise.
func (s *Server) UploadKept(ctx context.Context, c fleet.Cluster) error {
	stuck, err := s.immovable(ctx, c, s.Store.CachedSettings().Drained)
	for _, kept := range stuck {
		if failure := s.uploadOne(ctx, c, kept); failure != nil {
			err = errors.Join(err, fmt.Errorf("%v: %w", kept, failure))
		}
	}
	return err
}

// immovable returns the kept copies that are tied to some machines.
func (s *Server) immovable(ctx context.Context, c fleet.Cluster, machines []fleet.MachineID) (tied []fleet.Copy, _ error) {
	if c.Deleting {
		return nil, nil
	}
	for _, kept := range c.Copies() {
		if kept.Use != fleet.Kept {
			continue
		}
		if kept.Mirror == "" {
			v, err := s.Scheduler.Volume(ctx, kept.Volume)
			if err != nil {
				return nil, fmt.Errorf("asking the scheduler where %s is: %w", kept.Volume, err)
			} else if v.Local {
				kept.Machine = v.Machine
			}
		}
		if slices.Contains(machines, kept.Machine) {
			tied = append(tied, kept)
		}
	}
	return tied, nil
}

func (s *Server) uploadOne(ctx context.Context, c fleet.Cluster, kept fleet.Copy) error {
	if m := c.Mirror(kept.Mirror); m != nil && m.Unsalvaged() { // its incident would leave the record with it
		return fleet.Refuse(fleet.Busy, "it has writes that a recovery missed: run `requorum salvage %s` first", c.Spec.Name)
	}
	name, put := string(kept.Volume), s.uploadVolume
	if kept.Mirror != "" {
		name, put = name+"-mirror-"+string(kept.Mirror), s.uploadMirror
	}
	u, err := put(ctx, c, kept, name)
	if err != nil {
		return err
	}
	u.Machine, u.Uploaded = "", cmp.Or(u.Files.Key, u.Writes.Key)
	note, err := json.Marshal(u)
	if err != nil {
		return err
	}
	if err := s.Backups.NoteKept(ctx, storeOf(c), name, note); err != nil {
		return err
	}
	uploaded := plan.CopyUploaded{UID: c.UID, Generation: c.Generation, Override: u.Override, Copy: kept}
	if err := s.Report(ctx, c.Spec.Name, uploaded); err != nil {
		return err
	}
	slog.Info("a kept copy is in the backup store, and leaves its machine", "cluster", c.Spec.Name, "copy", kept.String(), "key", u.Uploaded)
	return nil
}

// mayPass reports whether a copy could show more if it were read again.
func mayPass(problem *fleet.Refusal) bool {
	return problem != nil && (problem.Reason == fleet.OutOfReach || problem.Reason == fleet.Unchecked)
}

func (s *Server) uploadVolume(ctx context.Context, c fleet.Cluster, kept fleet.Copy, name string) (u upload, _ error) {
	found, err := s.examineOnMachines(ctx, c.Spec.Name, func(v fleet.VolumeID) bool { return v == kept.Volume })
	if err != nil || len(found) == 0 {
		return u, cmp.Or[error](err, fleet.Refuse(fleet.Mismatch, "it is kept no more"))
	}
	k := found[0]
	if k.Override != 0 && mayPass(k.Problem) {
		return u, k.Problem
	}
	machines, err := s.Scheduler.Machines(ctx)
	i := slices.IndexFunc(machines, func(m scheduling.Machine) bool { return m.ID == kept.Machine })
	if i < 0 {
		return u, cmp.Or[error](err, fleet.Refuse(fleet.NotFound, "its machine has left the fleet"))
	}
	u.KeptVolume = k.KeptVolume
	u.Files, err = s.Backups.PutKept(ctx, storeOf(c), name+".tar", func() (io.ReadCloser, error) {
		return api.PackVolume.Open(ctx, s.Agents, machines[i].Agent, message.VolumeRef{UID: c.UID, Volume: kept.Volume})
	})
	if err == nil && k.Last != (fleet.Position{}) {
		u.Writes, err = s.Backups.PutKept(ctx, storeOf(c), name+".jsonl", func() (io.ReadCloser, error) { return s.openVolume(ctx, k) })
	}
	return u, err
}

func (s *Server) uploadMirror(ctx context.Context, c fleet.Cluster, kept fleet.Copy, name string) (u upload, _ error) {
	found, err := s.examineAtKeepers(ctx, c.Spec.Name, func(id fleet.MirrorID) bool { return id == kept.Mirror })
	if err != nil || len(found) == 0 {
		return u, cmp.Or[error](err, fleet.Refuse(fleet.Mismatch, "it is kept no more"))
	}
	k := found[0]
	if mayPass(k.Problem) {
		return u, k.Problem
	}
	u = upload{KeptVolume: k.KeptVolume, Log: k.disk.Log, Speaks: k.speaks}
	if k.Last != (fleet.Position{}) {
		u.Writes, err = s.Backups.PutKept(ctx, storeOf(c), name+".jsonl", func() (io.ReadCloser, error) { return s.openMirror(ctx, c.UID, k, fleet.Position{}) })
	}
	return u, err
}

// uploads returns the copies that the store has. One that is on record, and that the store does not show, has a problem.
func (s *Server) uploads(ctx context.Context, c fleet.Cluster) (all []upload) {
	ctx, cancel := context.WithTimeout(ctx, agentPatience)
	defer cancel()
	notes, err := s.Backups.KeptNotes(ctx, storeOf(c))
	for _, note := range notes {
		var u upload
		if damage := json.Unmarshal(note, &u); damage != nil {
			err = damage
		} else {
			all = append(all, u)
		}
	}
	problem := fleet.Refuse(fleet.OutOfReach, "it was uploaded, and the backup store does not show it")
	if err != nil {
		problem.Detail += ": " + err.Error()
	}
	for _, loss := range c.Losses {
		for _, kept := range loss.Uploaded {
			if !slices.ContainsFunc(all, func(u upload) bool { return u.is(kept) }) {
				all = append(all, upload{KeptVolume: api.KeptVolume{Volume: kept.Volume, Mirror: kept.Mirror, Override: loss.Override, Problem: problem}})
			}
		}
	}
	return all
}

// openPast is a mirror's uploaded writes, without those that a log which ends at an entry has too.
func (s *Server) openPast(ctx context.Context, u upload, after fleet.Position) (io.ReadCloser, error) {
	stored, err := s.Backups.OpenKept(ctx, u.Writes)
	if err != nil {
		return nil, err
	}
	from := u.Log.Past(after).Base
	return piped(func(out io.Writer) error {
		defer stored.Close()
		for in := bufio.NewReader(stored); ; {
			line, err := in.ReadBytes('\n')
			if errors.Is(err, io.EOF) {
				return nil
			}
			var write etcddir.Write
			if err := cmp.Or(err, json.Unmarshal(line, &write)); err != nil {
				return err
			}
			if write.Entry.Index <= from.Index {
				continue
			}
			if _, err := out.Write(line); err != nil {
				return err
			}
		}
	}), nil
}

// piped returns what a function writes, and then its error.
func piped(write func(io.Writer) error) io.ReadCloser {
	stream, pipe := io.Pipe()
	go func() {
		out := bufio.NewWriter(pipe)
		pipe.CloseWithError(cmp.Or(write(out), out.Flush()))
	}()
	return stream
}
