package kubernetes

import (
	"crypto/sha256"
	"encoding/hex"

	"k8s.io/apimachinery/pkg/labels"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// withSource adds the api.SourceLabel if there is room. A tenant's two and the object's own may take it all.
func (c *EtcdCluster) withSource(others fleet.Labels) fleet.Labels {
	if c.Spec.Adopt == nil || len(c.Spec.Adopt.From) == 0 || len(others) >= fleet.MaxLabels {
		return others
	}
	digest := sha256.Sum256([]byte(c.Spec.Adopt.From[0]))
	return fleet.Labels(labels.Merge(labels.Set(others), labels.Set{api.SourceLabel: hex.EncodeToString(digest[:16])}))
}

func sameSource(a, b fleet.Spec) bool {
	return a.Labels[api.SourceLabel] != "" && a.Labels[api.SourceLabel] == b.Labels[api.SourceLabel]
}
