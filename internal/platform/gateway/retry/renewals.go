package retry

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// renewals is the conversation of a stream that keeps leases alive. It counts the unanswered renewals of each lease.
// To renew a lease twice does no harm, since a lease may always outlast its TTL.
type renewals map[int64]int

func newRenewals() renewals { return renewals{} }

func (unanswered renewals) request(data []byte) []byte {
	var r pb.LeaseKeepAliveRequest
	if proto.Unmarshal(data, &r) == nil { // or else the member ends the stream
		unanswered[r.ID]++
	}
	return data
}

func (unanswered renewals) response(data []byte) fate {
	var r pb.LeaseKeepAliveResponse
	if proto.Unmarshal(data, &r) == nil {
		if unanswered[r.ID]--; unanswered[r.ID] <= 0 {
			delete(unanswered, r.ID)
		}
	}
	return passed
}

func (unanswered renewals) resume() (again [][]byte, _ bool) {
	for id, count := range unanswered {
		for range count {
			again = append(again, encode(&pb.LeaseKeepAliveRequest{ID: id}))
		}
	}
	return again, true
}

func (unanswered renewals) size() int { return 32 * len(unanswered) }

// encode is for a message with no text, which can't fail.
func encode(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}
