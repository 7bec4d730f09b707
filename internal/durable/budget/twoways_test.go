package budget

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/diskshare"
)

// repair has a machine receive copies for four minutes, beside a scrub, and send one in every other half minute.
// It returns the copies' speeds in MB/s, and the quiet tenants' waits.
func repair(disk cappedDisk) (received, sent float64, waits []time.Duration) {
	const turn, turns = 30 * time.Second, 8
	m := newMachine(disk)
	m.addReader(diskshare.Standing, 512<<10)
	m.run(10 * time.Second)
	in := m.add(diskshare.Awaited, 512<<10, 0)
	out := m.addReader(diskshare.Urgent, 512<<10)
	for n := range turns {
		if out.due = 0; n%2 == 0 {
			out.due = m.at + turn
		}
		m.run(turn)
		received, sent = received+float64(in.moved), sent+float64(out.moved)
		for _, u := range m.users[:17] {
			waits = append(waits, u.waits...)
		}
	}
	slices.Sort(waits)
	return received / 1e6 / (turns * turn).Seconds(), sent / 1e6 / (turns / 2 * turn).Seconds(), waits
}

func TestAMachineSendsAndReceivesAtFullSpeedIfItsDiskCapsThoseApart(t *testing.T) {
	for hiccups, least := range map[float64]float64{0: 100, 1: 85} {
		received, sent, waits := repair(cappedDisk{rate: 125e6, slice: 100 * time.Millisecond, apart: true, hiccups: hiccups})
		require.Greater(t, min(received, sent), least, "%v hiccups a second", hiccups)
		if hiccups == 0 {
			require.LessOrEqual(t, waits[len(waits)*99/100], 30*time.Millisecond)
		}
	}
}

func TestCopiesBothWaysShareADiskThatHasOneCap(t *testing.T) {
	received, sent, waits := repair(cloudDisk)
	require.Greater(t, received+sent/2, 0.72*125)
	require.LessOrEqual(t, waits[len(waits)*99/100], 30*time.Millisecond)
}
