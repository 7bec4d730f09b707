package agent_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/strain"
)

func TestAnAgentReportsItsSyncsAndTheTimeThatIsWithheldFromIt(t *testing.T) {
	w := newWorld(t)
	m, o := w.newMachine(), w.operators[0]
	shop, ticks := m.create("shop"), 0
	reported := func(is func(strain.Reading) bool) bool {
		return get(o, func() bool { return slices.ContainsFunc(o.strains, is) })
	}
	m.eventually("a sync is timed", func() bool {
		shop.write(1)
		return reported(func(r strain.Reading) bool { return r.Sync > 0 })
	})
	m.kernelSays("proc/stat", "")
	m.restartAgent("")
	m.eventually("the stolen time is counted", func() bool {
		ticks++
		var stat strings.Builder
		for core := range 1024 {
			fmt.Fprintf(&stat, "cpu%d %d 0 0 %d 0 0 0 %d 0 0\n", core, 3*ticks, ticks, 6*ticks)
		}
		m.kernelSays("proc/next", stat.String())
		require.NoError(t, os.Rename(m.kernelFile("proc/next"), m.kernelFile("proc/stat")))
		return reported(func(r strain.Reading) bool { return r.Withheld == 60 && r.CPU == 30 })
	})
}
