package seeded

// An excuse lets a run pass a check that it would otherwise fail. Each is counted, and the tests bound
// those counts, so that a fault in the product can't hide behind one.

// excusedPrefix begins the name of each such count.
const excusedPrefix = "excused: "

// excused counts the run if the excuse applies. It goes last in a check's condition.
func (w *world) excused(excuse string, applies bool) bool {
	if applies && !w.ended {
		w.result.Counts[excusedPrefix+excuse] = 1
	}
	return applies
}

// inWindow excuses what a rollback that no floor showed can cause (rule 7).
func (w *world) inWindow(what string) bool {
	return w.excused(what+" in rule 7's window", len(w.truth.unseen) > 0)
}

// afterForgetting excuses what a ledger that was lost, or went back, can't know to avoid.
func (w *world) afterForgetting(what string) bool {
	return w.excused(what+" after the ledger forgot", w.truth.forgetful)
}

// endExcused stops a run that a limit of the promises keeps from ending well.
func (w *world) endExcused(outcome string) {
	w.excused(outcome, true)
	w.end(outcome)
}
