package modelled

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/report"
	"requorum/internal/wire/api"
)

// timelinesRead bounds the clusters whose timelines are read, and timelinesWait the time for all of them.
const timelinesRead, timelinesWait = 600, 20 * time.Second

// phases waits until the operators have kept the recoveries' timelines, and sums up an even sample of them. It leaves
// out any that is not kept in time, as when an operator has taken a recovery over.
func (s *site) phases(ctx context.Context, m *model, patience time.Duration) ([]report.Phase, error) {
	client, err := s.viewer()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var unread []*cluster
	for i := 0; i < len(m.doomed); i += 1 + (len(m.doomed)-1)/timelinesRead {
		unread = append(unread, m.doomed[i])
	}
	var clusters []report.Cluster
	await(ctx, patience, func() bool {
		unread = slices.DeleteFunc(unread, func(c *cluster) bool {
			h, _ := api.GetTimelines.Call(ctx, client, s.peers[operatorIn(1)], fleet.ClusterName(c.uid)) // it is asked again
			for _, certificate := range h.Certificates {
				if t, kept := h.TimelineOf(certificate.Generation); kept {
					clusters = append(clusters, m.result(c, report.RecoveryOf(certificate, t, *m.fault.Load())))
					return true
				}
			}
			return false
		})
		return len(unread) == 0
	})
	return report.PhasesOf(clusters), nil
}

func (m *model) result(c *cluster, recovery *report.Recovery) report.Cluster {
	c.mu.Lock()
	defer c.mu.Unlock()
	result := report.Cluster{Recovery: recovery, Writable: report.Never}
	if !c.writable.IsZero() {
		result.Writable = report.Seconds(c.writable.Sub(*m.fault.Load()))
	}
	return result
}
