package kubernetes

import (
	"errors"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/known"
)

// The record is as the planner leaves it for a slow member, whether the release or the disk is at fault.
func TestAMemberOnASlowDiskStopsNoRoll(t *testing.T) {
	bubble.Run(t, testAMemberOnASlowDiskStopsNoRoll)
}

func testAMemberOnASlowDiskStopsNoRoll(t *testing.T) {
	s, pass := startRoll(t)
	pass(worldWith(message.Degraded, "192.0.2.1"))
	s.editRecord(func(c *fleet.Cluster) {
		c.Setbacks = c.Setbacks.WithMember(c.Members[0].Volume, c.Members[0].Machine, time.Now())
		replaced(fleet.Retired{Why: "it has long been far slower than the others", Unwell: true})(c)
	})
	var result error
	if gate := pass(worldWith(message.Healthy, "192.0.2.1")); gate.Status != corev1.ConditionTrue {
		result = errors.New(gate.Reason + ": " + gate.Message)
	}
	known.Bug{Name: "a-slow-member-stops-a-roll", Symptom: upgradeStopped}.Always(t, result)
}
