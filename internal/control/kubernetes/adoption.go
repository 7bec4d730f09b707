package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// The goals of an AdoptSpec, besides Follow.
const goalCutover, goalAbort = "Cutover", "Abort"

// takenOverStage is shown by an object whose cluster had been adopted before the object was made. An etcd may have been
// restored at the old address since. While it is down it looks like the one that was stopped, so the stage can't be Adopted.
const takenOverStage adoption.Stage = "TakenOver"

// followAdoptionEvery is how often an adoption's progress is read.
const followAdoptionEvery = 2 * time.Second

// AdoptSpec names a running etcd that the cluster is to take over from.
type AdoptSpec struct {
	From       []string `json:"from"`
	SecretName string   `json:"secretName,omitempty"`
	Goal       string   `json:"goal,omitempty"`
	// ConfirmedStopped is a person's word that the old members for which the cutover waits are off.
	ConfirmedStopped bool `json:"confirmedStopped,omitempty"`
}

// AdoptionStatus is a row of `requorum adopt status`.
type AdoptionStatus struct {
	// UID is that which its copy has, or will have.
	UID string `json:"uid,omitempty"`
	// OrderedGeneration is the last spec whose goal the fleet has been given. An adoption that fails is tried again only for a new one.
	OrderedGeneration int64  `json:"orderedGeneration,omitempty"`
	Stage             string `json:"stage,omitempty"`
	Message           string `json:"message,omitempty"`
	// Refusal is why the fleet has not taken the latest goal.
	Refusal string `json:"refusal,omitempty"`
	// Version is the old cluster's, and Revision its last. Lag counts its entries that the copy lacks.
	Version  string `json:"version,omitempty"`
	Revision int64  `json:"revision,omitempty"`
	Lag      int64  `json:"lag"`
}

func (c *EtcdCluster) stage() adoption.Stage { return adoption.Stage(c.Status.Adoption.Stage) }

// isAdopting stays true if the spec's adopt is taken out half way.
func (c *EtcdCluster) isAdopting() bool {
	return (c.Spec.Adopt != nil || c.hasAdoptionUnderWay()) && !slices.Contains([]adoption.Stage{adoption.Adopted, takenOverStage, inheritedStage}, c.stage())
}

func (c *EtcdCluster) hasAdoptionUnderWay() bool {
	return c.stage().Seated() || c.stage() == adoption.Opening
}

// ownUID is that of the object's cluster, even if that is a copy which has yet to be made.
func (c *EtcdCluster) ownUID() fleet.ClusterUID {
	return fleet.ClusterUID(cmp.Or(c.Status.UID, c.Status.Adoption.UID))
}

// holds reports whether an adoption is the object's own. A status may lack the UID if an earlier release wrote it before the copy was made.
func (c *EtcdCluster) holds(a api.Adoption) bool {
	if c.ownUID() != "" {
		return c.ownUID() == a.UID
	}
	return a.UID != "" && c.hasAdoptionUnderWay()
}

var (
	errNoAdoption    = fleet.Refuse(fleet.Mismatch, "the fleet has no record of this adoption. Any change of the spec starts it again")
	errOtherAdoption = fleet.Refuse(fleet.NotFound, "the fleet no longer has this adoption, but another of its name. To take that over, delete this EtcdCluster and create it again")
)

// adoptionOf is zero if the fleet has none of that name.
func (c *Controller) adoptionOf(ctx context.Context, name fleet.ClusterName) (api.Adoption, error) {
	all, err := access.Read(ctx, c.fleet, api.ListAdoptions, []fleet.ClusterName{name})
	if fleet.ReasonOf(err) == fleet.NotFound {
		err = nil
	}
	return append(all, api.Adoption{})[0], err
}

// wordsOf keeps the names of keys out of a status, which those may read who can't read the keys.
func wordsOf(failure error) string {
	switch refusal, refused := errors.AsType[*fleet.Refusal](failure); {
	case !refused:
		return failure.Error()
	case refusal.Reason == fleet.Diverged:
		return "the copy can't have the same data as the old cluster. `requorum adopt` shows an admin why"
	default:
		return refusal.Detail
	}
}

// followAdoption stands before sync until the cutover. That would make an empty cluster where the copy is missing.
func (c *Controller) followAdoption(ctx context.Context, cluster *EtcdCluster, s standing, status *ClusterStatus) (problem error) {
	shown := &status.Adoption
	if shown.Refusal != "" {
		problem = errors.New(shown.Refusal)
	}
	if shown.OrderedGeneration == 0 && shown.Stage == "" {
		return problem
	}
	a, err := c.adoptionOf(ctx, s.name)
	switch {
	case err != nil:
		return err
	case a.UID == "":
		problem = cmp.Or[error](problem, errNoAdoption)
	case !cluster.holds(a):
		return errOtherAdoption
	default:
		status.show(a)
	}
	if a.UID != "" && s.row.UID == a.UID || a.Stage.Decided() {
		status.UID = string(a.UID)
	}
	if !s.exists || status.UID == "" || status.isNamesake(s.row) {
		return problem
	}
	if a.Stage.GivenUp() { // its copy may be deleted at any moment
		return cmp.Or(c.exposeAgain(ctx, cluster, s, status), problem)
	}
	return cmp.Or(c.sync(ctx, cluster, s, status), problem)
}

func (s *ClusterStatus) show(a api.Adoption) {
	shown := &s.Adoption
	if s.UID != string(a.UID) { // the copy of an adoption that failed
		s.UID = ""
	}
	shown.UID, shown.Stage, shown.Message = string(a.UID), string(a.Stage), string(a.Doing)
	shown.Version, shown.Lag, shown.Revision = a.Version, int64(a.Lag), int64(a.Revision)
	switch {
	case a.Stage == takenOverStage:
		shown.Message = "nothing was copied, since the cluster had been adopted before this EtcdCluster was made. If an etcd has been restored at the old address since, adopt that under a new name"
	case a.Cause != nil:
		shown.Message = wordsOf(a.Cause)
	case len(a.Unstopped) > 0:
		shown.Message = fmt.Sprintf("neither cluster takes writes until the old members at %s are seen to stop. If you know that they are off, set spec.adopt.confirmedStopped",
			strings.Join(a.Unstopped, ", "))
	case a.Problem != "":
		shown.Message = strings.TrimPrefix(shown.Message+": "+a.Problem, ": ")
	}
}
