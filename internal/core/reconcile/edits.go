package reconcile

import (
	"reflect"

	"requorum/internal/core/fleet"
)

// passOverEdits has a look at a cluster that is down stand for a later record, if that differs in nothing that a look
// depends on. Otherwise edits that came faster than the looks would keep the cluster down.
func (l *look) passOverEdits() {
	r, newest := l.r, l.current
	if c := l.cluster; !r.reconciles || c.Override != nil || c.Provisional != nil || c.Unproved != nil {
		return
	}
	if cached := r.view.Cached(); cached != nil && cached.Version > newest.Version {
		newest = cached
	}
	if newest.Version > r.record.Version && onlyEdited(l.cluster, newest.Cluster) {
		r.record = &Record{newest.Clone(), newest.Version}
		l.current, l.cluster, l.seen.Cluster = r.record, &r.record.Cluster, r.record.Cluster
	}
}

func onlyEdited(was *fleet.Cluster, is fleet.Cluster) bool {
	is.Spec.Priority, is.Spec.Labels = was.Spec.Priority, was.Spec.Labels
	return reflect.DeepEqual(*was, is)
}
