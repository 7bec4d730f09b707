package kubernetes

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

// zoneTimeout is how long a node's clients wait for their gateway to learn its zone.
const zoneTimeout = 5 * time.Second

// NoteZone gives a gateway that has joined the zone of its node. If that can't be read, it serves with none.
func NoteZone(ctx context.Context, kube client.Reader, site hosts.Site, node string) error {
	part, err := site.Read()
	if err != nil {
		return err
	} else if part.Gateway == nil {
		return fmt.Errorf("%s is not a gateway's directory", site)
	}
	ctx, cancel := context.WithTimeout(ctx, zoneTimeout)
	defer cancel()
	own, err := get[corev1.Node](ctx, kube, "", node)
	if err != nil {
		slog.Warn("the gateway will prefer no zone, since its node can't be read", "node", node, "error", err)
		return nil
	}
	part.Gateway.Zone = fleet.Zone(own.Labels[corev1.LabelTopologyZone])
	slog.Info("noted the gateway's zone", "zone", part.Gateway.Zone)
	return site.Write(part)
}
