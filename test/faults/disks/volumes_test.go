package disks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/disk"
)

// bystander shares its machines with bad volumes of every kind, and has none of its own.
const bystander = "bystander"

// floorsSettle is several times as long as a floor takes to be reported, or a database to be committed.
const floorsSettle = 5 * time.Second

// plague is a fleet with one cluster for each kind of bad volume.
type plague struct {
	drill.Scenario
	copies string
	// chosen are the members whose volumes were spoiled.
	chosen map[fleet.ClusterName][]drill.Member
}

// newPlague spoils, in every cluster, the members that the selectors choose. If zone is set, that
// zone dies at the same moment.
func newPlague(t *testing.T, layout, zone string, selectors ...string) *plague {
	var text strings.Builder
	fmt.Fprintf(&text, "traffic: {writesPerSecond: %d, spyEvery: 1s}\nfleet:\n  rebalance: false\n  lease: 10s\n", 12*len(kinds))
	text.WriteString("  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 3, operators: 3}\n  clusters:\n")
	fmt.Fprintf(&text, "    - {name: %s, layout: [z1, z1, z2]}\n", bystander)
	for _, k := range kinds {
		fmt.Fprintf(&text, "    - {name: %s, layout: %s}\n", k.name, layout)
	}
	p := &plague{Scenario: drilltest.Scenario(t, text.String()), copies: t.TempDir(), chosen: map[fleet.ClusterName][]drill.Member{}}
	p.Groups = []drill.Group{{Name: "bad-page", Data: 256 << 10}}
	p.Faults = []drill.Step{
		{At: calm, Each: p.save},
		{After: floorsSettle, Func: func(ctx context.Context, d *drill.Drill) error { return p.strike(ctx, d, zone, selectors) }},
	}
	return p
}

// save copies a cluster's volumes, as a crash would have left them.
func (p *plague) save(ctx context.Context, d *drill.Drill, name fleet.ClusterName) error {
	members, err := d.Members(ctx, name, drill.All)
	for _, m := range members {
		saved := filepath.Join(p.copies, string(m.Volume))
		wake, stopErr := stop(ctx, d, func(p sim.Process) bool { return p.PID == m.PID })
		err = errors.Join(err, stopErr, os.Mkdir(saved, 0o700), disk.Overwrite(saved, m.Dir))
		wake()
	}
	return err
}

func (p *plague) victim(m drill.Member) victim {
	copyOf := func(name fleet.ClusterName) string {
		all, _ := filepath.Glob(filepath.Join(p.copies, string(name)+".*"))
		return slices.DeleteFunc(all, func(path string) bool { return filepath.Base(path) == string(m.Volume) })[0]
	}
	return victim{dir: m.Dir, earlier: filepath.Join(p.copies, string(m.Volume)), sibling: copyOf(m.Volume.Cluster()), stranger: copyOf(bystander)}
}

func (p *plague) strike(ctx context.Context, d *drill.Drill, zone string, selectors []string) error {
	var victims, inZone []drill.Member
	for _, k := range kinds {
		name := fleet.ClusterName(k.name)
		for _, selector := range selectors {
			members, err := d.Members(ctx, name, selector)
			if err != nil {
				return err
			}
			p.chosen[name], victims = append(p.chosen[name], members[0]), append(victims, members[0])
		}
		if zone != "" {
			members, err := d.Members(ctx, name, zone)
			if inZone = append(inZone, members...); err != nil {
				return err
			}
		}
	}
	wake, err := stop(ctx, d, controls)
	defer wake()
	if zone != "" {
		err = errors.Join(err, d.Harm(ctx, inZone, func() error { return d.Fleet.Kill(ctx, zone, sim.Keep) }))
	}
	err = errors.Join(err, kill(ctx, d, victims...))
	for _, k := range kinds {
		for _, m := range p.chosen[fleet.ClusterName(k.name)] {
			err = errors.Join(err, k.spoil(p.victim(m)))
		}
	}
	return err
}

// neverBlocked fails if a cluster is shown as blocked at any time before all are whole again.
func neverBlocked(ctx context.Context, d *drill.Drill) error {
	var blocked error
	err := await(ctx, 100*time.Millisecond, func() (unsettled error) {
		for _, name := range d.Clusters("") {
			r, err := d.Record(ctx, name)
			switch {
			case err != nil:
				unsettled = err
			case r.Blocked != nil:
				blocked = fmt.Errorf("%s has a majority of sound volumes, and was blocked: %+v", name, *r.Blocked)
				return nil
			case !r.Settled() || name != bystander && r.Generation == 1:
				unsettled = fmt.Errorf("%s has not recovered", name)
			}
		}
		return unsettled
	})
	return errors.Join(blocked, err)
}

func bystanderIsUntouched(ctx context.Context, d *drill.Drill) error {
	r, err := d.Record(ctx, bystander)
	if err == nil && int(r.Serial) != r.Spec.Members {
		return fmt.Errorf("the bystander has had a member replaced: %+v", r.Members)
	}
	return err
}

func TestABadVolumeIsReplacedWhileAQuorumRemains(t *testing.T) {
	p := newPlague(t, "[z0, z1, z2]", "", drill.Leader)
	p.Faults = append(p.Faults, drill.Step{Do: drill.AwaitWhole}, drill.Step{Func: func(ctx context.Context, d *drill.Drill) (err error) {
		for _, k := range kinds {
			name := fleet.ClusterName(k.name)
			r, readErr := d.Record(ctx, name)
			if kept := r.Member(p.chosen[name][0].Volume) != nil; readErr != nil || kept != (k.reason == "") {
				err = errors.Join(err, readErr, fmt.Errorf("%s kept its bad volume, or lost a sound one: %+v", name, r.Members))
			}
		}
		return err
	}})
	p.Faults = append(p.Faults, drill.Step{Func: bystanderIsUntouched})
	pass(t, p.Scenario) // which also requires that no generation has changed
}

func TestTwoSoundVolumesAreEnoughAfterAZoneIsLost(t *testing.T) {
	t.Parallel()
	for name, bad := range map[string]string{"one that moves is bad": "z0", "the survivor is bad": "z1"} {
		t.Run(name, func(t *testing.T) {
			p := newPlague(t, "[z0, z0, z1]", "z0", bad)
			p.Faults = append(p.Faults, drill.Step{Func: neverBlocked}, drill.Step{Func: bystanderIsUntouched})
			for _, c := range pass(t, p.Scenario).Clusters {
				require.Equal(t, c.Name != bystander, len(c.Generations) > 1, "%s went through %v", c.Name, c.Generations)
			}
		})
	}
}

// A fault that passes costs nothing, and nor does one that leaves the log whole. Any other needs an override, which rebuilds from the third volume.
func TestTwoBadVolumesBlockWithTheTrueReason(t *testing.T) {
	p := newPlague(t, "[z0, z1, z2]", "z0", "z1", "z2")
	var ends []drill.Step
	for _, k := range kinds {
		name, group := fleet.ClusterName(k.name), drill.Group{Name: k.name, Data: 256 << 10}
		if k.reason == "" || k.logCounts {
			continue
		}
		p.Faults = append(p.Faults, drill.Step{Group: k.name, Each: func(ctx context.Context, d *drill.Drill, _ fleet.ClusterName) error {
			return awaitReason(ctx, d, name, k.reason, p.chosen[name]...)
		}})
		end := drill.Step{Do: drill.Override, Group: k.name}
		if group.Outcome = drill.Overridden; k.mend != nil {
			group.Outcome, end = drill.Serves, drill.Step{Group: k.name, Each: func(context.Context, *drill.Drill, fleet.ClusterName) error {
				return k.mend(p.victim(p.chosen[name][0]))
			}}
		}
		p.Groups, ends = append(p.Groups, group), append(ends, end)
	}
	p.Faults = append(p.Faults, ends...)
	pass(t, p.Scenario)
}
