package gateway

import (
	"fmt"
	"testing"

	"requorum/internal/lab/known"
)

func TestAMemberThatIsStarvedForASecondKeepsItsClients(t *testing.T) {
	var result error
	if beat := firstCut("rr....rrrr", "rrrrrrrrrr"); beat >= 0 {
		result = fmt.Errorf("they are cut off at beat %d", beat)
	}
	known.Bug{Name: "a-starved-member-loses-its-clients", Symptom: "cut off at beat 5"}.Always(t, result)
}
