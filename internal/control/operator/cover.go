package operator

import "requorum/internal/core/fleet"

// Floors are all that the reports have shown of a cluster. They say which of its mirrors have a base.
func (o *Operator) Floors(uid fleet.ClusterUID) fleet.Floors { return o.hints.floorsOf(uid) }
