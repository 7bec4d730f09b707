package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// standing is what the fleet has under an EtcdCluster's name.
type standing struct {
	fleetWide
	name   fleet.ClusterName
	row    message.Summary
	exists bool
	// port is the cluster's on every gateway, or zero while it has no member.
	port int
}

// standingOf asks the ledger before it says that a cluster is gone, since the last pass may be older than the cluster.
func (c *Controller) standingOf(ctx context.Context, cluster *EtcdCluster, w *world) (standing, error) {
	s := standing{fleetWide: w.fleetWide, name: c.nameOf(cluster)}
	s.row, s.exists = w.clusters[s.name]
	s.port = w.routes[s.name].Port
	if cluster.Status.UID == "" || s.exists && !cluster.Status.isNamesake(s.row) {
		return s, nil
	}
	record, err := c.record(ctx, s.name)
	if string(record.UID) == cluster.Status.UID {
		s.row, s.exists = message.Summary{Name: s.name, UID: record.UID}, true
	}
	return s, err
}

// record is zero if the fleet has no cluster of that name.
func (c *Controller) record(ctx context.Context, name fleet.ClusterName) (fleet.Cluster, error) {
	record, err := access.Read(ctx, c.fleet, api.GetRecord, name)
	if fleet.ReasonOf(err) == fleet.NotFound {
		return fleet.Cluster{}, nil
	}
	return record, err
}

// tend takes one EtcdCluster a step further, and brings its status up to date.
func (c *Controller) tend(ctx context.Context, cluster *EtcdCluster) (time.Duration, error) {
	w := c.seen.Load()
	if w == nil {
		return 0, nil // the first pass wakes them all
	} else if w.unseen { // what the status says may no longer be so
		return 0, c.report(ctx, cluster, unknown(cluster, errNoFleet))
	}
	s, err := c.standingOf(ctx, cluster, w)
	if err != nil {
		return 0, err
	}
	row, status, problem, again := s.row, cluster.Status, error(nil), renewEvery
	status.Fleet, status.Name = c.Namespace, string(s.name)
	if status.isNamesake(row) {
		row = message.Summary{State: message.Unknown}
	}
	switch held, wanted := slices.Contains(cluster.Finalizers, finalizer), cluster.needsFinalizer(); {
	case cluster.awaitsDeletion() && s.exists && cluster.ownUID() != "": // deleteCluster has it
	case cluster.DeletionTimestamp != nil && held && cluster.awaitsOrder(): // orderOnce has it
	case cluster.DeletionTimestamp != nil && !held:
		return 0, nil
	case cluster.DeletionTimestamp != nil, held != wanted:
		problem = c.hold(ctx, cluster, !held)
		if problem == nil || apierrors.IsConflict(problem) {
			return passEvery, nil
		}
	case cluster.isAdopting():
		problem, again = c.followAdoption(ctx, cluster, s, &status), followAdoptionEvery
	default:
		problem = c.sync(ctx, cluster, s, &status)
	}
	if problem != nil {
		again = min(again, retryWithin)
	}
	var block *fleet.Block
	if row.State == message.Blocked { // its plan changes with no change of its row
		record, err := c.record(ctx, s.name)
		if err != nil {
			return 0, err
		}
		block, again = record.Blocked, passEvery
	}
	return again, c.report(ctx, cluster, describe(status, row, block, problem))
}

func (s ClusterStatus) isNamesake(row message.Summary) bool {
	return s.UID != "" && row.UID != "" && s.UID != string(row.UID)
}

var errGone = fleet.Refuse(fleet.NotFound, "the fleet no longer has this cluster. To make an empty one, delete this EtcdCluster and create it again")

// sync gives the fleet the spec, and clients their way in.
func (c *Controller) sync(ctx context.Context, cluster *EtcdCluster, s standing, status *ClusterStatus) (err error) {
	switch {
	case !s.exists && status.UID != "":
		// An empty cluster under its name would pass for the old one with its keys gone.
		return errGone
	case status.isNamesake(s.row):
		// To follow it unasked would put it under this object's deletion policy, and give its keys to the old one's clients.
		return fleet.Refuse(fleet.NotFound, "the fleet no longer has this cluster, but another of its name. To take that over, delete this EtcdCluster and create it again")
	case status.UID == "" && status.ObservedGeneration == cluster.Generation && s.row.State == message.Blocked: // it is inherited
	case status.ObservedGeneration != cluster.Generation || status.UID == "" || !status.appliedSince(s.rebuilt):
		if err = c.apply(ctx, cluster, status); err == nil {
			status.noteApplied(s.rebuilt)
		} else if errors.Is(err, errDeclined) {
			return status.decline(cluster.Spec)
		}
	}
	if !s.exists || status.UID == "" {
		return err
	} else if err != nil {
		return errors.Join(err, c.exposeAgain(ctx, cluster, s, status))
	}
	return c.expose(ctx, cluster, s, status)
}

// exposeAgain keeps up the way in that clients have, whatever has become of the spec.
func (c *Controller) exposeAgain(ctx context.Context, cluster *EtcdCluster, s standing, status *ClusterStatus) error {
	if status.Endpoint == "" {
		return nil
	}
	return c.expose(ctx, cluster, s, status)
}

var errChanged = errors.New("the EtcdCluster has changed meanwhile")

// checkUnchanged asks the API server itself. A controller that is cut off from that keeps an old copy, and another has taken its place.
func (c *Controller) checkUnchanged(ctx context.Context, cluster *EtcdCluster) error {
	now, err := get[EtcdCluster](ctx, c.live, cluster.Namespace, cluster.Name)
	if err == nil && (now.UID != cluster.UID || now.Generation != cluster.Generation) {
		return errChanged
	}
	return err
}

// reapplied is the condition that names the last rebuild of the ledger since which the spec has been applied.
// A rebuild may bring back an older spec, or none.
const reapplied = "Reapplied"

func sinceRebuild(at time.Time) string {
	return "The spec has been applied since the ledger's rebuild of " + at.UTC().Format(time.RFC3339Nano)
}

func (s ClusterStatus) appliedSince(rebuilt time.Time) bool {
	noted := meta.FindStatusCondition(s.Conditions, reapplied)
	return rebuilt.IsZero() || noted != nil && noted.Message == sinceRebuild(rebuilt)
}

func (s *ClusterStatus) noteApplied(rebuilt time.Time) {
	if !rebuilt.IsZero() {
		s.Conditions = slices.Clone(s.Conditions)
		meta.SetStatusCondition(&s.Conditions, metav1.Condition{Type: reapplied, Status: metav1.ConditionTrue, Reason: "LedgerRebuilt", Message: sinceRebuild(rebuilt)})
	}
}

// apply makes or changes the cluster. It adopts one of that name which an earlier EtcdCluster left.
func (c *Controller) apply(ctx context.Context, cluster *EtcdCluster, status *ClusterStatus) error {
	spec, err := c.admit(ctx, cluster)
	if err != nil {
		return err
	}
	_, err = access.ChangeIf(ctx, c.fleet, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{spec}}, func() error {
		if err := c.checkOwn(ctx, cluster, spec, fleet.ClusterUID(status.UID)); err != nil {
			return err
		}
		return c.checkUnchanged(ctx, cluster)
	})
	if err != nil {
		return err
	}
	record, err := access.Read(ctx, c.fleet, api.GetRecord, spec.Name)
	if err != nil {
		return err
	}
	status.ObservedGeneration = cluster.Generation
	if !record.Inherited { // its restore gives it the UID that lasts
		status.UID = cmp.Or(status.UID, string(record.UID))
	}
	return nil
}

// checkOwn lets only an object that never had a cluster, and names no etcd to adopt, make an empty one.
// It asks the ledger, since the last pass may be older than a deletion.
func (c *Controller) checkOwn(ctx context.Context, cluster *EtcdCluster, spec fleet.Spec, own fleet.ClusterUID) error {
	switch {
	case own == "" && cluster.awaitsRestore():
		return c.checkInheritance(ctx, spec)
	case own == "" && cluster.Spec.Adopt == nil && cluster.stage() != adoption.Adopted && cluster.stage() != takenOverStage:
		return nil
	}
	record, err := c.record(ctx, spec.Name)
	if record.UID == "" || record.UID != cmp.Or(own, cluster.ownUID(), record.UID) || record.Deleting {
		return cmp.Or[error](err, errGone)
	}
	return nil
}

// describe returns the status for a row of the fleet's list, which is zero if it has none yet.
func describe(status ClusterStatus, row message.Summary, block *fleet.Block, problem error) ClusterStatus {
	state := cmp.Or(row.State, message.Creating)
	if fleet.ReasonOf(problem) == fleet.NotFound {
		state = message.Unknown
	}
	status.State, status.Generation, status.Voters = string(state), int64(row.Generation), row.Voters
	status.Plan, status.GuaranteedIndex, status.GuaranteedRevision = "", 0, 0
	var why string
	if block != nil {
		status.Plan, status.GuaranteedIndex, status.GuaranteedRevision, why = block.Plan, int64(block.Guaranteed.Index), int64(block.GuaranteedRevision), block.Why
	}
	status.Conditions = slices.Clone(status.Conditions)
	set := func(kind string, holds bool, reason, text string) {
		is := map[bool]metav1.ConditionStatus{true: metav1.ConditionTrue, false: metav1.ConditionFalse}[holds]
		if state == message.Unknown && kind != "Synced" {
			is = metav1.ConditionUnknown
		}
		meta.SetStatusCondition(&status.Conditions, metav1.Condition{Type: kind, Status: is, Reason: reason, Message: text, ObservedGeneration: status.ObservedGeneration})
	}
	set("Available", (state == message.Healthy || state == message.Degraded) && status.Endpoint != "", string(state), "")
	set("Degraded", state == message.Degraded || state == message.Full, string(state), "")
	set("Recovering", state == message.Recovering, string(state), "")
	set("Blocked", state == message.Blocked || state == message.Disputed, string(state), why)
	set("Disputed", state == message.Disputed, string(state), "")
	if row.Unarchived {
		set("BackedUp", false, "Behind", "Its log is not reaching the backup store.")
	} else {
		set("BackedUp", state != message.Creating, string(state), "")
	}
	if problem != nil {
		set("Synced", false, "Failed", problem.Error())
	} else {
		set("Synced", true, "Applied", "")
	}
	return status
}

// errNoFleet keeps the cause out, since its words change from one pass to the next.
var errNoFleet = errors.New("no operator answers with a quorum of the ledger; the controller's log says more")

func unknown(cluster *EtcdCluster, why error) ClusterStatus {
	s := cluster.Status
	return describe(s, message.Summary{State: message.Unknown, Generation: fleet.Generation(s.Generation)}, nil, why)
}

func (c *Controller) report(ctx context.Context, cluster *EtcdCluster, status ClusterStatus) error {
	was := cluster.Status
	if reflect.DeepEqual(was, status) {
		return nil
	}
	next := deepCopy(cluster)
	next.Status = status
	if err := c.kube.Status().Update(ctx, next); err != nil {
		return err
	}
	if was.Generation != 0 && status.Generation > was.Generation {
		c.tell(next, false, "Recovered", fmt.Sprintf("It lost its quorum, and generation %d has begun", status.Generation))
	}
	if was.State != status.State {
		text := fmt.Sprintf("%d of %d voters are running", status.Voters, cluster.Spec.Members)
		if blocked := meta.FindStatusCondition(status.Conditions, "Blocked"); blocked.Message != "" {
			text = blocked.Message
		}
		c.tell(next, status.State != string(message.Healthy) && status.State != string(message.Creating), status.State, text)
	}
	return nil
}
