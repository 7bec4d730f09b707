package drill

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/contender"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/fleetfile"
)

// checkContender refuses what a script for one incident could not take part in.
func checkContender(name string, sc *Scenario) error {
	if !slices.Contains(contender.Names, name) {
		return fleet.Refuse(fleet.Invalid, "the contender must be requorum, %s, not %.60q", strings.Join(contender.Names, ", "), name)
	}
	first := slices.IndexFunc(sc.Faults, func(s Step) bool { return s.Do == Kill })
	for i, s := range sc.Faults {
		together := s.Do == Kill && s.Target != "" && (i == first || s.At <= sc.Faults[first].At && s.After == 0)
		if !together && s.Do != Slow && s.Do != DelayStatus || s.When != "" {
			return fleet.Refuse(fleet.Invalid, "%s handles only targets that are killed at one moment, and can't run step %d, %s", name, i+1, s)
		}
	}
	if sc.Fleet.World.Volumes != fleetfile.Regional && name == contender.Reattach {
		return fleet.Refuse(fleet.Invalid, "%s needs volumes that can leave a dead zone", name)
	}
	if slices.ContainsFunc(sc.Groups, func(g Group) bool { return g.Outcome == Blocked || g.Outcome == Overridden }) || len(sc.OperatorFlags) > 0 {
		return fleet.Refuse(fleet.Invalid, "%s has no operator to block, override or take flags", name)
	}
	return nil
}

func (d *Drill) startContender(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if d.rival, err = contender.Start(ctx, d.options.Contender, d.Fleet, cmp.Or(d.options.Binary, self)); err == nil {
		d.subject = d.rival
	}
	return err
}

// tellRival tells the contender of every kill at once. They are one incident, and ending a large
// member takes longer than the contender waits.
func (d *Drill) tellRival() {
	d.told.Do(func() {
		for _, s := range d.scenario.Faults {
			if s.Do == Kill {
				if d.scenario.Fleet.World.Volumes != fleetfile.Regional {
					s.Volumes = sim.Unreachable
				}
				d.rival.Killed(s.Target, cmp.Or(s.Volumes, sim.Keep))
			}
		}
	})
}
