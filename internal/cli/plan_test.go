package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAPlanAfterAnOverridePromisesNoMoreThanThatKept(t *testing.T) {
	now, look := time.Now(), admintest.Blocked("a", fleet.OutOfReach, "m0", "m1", "m2")
	look.Record.Generation, look.Record.Opened = 2, 1
	look.Record.Origin = fleet.Origin{MinRevision: 1e9, Committed: fleet.Position{Index: 904}, Revision: 750}
	look.Block.Source, look.Block.Backup = "", &fleet.Backup{Applied: fleet.Position{Index: 700}, Revision: 600, At: now}
	look.Block.Passed = &fleet.Survivor{Volume: "a.3", Last: fleet.Position{Index: 910}, Unusable: "no space left"}
	require.Equal(t, []planOption{
		{"wait", "1 of a.1, a.2, once back", "up to index 904, revision 750", "what the last override gave up", false},
		{"survivor", "a.3", "up to index 910 at best", "it can't be used now: no space left", false},
	}, optionsOf(look, now)[:2])
}

func TestAPlanDoesNotCountALeapAgainstTheBackup(t *testing.T) {
	now, look := time.Now(), admintest.Blocked("a", fleet.Empty, "m0", "m1", "m2")
	look.Record.History, look.Block.GuaranteedRevision, look.Backup = 1e9, 1e9+3, &fleet.Backup{Revision: 600, At: now}
	require.Equal(t, "no less than the survivor: it is from before an earlier override", optionsOf(look, now)[2].Loses)
	look.Backup.Revision = 1e9 + 1
	require.Equal(t, "2 revisions more than the survivor", optionsOf(look, now)[2].Loses)
}

// A rebuild of the ledger puts LeapPast above every revision that was used.
func TestAPlanCountsNoLeapAfterARebuildOfTheLedger(t *testing.T) {
	now, look := time.Now(), admintest.Blocked("a", fleet.Empty, "m0", "m1", "m2")
	look.Record.History = 1e9
	look.Record.LeapPast, look.Block.GuaranteedRevision, look.Backup = 1e12, 1e9+7, &fleet.Backup{Revision: 7, At: now}
	require.Equal(t, "no less than the survivor: it is from before an earlier override", optionsOf(look, now)[2].Loses)
	look.Backup.Revision = 1e9 + 5
	require.Equal(t, "2 revisions more than the survivor", optionsOf(look, now)[2].Loses)
}

func TestALossIsNeverAtLeastNothing(t *testing.T) {
	require.Equal(t, "at least 3 entries, with any writes among them", describeLoss(fleet.Block{LostEntries: 3}))
	require.Equal(t, "at least 100 revisions", describeLoss(fleet.Block{LostRevisions: 100}))
	require.Contains(t, describeLoss(fleet.Block{Cause: fleet.Behind}), "every write that only the backup store has")
}

func TestAPlanDoesNotWaitForVolumesThatAreWiped(t *testing.T) {
	look := admintest.Blocked("a", fleet.Empty, "m0", "m1", "m2")
	require.Equal(t, planOption{Name: "wait", From: "no missing volume would be enough", Keeps: "-", Loses: "-"}, optionsOf(look, time.Now())[0])
	for i, line := range look.Volumes {
		if line.Volume == "a.2" {
			look.Volumes[i].Problem = fleet.Refuse(fleet.OutOfReach, "it is away")
		}
	}
	require.Equal(t, "1 of a.2, once back", optionsOf(look, time.Now())[0].From)
}

func TestAPlanWaitsForTheMirrorOfAWipedVolume(t *testing.T) {
	look := admintest.Blocked("a", fleet.Empty, "m0", "m1", "m2")
	mirror := fleet.Mirror{State: fleet.InForce, Of: fleet.Identity{Volume: "a.2", Member: fleet.NewMemberID(look.Record.Opened, 2)}}
	look.Mirrors = []message.MirrorLine{{Mirror: mirror, Problem: fleet.Refuse(fleet.OutOfReach, "its keeper is off")}}
	require.Equal(t, "1 of a.2, once back", optionsOf(look, time.Now())[0].From)
	look.Mirrors[0].Problem = fleet.Refuse(fleet.Empty, "it holds no log")
	require.Equal(t, "no missing volume would be enough", optionsOf(look, time.Now())[0].From)
}

func TestAPlanSaysThatItsSurvivorLostADispute(t *testing.T) {
	look := message.Assessment{Record: fleet.Cluster{State: fleet.State{Losses: fleet.Losses{
		{Volumes: []fleet.VolumeID{"a.1", "a.2"}, Disputed: true, Chosen: "a.1"}, {Volumes: []fleet.VolumeID{"a.4"}},
	}}}}
	for source, lost := range map[fleet.VolumeID]bool{"a.1": false, "a.2": true, "a.4": false} {
		look.Block = &fleet.Block{Source: source, Superseded: true}
		require.Equal(t, lost, strings.Contains(optionsOf(look, time.Now())[1].Keeps, "lost a dispute"), source)
	}
}
