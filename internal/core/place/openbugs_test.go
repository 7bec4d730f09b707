package place

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
)

func viewOf(machines string) View {
	return View{History: history, Places: Record{Now: siteOf(machines, true).Ideal(nil)}, Heirs: threeHeirs}
}

// goesOn returns nil if a ledger that has started would answer and decide with these replies.
func goesOn(v View, replies Replies) error {
	if names := append(v.Unread(replies), v.Away(replies)...); len(names) > 0 || !v.Stands(replies, v.Held(replies)) {
		return fmt.Errorf("it waits for %v", names)
	}
	return nil
}

// hidden has some holders note a decision, and then starts a copy of the ledger from before it, with the replies of those that lack it.
func hidden(t *testing.T, noted, lacking string) error {
	old, later := viewOf("a1 b1 c1"), viewOf("a1 b1 c1")
	later.History.Revision++
	replies := repliesOf(noted)
	for holder, k := range replies {
		replies[holder] = k.Take(Offer{History: later.History})
	}
	require.Equal(t, later.History.Revision, later.Held(replies))
	if goesOn(old, repliesOf(lacking)) == nil {
		return errors.New("the old copy decides")
	}
	return nil
}

// Zone c and the store missed the decision. Zone a's host is put back, and zone b is off.
func TestTwoDisksThatGoBackTogetherHideNoDecision(t *testing.T) {
	known.Bug{Name: "two-old-disks-hide-a-decision", Symptom: "the old copy decides"}.Always(t, hidden(t, "op0 op1 a1 b1", "op0* op2* a1* c1* store"))
}

func TestASiteThatIsPutBackBesideAZoneThatIsNotDecidesNothing(t *testing.T) {
	result := hidden(t, "op0 op1 op2 a1 b1 c1 store", "op0* op1* op2* a1* c1* store")
	known.Bug{Name: "a-site-that-is-put-back-revives-a-majority", Symptom: "the old copy decides"}.Always(t, result)
}

func TestADroppedZoneHelpsOnItsReturn(t *testing.T) {
	result := goesOn(viewOf("a1 b1"), repliesOf("op0 op1 op2 a1 c1"))
	known.Bug{Name: "a-dropped-zone-is-no-place", Symptom: "the backup store zone b"}.Always(t, result)
}

func TestTwoSmallZonesRestartWithOneOff(t *testing.T) {
	result := goesOn(viewOf("a1 b1"), repliesOf("op0* op2* a1* store"))
	known.Bug{Name: "two-small-zones-wait-for-each-other", Symptom: "zone a zone b"}.Always(t, result)
}

func TestAZonesOnlyMachineRestartsWhileAZoneAndTheStoreAreAway(t *testing.T) {
	result := goesOn(viewOf("a1 b1 c1"), repliesOf("op0 op1 a1* b1"))
	known.Bug{Name: "a-restart-needs-a-third-place", Symptom: "the backup store zone a zone c"}.Always(t, result)
}

func TestTwoZonesOfOneMachineAreTakenOverWithoutTheThirdOrTheStore(t *testing.T) {
	v := viewOf("a1 b1")
	duty := siteOf("a1 b1 c1", true).Duty(v.Places.Now, func(Holder) bool { return false })
	v.Anchor = Anchor{Now: duty, Was: duty}
	var result error
	if o := (Claim{Self: "op0", Replies: repliesOf("op0 a1 b1"), Read: func([]byte) (View, bool) { return v, true }}).Judge(); o != nil {
		result = fmt.Errorf("it waits for %v", o.Unread)
	}
	known.Bug{Name: "a-small-sites-takeover-needs-the-store", Symptom: "[the backup store]"}.Always(t, result)
}
