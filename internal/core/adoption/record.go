// Package adoption decides how a running stock etcd, the old cluster, moves into the fleet (rule 21).
//
// The fleet makes a copy that takes no write of its own, and feeds it the old cluster's log, which it gets by
// holding a seat there as if it were a member. For the cutover it takes half of the votes, and falls silent.
package adoption

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// Stage is how far an adoption has come.
type Stage string

// The stages. An adoption can leave the first two for Aborting, and from Opening there is no way back.
const (
	Copying   Stage = "Copying"
	Following Stage = "Following"
	Opening   Stage = "Opening"
	Adopted   Stage = "Adopted"
	Aborting  Stage = "Aborting"
	Aborted   Stage = "Aborted"
)

// Undecided reports whether the adoption can still end either way.
func (s Stage) Undecided() bool { return s == Copying || s == Following }

// Decided reports whether the new cluster is the one that goes on.
func (s Stage) Decided() bool { return s == Opening || s == Adopted }

// Seated reports whether the old cluster may have seats that an operator must answer for.
func (s Stage) Seated() bool { return s.Undecided() || s == Aborting }

// GivenUp reports whether the old cluster is the one that goes on.
func (s Stage) GivenUp() bool { return s == Aborting || s == Aborted }

// Source is how to reach the old cluster.
type Source struct {
	// Endpoints are client URLs.
	Endpoints []string `json:"endpoints"`
	// Client opens its client ports. Peer opens its peer ports, if Client does not.
	Client Keys `json:"client,omitzero"`
	Peer   Keys `json:"peer,omitzero"`
	// User has root's rights. It is needed if auth is on, and Client is not such a user's.
	User     string `json:"user,omitzero"`
	Password string `json:"password,omitzero"`
	// Logins let clients move whose only login is a certificate. Each is a certificate with its key: a user's, or the authority's that signs those.
	Logins []string `json:"logins,omitzero"`
}

// Bare reports whether it has no credentials.
func (s Source) Bare() bool { return s.Client == Keys{} && s.Peer == Keys{} && s.User == "" }

// LoginsSum stands for a source's logins, and gives none away. It is empty if there are none.
type LoginsSum string

// LoginsSum returns the source's.
func (s Source) LoginsSum() LoginsSum {
	if len(s.Logins) == 0 {
		return ""
	}
	sum := sha256.Sum256([]byte(strings.Join(s.Logins, "\x00")))
	return LoginsSum(hex.EncodeToString(sum[:]))
}

// Keys are the contents of PEM files.
type Keys struct {
	CA   string `json:"ca,omitzero"`
	Cert string `json:"cert,omitzero"`
	Key  string `json:"key,omitzero"`
}

// Attempt counts the times that an operator has taken up an adoption. One keeps nothing but the record
// from the one before it, so a crash at any step is handled in one way.
type Attempt int64

// Attempts after a rebuild of the ledger are numbered from above afterRebuild.
const afterRebuild Attempt = 1 << 32

// Record is an adoption in the ledger. Every write to it is a compare-and-swap.
type Record struct {
	UID    fleet.ClusterUID `json:"uid"`
	Spec   fleet.Spec       `json:"spec"`
	Source Source           `json:"source"`
	// OldID is the old cluster's own. OldPeers are its members' peer URLs, which answer even with no quorum.
	OldID    uint64   `json:"oldID"`
	OldPeers []string `json:"oldPeers"`
	// Version is the lowest that any of them runs.
	Version string `json:"version"`
	// Ordered is the ticket of a person's last order.
	Ordered fleet.Ticket `json:"ordered"`

	Stage Stage `json:"stage"`
	// Cutover is set while one is wanted.
	Cutover bool `json:"cutover,omitzero"`
	// Cause is why the adoption was given up, or else why the last cutover was.
	Cause *fleet.Refusal `json:"cause,omitzero"`

	Attempt Attempt          `json:"attempt,omitzero"`
	Owner   fleet.OperatorID `json:"owner,omitzero"`
	// Seats are put on record before they are asked for.
	Seats []Seat `json:"seats,omitzero"`
	// Voting is set before one is given a vote, and until all have been seen to be gone.
	Voting bool `json:"voting,omitzero"`
	// Stranded is set if an abort could not reach the old cluster, which may still list a learner.
	// A person sets it to let a cutover open without reaching some old members. It then stays set while an operator
	// tries to stop those, and after the opening OldPeers has only them.
	Stranded bool `json:"stranded,omitzero"`
	// Told has the peer URLs of the old members that have been told to stop. It stays empty until the fleet's version is 0.2.
	Told []string `json:"told,omitzero"`
	// Made is set once the copy has a record of its own.
	Made bool `json:"made,omitzero"`
	// Doubted is set from a rebuild of the ledger until it is known whether the cutover was made.
	// An adoption that has ended never has it.
	Doubted bool `json:"doubted,omitzero"`

	// Revision is the old cluster's last.
	Revision fleet.Revision `json:"revision,omitzero"`
	// History is the new cluster's when it was last opened.
	History fleet.Revision `json:"history,omitzero"`
	// Pause is how long neither cluster took writes, if one attempt saw all of that.
	Pause time.Duration `json:"pause,omitzero"`
}

// Claim begins an attempt. No earlier one can decide anything after it.
func (r *Record) Claim(by fleet.OperatorID) {
	r.Attempt, r.Owner = r.Attempt+1, by
	if r.abortInDoubt() {
		r.Stage, r.Voting, r.Doubted = Aborting, false, true
	}
}

// HeldBy reports whether an attempt, which began with that record, is still the latest.
func (r Record) HeldBy(claimed Record) bool {
	return r.UID == claimed.UID && r.Attempt == claimed.Attempt
}

// Reserve puts the attempt's next seat on record. Earlier seats stay there, since the request for one
// may yet arrive, unless this one takes over its address.
func (r *Record) Reserve(url string) {
	r.Voting = r.Voting && len(r.OwnSeats()) > 0
	r.Seats = slices.DeleteFunc(slices.Clone(r.Seats), func(s Seat) bool { return s.URL == url })
	r.Seats = append(r.Seats[max(0, len(r.Seats)-maxSeatsOnRecord):], Seat{URL: url, Attempt: r.Attempt, Rank: len(r.OwnSeats())})
}

// maxSeatsOnRecord is enough for dozens of attempts.
const maxSeatsOnRecord = 100

// OwnSeats returns those of the latest attempt, by rank.
func (r Record) OwnSeats() []Seat {
	return slices.DeleteFunc(slices.Clone(r.Seats), func(s Seat) bool { return s.Attempt != r.Attempt })
}

// CatchUp notes that the copy has caught up for the first time.
func (r *Record) CatchUp() {
	if r.Stage == Copying {
		r.Stage = Following
	}
}

// AskCutover is a person's order. It changes nothing once the adoption has gone either way.
func (r *Record) AskCutover() {
	if r.Stage.Undecided() {
		r.Cutover, r.Cause = true, nil
	}
}

// Abort gives the adoption up, unless the new cluster may have taken a write.
func (r *Record) Abort(cause *fleet.Refusal) *fleet.Refusal {
	if r.Stage.Undecided() {
		r.Stage, r.Cutover, r.Cause = Aborting, false, cause
	}
	if !r.Stage.GivenUp() {
		return fleet.Refuse(fleet.Mismatch, "%s has been cut over, and may have writes that the old cluster lacks", r.Spec.Name)
	}
	return nil
}

// PutOff gives up one cutover. The copy goes on following.
func (r *Record) PutOff(cause *fleet.Refusal) {
	if r.Stage.Undecided() {
		r.Cutover, r.Cause = false, cause
	}
}

// CallOff takes the order of a cutover back, unless that has been decided.
func (r *Record) CallOff(cause *fleet.Refusal) *fleet.Refusal {
	if r.Stage.Decided() {
		return fleet.Refuse(fleet.Mismatch, "%s has been cut over already", r.Spec.Name)
	} else if r.Cutover {
		r.PutOff(cause)
	}
	return nil
}

// Decide makes the copy the cluster, if the fence shows that it has every write. The tap must stay sealed
// unless it is known that this was not written.
func (r *Record) Decide(f Fence) *fleet.Refusal {
	switch {
	case r.Stage == Opening:
		return nil
	case r.Stage != Following || !r.Cutover:
		return fleet.Refuse(fleet.Mismatch, "the cutover is no longer wanted")
	}
	if refusal := f.Check(); refusal != nil {
		return refusal
	}
	r.Stage, r.Cutover, r.Revision = Opening, false, f.Revision
	return nil
}

// Finish ends the last stage, and forgets the credentials that nothing needs any more.
func (r *Record) Finish(history fleet.Revision) {
	switch r.Stage {
	case Opening, Adopted:
		r.Stage, r.History, r.Told = Adopted, history, nil
		r.Forget()
	case Aborting:
		r.Stage, r.Voting, r.Doubted = Aborted, false, false
	}
}

// Forget drops the old cluster's credentials, and notes that no operator has work left.
func (r *Record) Forget() { r.Source, r.Owner = Source{Endpoints: r.Source.Endpoints}, "" }

// NeedsCredentials reports whether the old cluster may yet be called.
func (r Record) NeedsCredentials() bool { return r.Stage.Seated() || r.Owner != "" }

// Idle reports whether an operator has nothing to do. c is the record of the cluster of that name, or zero.
func (r Record) Idle(c fleet.Cluster) bool {
	return (r.Stage == Adopted || r.Stage == Aborted) && r.Owner == "" && !r.MayBeShut(c) && (!r.abortInDoubt() || !r.Has(c))
}

// Has reports whether a cluster is the adoption's, and is not being deleted.
func (r Record) Has(c fleet.Cluster) bool { return c.UID == r.UID && !c.Deleting }

// MayBeShut reports whether an adopted cluster has since gone back in time, perhaps to before it opened.
func (r Record) MayBeShut(c fleet.Cluster) bool {
	return r.Stage == Adopted && r.Has(c) && c.History != r.History
}
