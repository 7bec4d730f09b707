package plan

import (
	"reflect"

	"requorum/internal/core/fleet"
)

// Unstall is all that is done for a paused cluster: a mirror that holds its member up is released, as it is while
// there is no quorum. The mirror is the fleet's own doing, and must not shut a cluster whose voters run.
// One that holds back a start still needs the proof of a quorum, since no recovery can read it instead.
func Unstall(o Observation) Decision {
	o.Volumes = withoutLeaving(o.Volumes)
	p := &planner{Observation: o, next: o.Cluster.Clone(), out: Decision{Memory: Memory{}}}
	if o.Cluster.Phase != fleet.Open || o.Cluster.Deleting || o.Cluster.Override != nil {
		return p.out
	}
	p.confirmMirrors()
	p.adjustMirrors(nil, p.alone)
	if !reflect.DeepEqual(p.next, o.Cluster) {
		p.out.Record = &p.next
	}
	return p.out
}
