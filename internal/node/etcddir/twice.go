package etcddir

import (
	"encoding/json"
	"slices"
	"strings"

	"go.etcd.io/etcd/pkg/v3/adt"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/tickets"
	"requorum/internal/node/walfile"
)

// sifter prints the lost writes of one log. A position alone does not tell: a write that was lost with its leader
// is proposed again (rule 20), so an override may keep one proposal and give up the other.
type sifter struct {
	loss fleet.Loss
	out  *json.Encoder
	// kept has the fingerprints of the requests that took effect at the doubtful end of the kept log.
	kept map[string]bool
	// joined is set once this log has shown the last entry that was kept, and forked once it has shown another in its place.
	joined, forked bool
	// keys and others are what the lost writes so far have touched. blind is set if some of those were not seen here.
	keys          adt.IntervalTree
	others, blind bool
}

// newSifter returns one for the entries that follow after.
func newSifter(loss fleet.Loss, after fleet.Position, out *json.Encoder) *sifter {
	s := &sifter{loss: loss, out: out, kept: map[string]bool{}, keys: adt.NewIntervalTree(), blind: !loss.Kept.Holds(after)}
	for request := range strings.FieldsSeq(loss.Revisions.Requests) {
		s.kept[request] = true
	}
	s.pass(after)
	return s
}

func (s *sifter) pass(at fleet.Position) {
	last := s.loss.Kept.Last
	s.joined = s.joined || at.Term == last.Term && at.Index >= last.Index
	s.forked = s.forked || at.Term > last.Term && at.Index <= last.Index
}

// sift prints an entry's write if it was lost, or may have been. The log shows a commit up to an index.
func (s *sifter) sift(e walfile.Entry, commit fleet.Index) error {
	s.pass(e.Position)
	if !s.loss.Lacks(e.Position, commit) {
		return nil
	}
	r := etcddb.Request(e)
	watching := len(s.kept) > 0 && !s.joined
	twice := watching && r != nil && s.kept[etcddb.Fingerprint(r)]
	op, writes := describeRequest(r)
	if !writes || twice && s.addsNothing(op) {
		return nil
	}
	if watching {
		s.touch(op)
	}
	committed := e.Index <= commit
	_, ticketed := tickets.Of(r) // a gateway may have sent it more than once
	return s.out.Encode(Write{From: "log", Entry: e.Position, Committed: committed, MayBeKept: twice || ticketed || s.unlisted(e.Position, committed), Operation: op})
}

// unlisted reports whether another proposal of an entry's request may have been kept with no fingerprint.
func (s *sifter) unlisted(at fleet.Position, committed bool) bool {
	log, noted := s.loss.Kept, s.loss.Revisions
	switch {
	case s.loss.Forked():
		return true
	case at.Term < log.Last.Term, s.loss.Carried: // this is the deposed leader's log, and the second proposal may be anywhere in the kept one or after it
		return !committed
	case s.joined, noted.AllRequests && etcddb.CanMatch(noted.Requests):
		return false
	}
	return s.forked || noted.Doubtful > noted.Certain || noted.Of == 0 && log.Base != log.Last
}

// addsNothing reports whether a second proposal can have done nothing that its first has not.
// It may have taken another branch, or have replaced what a lost write left.
func (s *sifter) addsNothing(op Operation) bool {
	switch {
	case s.blind, len(op.Then) > 0 && len(op.Else) > 0:
		return false
	case op.Op == "other":
		return !s.others
	case op.Op == "txn":
		return !slices.ContainsFunc(slices.Concat(op.Then, op.Else), func(op Operation) bool { return op.Op == "txn" || !s.addsNothing(op) })
	}
	return !s.keys.Intersects(op.span())
}

func (s *sifter) touch(op Operation) {
	switch op.Op {
	case "other":
		s.others = true
	case "txn":
		for _, op := range slices.Concat(op.Then, op.Else) {
			s.touch(op)
		}
	default:
		if span := op.span(); s.keys.Find(span) == nil {
			s.keys.Insert(span, nil)
		}
	}
}

// span covers the keys of a put or a delete.
func (op Operation) span() adt.Interval {
	key, end := op.Key+string(op.KeyBase64), op.RangeEnd+string(op.RangeEndBase64)
	if end == "\x00" {
		return adt.NewStringAffineInterval(key, "")
	}
	return adt.NewStringAffineInterval(key, max(end, key+"\x00"))
}
