package healing

import (
	"slices"
	"testing"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func TestTheLeadAndAMirrorLeaveAStarvedMachineAndStatusNamesIt(t *testing.T) {
	sc := scenarioFile(t, "starved-machine")
	starve := sc.Faults[0]
	starve.For = deadline
	keepers := func(p patient) (all []fleet.MachineID) {
		for _, m := range p.record().Mirrors {
			if m.Awaited() {
				all = append(all, m.Keeper)
			}
		}
		return all
	}
	var starved fleet.MachineID
	sc.Faults = []drill.Step{
		cases{"exposed": func(p patient) { starved = keepers(p)[0] }}.step(t),
		cases{"spread": func(p patient) { p.crown(p.members(string(starved))[0].Volume) }}.step(t),
		starve,
		cases{
			"spread": func(p patient) {
				p.until("another machine leads it", func() bool { return p.leader().Machine != starved })
			},
			"exposed": func(p patient) {
				p.until("status names the machine", func() bool {
					status, _ := access.Read(p.ctx, p.d.Admin, api.GetStatus, api.StatusRequest{}) // or it is asked again
					return slices.ContainsFunc(status.Slow, func(m api.SlowMachine) bool { return m.Machine == starved })
				})
				p.until("its mirror has left", func() bool { now := keepers(p); return len(now) > 0 && !slices.Contains(now, starved) })
			},
		}.step(t),
		cases{"spread": func(p patient) { p.d.Feed() }}.step(t),
	}
	play(t, sc)
}
