package etcddir

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

// Write is one line of a salvage.
type Write struct {
	// From is "log" for a request, which may have failed when it was applied, or "database" for a result.
	From string `json:"from"`
	// Entry is set for the log, and Revision for the database.
	Entry    fleet.Position `json:"entry,omitzero"`
	Revision fleet.Revision `json:"revision,omitempty"`
	// Committed is false where this directory does not show it. The client may still have had a reply.
	Committed bool `json:"committed"`
	// MayBeKept is set if the cluster may have applied another proposal of this request, perhaps with another result.
	MayBeKept bool `json:"mayBeKept,omitempty"`
	Operation
}

// Operation is what a write does. Each of its byte strings is given as text if it is valid UTF-8,
// and otherwise in the field that ends in Base64.
type Operation struct {
	// Op is put, delete, txn, or other for leases, users and roles.
	Op             string `json:"op"`
	Key            string `json:"key,omitempty"`
	KeyBase64      []byte `json:"keyBase64,omitempty"`
	RangeEnd       string `json:"rangeEnd,omitempty"`
	RangeEndBase64 []byte `json:"rangeEndBase64,omitempty"`
	Value          string `json:"value,omitempty"`
	ValueBase64    []byte `json:"valueBase64,omitempty"`
	Lease          int64  `json:"lease,omitempty,string"`
	// KeepValue and KeepLease are a put's options to leave those as they are.
	KeepValue bool `json:"keepValue,omitempty"`
	KeepLease bool `json:"keepLease,omitempty"`
	// Then and Else are a txn's writes.
	Then []Operation `json:"then,omitempty"`
	Else []Operation `json:"else,omitempty"`
	// Request is a txn's comparisons, or all of another request, in the JSON of etcd's own gateway.
	Request json.RawMessage `json:"request,omitempty"`
}

// Gap is the last line of a salvage that may lack a lost write, or have a kept one.
type Gap struct {
	Gap string `json:"gap"`
	// Last is the entry that a salvage of remnants reached.
	Last fleet.Position `json:"last,omitzero"`
}

// Salvage writes, as JSON lines in their order, the writes that a directory holds and that an override lost.
// Where this directory's log no longer reaches back to what was kept, the database gives the keys that
// were written since. A damaged log or database gives its usable part, and then the refusal.
func Salvage(dataDir string, loss fleet.Loss, w io.Writer) error {
	c, fault := read(dataDir)
	if c.disk == nil {
		return fault
	}
	out, log := newLines(w), c.disk.Log
	var db etcddb.Coverage
	if !loss.Kept.Holds(log.Base) {
		fault = cmp.Or(fault, sums.Scrub(c.db.Path))
		var err error
		if db, err = etcddb.CoverageOf(c.db.Path, loss, *c.disk); err != nil {
			return err
		}
		if err := boltfile.View(c.db.Path, func(b *boltfile.File) error { return salvageKeys(b, db.Above, loss.Forked(), out) }); err != nil {
			return err
		}
	}
	lost := newSifter(loss, log.Base, out)
	err := c.dir.Entries(log, func(e walfile.Entry, _ []byte) error {
		if e.Index <= db.Through {
			if op, _ := describeRequest(etcddb.Request(e)); op.Op != "other" {
				lost.pass(e.Position)
				return nil
			}
		}
		return lost.sift(e, c.disk.Commit.Index)
	})
	if err == nil && len(db.Gaps) > 0 {
		err = out.Encode(Gap{Gap: fmt.Sprintf("its log has only the writes after entry %s, and %s", log.Base, strings.Join(db.Gaps, "; "))})
	}
	return cmp.Or(err, fault)
}

// SalvageTail is Salvage for a tail that leads from after to last, such as a mirror's. Its entries are
// known to be committed up to commit.
func SalvageTail(tail io.Reader, after, last fleet.Position, commit fleet.Index, loss fleet.Loss, w io.Writer) error {
	lost := newSifter(loss, after, newLines(w))
	return walfile.EachOfTail(tail, after, last, func(e walfile.Entry) error { return lost.sift(e, commit) })
}

func newLines(w io.Writer) *json.Encoder {
	out := json.NewEncoder(w)
	out.SetEscapeHTML(false)
	return out
}

func salvageKeys(b *boltfile.File, above fleet.Revision, mayBeKept bool, out *json.Encoder) error {
	return etcddb.EachRow(b, above, func(revision fleet.Revision, key, value []byte) error {
		kv, deleted, err := sums.ParseRow(key, value)
		if kv == nil {
			return err
		}
		op := describePut(&pb.PutRequest{Key: kv.Key, Value: kv.Value, Lease: kv.Lease})
		if deleted {
			op.Op = "delete"
		}
		return out.Encode(Write{From: "database", Revision: revision, Committed: true, MayBeKept: mayBeKept, Operation: op})
	})
}

// IsClientsWrite reports whether an entry is a write that only a client asks for. A leader revokes leases by itself.
func IsClientsWrite(e walfile.Entry) bool {
	r := etcddb.Request(e)
	_, writes := describeRequest(r)
	return writes && r.LeaseRevoke == nil
}

func describeRequest(r *pb.InternalRaftRequest) (op Operation, writes bool) {
	switch {
	case r == nil, r.Range != nil, r.Compaction != nil, r.Alarm != nil, r.LeaseCheckpoint != nil, r.Authenticate != nil,
		r.AuthStatus != nil, r.AuthUserGet != nil, r.AuthUserList != nil, r.AuthRoleGet != nil, r.AuthRoleList != nil:
		return op, false
	case r.Put != nil:
		return describePut(r.Put), true
	case r.DeleteRange != nil:
		return describeDelete(r.DeleteRange), true
	case r.Txn != nil:
		return describeTxn(r.Txn)
	}
	r.Header, r.ID = nil, 0
	return Operation{Op: "other", Request: asJSON(r)}, true
}

func describePut(r *pb.PutRequest) Operation {
	op := Operation{Op: "put", Lease: r.Lease, KeepValue: r.IgnoreValue, KeepLease: r.IgnoreLease}
	op.Key, op.KeyBase64 = textOrBytes(r.Key)
	op.Value, op.ValueBase64 = textOrBytes(r.Value)
	return op
}

func describeDelete(r *pb.DeleteRangeRequest) Operation {
	op := Operation{Op: "delete"}
	op.Key, op.KeyBase64 = textOrBytes(r.Key)
	op.RangeEnd, op.RangeEndBase64 = textOrBytes(r.RangeEnd)
	return op
}

func describeTxn(r *pb.TxnRequest) (op Operation, writes bool) {
	branch := func(requests []*pb.RequestOp) (ops []Operation) {
		for _, r := range requests {
			if op, writes := describeRequest(&pb.InternalRaftRequest{
				Put: r.GetRequestPut(), DeleteRange: r.GetRequestDeleteRange(), Txn: r.GetRequestTxn(), Range: r.GetRequestRange(),
			}); writes {
				ops = append(ops, op)
			}
		}
		return ops
	}
	op = Operation{Op: "txn", Then: branch(r.Success), Else: branch(r.Failure), Request: asJSON(&pb.TxnRequest{Compare: r.Compare})}
	return op, len(op.Then)+len(op.Else) > 0
}

func textOrBytes(b []byte) (string, []byte) {
	if utf8.Valid(b) {
		return string(b), nil
	}
	return "", b
}

func asJSON(m proto.Message) json.RawMessage {
	b, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m) // fails only on text that Unmarshal refuses too
	return b
}
