package retry

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// renewals is the conversation of a stream that keeps leases alive. A member answers each renewal in its turn, and a client may
// rely on that order. To renew a lease twice does no harm, since a lease may always outlast its TTL.
type renewals struct{ unanswered []int64 }

func newRenewals() *renewals { return new(renewals) }

func (rs *renewals) request(data []byte) []byte {
	var r pb.LeaseKeepAliveRequest
	if proto.Unmarshal(data, &r) == nil { // or else the member ends the stream
		rs.unanswered = append(rs.unanswered, r.ID)
	}
	return data
}

func (rs *renewals) response([]byte) fate {
	rs.unanswered = rs.unanswered[min(1, len(rs.unanswered)):]
	return passed
}

func (rs *renewals) resume() (again [][]byte, _ bool) {
	for _, id := range rs.unanswered {
		again = append(again, encode(&pb.LeaseKeepAliveRequest{ID: id}))
	}
	return again, true
}

func (rs *renewals) size() int { return 8 * len(rs.unanswered) }

// encode is for a message with no text, which can't fail.
func encode(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}
