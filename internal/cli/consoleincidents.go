package cli

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

const incidentsShown = 10

// pastOutages keeps what the clusters' histories say, so that each is read again only when it has more to tell.
type pastOutages struct {
	mu    sync.Mutex
	known map[historyVersion][]review.Outage
}

func newPastOutages() *pastOutages { return &pastOutages{known: map[historyVersion][]review.Outage{}} }

type historyVersion struct {
	uid        fleet.ClusterUID
	generation fleet.Generation
	lastDown   int64
}

// Incidents returns the latest, from the same records as `requorum report`.
func (v consoleView) Incidents(ctx context.Context) (any, error) {
	status, err := v.client.Status(ctx, api.StatusRequest{Detail: true})
	if err != nil {
		return nil, err
	}
	var all []review.Outage
	var reads errgroup.Group
	reads.SetLimit(clusterFanOut)
	for _, c := range status.Clusters {
		if c.LastDown.IsZero() {
			continue
		}
		reads.Go(func() error {
			version := historyVersion{c.UID, c.Generation, c.LastDown.UnixNano()}
			v.past.mu.Lock()
			outages, known := v.past.known[version]
			v.past.mu.Unlock()
			// The agents can date the end of an outage before the record is cleared, which then changes no version.
			ended := c.State == message.Healthy || c.State == message.Degraded || c.State == message.Full
			if !known || ended && slices.ContainsFunc(outages, func(o review.Outage) bool { return o.Ongoing }) {
				history, err := access.Read(ctx, v.client, api.GetHistory, c.Name)
				if err != nil {
					return err
				}
				outages = review.Outages(history)
			}
			v.past.mu.Lock()
			defer v.past.mu.Unlock()
			v.past.known[version], all = outages, append(all, outages...)
			return nil
		})
	}
	err = reads.Wait()
	incidents := review.Incidents(all, status.At)
	return incidents[:min(len(incidents), incidentsShown)], err
}
