// Package standby decides how a cluster in another fleet follows a source, and takes its place (rule 26).
// It is pure. A will's standbys are mirrors, and are no concern of this package.
package standby

import (
	"errors"
	"time"

	"requorum/internal/core/fleet"
)

// Grace is the longest that a source may go without a quorum, and serve again without asking. It spans an ordinary
// recovery, which therefore never depends on the other region.
const Grace = 10 * time.Second

// PromotionWait is how long a standby stays shut once its store says that it is promoted. It outlasts Grace on a
// clock that runs a tenth slower.
const PromotionWait = Grace + Grace/5

// Why a source's member does not serve.
var (
	ErrReplaced = errors.New("this cluster has been replaced by its standby in another fleet")
	ErrUnasked  = errors.New("this cluster has been down, and has yet to hear that its standby in another fleet was not promoted")
)

// Permission is what one process of a source knows of the standby. The zero value is that of a cluster with none.
// A process that starts knows only Fate, and so is shut.
type Permission struct {
	Fate  fleet.StandbyFate
	Until fleet.Uptime
}

// Refusal returns why the member must not serve, or nil.
func (p Permission) Refusal(now fleet.Uptime) error {
	switch {
	case p.Fate == fleet.StandbyPromoted:
		return ErrReplaced
	case p.Fate == fleet.StandbyFollows && p.Left(now) == 0:
		return ErrUnasked
	}
	return nil
}

// Left is the time that it can lend to another member.
func (p Permission) Left(now fleet.Uptime) time.Duration {
	if p.Fate != fleet.StandbyFollows {
		return 0
	}
	return max(0, p.Until.Sub(now))
}

// Told takes the fate that the source's record has. A member that first hears of a standby goes on serving.
func (p Permission) Told(fate fleet.StandbyFate, now fleet.Uptime) Permission {
	switch {
	case p.Fate == fleet.StandbyPromoted, p.Fate == fate:
		return p
	case fate == fleet.StandbyFollows:
		return Permission{fate, now.Add(Grace)}
	}
	return Permission{Fate: fate}
}

// Answered takes the store's word that the standby still follows, from a reading that began after asked.
func (p Permission) Answered(asked fleet.Uptime) Permission { return p.Lent(asked, Grace) }

// Lent takes the time that another member had left. It runs from the asking.
func (p Permission) Lent(asked fleet.Uptime, left time.Duration) Permission {
	p.Until = max(p.Until, asked.Add(left))
	return p
}

// Proved takes a proof of a quorum that began at one time and has just ended. It only prolongs, since after a gap
// the standby may have been promoted.
func (p Permission) Proved(began, now fleet.Uptime) Permission {
	if p.Left(now) == 0 {
		return p
	}
	return p.Lent(began, Grace)
}
