package adopter

import (
	"cmp"
	"context"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/etcd/api/v3/version"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// inquire asks the copy whether it has opened. If not, it feeds it one more mark, so that an opening which is still on its way fails.
func (t *attempt) inquire(ctx context.Context) error {
	state, err := t.send(ctx, nil)
	if note := state.Copy; err == nil && note != nil {
		state, err = t.sendMark(ctx, note.Link, adoption.Mark{At: note.At})
		if err == nil && state.Copy != nil && state.Copy.Link == note.Link {
			err = errWaiting
		}
	}
	if err != nil {
		return err
	}
	return t.note(ctx, func(r *adoption.Record) { r.Resolve(state.Copy == nil) })
}

// recall puts an adoption back on record that was lost with the ledger. The names of the old cluster's seats show that c is its copy.
func (a *Adopter) recall(ctx context.Context, c fleet.Cluster, source adoption.Source, id uint64) (none rpc.None, _ error) {
	r := adoption.Record{UID: c.UID, Spec: c.Spec, Source: source, OldID: id, Stage: adoption.Copying, Made: true}
	old := newOldCluster(source, id)
	defer old.close()
	var listed []adoption.Member
	if id != 0 {
		listed, _ = old.membersWithNoQuorum(ctx) // it then shows no seat
	}
	if listed == nil {
		listed = a.viewDismissed(ctx, c, &r)
	}
	r.Recall(listed)
	members := r.Split(listed)
	if len(members.Seats) == 0 {
		reason := fleet.Invalid
		if was := a.cached(c.Spec.Name); was.UID == c.UID && was.Stage.Decided() || a.mayBeRestoredAdoptee(ctx, c, source, id) {
			reason = fleet.NotFound // it may be this very adoption, whose address a rebuild has lost
		}
		return none, fleet.Refuse(reason, "%s exists, and a cluster can be adopted only under a new name", c.Spec.Name)
	}
	if r.Spec.Seed, r.OldPeers = nil, peersOf(members.Real); r.Version == "" {
		r.Version = old.lowestVersion(ctx, members.Real)
	}
	if r.Version == "" {
		return none, fleet.Refuse(fleet.OutOfReach, "no old member says which version it runs")
	}
	logins, err := checkLogins(ctx, source)
	if err := cmp.Or(err, checkPeerPorts(ctx, r)); err != nil {
		return none, err
	}
	r.Source.Logins = logins
	ticket, err := a.Store.Ticket(ctx)
	if err != nil {
		return none, err
	}
	r.Doubt(fleet.Revision(ticket))
	return a.order(ctx, c.Spec.Name, "resumed its adoption from "+source.Endpoints[0], func(was *adoption.Record) *fleet.Refusal {
		if was.Stage.Seated() && !was.Doubted && was.UID != r.UID {
			return alreadyAdopting(*was)
		} else if was.UID != r.UID {
			*was = r
		}
		return nil
	})
}

// mayBeRestoredAdoptee reports whether c was adopted, perhaps by a lost fleet, and takes its own writes while no etcd at the source does.
func (a *Adopter) mayBeRestoredAdoptee(ctx context.Context, c fleet.Cluster, source adoption.Source, id uint64) bool {
	if c.Spec.Labels[api.SourceLabel] == "" {
		return false
	}
	word, answered := a.wordOf(ctx, c)
	return answered && !word.Follows && !mayTakeWrites(ctx, source, id)
}

// viewDismissed lists the members of an old cluster that has started with no quorum, and fills r in with what the copy kept of it.
func (a *Adopter) viewDismissed(ctx context.Context, c fleet.Cluster, r *adoption.Record) []adoption.Member {
	word, _ := a.wordOf(ctx, c) // with no answer it names none
	old := word.Dismissed
	if len(old.Peers) == 0 || r.OldID != 0 && r.OldID != old.ID {
		return nil
	}
	r.OldID, r.OldPeers, r.Version = old.ID, old.Peers, old.Version
	peers, err := newPeerPorts(ctx, *r)
	if err != nil {
		return nil
	}
	defer peers.client.CloseIdleConnections()
	return peers.widestView(ctx, *r).Real // which has the seats too, since none is on record
}

// versions needs neither a quorum nor a login. It leaves out the members that don't answer.
func (o *oldCluster) versions(ctx context.Context, members []adoption.Member) (all []string) {
	for _, url := range o.clientURLs(members) {
		var said version.Versions
		_ = o.get(ctx, url+"/version", &said) // it then says none
		if _, err := semver.NewVersion(said.Server); err == nil {
			all = append(all, said.Server)
		}
	}
	return all
}

// lowestVersion is empty if no member answers.
func (o *oldCluster) lowestVersion(ctx context.Context, members []adoption.Member) (lowest string) {
	for _, runs := range o.versions(ctx, members) {
		if lowest == "" || semver.New(runs).LessThan(*semver.New(lowest)) {
			lowest = runs
		}
	}
	return lowest
}

// A finished abort has forgotten its credentials. If a rebuild brings it back, the old cluster may have no quorum until the seats answer again.

// recallSource returns what the copy's members still have of them.
func (a *Adopter) recallSource(ctx context.Context, r adoption.Record) (_ adoption.Source, found bool) {
	c := a.cluster(r.Spec.Name)
	if !r.Stage.GivenUp() || !r.Rebuilt() || !r.Source.Bare() || !r.Has(c) {
		return adoption.Source{}, false
	}
	word, _ := a.wordOf(ctx, c) // or else a person gives them
	return word.Source, word.Source.Endpoints != nil && word.OldID == r.OldID
}

// resupply takes them from a person. The peer ports can check them with no quorum.
func (a *Adopter) resupply(ctx context.Context, was adoption.Record, source adoption.Source) (none rpc.None, _ error) {
	was.Source = source
	if err := checkPeerPorts(ctx, was); err != nil {
		return none, err
	}
	return a.order(ctx, was.Spec.Name, "gave its aborted adoption new credentials", func(r *adoption.Record) *fleet.Refusal {
		if r.UID == was.UID && r.Stage == adoption.Aborting {
			r.Source = source
		}
		return nil
	})
}
