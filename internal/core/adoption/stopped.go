package adoption

import (
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// An old member that still runs answers serializable reads and keeps its watches open, even with no quorum. Those would be
// wrong as soon as the copy took a write. So the copy stays shut until every old member has stopped (rule 21).

// MayOpen refuses to open the copy while some old members, named by their peer URLs, have not been seen to stop.
// A person's word stands in for that.
func (r Record) MayOpen(unstopped []string) *fleet.Refusal {
	if r.Stage != Opening || r.Stranded || len(unstopped) == 0 {
		return nil
	}
	return fleet.Refuse(fleet.Unsealed, "neither cluster takes writes until the old members at %s are seen to stop, or a person confirms that they are off", strings.Join(unstopped, ", "))
}

// ConfirmStopped takes that word. It can't be given in advance, since a cutover is decided only while every old member runs.
func (r *Record) ConfirmStopped() *fleet.Refusal {
	if !r.Stage.Decided() {
		return fleet.Refuse(fleet.Mismatch, "the cutover of %s is not waiting for any old member to stop, so there is nothing to confirm yet", r.Spec.Name)
	}
	r.Stranded = r.Stranded || r.Stage == Opening
	return nil
}

// NoteTold puts on record that an old member is about to be told to stop. A later attempt that finds its port closed
// then knows why. Otherwise a firewall would look the same.
func (r *Record) NoteTold(peer string) {
	if !slices.Contains(r.Told, peer) {
		r.Told = append(slices.Clip(r.Told), peer)
	}
}
