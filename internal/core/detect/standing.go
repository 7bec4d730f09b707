package detect

import "time"

// State is how sure a judge is that a machine has failed. Each state includes the ones before it.
type State uint8

// The states, in the order in which a dead machine passes through them.
const (
	// Heard is a machine whose reports come in time.
	Heard State = iota
	// Late is one whose report this operator has missed.
	Late
	// Suspect is one that no other operator has heard since.
	Suspect
	// Silent is one that has also left a direct request unanswered.
	Silent
)

// Standing is a judge's verdict on one machine.
type Standing struct {
	State State
	// Age is how long it has gone unheard.
	Age time.Duration
	// Outlived is the part of that in which its place still beat, if that has been taken for down since.
	Outlived time.Duration
	// Judged is how long ago its place was taken for down, or zero if it has not been since the machine was last heard.
	Judged time.Duration
	// Excused is set if that means nothing yet: the judge has never heard it, or hears live machines as late.
	Excused bool
	// MayStall is set while its silence is no longer than a starved machine's can be, and just after it has ended.
	MayStall bool
	// CutOff is set if it is alive, and this operator's requests don't get through.
	CutOff bool
	// Health is that of its rack or zone.
	Health Health
}

// SeemsDead reports whether no answer is to be expected from the machine.
func (s Standing) SeemsDead() bool { return s.State == Silent || s.State >= Late && !s.Excused }
