package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// onCall is a person at a fleet with one healthy cluster and three that a zone's loss has blocked.
type onCall struct {
	*admintest.Bed
	t *testing.T
}

func newOnCall(t *testing.T) onCall {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("billing", "z1r0m0", "z1r1m0", "z2r0m0"))
	bed.Add(admintest.Blocked("shop-2", fleet.OutOfReach, "z0r0m0", "z0r1m0", "z1r0m0"))
	bed.Add(admintest.Blocked("shop-10", fleet.OutOfReach, "z0r0m0", "z0r1m1", "z1r0m0"))
	bed.Add(admintest.Blocked("wiki", fleet.Empty, "z1r0m1", "z2r1m0", "z1r0m0"))
	bed.See(func(view *api.Overview) {
		for i := range view.Machines {
			view.Machines[i].Silent, view.Machines[i].Volumes = view.Machines[i].Zone == "z0", 30
		}
	})
	return onCall{bed, t}
}

// run requires the exit code, and returns what was printed.
func (o onCall) run(code int, args ...string) string {
	o.t.Helper()
	var out bytes.Buffer
	require.Equal(o.t, code, execute(o.t.Context(), append([]string{"--dir", o.Dir}, args...), &out, &out), "%v\n%s", args, &out)
	return out.String()
}

func (o onCall) json(into any, args ...string) {
	o.t.Helper()
	require.NoError(o.t, json.Unmarshal([]byte(o.run(0, append(args, "-o", "json")...)), into))
}

func (o onCall) file(text string) string {
	path := filepath.Join(o.t.TempDir(), "file.yaml")
	require.NoError(o.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestStatusLeadsToTheNextCommand(t *testing.T) {
	bubble.Run(t, testStatusLeadsToTheNextCommand)
}

func testStatusLeadsToTheNextCommand(t *testing.T) {
	o := newOnCall(t)
	screen := o.run(0, "status")
	t.Log("\n" + screen + o.run(0, "explain", "shop-2") + o.run(0, "plan", "shop-2"))
	require.Contains(t, screen, "zone z0 is silent (4 of 12 machines)")
	require.Regexp(t, `out-of-reach +2 +shop-10, shop-2\nempty +1 +wiki`, screen)
	require.Regexp(t, `z0r0m0 +2 +shop-10.1, shop-2.1`, screen)
	require.Contains(t, screen, "Next: requorum plan shop-10 --dir "+o.Dir)
	require.Regexp(t, `(?s)billing +Healthy.*shop-2 .*shop-10 `, o.run(0, "list"))
	require.NotContains(t, o.run(0, "list", "--state", "BLOCKED"), "billing")
	require.Regexp(t, `shop-2.3 +100000003 +voter +z1r0m0 +no +904@1.2 +900 +counts`, o.run(0, "explain", "shop-2"))
}

func TestStatusSaysWhenNoOperatorCanWork(t *testing.T) {
	bubble.Run(t, testStatusSaysWhenNoOperatorCanWork)
}

func testStatusSaysWhenNoOperatorCanWork(t *testing.T) {
	o := newOnCall(t)
	o.See(func(view *api.Overview) { view.Operators = nil })
	require.Regexp(t, `(?s)NO OPERATOR IS WORKING.*requorum ledger status.*Limited by +no operator is able to work`, o.run(1, "status"))
}

func TestWatchGoesOnWhileNoOperatorAnswers(t *testing.T) {
	bubble.Run(t, testWatchGoesOnWhileNoOperatorAnswers)
}

func testWatchGoesOnWhileNoOperatorAnswers(t *testing.T) {
	o := newOnCall(t)
	require.NoError(t, access.Write(o.Dir, []string{"127.0.0.1:0"}, o.Authority, "sam"))
	require.Contains(t, o.run(1, "status"), "Try: requorum sim ps")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	complaints := 0
	stderr := writerFunc(func() {
		if complaints++; complaints == 2 {
			cancel()
		}
	})
	require.Zero(t, execute(ctx, []string{"status", "--watch", "--dir", o.Dir}, new(bytes.Buffer), stderr))
	require.Equal(t, 2, complaints)
}

type writerFunc func()

func (f writerFunc) Write(p []byte) (int, error) { f(); return len(p), nil }

func TestFromAPlanToAnOverride(t *testing.T) {
	bubble.Run(t, testFromAPlanToAnOverride)
}

func testFromAPlanToAnOverride(t *testing.T) {
	o := newOnCall(t)
	require.Equal(t, "[]\n", o.run(0, "overrides", "-o", "json"))
	var plan map[string]any
	o.json(&plan, "plan", "shop-2")
	require.Subset(t, plan, map[string]any{"id": "p-shop-2", "verdict": "blocked", "guaranteedIndex": 904.0, "guaranteedRevision": 750.0})

	o.run(2, "override", "shop-2", "--plan", "p-shop-2", "--reason", "fire")
	o.run(2, "override", "shop-2", "--plan", "p-shop-2", "--accept-data-loss")
	o.run(2, "override", "shop-2", "--plan", "p-shop-2", "--accept-data-loss", "--reason", " ")
	o.run(2, "override", "shop-2", "--plan", "p-shop-2", "--accept-data-loss", "--reason", "\x1b[2J")
	o.run(2, "override", "shop-*", "--plan", "p-shop-2", "--accept-data-loss", "--reason", "fire")
	o.run(3, "override", "billing", "--plan", "none-1", "--accept-data-loss", "--reason", "fire")
	require.Contains(t, o.run(3, "override", "shop-2", "--plan", "p-old", "--accept-data-loss", "--reason", "fire"), "Try: requorum plan shop-2")
	require.Nil(t, o.Record("shop-2").Override)

	require.Contains(t, o.run(0, "override", "shop-2", "--plan", "p-shop-2", "--accept-data-loss", "--reason", "fire"), "at least 11 revisions (12 entries)")
	var given []map[string]any
	o.json(&given, "overrides")
	require.Len(t, given, 1)
	require.Subset(t, given[0], map[string]any{"cluster": "shop-2", "plan": "p-shop-2", "by": admintest.Person, "reason": "fire"})
	require.Contains(t, given[0], "at")
}

func TestAnOverrideNamesThePauseThatHoldsIt(t *testing.T) {
	bubble.Run(t, testAnOverrideNamesThePauseThatHoldsIt)
}

func testAnOverrideNamesThePauseThatHoldsIt(t *testing.T) {
	o := newOnCall(t)
	override := []string{"override", "shop-2", "--plan", "p-shop-2", "--accept-data-loss", "--reason", "fire"}
	require.NotContains(t, o.run(0, override...), "paused")
	o.run(0, "pause", "shop-2", "--for", "1h", "--reason", "test")
	o.run(0, "pause", "--fleet", "--for", "1h", "--reason", "test")
	said := o.run(0, override...)
	require.Contains(t, said, "requorum resume shop-2")
	require.Contains(t, said, "requorum resume --fleet")
}

func TestAPlanPromisesNoRecoveryThatWaitingCannotBring(t *testing.T) {
	bubble.Run(t, testAPlanPromisesNoRecoveryThatWaitingCannotBring)
}

func testAPlanPromisesNoRecoveryThatWaitingCannotBring(t *testing.T) {
	o := newOnCall(t)
	require.Contains(t, o.run(0, "plan", "shop-2"), "recovers by itself when enough")
	hopeless := admintest.Blocked("shop-2", fleet.Empty, "z0r0m0", "z0r1m1", "z1r0m0")
	hopeless.Block.Missing = nil
	o.Find(hopeless)
	require.NotContains(t, o.run(0, "plan", "shop-2"), "recovers by itself when enough")
}

func TestAPlanComparesTheSurvivorWithTheBackup(t *testing.T) {
	now, look := time.Now(), admintest.Blocked("a", fleet.OutOfReach, "m0", "m1", "m2")
	look.Backup = &fleet.Backup{Applied: fleet.Position{Index: 700}, Revision: 600, At: now.Add(-3 * time.Minute)}
	require.Equal(t, []planOption{
		{"wait", "1 of a.1, a.2, once back", "every acknowledged write", "nothing; it stays down until then", false},
		{"survivor", "a.3", "up to index 904, revision 750", "at least 11 revisions (12 entries)", true},
		{"backup", "taken 3m0s ago", "up to index 700, revision 600", "150 revisions more than the survivor", false},
	}, optionsOf(look, now))
	look.Block.Source, look.Block.Backup = "", look.Backup
	require.True(t, optionsOf(look, now)[2].Override)
	look.Block.Backup, look.Backup = nil, nil
	require.False(t, planOf(look, now).overridable())
}

func TestOverridesFromAReviewedFile(t *testing.T) {
	bubble.Run(t, testOverridesFromAReviewedFile)
}

func testOverridesFromAReviewedFile(t *testing.T) {
	o := newOnCall(t)
	plans := o.run(0, "plan", "--blocked")
	override := func(code int, text string) string {
		return o.run(code, "override", "-f", o.file(text), "--accept-data-loss", "--reason", "fire")
	}
	require.Contains(t, override(2, plans), "approves no plan")
	approved := strings.Replace(plans, "approve: false", "approve: true", 2)
	require.Contains(t, override(2, strings.Replace(approved, `"wiki"`, `"*"`, 1)), "no wildcard")
	require.Nil(t, o.Record("shop-2").Override)

	changed := admintest.Blocked("shop-10", fleet.OutOfReach, "z0r0m0", "z0r1m1", "z1r0m0")
	changed.Block.Plan = "p-new"
	o.Find(changed)
	require.Contains(t, override(3, "\ufeff"+strings.ReplaceAll(approved, "\n", "\r\n")), "refused 1 of 2 overrides")
	require.NotNil(t, o.Record("shop-2").Override)
	require.Nil(t, o.Record("shop-10").Override, "its evidence changed")
	require.Nil(t, o.Record("wiki").Override, "it was not approved")
}

func TestEnvSurvivesAShellWhateverTheDirectoryIsCalled(t *testing.T) {
	o := newOnCall(t)
	o.Dir = filepath.Join(t.TempDir(), "it's $(here) `now`")
	require.NoError(t, access.Write(o.Dir, []string{o.Address}, o.Authority, "sam"))
	out, err := exec.Command("sh", "-c", o.run(0, "env", "billing")+`cat "$ETCDCTL_CERT"`).CombinedOutput()
	require.NoError(t, err, string(out))
	require.Contains(t, string(out), "BEGIN CERTIFICATE")
	require.Contains(t, o.run(2, "env", "biling"), "Try: requorum list")
}

func TestPauseResumeAndPrioritize(t *testing.T) {
	bubble.Run(t, testPauseResumeAndPrioritize)
}

func testPauseResumeAndPrioritize(t *testing.T) {
	o := newOnCall(t)
	o.run(2, "pause", "--reason", "which?")
	o.run(2, "pause", "billing", "--fleet", "--reason", "both?")
	o.run(2, "pause", "billing", "--reason", "for good", "--for", "9000h")
	o.run(0, "pause", "billing", "--reason", "copying", "--for", "10m")
	require.WithinDuration(t, time.Now().Add(10*time.Minute), o.Record("billing").Pause.Until, 5*time.Minute)
	o.run(0, "pause", "--fleet", "--reason", "firmware")
	require.NoError(t, o.Store.Sync(t.Context()))
	require.Regexp(t, `(?s)PAUSED by dana until .*: firmware.*Paused +billing`, o.run(0, "status"))
	require.Contains(t, o.run(0, "resume", "billing"), "but the fleet is paused")
	require.Nil(t, o.Record("billing").Pause)
	o.run(0, "resume", "--fleet")
	require.NoError(t, o.Store.Sync(t.Context()))
	require.NotContains(t, o.run(0, "status"), "PAUSED")

	o.run(2, "prioritize", "wiki", "first")
	o.run(0, "prioritize", "--", "wiki", "-5")
	require.Equal(t, -5, o.Record("wiki").Spec.Priority)
}

func TestApplyDeleteAndDrain(t *testing.T) {
	bubble.Run(t, testApplyDeleteAndDrain)
}

func testApplyDeleteAndDrain(t *testing.T) {
	o := newOnCall(t)
	file := o.file("clusters:\n  - {name: billing, members: 5}\n  - {name: new, members: 3}\n")
	var applied api.Applied
	o.json(&applied, "apply", "-f", file, "--dry-run")
	require.Equal(t, 3, o.Record("billing").Spec.Members)
	o.json(&applied, "apply", "-f", file)
	type names = []fleet.ClusterName
	require.Equal(t, api.Applied{
		Created: names{"new"}, Changed: names{"billing"}, Unchanged: names{}, Unlisted: names{"shop-10", "shop-2", "wiki"},
		Fields: []api.FieldChange{{Cluster: "billing", Field: "members", From: "3", To: "5"}},
	}, applied)
	require.Equal(t, 5, o.Record("billing").Spec.Members)
	uid := o.Record("new").UID
	o.json(&applied, "apply", "-f", file)
	require.Len(t, applied.Unchanged, 2)
	require.Equal(t, uid, o.Record("new").UID)

	require.Contains(t, o.run(3, "delete", "new"), "Try: requorum delete new --destroy-data")
	require.False(t, o.Record("new").Deleting)
	o.run(0, "delete", "new", "--destroy-data")
	require.True(t, o.Record("new").Deleting)
	o.run(3, "apply", "-f", file)

	o.run(2, "drain", "z9r9m9")
	o.run(0, "drain", "z1r0m0", "z1r0m0")
	require.Contains(t, o.run(3, "drain", "z1r0m1"), "60 volumes to move, and the other 6 live machines have room for 54")
	require.NoError(t, o.Store.Sync(t.Context()))
	require.Regexp(t, `Drained +z1r0m0 \(30 volumes left\)\n`, o.run(0, "status"))
	o.run(0, "undrain", "z1r0m0")
	require.NoError(t, o.Store.Sync(t.Context()))
	require.Empty(t, o.Store.CachedSettings().Drained)
}

func TestNamedCredentials(t *testing.T) {
	bubble.Run(t, testNamedCredentials)
}

func testNamedCredentials(t *testing.T) {
	o := newOnCall(t)
	person := func(name, role string) onCall {
		theirs := *o.Bed
		theirs.Dir = t.TempDir()
		o.run(0, "credentials", name, "--role", role, "--out", theirs.Dir, "--authority", o.AuthorityDir)
		return onCall{&theirs, t}
	}
	override := []string{"override", "wiki", "--plan", "p-wiki", "--accept-data-loss", "--reason", "fire"}
	viewer := person("lee", "viewer")
	viewer.run(0, "explain", "wiki")
	viewer.run(3, "env", "billing")
	require.Contains(t, viewer.run(3, override...), "viewer/lee")
	admin := person("zoë@example.com", "admin")
	admin.run(0, "status")
	admin.run(0, override...)
	require.Equal(t, "zoë@example.com", o.Record("wiki").Override.By)
	admin.run(2, "credentials", "someone-else", "--role", "admin", "--out", t.TempDir())
	o.run(2, "credentials", "lee", "--out", admin.Dir, "--authority", o.AuthorityDir)
}

func TestAuditFailsAGenerationWithNoCertificate(t *testing.T) {
	bubble.Run(t, testAuditFailsAGenerationWithNoCertificate)
}

func testAuditFailsAGenerationWithNoCertificate(t *testing.T) {
	require.Contains(t, newOnCall(t).run(1, "audit", "billing"), "billing, generation 1: it has no record")
}

func TestCompletionOffersLiveNames(t *testing.T) {
	bubble.Run(t, testCompletionOffersLiveNames)
}

func testCompletionOffersLiveNames(t *testing.T) {
	o := newOnCall(t)
	var out bytes.Buffer
	require.Zero(t, execute(t.Context(), []string{cobra.ShellCompRequestCmd, "explain", "--dir", o.Dir, "sh"}, &out, new(bytes.Buffer)))
	require.Equal(t, "shop-2\nshop-10\n:4\n", out.String())
}

func TestUsageMistakesExitTwo(t *testing.T) {
	o := onCall{&admintest.Bed{Dir: t.TempDir()}, t}
	for _, args := range [][]string{{"staus"}, {"status", "--wach"}, {"status", "-o", "xml"}, {"explain"}, {"status"}} {
		require.Regexp(t, "Try: requorum|`requorum up`", o.run(2, args...))
	}
	require.Contains(t, o.run(0, "--version"), "etcd 3.7")
}

func TestAnErrorIsJSONWhenTheOutputIs(t *testing.T) {
	bubble.Run(t, testAnErrorIsJSONWhenTheOutputIs)
}

func testAnErrorIsJSONWhenTheOutputIs(t *testing.T) {
	var problem struct{ Error, Reason, Try string }
	require.NoError(t, json.Unmarshal([]byte(newOnCall(t).run(exitUsage, "explain", "nobody", "-o", "json")), &problem))
	require.Contains(t, problem.Error, "nobody")
	require.EqualValues(t, fleet.NotFound, problem.Reason)
}

func TestStatusIsNotCalmAboutAClusterThatRefusesPuts(t *testing.T) {
	bubble.Run(t, testStatusIsNotCalmAboutAClusterThatRefusesPuts)
}

func testStatusIsNotCalmAboutAClusterThatRefusesPuts(t *testing.T) {
	o := onCall{admintest.Start(t), t}
	look := admintest.Healthy("billing")
	look.Summary.State, look.Summary.NoSpace = message.Full, true
	o.Add(look)
	require.Regexp(t, "^OVER QUOTA", o.run(0, "status"))
}

func TestTheCommandsOfHostsSayThatAFleetIsOfAnotherKind(t *testing.T) {
	bubble.Run(t, testTheCommandsOfHostsSayThatAFleetIsOfAnotherKind)
}

func testTheCommandsOfHostsSayThatAFleetIsOfAnotherKind(t *testing.T) {
	o := newOnCall(t)
	for _, args := range [][]string{{"token"}, {"machines"}, {"machines", "remove", "m"}} {
		require.Contains(t, o.run(2, args...), "no machines join this fleet")
	}
}
