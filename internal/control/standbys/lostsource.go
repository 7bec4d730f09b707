package standbys

import (
	"context"
	"errors"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
)

// A source may come back from its backups alone, with no record or volume that knows of its standby. The standby's request
// is in the same store as those backups.

// requestsFor returns those that a source of that name has accepted, each with its Home.
func (s *Steward) requestsFor(ctx context.Context, name fleet.ClusterName) (accepted []backup.StandbyRequest, _ error) {
	notes, err := s.Backups.Standbys(ctx, "")
	for _, request := range slices.DeleteFunc(notes.Requests, func(r backup.StandbyRequest) bool { return r.Source.Name != name }) {
		answer, err := s.Backups.Answer(ctx, request.ID)
		if err != nil {
			return nil, err
		} else if answer == nil || !answer.Heard {
			continue
		} else if request.Home, err = s.Backups.HomeOf(ctx, request); err != nil {
			return nil, err
		}
		accepted = append(accepted, request)
	}
	return accepted, err
}

func (s *Steward) fateOf(ctx context.Context, request backup.StandbyRequest) fleet.StandbyFate {
	notes, _ := s.readFates(ctx, request.Home, request.ID) // it is then not known
	return notes.Fates[request.ID]
}

// RefuseSuccession fails for a lost fleet's cluster that has a standby. Its successor would have another UID, and so would ask nobody.
func (s *Steward) RefuseSuccession(ctx context.Context, lost message.ClusterRef) error {
	requests, err := s.requestsFor(ctx, lost.Cluster)
	for _, request := range slices.DeleteFunc(requests, func(r backup.StandbyRequest) bool { return r.Source.UID != lost.UID }) {
		switch s.fateOf(ctx, request) {
		case fleet.StandbyRemoved:
		case fleet.StandbyPromoted:
			return fleet.Refuse(fleet.Unsealed, "%s has been replaced by its standby in %s, which takes writes. `delete` it here, or restore it with --as", lost.Cluster, request.Home)
		case fleet.StandbyFollows:
			return fleet.Refuse(fleet.Unsealed, "%s has a standby in %s. In that fleet, either promote the standby, or remove it before you restore the cluster here", lost.Cluster, request.Home)
		default:
			return fleet.Refuse(fleet.Unsealed, "%s has a standby that may have been promoted, and %s does not show whether it was. "+
				"Once you know that it was not, and never will be, run `requorum standby forget %[1]s --confirm-stopped`", lost.Cluster, request.Home)
		}
	}
	return err
}

// forgetLost is forget for a lost fleet's cluster, whose record only holds its name.
func (s *Steward) forgetLost(ctx context.Context, c fleet.Cluster) error {
	requests, err := s.requestsFor(ctx, c.Spec.Name)
	for _, request := range requests {
		if s.fateOf(ctx, request) != fleet.StandbyPromoted {
			err = errors.Join(err, s.dismiss(ctx, request))
		} else if request.Source.UID == c.UID {
			return errReplaced(c.Spec.Name)
		}
	}
	if err == nil {
		s.Store.ListChange(ctx, c.Spec.Name, deedOfForget)
	}
	return err
}

// RecallStandby puts a standby on the record of a cluster that a rebuild of the ledger has blocked, before a person overrides it.
func (s *Steward) RecallStandby(ctx context.Context, name fleet.ClusterName) (err error) {
	if c, _ := s.Store.Peek(name); !c.Hold.NeedsSurvey() {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	requests, _ := s.requestsFor(brief, name) // the override then waits for the store, and readNotes goes on trying
	for _, request := range requests {
		err = errors.Join(err, s.hearRequest(ctx, request))
	}
	return err
}
