package standbys

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/standby"
	"requorum/internal/node/backup"
	"requorum/internal/node/pace"
	"requorum/internal/wire/storeurl"
)

// notesEvery is how often one operator lists the notes in its own store. That is all that a fleet with no standby pays.
const notesEvery, notesTimeout = 5 * time.Second, time.Minute

// notesChore stands for a name, whose owner does that.
const notesChore = "(standbys)"

// readNotes takes up the requests of other fleets' standbys, and finds those of this fleet that a rebuilt ledger has lost.
func (s *Steward) readNotes(ctx context.Context) {
	// searched has, for each standby, how often the ledger's cache had been loaded when it was last sought there.
	searched := map[fleet.StandbyID]int64{}
	for pace.Sleep(ctx, notesEvery) {
		if s.Store.FleetVersion() < fleet.Version02 || s.Owner(notesChore) != s.Self || s.outdated() {
			continue
		}
		round, cancel := context.WithTimeout(ctx, notesTimeout)
		notes, _ := s.Backups.Standbys(round, "") // other chores report a store that is away
		var err error
		for _, request := range notes.Requests {
			err = errors.Join(err, s.hearRequest(round, request))
		}
		for id, fate := range notes.Fates {
			if loads := s.Store.Loads(); fate.Binds() && searched[id] != loads && s.recall(round, id) == nil {
				searched[id] = loads
			}
		}
		if cancel(); err != nil && ctx.Err() == nil {
			slog.Warn("the request of a standby in another fleet was not taken up", "error", err)
		}
	}
}

// hearRequest puts a standby on its source's record. The request stays, so that a rebuilt record gets it again.
func (s *Steward) hearRequest(ctx context.Context, request backup.StandbyRequest) error {
	c, _ := s.Store.Peek(request.Source.Name)
	decline := func(format string, args ...any) error {
		return s.Backups.PutAnswer(ctx, request.ID, backup.StandbyAnswer{Problem: fmt.Sprintf(format, args...)})
	}
	switch has := c.StandbyCluster; {
	case c.UID != request.Source.UID || c.Inherited || c.Deleting, has.ID == request.ID && has.Fate.Binds():
		return nil
	case has.ID == request.ID:
		return s.dismiss(ctx, request)
	}
	home, err := s.Backups.HomeOf(ctx, request)
	if err != nil {
		return err
	} else if _, _, keyed := storeurl.SplitKey(home); keyed || !storeurl.IsURL(home) {
		return decline("%.200q is not the URL of a store, with no key", home)
	}
	answered, err := s.Backups.Answer(ctx, request.ID)
	if err != nil {
		return err
	}
	notes, unread := s.readFates(ctx, home, request.ID)
	switch fate := notes.Fates[request.ID]; {
	case fate == fleet.StandbyRemoved:
		return s.Backups.DropRequest(ctx, request)
	case c.StandbyCluster.Fate.Binds(): // two that were both promoted would both take writes
		return decline("the source has a standby already, in %s", c.StandbyCluster.Store)
	case answered != nil && answered.Heard: // this ledger has forgotten it
	case unread != nil:
		return decline("its operators can't read %s: %v", home, unread)
	case fate == "":
		return decline("its operators find no note of the standby in %s. If they reach that store by another URL, remove the standby, and add it with --store", home)
	}
	return s.UpdateForStandby(ctx, c.Spec.Name, "got a standby in "+home, func(now *fleet.Cluster) (bool, error) {
		if now.UID != c.UID || now.StandbyCluster != c.StandbyCluster {
			return false, nil
		}
		now.StandbyCluster = fleet.StandbyCluster{ID: request.ID, Store: home, Fate: cmp.Or(notes.Fates[request.ID], fleet.StandbyFollows)}
		return true, nil
	})
}

// dismiss answers first, so that a standby which still runs can no longer be promoted.
func (s *Steward) dismiss(ctx context.Context, request backup.StandbyRequest) error {
	if err := s.Backups.PutAnswer(ctx, request.ID, backup.StandbyAnswer{Problem: "the source has been told to forget this standby"}); err != nil {
		return err
	}
	return s.Backups.DropRequest(ctx, request)
}

// recall puts a standby back on record, if its copy is in this fleet and the ledger has lost track of that.
func (s *Steward) recall(ctx context.Context, id fleet.StandbyID) error {
	var noted standby.Record
	if err := s.Backups.ReadFollower(ctx, id, &noted); err != nil {
		return err
	}
	c, found := s.Store.Peek(noted.Spec.Name)
	lost := func(r standby.Record) bool { return r.Copy != noted.Copy && r.Stale != noted.Copy }
	if !found || c.UID != noted.Copy || c.Deleting || !lost(s.record(noted.Spec.Name)) {
		return nil
	}
	_, err := s.Store.UpdateStandby(ctx, noted.Spec.Name, func(r *standby.Record) error {
		if lost(*r) {
			*r = noted
		}
		return nil
	})
	return err
}
