package review

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// caseOf has three voters of a generation, whose sealed logs end at the given indexes; 0 is missing.
func caseOf(g fleet.Generation, lasts ...fleet.Index) fleet.Case {
	c := fleet.Case{UID: "u", Opened: g, Closing: g}
	var members fleet.Membership
	for i := range lasts {
		members = append(members, fleet.Peer{ID: fleet.NewMemberID(g, uint32(i+1))})
	}
	for i, last := range lasts {
		w := fleet.Witness{Volume: fleet.NewVolumeID("a", uint32(i+1)), Member: members[i].ID}
		base, end := fleet.Position{Term: g.FirstTerm(), Index: 5}, fleet.Position{Term: g.FirstTerm(), Index: last}
		if last != 0 {
			w.Testimony = &fleet.Testimony{
				Volume: w.Volume, Identity: fleet.Identity{UID: "u", Volume: w.Volume, Member: w.Member}, SealedThrough: g,
				Disk: &fleet.Disk{
					EtcdCluster: c.UID.EtcdClusterID(g), Member: w.Member, Log: fleet.Log{Base: base, Last: end},
					Written: end, Commit: base, Applied: base, Revision: 4, Membership: members,
				},
			}
		}
		c.Witnesses = append(c.Witnesses, w)
	}
	return c
}

// history is a creation, a lossless recovery, and an override.
func history(t *testing.T) api.History {
	lossless, lossy := caseOf(1, 10, 12, 0), caseOf(2, 20, 0, 0)
	verdict := evidence.Judge(lossless)
	require.NotNil(t, verdict.Origin, verdict.Why)
	override := fleet.Override{By: "kim", Reason: "fire", Block: evidence.Blocked(lossy, evidence.Judge(lossy), nil)}
	forced, refusal := evidence.Overridden(lossy, override)
	require.Nil(t, refusal)
	return api.History{
		Record: fleet.Cluster{
			UID:   "u",
			Spec:  fleet.Spec{Name: "a"},
			State: fleet.State{Generation: 3, Opened: 3, Phase: fleet.Open, Openings: []fleet.OpenedAt{{Generation: 1}, {Generation: 2, At: noon.Add(9 * time.Second)}, {Generation: 3, At: noon.Add(2 * time.Hour)}}},
		},
		Certificates: []fleet.Certificate{
			{Generation: 1, Case: fleet.Case{UID: "u"}},
			{Generation: 2, DownSince: noon, At: noon.Add(5 * time.Second), Case: lossless, Origin: *verdict.Origin},
			{Generation: 3, DownSince: noon.Add(time.Hour), Case: lossy, Origin: forced, Override: &override},
		},
	}
}

func TestAuditPassesRightDecisions(t *testing.T) {
	require.Equal(t, []Finding{{"a", 1, "creation", ""}, {"a", 2, "recovery", ""}, {"a", 3, "override", ""}}, Audit(history(t)))
}

func TestAuditTellsACertificateThatARebuildLostFromOneThatIsMissing(t *testing.T) {
	h := history(t)
	h.Certificates, h.Record.SkipTo = h.Certificates[:1], 1005
	want := []Finding{{"a", 1, "creation", ""}, {"a", 3, Lost, ""}}
	require.Equal(t, want, Audit(h))

	next := caseOf(3, 10, 12, 0)
	h.Certificates = append(h.Certificates, fleet.Certificate{Generation: 1005, Case: next, Origin: *evidence.Judge(next).Origin})
	h.Record.Generation, h.Record.SkipTo = 1005, 0 // as the decision leaves it
	require.Equal(t, append(want, Finding{"a", 1005, "recovery", ""}), Audit(h))

	h.Record.Generation++
	require.Equal(t, "it has no record", Audit(h)[3].Problem)
	h.Certificates[1].Generation, h.Record.Generation = 4, 4
	require.Contains(t, Audit(h)[1].Problem, "is of generation 1", "no rebuild explains the gap")
}

func TestAuditExpectsNoCertificateOfAContestedWill(t *testing.T) {
	h := history(t)
	h.Certificates, h.Record.Generation, h.Record.Contested = h.Certificates[:2], 3, []fleet.Generation{3}
	want := []Finding{{"a", 1, "creation", ""}, {"a", 2, "recovery", ""}, {"a", 3, Contested, ""}}
	require.Equal(t, want, Audit(h))

	next := caseOf(3, 10, 12, 0)
	h.Certificates, h.Record.Generation = append(h.Certificates, fleet.Certificate{Generation: 4, Case: next, Origin: *evidence.Judge(next).Origin}), 4
	require.Equal(t, append(want, Finding{"a", 4, "recovery", ""}), Audit(h))
	h.Record.Contested = nil
	require.Contains(t, Audit(h)[2].Problem, "is of generation 2")
}

func TestAnHeirsCertificateThatWasFoundLaterIsJudgedAndReported(t *testing.T) {
	h, at := history(t), func(second int64) time.Time { return time.Unix(1e9+second, 0) }
	certify := func(g fleet.Generation, c fleet.Case) {
		cert := fleet.Certificate{Generation: g, Case: c, Origin: *evidence.Judge(c).Origin, DownSince: at(0)}
		h.Certificates, h.Record.Generation = append(h.Certificates, cert), g
		h.Record.Openings = append(h.Record.Openings, fleet.OpenedAt{Generation: g, At: at(int64(g))})
	}
	heirs := caseOf(2, 10, 12, 0)
	heirs.Base = evidence.Judge(heirs).Origin.Source
	h.Certificates, h.Record.Openings = h.Certificates[:2], nil
	certify(3, heirs)
	certify(4, caseOf(3, 10, 12, 0))
	require.Equal(t, []Finding{{"a", 3, "recovery", ""}, {"a", 4, "recovery", ""}}, Audit(h)[2:])
	outages := Outages(h)[1:]
	require.Equal(t, []float64{3, 1}, []float64{outages[0].Seconds, outages[1].Seconds}, "no time counts twice")

	found := h.Certificates[2]
	require.True(t, quotes(fleet.Origin{Source: found.Origin.Source, After: found.Origin.After}, found), "a contest records no more of it")
	require.False(t, quotes(fleet.Origin{Source: "another", After: found.Origin.After}, found))
}

func TestAnOverrideThatGaveWayToAnHeirNeedNotHaveKnownOfItsOpening(t *testing.T) {
	var record fleet.Cluster
	record.Openings = []fleet.OpenedAt{{Generation: 2}}
	override := fleet.Certificate{Generation: 3, Case: fleet.Case{Opened: 1, Closing: 2}}
	require.Contains(t, checkLineage(record, fleet.Certificate{}, override), "generation 2 had opened")
	record.Lapsed = fleet.Gaps{{After: 2, Before: 4}}
	require.Empty(t, checkLineage(record, fleet.Certificate{}, override))
}

func TestAuditKnowsARebuildByTheFirstReleaseFromItsTime(t *testing.T) {
	h, rebuilt := history(t), noon.Add(time.Minute)
	h.Record.Openings, h.Certificates[2].At = nil, noon.Add(time.Hour)
	all := h.Certificates
	h.Certificates = nil
	require.Equal(t, []Finding{{"a", 3, Lost, ""}}, Audit(h, rebuilt))
	h.Certificates = []fleet.Certificate{all[0], all[2]}
	require.Equal(t, []Finding{{"a", 1, "creation", ""}, {"a", 2, Lost, ""}, {"a", 3, "override", ""}}, Audit(h, rebuilt))
	require.Contains(t, Audit(h, noon.Add(2*time.Hour))[1].Problem, "is of generation 1", "the gap was there before")

	h.Record.Generation++
	require.Equal(t, "it has no record", Audit(h, rebuilt)[3].Problem, "a certificate was written since")
	h.Certificates, h.Record.Openings = nil, []fleet.OpenedAt{{Generation: 4, At: noon.Add(time.Hour)}}
	require.Equal(t, "it has no record", Audit(h, rebuilt)[0].Problem, "it opened since")
	h.Record.Openings, h.Record.Made = nil, 7
	require.Equal(t, "it has no record", Audit(h, rebuilt)[0].Problem, "the first release never knew it")
}

func TestAuditCatchesWrongDecisions(t *testing.T) {
	type certificates = []fleet.Certificate
	for problem, forge := range map[string]func(certificates) certificates{
		"it starts from a.1": func(c certificates) certificates { c[1].Origin.Source = "a.1"; return c },
		"at 11@1.0, and":     func(c certificates) certificates { c[1].Origin.Log.Last.Index--; return c },
		"proves no source": func(c certificates) certificates {
			c[1].Case.Witnesses[0].Testimony.SealedThrough = 0
			return c
		},
		"version 99 of the rules":    func(c certificates) certificates { c[1].Rules = 99; return c },
		"it has no override":         func(c certificates) certificates { c[2].Override = nil; return c },
		"its override does not hold": func(c certificates) certificates { c[2].Override.Block.Guaranteed.Index = 99; return c },
		"it moves the revision to 5": func(c certificates) certificates { c[2].Origin.MinRevision = 5; return c },
		"a backup other than":        func(c certificates) certificates { c[2].Origin.Backup = new(fleet.Backup); return c },
		"generation 2 had opened":    func(c certificates) certificates { c[2].Case = fleet.Case{UID: "u"}; return c },
		"about cluster other":        func(c certificates) certificates { c[0].Case.UID = "other"; return c },
		"is of generation 1":         func(c certificates) certificates { return certificates{c[0], c[2]} },
		"it has no record":           func(c certificates) certificates { return c[:2] },
	} {
		h := history(t)
		h.Certificates = forge(h.Certificates)
		var found string
		for _, f := range Audit(h) {
			found += f.Problem
		}
		require.Contains(t, found, problem)
	}
}

func TestOutages(t *testing.T) {
	h := history(t)
	require.Equal(t, []Outage{
		{Cluster: "a", From: 1, To: 2, DownAt: noon, UpAt: noon.Add(9 * time.Second), Seconds: 9, Source: "a.2",
			Path: fleet.ColdOnVolumes, Testified: []string{"a.1", "a.2"}},
		{Cluster: "a", From: 2, To: 3, DownAt: noon.Add(time.Hour), UpAt: noon.Add(2 * time.Hour), Seconds: 3600, Source: "a.1",
			Path: fleet.Overridden, Testified: []string{"a.1"}, Override: h.Certificates[2].Override},
	}, Outages(h))

	h.Record.Phase = fleet.Closing
	require.Equal(t, Outage{Cluster: "a", From: 3, Ongoing: true}, Outages(h)[2])
}

func TestAnAbandonedGenerationKeepsItsOutageAndItsLoss(t *testing.T) {
	h := history(t)
	h.Certificates = append(h.Certificates, fleet.Certificate{Generation: 4, DownSince: noon.Add(90 * time.Minute), Case: fleet.Case{Opened: 2, Closing: 3}})
	h.Record.Generation, h.Record.Opened, h.Record.Openings[2].Generation = 4, 4, 4
	outages := Outages(h)
	require.Len(t, outages, 2)
	require.InDelta(t, 3600, outages[1].Seconds, 0)
	require.Equal(t, "kim", outages[1].Override.By)
}

func TestWhatTheAgentsTimedWidensAnOutageOrIsOneOfItsOwn(t *testing.T) {
	h := history(t)
	timed := func(from, to time.Duration) fleet.Outage {
		return fleet.Outage{Span: fleet.Span{From: noon.Add(from), To: noon.Add(to)}, Generation: 2}
	}
	h.Record.Outages = []fleet.Outage{timed(-261*time.Second, 8*time.Second), timed(time.Minute, 2*time.Minute)}
	outages := Outages(h)
	require.Len(t, outages, 3)
	require.InDelta(t, 270, outages[0].Seconds, 0)
	require.Equal(t, Outage{Cluster: "a", From: 2, To: 2, DownAt: noon.Add(time.Minute), UpAt: noon.Add(2 * time.Minute), Seconds: 60}, outages[1])
}

func TestAnOutageWhoseStartNobodyHeardHasNoLength(t *testing.T) {
	decided := time.Unix(1e9, 0)
	for name, c := range map[string]fleet.Certificate{
		"a guess":        {DownSince: decided, StartUnknown: true},
		"of release 0.1": {Override: new(fleet.Override)},
	} {
		c.Generation, c.At, c.Case.Opened = 2, decided, 1
		h := api.History{Certificates: []fleet.Certificate{c}}
		h.Record.Generation = 2
		h.Record.Open(decided.Add(time.Second))
		outages := Outages(h)
		require.Len(t, outages, 1, name)
		require.True(t, outages[0].StartUnknown, name)
		require.Zero(t, outages[0].Seconds, name)
	}
}
