package place

// Outlook is what the ledger could still do with only some holders and operators.
type Outlook struct {
	// Answers is set if it would be read and written, and so would mint leases. TakesOver is set if that needs a takeover.
	Answers, TakesOver bool
	// Lacks are the places for want of which it would make no decision.
	Lacks []Name
	// Fragile is set if it goes on, but would wait if those that live were to restart.
	Fragile bool
}

// Foresee applies rules 17 and 19 to the holders that live. quorum says whether most voters do.
func (v View) Foresee(lives func(Holder) bool, quorum bool) Outlook {
	replies, heirs := Replies{}, 0
	for _, holder := range append(v.Places.Holders(), v.Heirs.Holders()...) {
		if lives(holder) {
			replies[holder] = Kept{ID: v.Heirs.IDs[holder.Operator], Floor: v.History.Floor()}
		}
		if replies[holder].ID != "" {
			heirs++
		}
	}
	o := Outlook{Answers: quorum && v.Stands(replies, v.History.Revision), Lacks: v.Places.Away(v.History, replies.Floors())}
	restarted := Replies{}
	for holder, k := range replies {
		if holder != TheStore {
			k.Restarted = "with the site"
		}
		restarted[holder] = k
	}
	if quorum || heirs == 0 {
		o.Fragile = o.Answers && len(o.Lacks) == 0 && len(v.Unread(restarted))+len(v.Away(restarted)) > 0
		return o
	}
	if lacks := v.unsealed(replies); len(lacks) > 0 {
		return Outlook{Lacks: lacks}
	}
	return Outlook{Answers: true, TakesOver: true, Fragile: len(v.unsealed(restarted)) > 0}
}
