package healing

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func scenarioFile(t *testing.T, name string) drill.Scenario {
	text, err := os.ReadFile("../../../scenarios/faults/" + name + ".yaml")
	require.NoError(t, err)
	return drilltest.Scenario(t, string(text))
}

func inZ0(id fleet.MachineID) bool { return strings.HasPrefix(string(id), "z0") }

// verdict returns the places that status shows as not well.
func (p patient) verdict() map[string]detect.Health {
	var status api.Status
	p.until("an operator gives the status", func() bool {
		var err error
		status, err = access.Read(p.ctx, p.d.Admin, api.GetStatus, api.StatusRequest{})
		return err == nil
	})
	places := map[string]detect.Health{}
	for _, u := range status.Unwell {
		places[u.Place] = u.Health
	}
	return places
}

func (p patient) ledFromOutsideZ0() {
	p.until("it is led from another zone", func() bool { return !inZ0(p.leader().Machine) })
}

func TestAZoneThatLosesPacketsIsLeftAndOneThatIsStarvedIsNot(t *testing.T) {
	sc := scenarioFile(t, "sick-zone")
	recovered := func(p patient) {
		p.until("it goes on outside the zone", func() bool {
			r := p.record()
			return r.Opened > 1 && !slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter && inZ0(m.Machine) })
		})
	}
	sc.Faults = []drill.Step{
		sc.Faults[0],
		{Do: drill.Stutter, Target: "z0", Process: drill.AgentProcess, By: 300 * time.Millisecond, For: 7 * time.Second},
		cases{"wholly": func(p patient) { require.Empty(p, p.verdict()) }}.step(t),
		{Do: drill.LosePackets, Target: "z0", Percent: 30, For: deadline},
		cases{
			"most": recovered, "five": recovered, "led-0": patient.ledFromOutsideZ0, "led-1": patient.ledFromOutsideZ0,
			"wholly": func(p patient) {
				p.until("status shows the zone as sick", func() bool { return p.verdict()["zone z0"] == detect.Sick })
			},
			"mirrored": func(p patient) {
				p.until("its mirrors have left", func() bool {
					return !slices.ContainsFunc(p.record().Mirrors, func(m fleet.Mirror) bool { return m.Awaited() && inZ0(m.Keeper) })
				})
			},
			"followed": func(p patient) {
				inside := new(p.record()).Member(p.members("z0")[0].Volume).ID
				p.until("no new client is sent there", func() bool {
					for range 15 {
						client := p.dial("")
						reply, err := p.do(client, clientv3.OpGet("any"))
						if client.Close() != nil || err != nil || reply.Get().Header.MemberId == uint64(inside) {
							return false
						}
					}
					return true
				})
			},
		}.step(t),
		{Func: func(ctx context.Context, d *drill.Drill) error { return d.Fleet.LosePackets(ctx, "z0", 0, time.Second) }},
	}
	play(t, sc)
}

func TestAZoneThatIsLosingItsRacksGetsNoMember(t *testing.T) {
	sc := scenarioFile(t, "failing-zone")
	sc.Fleet.World.Preset = "instant"
	sc.Faults = []drill.Step{
		sc.Faults[0],
		{Do: drill.Kill, Target: "z0r2"},
		{Do: drill.AwaitWhole},
		{Do: drill.Kill, Target: "z0r0"},
		cases{
			"last": patient.ledFromOutsideZ0,
			"spread-0": func(p patient) {
				p.until("it is whole without the rack", func() bool {
					r := p.record()
					return r.Settled() && !slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return m.Machine == "z0r0m0" })
				})
				require.False(p, slices.ContainsFunc(p.record().Members, func(m fleet.Member) bool { return inZ0(m.Machine) }))
				require.Equal(p, map[string]detect.Health{"zone z0": detect.Failing}, p.verdict())
			},
		}.step(t),
		{Do: drill.Kill, Target: "z0"},
	}
	play(t, sc)
}

func TestALeaderThatStuttersInStepWithItsReportsIsMoved(t *testing.T) {
	sc := scenarioFile(t, "stuttering-leader")
	moved := func(p patient) { require.NotEqual(p, p.members(drill.Previous)[0].Volume, p.leader().Volume) }
	play(t, sc, cases{"three-0": moved, "three-1": moved, "three-2": moved, "five": moved}.step(t))
}
