package member

import (
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/detect"
)

// longEntries tells when the applier is held up by the tenant's own request, such as the deletion of a large prefix. Every
// member has to apply that, so clients would gain nothing by a move. They would lose their calls, that one among them.
type longEntries struct {
	mu sync.Mutex
	// began is set while such an entry is applied. excusedUntil allows the database's commit as long again as the entry took.
	began, excusedUntil time.Time
}

// begin is called before each entry is applied, and end after it.
func (l *longEntries) begin(r *pb.InternalRaftRequest, now func() time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.began = time.Time{}
	if r.LeaseRevoke != nil || len(r.DeleteRange.GetRangeEnd()) > 0 || spansKeys(r.Txn) {
		l.began = now()
	}
}

func (l *longEntries) end(now func() time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.began.IsZero() {
		return
	}
	ended := now()
	if until := ended.Add(min(ended.Sub(l.began), detect.BusyLimit)); until.After(l.excusedUntil) {
		l.excusedUntil = until
	}
	l.began = time.Time{}
}

// excuse reports whether a delay in applying entries is no sign of trouble. That has a limit, since an applier may hang in any entry.
func (l *longEntries) excuse(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.began.IsZero() && now.Sub(l.began) < detect.BusyLimit || now.Before(l.excusedUntil)
}

// spansKeys reports whether a transaction can touch any number of keys.
func spansKeys(txn *pb.TxnRequest) bool {
	spans := func(op *pb.RequestOp) bool {
		return len(op.GetRequestRange().GetRangeEnd())+len(op.GetRequestDeleteRange().GetRangeEnd()) > 0 || spansKeys(op.GetRequestTxn())
	}
	return slices.ContainsFunc(txn.GetSuccess(), spans) || slices.ContainsFunc(txn.GetFailure(), spans) ||
		slices.ContainsFunc(txn.GetCompare(), func(c *pb.Compare) bool { return len(c.RangeEnd) > 0 })
}
