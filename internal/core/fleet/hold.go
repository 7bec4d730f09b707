package fleet

// Hold is why a cluster is neither recovered nor repaired, however many of its volumes testify (rule 16). Only an
// override or a deletion goes on under one. It has the fields of the block that people are shown, and its Plan is what
// an override must name. Ask for its Kind, and never compare its Cause.
type Hold Block

// HoldKind says what is in doubt, and so what can end a hold.
type HoldKind uint8

// The kinds of hold. Those from HeldUnread to HeldForStore come from a rebuild of the ledger, and end when a later survey proves the record.
const (
	// NotHeld is the kind of a nil hold.
	NotHeld HoldKind = iota
	// HeldContradicted means that a volume has shown a decision which the record lacks. It has no plan, so it can't be
	// overridden, and it lasts until the record has been made again from the volumes.
	HeldContradicted
	// HeldBehindStore means that the record is sound, and the backup store has an entry that the members may lack. Reach is that entry.
	HeldBehindStore
	// HeldUnread means that a later generation may be on copies that could not be read.
	HeldUnread
	// HeldLost means that every copy that is left has been read, and they don't prove the cluster's state.
	HeldLost
	// HeldContested means that the cluster has served since a later one of its name was made.
	HeldContested
	// HeldCondemned means that the store or the machines show an order to delete the cluster, which the ledger lacks.
	// Reach is set if the cluster is also behind the store.
	HeldCondemned
	// HeldForStore means that the backup store, which would show an override or a deletion, has not been read.
	HeldForStore
	// HeldForHeir means that a will is contested, and nothing in reach shows whether the heir's generation opened.
	HeldForHeir
)

// HeirUnread is the cause of that last hold.
const HeirUnread Reason = "heir-unread"

// Kind is the one place that reads the kind from the stored fields, which are the same in every release.
func (h *Hold) Kind() HoldKind {
	switch {
	case h == nil:
		return NotHeld
	case h.Cause == Behind:
		return HeldBehindStore
	case h.Cause == OutOfReach:
		return HeldUnread
	case h.Cause == Empty:
		return HeldLost
	case h.Cause == Foreign:
		return HeldContested
	case h.Cause == Condemned:
		return HeldCondemned
	case h.Cause == StoreAway:
		return HeldForStore
	case h.Cause == HeirUnread:
		return HeldForHeir
	case h.Plan == "":
		return HeldContradicted
	}
	return HeldUnread
}

// Block returns the hold as people are shown it.
func (h *Hold) Block() *Block { return (*Block)(h) }

// Restated reports whether the hold is the outcome of a survey, or a comparison with the store. A record that is
// only contradicted still says what the ledger had decided.
func (h *Hold) Restated() bool { return h != nil && h.Kind() != HeldContradicted }

// Seals reports whether the members must be stopped. Voters that are all in touch renew each other's leases, so only a
// seal stops a cluster that the store, a later namesake or its own will speaks against. Under any other hold they serve on.
func (h *Hold) Seals() bool {
	kind := h.Kind()
	return kind == HeldBehindStore || kind == HeldCondemned || kind == HeldContested || kind == HeldForHeir
}

// NeedsSurvey reports whether only the ledger's survey of the volumes can end the hold.
func (h *Hold) NeedsSurvey() bool { return h != nil && h.Kind() != HeldForHeir }

// BehindStore reports whether the cluster is held for lacking what the backup store has.
func (s State) BehindStore() bool { return s.Hold.Kind() == HeldBehindStore }

// MayLackDecisions reports whether it is held for any other reason, all of which put the record itself in doubt.
func (s State) MayLackDecisions() bool { return s.Hold != nil && !s.BehindStore() }

// Contradicted reports whether the record is as Contradict left it.
func (s State) Contradicted() bool { return s.Hold.Kind() == HeldContradicted }

// Contradict stops all work on a cluster, since a volume has shown its record to be out of date.
func (c *Cluster) Contradict(how string) {
	c.Hold = &Hold{Cause: RolledBack, Why: "the ledger's record may be an old one: " + how}
	c.Blocked, c.Override = c.Hold.Block(), nil
}
