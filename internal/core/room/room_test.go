package room

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const mib, gib = 1 << 20, 1 << 30

func TestOnlyARecoveryMayTakeMostOfTheReserve(t *testing.T) {
	m, need := Machine{Disk: Disk{400 * gib, 20 * gib}}, ForMember(8*gib)
	require.False(t, m.Fits(need, Choice))
	require.True(t, m.Fits(need, Recovery))
	m.Coming = m.Coming.Plus(1, need)
	require.False(t, m.Fits(need, Recovery), "the first copy has yet to arrive")
	require.False(t, Machine{Disk: Disk{400 * gib, mib}}.Fits(ForMember(0), Recovery))
	require.True(t, Machine{Coming: need}.Fits(need, Choice), "an agent of an earlier release measures nothing")
}

func TestSmallClustersGoOnWhereSomethingElseHasFilledTheDisk(t *testing.T) {
	laptop := Machine{Disk: Disk{500 * gib, gib}, Memory: Memory{4 * gib, 300 * mib}}
	require.True(t, laptop.Fits(ForMember(mib), Choice))
	require.False(t, GrowthFrom(0).Stops(100*mib, laptop.Disk))
	require.False(t, Memory{4 * gib, 10 * mib}.Ends(60*mib))
	require.False(t, GrowthFrom(0).Stops(16*gib, Disk{250 * gib, 20 * gib}), "a large disk that is 92% full")
}

// However many grow, and however long, the fastest is stopped first and the disk never fills.
func TestGrowersAreStoppedInTurn(t *testing.T) {
	for _, size := range []int64{400 * mib, 10 * gib, 400 * gib} {
		disk, step := Disk{size, size / 2}, size/1e6
		var files [39]int64
		var growths [39]Growth
		files[1] = size / 4 // the largest is not the one that grows
		growths[1] = GrowthFrom(files[1])
		first := -1
		for grew := true; grew; {
			grew = false
			for i := range files {
				growths[i] = growths[i].After(time.Minute, files[i], disk)
				more := step
				if i == 7 {
					more *= 50
				}
				if !growths[i].Stops(files[i], disk) {
					files[i], disk.Free, grew = files[i]+more, disk.Free-more, true
				} else if first < 0 {
					first = i
					require.Greater(t, disk.Free, disk.Reserve()/3)
				}
			}
		}
		require.Equal(t, 7, first)
		require.Greater(t, disk.Free, disk.Reserve()/50)
	}
}

func TestAStoppedDatabaseGoesOnOnceItHasShrunkOrTheDiskHasRoom(t *testing.T) {
	disk := Disk{400 * gib, 15 * gib}
	g := GrowthFrom(gib).After(30*24*time.Hour, 12*gib, disk)
	require.True(t, g.Stops(12*gib, disk))
	require.False(t, g.Resumes(12*gib, Disk{400 * gib, 17 * gib}))
	require.True(t, g.Resumes(12*gib, Disk{400 * gib, 21 * gib}))
	require.True(t, g.Resumes(2*gib, disk))
}

func TestOnlyAMemberThatMattersIsEndedForMemory(t *testing.T) {
	require.True(t, Memory{16 * gib, 900 * mib}.Ends(2*gib))
	require.False(t, Memory{16 * gib, 2 * gib}.Ends(12*gib))
	require.False(t, Memory{16 * gib, 0}.Ends(200*mib))
	require.False(t, Memory{}.Ends(12*gib))
}

// A member's old log goes soon after it is stopped, which leaves its disk just above the reserve.
func TestAMachineThatKeepsADatabaseStoppedIsRelievedOfIt(t *testing.T) {
	for free := int64(0); free < 30*gib; free += 100 * mib {
		m := Machine{Disk: Disk{400 * gib, free}}
		require.Equal(t, !GrowthFrom(0).Resumes(12*gib, m.Disk), m.Relieved(ForMember(12*gib)), free)
	}
}
