package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	probeTimeout = 5 * time.Second
	// Hashing reads a whole database, and the largest take this long on a slow disk.
	hashTimeout = 5 * time.Minute
	// A voter may be a moment behind the revision, or the tenant may compact between two hashes.
	hashAttempts, hashRetryAfter = 5, 300 * time.Millisecond
)

// Verification is what a client found when it used a cluster. A check that could not run has failed.
type Verification struct {
	Cluster    fleet.ClusterName `json:"cluster"`
	OK         bool              `json:"ok"`
	Generation fleet.Generation  `json:"generation"`
	Wrote      bool              `json:"wrote"`
	Read       bool              `json:"read"`
	// Agreeing voters, out of the Members wanted, have the same hash of their keys at Revision.
	Agreeing int            `json:"agreeing"`
	Members  int            `json:"members"`
	Revision fleet.Revision `json:"revision"`
	Problem  string         `json:"problem,omitempty"`
	// Follows is set for an adoption's copy, and a standby. Neither takes a write of its own.
	Follows bool `json:"follows,omitempty"`
	// NoGateway is set if the only failure is that its stable address can't be reached from here. Its members passed at their own.
	NoGateway bool `json:"noGateway,omitempty"`
}

// Verify uses a cluster as its tenant would, and changes nothing that the tenant can see. What it
// finds is in the result; an error means that it could not get as far as trying.
func (c *Client) Verify(ctx context.Context, name fleet.ClusterName) (Verification, error) {
	history, err := Read(ctx, c, api.GetHistory, name)
	if err != nil {
		return Verification{}, err
	}
	// Checking a fleet must not leave every tenant's key on this machine.
	dir, err := os.MkdirTemp("", "requorum-verify-")
	if err != nil {
		return Verification{}, err
	}
	defer os.RemoveAll(dir)
	// etcd turns its auth on only if root exists, and ignores the name while it is off.
	tenant, err := c.tenantIn(ctx, pki.Dir(dir), name, "root")
	if err != nil {
		return Verification{}, err
	}
	config, err := tenant.TLS()
	if err != nil {
		return Verification{}, err
	}
	v := Verification{Cluster: name, Generation: history.Record.Generation, Members: history.Record.Spec.Members}
	if v.Follows, err = c.follows(ctx, history.Record); err != nil {
		return Verification{}, err
	}
	// Members of release 0.1 hash their rows in the order of the keys, which takes far longer if they are not in memory.
	call := api.Hash
	if history.FleetVersion >= fleet.Version02 {
		call = api.SumAndScrub
	}
	members := rpc.NewClient(c.creds, pki.Member)
	defer members.CloseIdleConnections()
	hash := func(ctx context.Context, m fleet.Member, at fleet.Revision) (message.HashReply, error) {
		return call.Call(ctx, members, m.Address.Control, api.HashRequest{Identity: history.Record.Identity(m), Revision: at})
	}
	if err := v.check(ctx, history.Record, tenant.Endpoints, config, hash); err == nil {
		v.OK = true
	} else if unreached := reach(ctx, tenant.Endpoints[0]); unreached == nil {
		v.Problem = err.Error()
	} else if err := v.check(ctx, history.Record, tenant.Members, config, hash); err != nil {
		v.Problem = fmt.Sprintf("no gateway answers here (%v), and at its members: %v", unreached, err)
	} else {
		v.Problem, v.NoGateway = fmt.Sprintf("its members pass, but no gateway answers here (%v)", unreached), true
	}
	return v, ctx.Err()
}

// follows reports whether a cluster is still the copy of one that is being adopted, or is a standby.
func (c *Client) follows(ctx context.Context, record fleet.Cluster) (bool, error) {
	if record.Spec.Seed != nil {
		if rows, err := Read(ctx, c, api.GetSummaries, []fleet.ClusterName{record.Spec.Name}); err != nil || len(rows) > 0 && rows[0].Standby != nil {
			return true, err
		}
	}
	all, err := Read(ctx, c, api.ListAdoptions, []fleet.ClusterName{record.Spec.Name})
	if fleet.ReasonOf(err) == fleet.NotFound {
		return false, nil
	}
	return slices.ContainsFunc(all, func(a api.Adoption) bool { return a.UID == record.UID && a.Stage != adoption.Adopted }), err
}

// reach says why no connection can be made, which etcd's client would report only as a time-out.
func reach(ctx context.Context, endpoint string) error {
	conn, err := kernel.DialWith(ctx, &net.Dialer{Timeout: probeTimeout}, strings.TrimPrefix(endpoint, "https://"))
	if err != nil {
		return err
	}
	return conn.Close()
}

func (v *Verification) check(ctx context.Context, record fleet.Cluster, endpoints []string, config *tls.Config, hash hasher) error {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: config, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer etcd.Close()
	probe, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	absent, wroteAt := "\x00requorum-verify/"+rand.Text(), int64(0)
	if !v.Follows {
		// A put whose condition is false goes through the log and the quota like any write, and is synced
		// by a majority, but makes no key, revision or watch event.
		wrote, err := etcd.Txn(probe).If(clientv3.Compare(clientv3.Version(absent), "<", 0)).Then(clientv3.OpPut(absent, "")).Commit()
		if err != nil {
			return fmt.Errorf("the write failed: %w", err)
		} else if err := checkOrigin(wrote.Header, record); err != nil {
			return err
		}
		v.Wrote, wroteAt = true, wrote.Header.Revision
	}
	read, err := etcd.Get(metadata.AppendToOutgoingContext(probe, api.ReadCopyHeader, "yes"), absent)
	if err != nil {
		return fmt.Errorf("the read failed: %w", err)
	} else if err := checkOrigin(read.Header, record); err != nil {
		return err
	}
	if read.Header.Revision < wroteAt {
		return fmt.Errorf("the read saw revision %d after a write at %d", read.Header.Revision, wroteAt)
	}
	v.Read, v.Revision = true, fleet.Revision(read.Header.Revision)
	for attempt := 1; ; attempt++ {
		again, err := v.compareVoters(ctx, etcd, hash, record)
		if !again || attempt == hashAttempts {
			return err
		}
		time.Sleep(hashRetryAfter)
	}
}

func checkOrigin(header *pb.ResponseHeader, record fleet.Cluster) error {
	// A hot recovery keeps the etcd cluster's ID, so only the term tells its generations apart.
	id, term := fleet.EtcdClusterID(header.ClusterId), fleet.Term(header.RaftTerm)
	if id != record.UID.EtcdClusterID(cmp.Or(record.Lineage, record.Generation)) || term.Generation() != record.Generation {
		return fmt.Errorf("etcd cluster %x answered, which is not generation %d", id, record.Generation)
	}
	return nil
}

// hasher asks a member for its own hash. etcd's HashKV would stop its writes until it had read the database.
type hasher func(context.Context, fleet.Member, fleet.Revision) (message.HashReply, error)

// compareVoters hashes each voter's keys at one revision. again says that the tenant got in the way.
func (v *Verification) compareVoters(ctx context.Context, etcd clientv3.Maintenance, hashOf hasher, record fleet.Cluster) (again bool, err error) {
	var first *message.HashReply
	var failures []error
	var answering []fleet.Member
	v.Agreeing = 0
	for _, m := range record.Members {
		if m.Role != fleet.Voter {
			continue
		}
		// A short call first, so that a dead member is not given a large database's time.
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		status, err := etcd.Status(probe, m.Address.ClientURL())
		cancel()
		if err == nil && fleet.MemberID(status.Header.MemberId) != m.ID {
			err = fmt.Errorf("member %x has its address", status.Header.MemberId)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s does not answer: %w", m.Volume, err))
			continue
		}
		v.Revision, answering = max(v.Revision, fleet.Revision(status.Header.Revision)), append(answering, m)
	}
	// They are asked together, so that a compaction seldom comes between two.
	hashing, cancel := context.WithTimeout(ctx, hashTimeout)
	defer cancel()
	hashes, errs := make([]message.HashReply, len(answering)), make([]error, len(answering))
	var asking sync.WaitGroup
	for i, m := range answering {
		asking.Go(func() { hashes[i], errs[i] = hashOf(hashing, m, v.Revision) })
	}
	asking.Wait()
	for i, m := range answering {
		switch hash, err := hashes[i], errs[i]; {
		case err != nil:
			return hashing.Err() == nil, fmt.Errorf("%s gave no hash: %w", m.Volume, err)
		case first == nil:
			first = &hash
		case !hash.Comparable(*first):
			return true, fmt.Errorf("%s is compacted to another revision, so its hash can't be compared", m.Volume)
		case hash.Hash != first.Hash:
			return false, fmt.Errorf("the keys of %s and %s differ at revision %d", answering[0].Volume, m.Volume, v.Revision)
		}
		v.Agreeing++
	}
	if len(failures) == 0 && v.Agreeing < v.Members {
		return false, fmt.Errorf("it has %d of its %d voters", v.Agreeing, v.Members)
	}
	return false, errors.Join(failures...)
}
