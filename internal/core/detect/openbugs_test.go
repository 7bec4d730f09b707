package detect

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"requorum/internal/lab/known"
)

func TestAZoneThatWasAlwaysVeryFarIsWell(t *testing.T) {
	r := newRegion(3, 0)
	r.delay = across("z2", 200*time.Millisecond)
	var result error
	if verdicts := r.pass(10 * time.Second); len(verdicts) > 0 {
		result = fmt.Errorf("%s is %s", verdicts[0].Zone, verdicts[0].Health)
	}
	known.Bug{Name: "a-far-zone-is-sick", Symptom: "z2 is sick"}.Always(t, result)
}

func TestOneOfTwoZonesIsLeftWithNoOperatorElsewhere(t *testing.T) {
	r := newRegion(2, 0)
	r.judges, r.loss = r.judges[:2], across("z0", 0.3)
	var result error
	if len(r.pass(20*time.Second)) == 0 {
		result = errors.New("there is no verdict")
	}
	known.Bug{Name: "two-zones-keep-a-bad-link", Symptom: "no verdict"}.Always(t, result)
}

func TestAZoneIsDownAtOnceThoughMostOperatorsDie(t *testing.T) {
	f := newBeating(3, 2, 3)
	f.stopped = named("z0", "z1op")
	var result error
	if fallen, took := f.pass(Timeout); fallen == nil {
		result = fmt.Errorf("there is no verdict %v after their death", took)
	}
	known.Bug{Name: "a-zone-is-taken-for-dead-late", Symptom: "no verdict"}.Always(t, result)
}
