// Package review answers what people ask after an incident, from a cluster's certificates: was each
// decision right, and what did the tenant suffer. It is pure.
package review

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// Finding is the result of checking one certificate.
type Finding struct {
	Cluster    fleet.ClusterName `json:"cluster"`
	Generation fleet.Generation  `json:"generation"`
	// Kind is creation, recovery or override, or else Lost or Contested.
	Kind string `json:"kind"`
	// Problem is empty if the certificate's own testimony leads to its decision.
	Problem string `json:"problem,omitempty"`
}

// Lost is the kind of a certificate that went with the ledger. A rebuild took its generation from the volumes, so
// nothing is left to judge.
const Lost = "lost"

// Contested is the kind of a generation that a will reserved, and of which no log was found. Its heir never began it, or
// the heir's volume and both standbys are out of reach. No later generation keeps any of its writes.
const Contested = "contested"

// Audit reaches each certificate's verdict again, and checks that the certificates join up.
// rebuilds are when the ledger was rebuilt.
func Audit(h api.History, rebuilds ...time.Time) []Finding {
	var findings []Finding
	var previous fleet.Certificate
	lostAt := func(g fleet.Generation) {
		if previous.Generation < g {
			findings, previous = append(findings, Finding{Cluster: h.Record.Spec.Name, Generation: g, Kind: Lost}), fleet.Certificate{}
		}
	}
	contestedThrough := func(through fleet.Generation) {
		for _, g := range h.Record.Contested {
			if previous.Generation < g && g <= through && !slices.ContainsFunc(findings, func(f Finding) bool { return f.Generation >= g }) {
				findings, previous = append(findings, Finding{Cluster: h.Record.Spec.Name, Generation: g, Kind: Contested}), fleet.Certificate{}
			}
		}
	}
	// A rebuild by release 2d3517c left no leap in the record, so only its time shows what it may have lost.
	if h.Record.Made != 0 {
		rebuilds = nil
	}
	for _, c := range h.Certificates {
		contestedThrough(c.Generation - 1)
		if followsRebuild(c) || slices.ContainsFunc(rebuilds, func(t time.Time) bool { return t.After(previous.At) && t.Before(c.At) }) {
			lostAt(c.Case.Closing)
		}
		f := Finding{Cluster: h.Record.Spec.Name, Generation: c.Generation, Kind: "recovery", Problem: checkLineage(h.Record, previous, c)}
		if c.Case.Opened == 0 {
			f.Kind = "creation"
		} else if c.Override != nil {
			f.Kind = "override"
		}
		if f.Problem == "" {
			f.Problem = checkDecision(c)
		}
		findings, previous = append(findings, f), c
	}
	decided := previous.At
	for _, o := range h.Record.Openings {
		if o.At.After(decided) {
			decided = o.At
		}
	}
	// The certificates are read after the record, so they may be ahead of it and never behind.
	switch {
	case slices.Contains(h.Record.Contested, h.Record.Generation):
		contestedThrough(h.Record.Generation)
	case h.Record.SkipTo > h.Record.Generation || slices.ContainsFunc(rebuilds, decided.Before):
		lostAt(h.Record.Generation)
	case previous.Generation < h.Record.Generation && !h.Record.Inherited:
		findings = append(findings, Finding{Cluster: h.Record.Spec.Name, Generation: h.Record.Generation, Kind: "recovery", Problem: "it has no record"})
	}
	return findings
}

// followsRebuild reports whether the certificate is the first after a rebuild of the ledger.
func followsRebuild(c fleet.Certificate) bool {
	return c.Generation >= c.Case.Closing+fleet.RebuildLeap
}

// checkLineage checks that the case is about the history that clients last saw.
func checkLineage(record fleet.Cluster, previous, c fleet.Certificate) string {
	opened := previous.Case.Opened
	for _, o := range record.Openings {
		if o.Generation < c.Generation {
			opened = max(opened, o.Generation)
		}
	}
	follows := c.Generation - 1
	if followsRebuild(c) {
		follows = c.Case.Closing
	}
	switch {
	case c.Case.UID != record.UID:
		return fmt.Sprintf("its evidence is about cluster %s, not %s", c.Case.UID, record.UID)
	// An override may give way to an heir's generation, of whose opening it could not know.
	case c.Case.Opened < opened && !record.Lapsed.Has(c.Generation):
		return fmt.Sprintf("it keeps the writes of generation %d, but generation %d had opened", c.Case.Opened, opened)
	case previous.Generation != 0 && previous.Generation != follows && follows != 0:
		return fmt.Sprintf("the record before it is of generation %d", previous.Generation)
	case c.Case.Opened != 0 && c.Case.Closing != follows:
		return fmt.Sprintf("its volumes were sealed for generation %d, not for the one before it", c.Case.Closing)
	case c.Case.Earlier != nil && previous.Generation != 0 && !c.Case.Lapsed.Has(previous.Generation) && !quotes(*c.Case.Earlier, previous):
		return fmt.Sprintf("it misquotes the record of generation %d", previous.Generation)
	}
	return ""
}

func checkDecision(c fleet.Certificate) string {
	var proved fleet.Origin
	c.Case = evidence.AsJudged(c)
	switch earlier := c.Case.Earlier; {
	case c.Rules > evidence.Rules:
		return fmt.Sprintf("it was judged by version %d of the rules, and this program has version %d: upgrade it", c.Rules, evidence.Rules)
	case c.Case.Opened == 0:
		return "" // no client has written to it
	case c.Override != nil:
		origin, refusal := evidence.Overridden(c.Case, *c.Override)
		if refusal != nil {
			return "its override does not hold: " + refusal.Detail
		}
		proved = origin
	case earlier != nil && earlier.Backup != nil && !earlier.FromArchive():
		proved = *earlier
	default:
		verdict := evidence.Judge(c.Case)
		if verdict.Origin == nil {
			return "its evidence proves no source, and it has no override: " + verdict.Why
		}
		proved = *verdict.Origin
	}
	switch took := c.Origin; {
	case !same(took.Backup, proved.Backup):
		return "it restores a backup other than the one that was approved"
	case proved.Backup == nil && (took.Source != proved.Source || !same(took.Log, proved.Log)):
		return fmt.Sprintf("it starts from %s at %v, and its evidence leads to %s at %v", took.Source, took.Log.Last, proved.Source, proved.Log.Last)
	case took.Archived != proved.Archived || proved.FromArchive() && !same(took.Log, proved.Log):
		return "it takes other entries from the archive than its evidence leads to"
	case !same(took.Tail, proved.Tail):
		return "the entries that it adds are not those that its evidence leads to"
	case took.Hot != proved.Hot || !same(took.Opening, proved.Opening):
		return "its source can't keep running, or not with those opening entries"
	case took.Committed != proved.Committed || !same(took.Memberships, proved.Memberships):
		return "its committed entry or its memberships are not those in its evidence"
	case max(took.Revoke.Bound, took.Revoke.UpTo) < proved.Revoke.Bound:
		return fmt.Sprintf("it waits out leases of %s, and its override says %s", max(took.Revoke.Bound, took.Revoke.UpTo), proved.Revoke.Bound)
	case took.MinRevision != proved.MinRevision:
		return fmt.Sprintf("it moves the revision to %d, and its evidence calls for %d", took.MinRevision, proved.MinRevision)
	}
	return ""
}

// quotes reports whether an origin is a certificate's. Of an heir's that was contested, the record has only the source.
func quotes(o fleet.Origin, c fleet.Certificate) bool {
	seated := c.Case.Base != "" && o.Log.Last.Index == 0 && o.Source == c.Origin.Source && o.After == c.Origin.After
	return seated || same(o, c.Origin)
}

// same compares values as the ledger stores them, so that nil and empty slices are alike.
func same[T any](a, b T) bool {
	type field struct {
		Value T `json:",omitempty"`
	}
	first, errA := json.Marshal(field{a})
	second, errB := json.Marshal(field{b})
	return errA == nil && errB == nil && string(first) == string(second)
}
