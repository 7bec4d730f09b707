package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
)

// testifying is an agent that gives one testimony.
type testifying fleet.Testimony

func (t testifying) RoundTrip(*http.Request) (*http.Response, error) {
	body, err := json.Marshal(fleet.Testimony(t))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestARetiredVolumesLogIsHeldAgainstTheRecoveryOfItsOwnGeneration(t *testing.T) {
	at := func(i fleet.Index) fleet.Position {
		return fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: i}
	}
	first, second := fleet.Origin{After: 1, Log: fleet.LogAt(at(12))}, fleet.Origin{After: 3, Log: fleet.LogAt(at(40))}
	certificates := func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error) {
		return []fleet.Certificate{
			{Generation: 2, Case: fleet.Case{UID: "uid"}, Origin: fleet.Origin{After: 1, Log: fleet.LogAt(at(14))}},
			{Generation: 3, Case: fleet.Case{UID: "uid"}, Origin: first},
			{Generation: 4, Case: fleet.Case{UID: "uid"}, Origin: second},
			{Generation: 5, Case: fleet.Case{UID: "a namesake"}, Origin: fleet.Origin{After: 1, Log: fleet.LogAt(at(99))}},
		}, nil
	}
	o := &Operator{}
	o.Agents = &http.Client{Transport: testifying{Disk: &fleet.Disk{Commit: at(13)}}}
	damaged := fleet.Refuse(fleet.Damaged, "a row fails its checksum")
	for name, c := range map[string]struct {
		of     fleet.Generation
		origin fleet.Origin
		want   plan.Likeness
	}{
		"one recovery ago":        {1, first, plan.Likeness{Commit: at(13), Next: first}},
		"two recoveries ago":      {1, second, plan.Likeness{Commit: at(13), Next: first}},
		"with a damaged row":      {1, first, plan.Likeness{Fault: damaged, Commit: at(13), Next: first}},
		"of one that never began": {2, second, plan.Likeness{}},
		"of this generation":      {4, second, plan.Likeness{}},
	} {
		old := fleet.Identity{UID: "uid", Volume: "a.1", Member: fleet.NewMemberID(c.of, 1)}
		found, err := o.withCommit(t.Context(), fleet.Cluster{UID: "uid", State: fleet.State{Origin: c.origin}}, "agent", old, plan.Likeness{Fault: c.want.Fault}, certificates)
		require.NoError(t, err, name)
		require.Equal(t, c.want, found, name)
	}
}

// withoutDatabase is an agent whose volume gives no testimony. Its log gives the reply, with that status.
type withoutDatabase struct {
	status int
	reply  any
}

func (a withoutDatabase) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, api.ReadOldCommit.Path) {
		return testifying{Fault: fleet.Refuse(fleet.Damaged, "the database file is missing")}.RoundTrip(r)
	}
	body, err := json.Marshal(a.reply)
	return &http.Response{StatusCode: a.status, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestARetiredVolumesLogIsReadWithoutItsDatabaseOrManifest(t *testing.T) {
	commit, o := fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 13}, &Operator{}
	c, named := fleet.Cluster{UID: "uid", State: fleet.State{Origin: fleet.Origin{After: 1}}}, fleet.Identity{UID: "uid", Volume: "a.1", Member: fleet.NewMemberID(1, 1)}
	for name, lost := range map[string]struct {
		old   fleet.Identity
		fault *fleet.Refusal
	}{
		"missing":     {named, fleet.Refuse(fleet.Empty, "it has no database")},
		"unopenable":  {named, fleet.Refuse(fleet.Damaged, "it has no meta page")},
		"no manifest": {fleet.Identity{UID: "uid", Volume: "a.1"}, nil},
	} {
		o.Agents = &http.Client{Transport: withoutDatabase{http.StatusOK, commit}}
		found, err := o.withCommit(t.Context(), c, "agent", lost.old, plan.Likeness{Fault: lost.fault}, nil)
		require.NoError(t, err, name)
		require.Equal(t, plan.Likeness{Fault: lost.fault, Commit: commit, Next: c.Origin}, found, name)

		o.Agents = &http.Client{Transport: withoutDatabase{http.StatusConflict, fleet.Refuse(fleet.Damaged, "its log")}}
		found, err = o.withCommit(t.Context(), c, "agent", lost.old, plan.Likeness{Fault: lost.fault}, nil)
		require.NoError(t, err, name)
		require.Equal(t, fleet.Unchecked, found.Fault.Reason, name)
	}
}

func TestARetiredVolumesTailIsDoubtedUnlessACertificateRulesItOut(t *testing.T) {
	at := func(i fleet.Index) fleet.Position {
		return fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: i}
	}
	c := fleet.Cluster{UID: "uid", State: fleet.State{Origin: fleet.Origin{After: 1, Log: fleet.LogAt(at(12))}}}
	old, o := fleet.Identity{UID: "uid", Volume: "a.1", Member: fleet.NewMemberID(1, 1)}, &Operator{}
	none := func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error) { return nil, nil }
	for last, want := range map[fleet.Position]fleet.Position{at(12): {}, at(13): at(13)} {
		for _, agent := range []http.RoundTripper{
			testifying{Disk: &fleet.Disk{Commit: at(12), Log: fleet.LogAt(last)}},
			withoutDatabase{http.StatusOK, api.OldLog{Position: at(12), Last: last}},
		} {
			o.Agents = &http.Client{Transport: agent}
			found, err := o.withCommit(t.Context(), c, "agent", old, plan.Likeness{}, none)
			require.NoError(t, err)
			require.Equal(t, want, found.Doubted, "%T", agent)
		}
	}
}
