package message

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// MirrorsRequest adds to a member's notes. Repeated, late or out of order, it does no harm.
type MirrorsRequest struct {
	Identity fleet.Identity    `json:"identity"`
	Notes    fleet.MirrorNotes `json:"notes"`
}

// TestifyMirrorRequest names a mirror.
type TestifyMirrorRequest struct {
	ID   fleet.MirrorID `json:"id"`
	Seal bool           `json:"seal,omitempty"`
}

// MirrorStatus is what a member knows of a mirror that it has noted durably, and that is not released.
type MirrorStatus struct {
	ID fleet.MirrorID `json:"id"`
	// Aligned is set once it has held the member's whole state. Every save since has waited for it.
	Aligned bool `json:"aligned,omitempty"`
	// Ahead is set if it has more than the volume of a member that is starting, which then waits.
	Ahead bool `json:"ahead,omitempty"`
	// Sealed is set once its keeper has refused a connection for that reason.
	Sealed bool `json:"sealed,omitempty"`
	// Lost is set while its keeper lacks what it once had. It can only be replaced.
	Lost bool `json:"lost,omitempty"`
	// Base is the entry that its log begins after. Full is set at its size limit.
	Base fleet.Index `json:"base,omitempty"`
	Full bool        `json:"full,omitempty"`
	// Waited is how long it has lacked the newest save, or its alignment. Stalls is set if the member waits meanwhile.
	Waited time.Duration `json:"waited,omitempty"`
	Stalls bool          `json:"stalls,omitempty"`
	// Overdue is set once that wait is far longer than the member's recent ones. It asks for the mirror to be replaced, and
	// still waits until that is released.
	Overdue bool `json:"overdue,omitempty"`
	// Down is set while the operators say that its keeper is, so that the next save would wait.
	Down bool `json:"down,omitempty"`
	// Sending is the size of the entries that are on their way to it, over a link that has not failed.
	Sending int64 `json:"sending,omitempty"`
	// Problem is why its link last failed, until it works again.
	Problem string `json:"problem,omitempty"`
}

// JustOverdue reports whether any of them is overdue, and has not been waited for as long as AlarmAfter. An operator then
// spares itself the proof of a quorum. If the mirror could not be released in that time, the cluster needs a full look.
func JustOverdue(mirrors []MirrorStatus) bool {
	return slices.ContainsFunc(mirrors, func(s MirrorStatus) bool { return s.Overdue && s.Waited < AlarmAfter })
}

// OutOfMirror reports whether a member with those mirrors refuses writes: it is the only voter, and one of them is full.
func OutOfMirror(in fleet.Membership, mirrors []MirrorStatus) bool {
	return slices.ContainsFunc(mirrors, func(s MirrorStatus) bool { return s.Full }) && len(in.Voters()) == 1
}
