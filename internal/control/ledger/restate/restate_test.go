package restate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

const uid fleet.ClusterUID = "u"

// restated is the record for volumes alone, or with what is left of an earlier one.
func restated(old fleet.Cluster, volumes []Finding) fleet.Cluster {
	return with(old, Findings{Volumes: volumes})
}

func with(old fleet.Cluster, found Findings) fleet.Cluster {
	found.Name, found.Fleet = "shop", "ours"
	c, _ := Record(fleet.RecordCopy{Version: 50, Record: old}, found)
	return c
}

var nameOnly fleet.Cluster

func vol(n uint32) fleet.VolumeID { return fleet.NewVolumeID("shop", n) }

// idIn is the member that volume shop.n is in generation g.
func idIn(g fleet.Generation, n uint32) fleet.MemberID { return fleet.NewMemberID(g, uint32(g-1)*10+n) }

func unread(n uint32) Finding {
	return Finding{Where: scheduling.Volume{
		ID: fleet.NewVolumeID("shop", n), Status: scheduling.Available,
		Machine: fleet.MachineID(fmt.Sprint("m", n)), Address: fleet.Address{Peer: fmt.Sprint("m:", n)},
	}}
}

// holding is volume shop.n in generation g, whose voters are the first few volumes.
func holding(n uint32, g fleet.Generation, voters uint32) Finding {
	f, at := unread(n), fleet.Position{Term: g.FirstTerm(), Index: fleet.Index(100 * g)}
	disk := &fleet.Disk{Member: idIn(g, n), Log: fleet.Log{Base: at, Last: at}, Commit: at, Applied: at}
	for i := uint32(1); i <= voters; i++ {
		disk.Membership = append(disk.Membership, fleet.Peer{ID: idIn(g, i), URLs: []string{unread(i).Where.Address.PeerURL()}})
	}
	f.Testimony = &fleet.Testimony{
		Volume: f.Where.ID, Identity: fleet.Identity{UID: uid, Volume: f.Where.ID, Member: disk.Member},
		Starts: 4, SealedThrough: g - 1, Disk: disk,
	}
	return f
}

func sealed(f Finding) Finding {
	f.Testimony.SealedThrough = f.Testimony.Identity.Generation()
	return f
}

func whole(g fleet.Generation, size uint32) (all []Finding) {
	for n := uint32(1); n <= size; n++ {
		all = append(all, holding(n, g, size))
	}
	return all
}

func requireState(t *testing.T, c fleet.Cluster, phase fleet.Phase, generation, opened fleet.Generation) {
	t.Helper()
	require.Nil(t, c.Hold)
	require.Equal(t, []any{phase, generation, opened}, []any{c.Phase, c.Generation, c.Opened})
}

func TestAWholeClusterIsTakenAsItRuns(t *testing.T) {
	c := restated(nameOnly, whole(2, 5))
	requireState(t, c, fleet.Open, 2, 2)
	require.Equal(t, uid, c.UID)
	require.Equal(t, 5, c.Spec.Members)
	require.Greater(t, c.Serial, uint32(idIn(2, 5)))
	require.Len(t, c.Members, 5)
	require.Equal(t, fleet.Member{Volume: "shop.1", ID: idIn(2, 1), Role: fleet.Voter, Machine: "m1", Address: fleet.Address{Peer: "m:1"}, Starts: 4}, c.Members[0])
}

func TestTheVolumesOverruleAnOldRecordAndItsSpecIsKept(t *testing.T) {
	old := running(1, 3)
	old.Spec.Priority = 7
	c := restated(old, []Finding{holding(1, 2, 2), holding(2, 2, 2), holding(3, 1, 3)})
	requireState(t, c, fleet.Closing, 2, 2)
	require.True(t, c.Guessed, "nothing saw it open, so it may be an override's that still waits for revoked leases")
	require.Equal(t, 7, c.Spec.Priority)
	require.Len(t, c.Members, 2)
	require.Len(t, c.Retired, 1)
	require.True(t, c.Retired[0].Keep, "it may hold writes that a forgotten override gave up")
}

// Were it still taken for unopened, any one volume could be the next source (rule 6).
func TestAGenerationLastRecordedAsOpeningMayHaveOpened(t *testing.T) {
	old := restated(nameOnly, whole(2, 3))
	old.Phase, old.Opened = fleet.Opening, 1
	requireState(t, restated(old, whole(2, 3)), fleet.Open, 2, 2)
}

func TestARecoveryUnderWayIsFinished(t *testing.T) {
	requireState(t, restated(nameOnly, []Finding{sealed(holding(1, 1, 3)), holding(2, 1, 3), holding(3, 1, 3)}), fleet.Closing, 1, 1)
	requireState(t, restated(nameOnly, []Finding{holding(1, 2, 1), sealed(holding(2, 1, 3))}), fleet.Closing, 2, 2)

	// A joiner was rewritten, and the source was not yet.
	warm := holding(2, 1, 3)
	warm.Testimony.Identity.Member, warm.Testimony.SealedThrough = idIn(2, 2), 1
	c := restated(nameOnly, []Finding{sealed(holding(1, 1, 3)), warm, holding(3, 1, 3)})
	requireState(t, c, fleet.Closing, 2, 1)
	require.Equal(t, idIn(1, 2), c.Member("shop.2").Former)
	require.Len(t, c.Origin.Memberships, 1)
}

func TestOneUnreadVolumeIsNoDoubtInAGenerationThatIsSeenToRun(t *testing.T) {
	c := restated(nameOnly, []Finding{noted(holding(1, 1, 3), running(1, 3)), holding(2, 1, 3), unread(3)})
	requireState(t, c, fleet.Open, 1, 1)
	require.Equal(t, idIn(1, 3), c.Member("shop.3").ID)
}

func TestAClusterThatMayHaveALaterGenerationStaysBlocked(t *testing.T) {
	for name, found := range map[string][]Finding{
		"two volumes are unread":             {holding(1, 1, 5), holding(2, 1, 5), holding(3, 1, 5), unread(4), unread(5)},
		"one is unread, and a voter is lost": {holding(1, 1, 5), holding(2, 1, 5), holding(3, 1, 5), unread(9)},
		"it was sealed, and two are lost":    {sealed(holding(1, 1, 5)), holding(2, 1, 5), holding(3, 1, 5)},
		"nothing holds data":                 {{Where: unread(1).Where, Testimony: &fleet.Testimony{Fault: fleet.Refuse(fleet.Empty, "wiped")}}},
	} {
		t.Run(name, func(t *testing.T) {
			held := restated(nameOnly, found)
			require.NotNil(t, held.Hold)
			require.Equal(t, fleet.Closing, held.Phase)
			require.Equal(t, held, restated(held, found), "a second look changes nothing")
			requireState(t, restated(held, whole(2, 5)), fleet.Open, 2, 2)
		})
	}
}

func TestAnOverrideStandsOnlyWhileTheDoubtIsTheSame(t *testing.T) {
	found := []Finding{holding(1, 1, 5), holding(2, 1, 5), holding(3, 1, 5), unread(4), unread(9)}
	held := restated(nameOnly, found)
	require.Len(t, held.Members, 5, "those that were not read are given up like any other")
	require.Greater(t, held.LeapPast, fleet.Revision(100*evidence.RevisionLeap), "unseen overrides moved the revision too")
	held.Override = &fleet.Override{Plan: held.Hold.Plan}
	require.Equal(t, held, restated(held, found))
	require.Nil(t, restated(held, append(found, unread(10))).Override)
}

func TestANamesakesRecordIsNotUsed(t *testing.T) {
	old := restated(nameOnly, whole(5, 3))
	old.UID, old.Deleting = "earlier", true
	c := restated(old, whole(1, 3))
	requireState(t, c, fleet.Open, 1, 1)
	require.False(t, c.Deleting)
}

func TestADeletedClusterDoesNotHideANamesakeWhoseVolumesAreUnread(t *testing.T) {
	old := restated(nameOnly, whole(2, 3))
	old.UID, old.Deleting, old.Members = "earlier", true, nil
	found := []Finding{unread(1), unread(2), unread(3)}
	for i := range found {
		found[i].Where.ID = found[i].Where.ID.Of(uid)
	}
	c := restated(old, found)
	require.False(t, c.Deleting)
	require.NotNil(t, c.Hold)
	require.Len(t, c.Members, 3)

	c.Deleting = true
	require.True(t, restated(c, found).Deleting, "a person may still delete it")
}

func TestOnlyStrandedVolumesAreMoved(t *testing.T) {
	zonal := unread(3)
	zonal.Where.Zone = "z0"
	s := Survey{
		Clusters: map[fleet.ClusterName]Findings{"shop": {Volumes: []Finding{unread(1), unread(2), zonal}}},
		machines: []scheduling.Machine{{ID: "m1", Ready: true, Capacity: 9}, {ID: "full", Ready: true, Capacity: 1}, {ID: "spare", Ready: true, Capacity: 9}},
		attached: map[fleet.MachineID]int{"full": 1},
	}
	require.Equal(t, map[scheduling.Volume]fleet.MachineID{unread(2).Where: "spare"}, s.moves("shop"))
}
