package kubernetes

import (
	"crypto/sha256"
	"encoding/hex"

	"k8s.io/apimachinery/pkg/labels"

	"requorum/internal/core/fleet"
)

// sourceLabel has a digest of the address that a cluster was adopted from. A rebuild of the ledger keeps labels, but not that address.
const sourceLabel = group + "/adopted-from"

// withSource adds the sourceLabel if there is room. A tenant's two and the object's own may take it all.
func (c *EtcdCluster) withSource(others fleet.Labels) fleet.Labels {
	if c.Spec.Adopt == nil || len(c.Spec.Adopt.From) == 0 || len(others) >= fleet.MaxLabels {
		return others
	}
	digest := sha256.Sum256([]byte(c.Spec.Adopt.From[0]))
	return fleet.Labels(labels.Merge(labels.Set(others), labels.Set{sourceLabel: hex.EncodeToString(digest[:16])}))
}

func sameSource(a, b fleet.Spec) bool {
	return a.Labels[sourceLabel] != "" && a.Labels[sourceLabel] == b.Labels[sourceLabel]
}
