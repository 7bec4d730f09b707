package kubernetes

import (
	"crypto/sha256"
	"encoding/hex"

	"k8s.io/apimachinery/pkg/labels"

	"requorum/internal/core/fleet"
)

// sourceLabel has a digest of the address that a cluster was adopted from. A rebuild of the ledger keeps labels, but not that address.
const sourceLabel = group + "/adopted-from"

// fleetLabels leaves room for a tenant's two, and so omits the sourceLabel if the object's own take all the rest.
func (c *EtcdCluster) fleetLabels() fleet.Labels {
	if c.Spec.Adopt == nil || len(c.Spec.Adopt.From) == 0 || len(c.Spec.Labels) >= fleet.MaxLabels-2 {
		return c.Spec.Labels
	}
	digest := sha256.Sum256([]byte(c.Spec.Adopt.From[0]))
	return fleet.Labels(labels.Merge(labels.Set(c.Spec.Labels), labels.Set{sourceLabel: hex.EncodeToString(digest[:16])}))
}

func sameSource(a, b fleet.Spec) bool {
	return a.Labels[sourceLabel] != "" && a.Labels[sourceLabel] == b.Labels[sourceLabel]
}
