package recovery

import (
	"reflect"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// An heir and the operator that records its recovery both call the functions in this file, so they can't disagree (rule 5).

// UnderWill returns the facts that an heir begins with. The will in effect has closed the generation in all but name.
func UnderWill(record fleet.Cluster, floors fleet.Floors) Facts {
	closed := record.Clone()
	closed.Will = nil
	closed.Close()
	return Facts{
		Cluster: closed, Floors: floors, Base: record.Will.Heir.Volume,
		Volumes: map[fleet.VolumeID]Volume{}, Mirrors: map[fleet.MirrorID]*fleet.MirrorTestimony{},
	}
}

// Inherit judges an heir's certificate again, and returns the record with the heir's generation begun, and its gate shut.
func Inherit(record fleet.Cluster, cert fleet.Certificate) (next fleet.Cluster, _ *fleet.Refusal) {
	if refusal := record.WillAllows(cert); refusal != nil {
		return next, refusal
	}
	verdict := evidence.Judge(cert.Case)
	if verdict.Origin == nil {
		return next, fleet.Refuse(fleet.Mismatch, "the heir's evidence proves no origin: %s", verdict.Why)
	}
	f := UnderWill(record, cert.Case.Floors)
	for _, w := range cert.Case.Witnesses {
		f.Volumes[w.Volume] = Volume{Testimony: w.Testimony}
	}
	for _, m := range cert.Case.Mirrors {
		f.Mirrors[m.ID] = m.Testimony
	}
	next = f.Cluster.Clone()
	f.Certify(&next, f.Begin(&next, Choice{Case: cert.Case, Origin: *verdict.Origin, Why: cert.Why, Bytes: cert.Origin.Bytes}))
	if !reflect.DeepEqual(next.Origin, cert.Origin) {
		return fleet.Cluster{}, fleet.Refuse(fleet.Mismatch, "the heir's origin is not the one that its evidence proves")
	}
	next.Mirrors = append(next.Mirrors, record.Will.StandbyMirrors()...)
	return next, nil
}

// HeirMayOpen reports whether an heir has committed an entry of its generation, and both standbys have all of its log (rule 15).
// Each write then waits for both, so either one can speak for the generation.
func HeirMayOpen(will *fleet.Will, heir *message.MemberState) bool {
	lacks := func(s fleet.WillMirror) bool {
		return !slices.ContainsFunc(heir.Mirrors, func(m message.MirrorStatus) bool { return m.ID == s.ID && m.Aligned && !m.Lost })
	}
	return heir != nil && heir.Proved && !slices.ContainsFunc(will.Standbys, lacks)
}
