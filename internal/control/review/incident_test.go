package review

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestOutagesThatComeTogetherAreOneIncident(t *testing.T) {
	const ms = time.Millisecond
	down := func(name fleet.ClusterName, from, to time.Duration) Outage {
		return Outage{Cluster: name, DownAt: noon.Add(from), UpAt: noon.Add(to)}
	}
	a, b, c := down("a", 0, 100*ms), down("b", 20*ms, 300*ms), down("c", time.Minute, time.Minute+50*ms)
	stuck := Outage{Cluster: "a", DownAt: noon.Add(time.Hour), Ongoing: true}
	require.Equal(t, []Incident{
		{From: stuck.DownAt, Peak: 1, Outages: []Outage{stuck}},
		{From: noon, To: c.UpAt, Peak: 2, Outages: []Outage{b, a, c}},
	}, Incidents([]Outage{c, stuck, a, b, {Cluster: "untimed"}}, noon.Add(2*time.Hour)))
}
