package fleet

import "time"

// Stage is one part of a recovery. Each is named for the moment at which it ends.
type Stage string

// The stages, in the order of a recovery.
const (
	// StageLastHeard is when the last of the cluster's lost machines was heard, which is at most a report's period before the fault.
	StageLastHeard Stage = "last heard"
	// StageVerdict is when the operators took a rack or zone of the cluster's for down. A recovery from lesser faults has none.
	StageVerdict Stage = "verdict"
	// StageInvoked is when the ledger had put the cluster's will in effect. Such a recovery has no look, close or decision
	// of an operator's, and it serves before the ledger has the opening.
	StageInvoked Stage = "will in effect"
	// StageAlarmed is when the heir had the word, and its member had missed the majority too.
	StageAlarmed Stage = "alarm"
	// StageLooked is when the operator had read the survivors, and decided to close the generation.
	StageLooked Stage = "looked"
	// StageClosed is when the ledger had that.
	StageClosed Stage = "closed"
	// StageSealed is when enough logs had been sealed and had testified.
	StageSealed Stage = "sealed"
	// StageDecided is when the ledger had the next generation and its certificate.
	StageDecided Stage = "decided"
	// StageStarted is when the source led that generation, and its writes would reach a second machine.
	StageStarted Stage = "started"
	// StageOpened is when the ledger had the opening.
	StageOpened Stage = "opened"
	// StageServing is when the operator heard that the first gate had opened.
	StageServing Stage = "serving"
)

// Stages has them in order.
var Stages = []Stage{StageLastHeard, StageVerdict, StageInvoked, StageAlarmed, StageLooked, StageClosed, StageSealed, StageDecided, StageStarted, StageOpened, StageServing}

// Timeline says when each stage of one recovery ended, by the clock of the operator that finished it. It lacks any stage
// that another operator saw to. No decision rests on it.
type Timeline struct {
	UID        ClusterUID `json:"uid"`
	Generation Generation `json:"generation"`
	By         OperatorID `json:"by"`
	// Stages are in the order of their ends.
	Stages []StageEnd `json:"stages"`
}

// StageEnd is when one stage ended.
type StageEnd struct {
	Stage Stage     `json:"stage"`
	At    time.Time `json:"at"`
}
