package admin

import (
	"cmp"
	"context"
	"fmt"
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

const flushTimeout = 20 * time.Second

// flush has the cluster's leader archive all that it has committed, if there is one. What can be
// restored is read from the store either way.
func (s *Server) flush(ctx context.Context, ref message.ClusterRef) (done bool) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	look, err := s.assess(ctx, ref.Cluster)
	if err != nil || look.Record.UID != ref.UID {
		return false
	}
	machines, _ := s.Scheduler.Machines(ctx) // with none, nothing is asked
	for _, line := range look.Volumes {
		i := slices.IndexFunc(machines, func(m scheduling.Machine) bool { return m.ID == line.Machine })
		if m := look.Record.Member(line.Volume); line.Leads && m != nil && i >= 0 {
			if _, err := api.FlushArchive.Call(ctx, s.Agents, machines[i].Agent, look.Record.Identity(*m)); err != nil {
				slog.Warn("the archive was not brought up to date", "cluster", ref.Cluster, "error", err)
			} else {
				done = true
			}
		}
	}
	return done
}

func (s *Server) restore(ctx context.Context, req message.RestoreRequest) (none fleet.Backup, _ error) {
	if _, err := inStore(req.ClusterRef); err != nil {
		return none, err
	}
	if !req.Latest && (req.To.Revision < 0 || (req.To.Revision == 0) == req.To.Time.IsZero()) {
		return none, fleet.Refuse(fleet.Invalid, "give either a revision, from 1, or a time")
	}
	slog.Warn("asked to restore", "by", rpc.Caller(ctx), "cluster", req.Cluster, "to", req.To, "as", req.As)
	carryOut := s.restoreAs
	if req.As == "" {
		carryOut = s.restoreInPlace
	}
	made, err := carryOut(ctx, req)
	if fleet.ReasonOf(err) == fleet.Empty && made.Key == "" && s.awaitArchive(ctx, req) {
		made, err = carryOut(ctx, req)
	}
	if made.Key != "" && fleet.ReasonOf(err) != "" { // after any other error it may yet come on record
		s.discard(ctx, cmp.Or(req.As, req.Cluster), made)
	}
	return made, err
}

// awaitArchive reports whether the store catches up in time with a revision that the running cluster has. One flush
// is not always enough: the cluster may be between two leaders, or the operators may be filling a gap that a new leader left.
func (s *Server) awaitArchive(ctx context.Context, req message.RestoreRequest) bool {
	for end := time.Now().Add(flushTimeout); time.Now().Before(end); {
		look, err := s.assess(ctx, req.Cluster)
		if err != nil || req.To.Revision == 0 || look.Record.UID != req.UID || look.Block != nil || look.GuaranteedRevision < req.To.Revision {
			return false
		}
		stored, err := s.listEras(ctx, req.ClusterRef)
		if err != nil || len(stored.Eras) == 0 { // such a store is not just behind
			return false
		} else if stored.Eras[len(stored.Eras)-1].To.Revision >= req.To.Revision {
			return true
		}
		time.Sleep(time.Second)
		s.flush(ctx, req.ClusterRef)
	}
	return false
}

// discard deletes the snapshot of a restore that was refused. If that fails, `backups --all` lists it.
func (s *Server) discard(ctx context.Context, name fleet.ClusterName, made fleet.Backup) {
	record, err := s.get(ctx, name)
	if fleet.ReasonOf(err) == fleet.NotFound || err == nil && !backup.NamesSeed(record.Cluster, made.Key) {
		err = s.Backups.Delete(ctx, made)
	}
	if err != nil {
		slog.Warn("the snapshot of a refused restore could not be deleted", "key", made.Key, "error", err)
	}
}

func (s *Server) restoreAs(ctx context.Context, req message.RestoreRequest) (none fleet.Backup, _ error) {
	anyHistory := req.Reason != "" // only the store has the writes of one that was given up
	req.Reason = ""                // nothing is given up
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
	least, err := s.leastLatest(ctx, req)
	if err != nil {
		return none, err
	}
	made, _, err := s.reconstruct(ctx, req)
	if err == nil && !anyHistory {
		err = s.checkOwnHistory(ctx, req.ClusterRef, made.Revision)
	}
	if err != nil {
		return made, err
	} else if made.Revision < least {
		return made, refuseLatest(req, made.Revision, fmt.Sprintf("it reached revision %d at least, and the store ends at %d for now", least, made.Revision))
	}
	spec.Seed = &made
	ctx = doing(ctx, "%s of %s (UID %s)", describeCreation(spec), req.Cluster, req.UID)
	_, err = s.apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{spec}})
	return made, err
}

// specOf looks in the store for that of a deleted cluster.
func (s *Server) specOf(ctx context.Context, ref message.ClusterRef) (fleet.Spec, error) {
	if live, found := s.Store.Cached(ref.Cluster); found && live.UID == ref.UID {
		return live.Spec, nil
	}
	account, err := s.Backups.Account(ctx, backup.Cluster{Name: ref.Cluster, UID: ref.UID})
	return specIn(account), err
}

func (s *Server) restoreInPlace(ctx context.Context, req message.RestoreRequest) (made fleet.Backup, _ error) {
	if err := (message.OverrideRequest{Reason: req.Reason, RevokeLeases: req.RevokeLeases}).Check(); err != nil {
		return made, err
	}
	look, err := s.assessToRewind(ctx, req.Cluster)
	if err == nil && s.RefuseCopy != nil {
		err = s.RefuseCopy(look.Record)
	}
	if err == nil && look.Record.Inherited && s.RefuseSuccession != nil {
		err = s.RefuseSuccession(ctx, req.ClusterRef)
	}
	if err != nil {
		return made, err
	}
	asked, wasDisputed := look.Record, disputeIn(look) != ""
	check := func(c fleet.Cluster, look message.Assessment) error {
		if c.UID != asked.UID || c.UID != req.UID && !c.Inherited {
			return fleet.Refuse(fleet.Mismatch, "those are the backups of an earlier %s, which can be restored only with --as", req.Cluster)
		} else if c.History != asked.History {
			return fleet.Refuse(fleet.Mismatch, "another restore or override of %s was carried out meanwhile: look at it again, and repeat this one if it is still wanted", req.Cluster)
		} else if s.paused(c) {
			return fleet.Refuse(fleet.Busy, "%s is paused, and a restore would wait and then give up all that it took meanwhile: resume it first, or use --as", req.Cluster)
		} else if refusal := plan.MayRestore(c, look, req.ConfirmedStopped); refusal != nil {
			return refusal
		} else if _, refusal := c.LeaseBound.Awaited(req.RevokeLeases); refusal != nil && c.UID == req.UID {
			return refusal
		} else if look.Block != nil { // it is down already, and can open with fewer
			return nil
		}
		view, drained := s.Inspector.Overview(), s.Store.CachedSettings().Drained
		return cmp.Or(checkRoomToRestore(c, view, drained), checkBytesToRestore(c, made, view, drained))
	}
	err = check(asked, look)
	req.As, req.BeginsHere = req.Cluster, asked.Inherited
	var restorer fleet.MachineID
	if err == nil {
		made, restorer, err = s.reconstruct(ctx, req)
	}
	if err == nil {
		err = s.checkOwnHistory(ctx, req.ClusterRef, made.Revision)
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
	if !wasDisputed && disputeIn(look) != "" { // what was made may rest on a wrong copy
		s.discard(ctx, req.Cluster, made)
		return s.restoreInPlace(ctx, req)
	}
	if err := s.Store.Sync(ctx); err != nil { // for the settings
		return made, err
	}
	left, successor, err := s.prepareToLeave(ctx, req, asked, made)
	if err != nil {
		return made, err
	}
	former, err := s.Store.FormerRevision(ctx, req.Cluster)
	if err != nil {
		return made, err
	}
	reached := made.Revision
	if look.Block == nil || look.Record.BehindStore() { // the store has no era of a generation until that has a snapshot, nor of another history
		reached = max(reached, look.GuaranteedRevision)
	}
	for _, era := range stored.Eras {
		reached = max(reached, era.To.Revision)
	}
	return made, s.update(doing(ctx, "restored to revision %d: %s", made.Revision, req.Reason), req.Cluster, func(c *fleet.Cluster) (bool, error) {
		if err := check(*c, look); err != nil {
			return false, err
		}
		if c.Inherited { // the record may have stood for a namesake, or for less than the store has by now
			c.History, c.LeaseBound = max(left.Highest(), former), left.LeaseBound
		}
		if c.Dispute == "" && look.NewDispute != "" { // no later pass would note it
			c.Dispute, c.Verified = look.NewDispute, nil
		}
		restore := plan.Restore(*c, look.Block, made, reached, req, rpc.Caller(ctx).Name, time.Now().UTC())
		if refusal := restore.AwaitLeases(c.LeaseBound, req.RevokeLeases); refusal != nil {
			return false, refusal
		}
		c.CloseForOverride(restore)
		if c.Inherited {
			c.Succeed(successor)
			c.Seats = []fleet.MachineID{restorer}
		}
		lost := &c.Override.Block
		lost.LostRevisions = max(lost.LostRevisions, left.RevisionsAfter(made.Revision))
		if left.FallsShort() && left.History <= made.Revision && left.Ending.Last.Index > made.Applied.Index {
			lost.LostEntries = uint64(left.Ending.Last.Index - made.Applied.Index)
		}
		if n := len(stored.Eras); n > 0 {
			c.Override.Block.LostRevisions = max(c.Override.Block.LostRevisions, plan.LostOfEra(*c, made.Revision, stored.Eras[n-1]))
		}
		return true, nil
	}, aboutSource)
}

// prepareToLeave reads all that the store shows of the history that a restore gives up. If that is another fleet's, it
// tells the store which UID is to take its place.
func (s *Server) prepareToLeave(ctx context.Context, req message.RestoreRequest, c fleet.Cluster, made fleet.Backup) (left backup.Remains, successor fleet.ClusterUID, err error) {
	if !c.Inherited { // what can't be read only goes uncounted
		left.Account, _ = s.Backups.Account(ctx, backup.Cluster{Name: req.Cluster, UID: req.UID})
		left.Ending, _ = s.Backups.Ending(ctx, left.Account)
		left.History = c.History
		return left, "", nil
	}
	e, err := s.estateOf(ctx, req.Cluster)
	if left, successor = e.find(req.UID), newUID(); err != nil {
		return left, "", err
	}
	if quota := cmp.Or(c.Spec.Tuning.QuotaBytes, fleet.DefaultQuotaBytes); !left.KnowsSpec && made.Bytes >= quota {
		return left, "", fleet.Refuse(fleet.Mismatch, "%s has %d bytes, and would take no write under its quota of %d, which may be an old one: apply a larger quota, and restore it again", req.Cluster, made.Bytes, quota)
	}
	if err := s.Store.NotePredecessor(ctx, backup.Cluster{Name: req.Cluster, UID: successor}, req.UID); err != nil {
		return left, "", err
	}
	return left, successor, s.Backups.NoteSuccession(ctx, backup.Cluster{Name: req.Cluster, UID: req.UID}, left.Ending.Last, successor)
}

// reconstruct gives the work to a machine that answers, has the room, and is not copying another database.
func (s *Server) reconstruct(ctx context.Context, req message.RestoreRequest) (none fleet.Backup, _ fleet.MachineID, _ error) {
	const tries, triesAtHome = 10, 3
	whole := s.flush(ctx, req.ClusterRef)
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return none, "", err
	}
	if err := s.noteDispute(ctx, req.ClusterRef); err != nil {
		return none, "", err
	}
	aimed, err := s.aim(ctx, req, whole)
	if err != nil {
		return none, "", err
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
		made, err = api.Reconstruct.Call(ctx, s.Agents, machine.Agent, aimed)
		endLoan()
		switch fleet.ReasonOf(err) {
		case fleet.Busy:
			time.Sleep(time.Second)
		case fleet.NotPlaced:
			machines = slices.DeleteFunc(machines, func(m scheduling.Machine) bool { return m.ID == machine.ID })
		default:
			return made, machine.ID, err
		}
	}
	return none, "", cmp.Or[error](err, fleet.Refuse(fleet.OutOfReach, "no agent answers"))
}

// disputeIn counts one that the members have reported, and no pass has yet put on record.
func disputeIn(look message.Assessment) string { return cmp.Or(look.Record.Dispute, look.NewDispute) }

// noteDispute has the store withdraw the snapshots that may be of a wrong copy, if the cluster's copies differ now.
func (s *Server) noteDispute(ctx context.Context, ref message.ClusterRef) error {
	look, err := s.assess(ctx, ref.Cluster)
	if fleet.ReasonOf(err) == fleet.NotFound {
		return nil
	} else if err != nil || look.Record.UID != ref.UID {
		return err
	}
	look.Record.Dispute = disputeIn(look)
	return s.Backups.NoteDispute(ctx, look.Record)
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
