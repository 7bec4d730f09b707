package plan

import (
	"errors"
	"slices"
	"testing"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

func TestAVolumeThatCanMoveLeavesASickPlace(t *testing.T) {
	s := healthy(3)
	s.judge(detect.Sick, 3)
	var result error
	if steps := slices.Concat(s.after(silentGrace), s.after(replaceGrace), s.next()); slices.Contains(steps, "create c.4 on m4") || slices.Contains(steps, "create c.4 on m5") {
		result = errors.New("its member is copied anew")
	}
	known.Bug{Name: "a-sick-place-keeps-its-volumes", Symptom: "copied anew"}.Always(t, result)
}

func TestAFullClusterThatLacksAVoterTakesAHigherQuota(t *testing.T) {
	s := healthy(3)
	s.kill(3)
	s.runOutOfSpace(false)
	s.Cluster.Spec.Tuning.QuotaBytes = 2 * fleet.DefaultQuotaBytes
	var result error
	if steps := slices.Concat(s.after(retuneGrace), s.after(retuneGrace)); !slices.Contains(steps, "restart c.1 on m1") && !slices.Contains(steps, "restart c.2 on m2") {
		result = errors.New("its members keep the old quota")
	}
	known.Bug{Name: "a-higher-quota-needs-a-spare-voter", Symptom: "the old quota"}.Always(t, result)
}
