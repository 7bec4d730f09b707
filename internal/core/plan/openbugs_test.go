package plan

import (
	"errors"
	"slices"
	"testing"

	"requorum/internal/core/detect"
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
