package access

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// copies are members by their client URL. One that is absent does not answer.
type copies struct {
	clientv3.Maintenance
	at map[string]*clientv3.HashKVResponse
}

func (c copies) Status(_ context.Context, url string) (*clientv3.StatusResponse, error) {
	if c.at[url] == nil {
		return nil, errors.New("silence")
	}
	return &clientv3.StatusResponse{Header: c.at[url].Header}, nil
}

func (c copies) hash(_ context.Context, m fleet.Member, at fleet.Revision) (message.HashReply, error) {
	held := c.at[m.Address.ClientURL()]
	return message.HashReply{Hash: held.Hash, Revision: at, Compacted: fleet.Revision(held.CompactRevision)}, nil
}

func TestOnlyEqualHashesFromEveryVoterPass(t *testing.T) {
	for problem, spoil := range map[string]func(*fleet.Cluster, copies){
		"":                                 func(*fleet.Cluster, copies) {},
		"a.1 and a.3 differ at revision 7": func(_ *fleet.Cluster, c copies) { c.at["https://a.3"].Hash++ },
		"can't be compared":                func(_ *fleet.Cluster, c copies) { c.at["https://a.3"].CompactRevision++ },
		"a.3 does not answer":              func(_ *fleet.Cluster, c copies) { delete(c.at, "https://a.3") },
		"member 9 has its address":         func(_ *fleet.Cluster, c copies) { c.at["https://a.3"].Header.MemberId = 9 },
		"it has 2 of its 3 voters":         func(r *fleet.Cluster, _ copies) { r.Members[2].Role = fleet.Learner },
	} {
		var record fleet.Cluster
		members := copies{at: map[string]*clientv3.HashKVResponse{}}
		for i := range uint32(3) {
			m := fleet.Member{Volume: fleet.NewVolumeID("a", i+1), ID: fleet.MemberID(i + 1), Role: fleet.Voter}
			m.Address.Client = string(m.Volume)
			record.Members = append(record.Members, m)
			members.at[m.Address.ClientURL()] = &clientv3.HashKVResponse{Header: &pb.ResponseHeader{MemberId: uint64(m.ID), Revision: 7}, Hash: 5}
		}
		spoil(&record, members)
		v := Verification{Members: 3}
		if _, err := v.compareVoters(t.Context(), members, members.hash, record); problem == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, problem)
			require.Equal(t, 2, v.Agreeing)
		}
	}
}
