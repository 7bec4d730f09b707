package tickets

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/ticket"
)

// field holds an entry's ticket. Protobuf lets no message declare this number. The one before it has the entry's time.
const field = protowire.FirstReservedNumber + 1

// Attach returns an encoded request with a ticket.
func Attach(request []byte, t ticket.Ticket) []byte {
	return protowire.AppendBytes(protowire.AppendTag(slices.Clip(request), field, protowire.BytesType), t.Encode())
}

// Of returns the ticket of a logged request. Only a change of keys or of leases can have one. The request may be nil.
func Of(r *pb.InternalRaftRequest) (ticket.Ticket, bool) {
	for rest := r.ProtoReflect().GetUnknown(); len(rest) > 0; {
		number, kind, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if number == field && kind == protowire.BytesType && emptyReply(r) != nil {
			value, _ := protowire.ConsumeBytes(rest[protowire.SizeTag(field):size])
			return ticket.Decode(value)
		}
		rest = rest[size:]
	}
	return ticket.Ticket{}, false
}

type reply interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

func emptyReply(r *pb.InternalRaftRequest) reply {
	switch {
	case r.Put != nil:
		return new(pb.PutResponse)
	case r.DeleteRange != nil:
		return new(pb.DeleteRangeResponse)
	case r.Txn != nil:
		return new(pb.TxnResponse)
	case r.LeaseGrant != nil:
		return new(pb.LeaseGrantResponse)
	case r.LeaseRevoke != nil:
		return new(pb.LeaseRevokeResponse)
	}
	return nil
}

// readsLittle reports whether each read in a transaction gives one key at most.
func readsLittle(txn *pb.TxnRequest) bool {
	return !slices.ContainsFunc(slices.Concat(txn.GetSuccess(), txn.GetFailure()), func(op *pb.RequestOp) bool {
		read := op.GetRequestRange()
		return len(read.GetRangeEnd()) > 0 && read.GetLimit() != 1 || op.GetRequestTxn() != nil && !readsLittle(op.GetRequestTxn())
	})
}
