package admin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/room"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// A listing waits less for the archive than a restore does, since it changes nothing.
const flushTimeout, listingFlushTimeout = 20 * time.Second, 2 * time.Second

func (s *Server) listEras(ctx context.Context, ref message.ClusterRef) (none message.Restorable, _ error) {
	cluster, err := inStore(ref)
	if err != nil {
		return none, err
	}
	began, unread := s.began(ctx, ref)
	if unread != nil && !errors.Is(unread, backup.ErrSomeUnread) {
		return none, unread
	}
	read := func() (message.Restorable, error) {
		history, err := s.Backups.History(ctx, cluster, began)
		if err = cmp.Or(err, unread); errors.Is(err, backup.ErrSomeUnread) && len(history) > 0 {
			return message.Restorable{Eras: history.Eras(), Unread: err.Error()}, nil
		}
		return message.Restorable{Eras: history.Eras()}, err
	}
	found, err := read()
	if n := len(found.Eras); err != nil || n < 2 || found.Eras[n-1].From != found.Eras[n-1].To {
		return found, err
	}
	// A snapshot is ahead of the archive, as an idle cluster's are for hours. A restore would first close that gap.
	brief, cancel := context.WithTimeout(ctx, listingFlushTimeout)
	defer cancel()
	s.flush(brief, ref)
	return read()
}

// began returns the base of a cluster that is down, and has had no backup since it began from a snapshot. One
// that serves will soon have a backup, which deletes that base.
func (s *Server) began(ctx context.Context, ref message.ClusterRef) (*fleet.Backup, error) {
	record, found := s.Store.Cached(ref.Cluster)
	if !found || record.UID != ref.UID {
		return nil, nil
	}
	began, err := s.Backups.Began(ctx, record.Cluster, s.Store.Certificates)
	if began == nil || err != nil || record.Blocked != nil {
		return began, err
	}
	look, err := s.assess(ctx, ref.Cluster) // the record may not have the block yet, and a paused cluster's never does
	if look.Block == nil {
		return nil, err
	}
	return began, err
}

// flush has the cluster's leader archive all that it has committed, if there is one. What can be
// restored is read from the store either way.
func (s *Server) flush(ctx context.Context, ref message.ClusterRef) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	look, err := s.assess(ctx, ref.Cluster)
	if err != nil || look.Record.UID != ref.UID {
		return
	}
	machines, _ := s.Scheduler.Machines(ctx) // with none, nothing is asked
	for _, line := range look.Volumes {
		i := slices.IndexFunc(machines, func(m scheduling.Machine) bool { return m.ID == line.Machine })
		if m := look.Record.Member(line.Volume); line.Leads && m != nil && i >= 0 {
			if _, err := api.FlushArchive.Call(ctx, s.Agents, machines[i].Agent, look.Record.Identity(*m)); err != nil {
				slog.Warn("the archive was not brought up to date", "cluster", ref.Cluster, "error", err)
			}
		}
	}
}

func (s *Server) restore(ctx context.Context, req message.RestoreRequest) (none fleet.Backup, _ error) {
	if _, err := inStore(req.ClusterRef); err != nil {
		return none, err
	}
	if req.To.Revision < 0 || (req.To.Revision == 0) == req.To.Time.IsZero() {
		return none, fleet.Refuse(fleet.Invalid, "give either a revision, from 1, or a time")
	}
	slog.Warn("asked to restore", "by", rpc.Caller(ctx), "cluster", req.Cluster, "to", req.To, "as", req.As)
	if req.As == "" {
		return s.restoreInPlace(ctx, req)
	}
	old, err := s.specOf(ctx, req.ClusterRef)
	if err != nil {
		return none, err
	}
	spec := specLike(old, req.As)
	switch _, err := s.get(ctx, req.As); {
	case err == nil:
		return none, fleet.Refuse(fleet.Invalid, "%s exists, and --as needs a new name", req.As)
	case fleet.ReasonOf(err) != fleet.NotFound:
		return none, err
	}
	made, err := s.reconstruct(ctx, req.ReconstructRequest)
	if err != nil {
		return none, err
	}
	spec.Seed = &made
	_, err = s.apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{spec}})
	return made, err
}

// specOf looks in the store for that of a deleted cluster. One that left no record there gets the defaults.
func (s *Server) specOf(ctx context.Context, ref message.ClusterRef) (fleet.Spec, error) {
	if live, found := s.Store.Cached(ref.Cluster); found && live.UID == ref.UID {
		return live.Spec, nil
	}
	holdings, err := s.Backups.Holdings(ctx, ref.Cluster)
	for _, h := range holdings {
		if h.UID == ref.UID && h.Copy != nil {
			return h.Copy.Record.Spec, nil
		}
	}
	return fleet.Spec{Members: 3}, err
}

func (s *Server) restoreInPlace(ctx context.Context, req message.RestoreRequest) (made fleet.Backup, _ error) {
	if err := (message.OverrideRequest{Reason: req.Reason, RevokeLeases: req.RevokeLeases}).Check(); err != nil {
		return made, err
	}
	look, err := s.assess(ctx, req.Cluster)
	if err != nil {
		return made, err
	}
	asked := look.Record
	check := func(c fleet.Cluster, look message.Assessment) error {
		if c.UID != req.UID {
			return fleet.Refuse(fleet.Mismatch, "those are the backups of an earlier %s, which can be restored only with --as", req.Cluster)
		} else if c.History != asked.History {
			return fleet.Refuse(fleet.Mismatch, "another restore or override of %s was carried out meanwhile: look at it again, and repeat this one if it is still wanted", req.Cluster)
		} else if now := time.Now(); c.Pause.Active(now) || s.Store.CachedSettings().Pause.Active(now) {
			return fleet.Refuse(fleet.Busy, "%s is paused, and a restore would wait and then give up all that it took meanwhile: resume it first, or use --as", req.Cluster)
		} else if refusal := plan.MayRestore(c, look, req.ConfirmedStopped); refusal != nil {
			return refusal
		} else if _, refusal := c.LeaseBound.Awaited(req.RevokeLeases); refusal != nil {
			return refusal
		} else if look.Block != nil { // it is down already, and can open with fewer
			return nil
		}
		view, drained := s.Inspector.Overview(), s.Store.CachedSettings().Drained
		return cmp.Or(checkRoomToRestore(c, view, drained), checkBytesToRestore(c, made, view, drained))
	}
	err = check(asked, look)
	if req.As = req.Cluster; err == nil {
		made, err = s.reconstruct(ctx, req.ReconstructRequest)
	}
	if err != nil {
		return made, err
	}
	s.flush(ctx, req.ClusterRef) // so that this restore can be undone
	stored, err := s.listEras(ctx, req.ClusterRef)
	if err == nil {
		look, err = s.assess(ctx, req.Cluster)
	}
	if err != nil {
		return made, err
	}
	reached := made.Revision
	if look.Block == nil { // the store has no era of a generation until that has a snapshot
		reached = max(reached, look.GuaranteedRevision)
	}
	for _, era := range stored.Eras {
		reached = max(reached, era.To.Revision)
	}
	return made, s.update(doing(ctx, "restored to revision %d: %s", made.Revision, req.Reason), req.Cluster, func(c *fleet.Cluster) (bool, error) {
		if err := check(*c, look); err != nil {
			return false, err
		}
		restore := plan.Restore(*c, look.Block, made, reached, req, rpc.Caller(ctx).Name, time.Now().UTC())
		if refusal := restore.AwaitLeases(c.LeaseBound, req.RevokeLeases); refusal != nil {
			return false, refusal
		}
		if c.CloseForOverride(restore); c.Inherited {
			c.Succeed(newUID())
		}
		if n := len(stored.Eras); n > 0 {
			c.Override.Block.LostRevisions = max(c.Override.Block.LostRevisions, plan.LostOfEra(*c, made.Revision, stored.Eras[n-1]))
		}
		return true, nil
	}, aboutSource)
}

// reconstruct gives the work to a machine that answers, has the room, and is not copying another database.
func (s *Server) reconstruct(ctx context.Context, req message.ReconstructRequest) (none fleet.Backup, _ error) {
	const tries, triesAtHome = 10, 3
	s.flush(ctx, req.ClusterRef)
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return none, err
	}
	if req.Began, err = s.began(ctx, req.ClusterRef); err != nil && !errors.Is(err, backup.ErrSomeUnread) { // another base may do
		return none, err
	}
	if record, found := s.Store.Cached(req.Cluster); found && record.UID == req.UID {
		if err := s.Backups.NoteDispute(ctx, record.Cluster); err != nil {
			return none, err
		}
	}
	machines = ableToRestore(machines, req.Cluster, s.Inspector.Overview())
	for try := range tries {
		rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
		machine, found := s.pickRestorer(ctx, machines, req.ClusterRef, try < triesAtHome)
		if !found {
			break
		}
		var made fleet.Backup
		endLoan := s.LendBackups(machine.ID, req.Cluster, req.As)
		made, err = api.Reconstruct.Call(ctx, s.Agents, machine.Agent, req)
		endLoan()
		switch fleet.ReasonOf(err) {
		case fleet.Busy:
			time.Sleep(time.Second)
		case fleet.NotPlaced:
			machines = slices.DeleteFunc(machines, func(m scheduling.Machine) bool { return m.ID == machine.ID })
		default:
			return made, err
		}
	}
	return none, cmp.Or[error](err, fleet.Refuse(fleet.OutOfReach, "no agent answers"))
}

// ableToRestore leaves out the machines with no room for two copies of the cluster as it is now. If that
// is all of them they are tried, since it may have been smaller.
func ableToRestore(machines []scheduling.Machine, name fleet.ClusterName, view api.Overview) []scheduling.Machine {
	need, full := room.ForMember(2*sizesOf(view)[name]).Disk, map[fleet.MachineID]bool{}
	for _, m := range view.Machines {
		full[m.ID] = !m.Room.Disk.Takes(need, room.Recovery)
	}
	if able := slices.DeleteFunc(slices.Clone(machines), func(m scheduling.Machine) bool { return full[m.ID] }); len(able) > 0 {
		return able
	}
	return slices.Clone(machines)
}

// pickRestorer prefers, with atHome, the machines of the cluster's members, since they see its data already.
func (s *Server) pickRestorer(ctx context.Context, machines []scheduling.Machine, of message.ClusterRef, atHome bool) (scheduling.Machine, bool) {
	ref := message.VolumeRef{UID: of.UID, Volume: fleet.NewVolumeID(of.Cluster, 0)}
	record, _ := s.Store.Cached(of.Cluster) // a deleted cluster has no members
	own := slices.DeleteFunc(slices.Clone(machines), func(machine scheduling.Machine) bool {
		return !atHome || !slices.ContainsFunc(record.Members, func(m fleet.Member) bool { return m.Machine == machine.ID })
	})
	if machine, found := s.firstToAnswer(ctx, own, ref); found {
		return machine, true
	}
	return s.firstToAnswer(ctx, machines, ref)
}
