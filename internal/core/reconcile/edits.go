package reconcile

import (
	"reflect"

	"requorum/internal/core/fleet"
)

// passOverEdits has a look at a cluster that is down stand for a later record, if that differs in nothing that a look
// depends on. Otherwise edits that came faster than the looks would keep the cluster down.
func (l *look) passOverEdits() (passed bool) {
	r, newest := l.r, l.current
	if c := l.cluster; !r.reconciles || !l.thorough || c.Override != nil || c.Provisional != nil || c.Hold != nil {
		return false
	}
	if cached := r.view.Cached(); cached != nil && cached.Version > newest.Version {
		newest = cached
	}
	if passed = newest.Version > r.record.Version && onlyEdited(l.cluster, newest.Cluster); passed {
		r.record = &Record{newest.Clone(), newest.Version}
		l.current, l.cluster, l.seen.Cluster = r.record, &r.record.Cluster, r.record.Cluster
	}
	return passed
}

func onlyEdited(was *fleet.Cluster, is fleet.Cluster) bool {
	is.Spec = was.Spec
	return reflect.DeepEqual(*was, is)
}
