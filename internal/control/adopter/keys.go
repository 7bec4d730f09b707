package adopter

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

// A page of keys is meant to have pageBytes. One of over mostPageBytes is asked for again, with fewer keys.
const firstPageKeys, mostPageKeys, pageBytes, mostPageBytes = 16, 2048, 4 << 20, 64 << 20

// mismatch is one key as each cluster has it, or nil.
type mismatch struct{ old, fresh *mvccpb.KeyValue }

func (m mismatch) key() string { return string(cmp.Or(m.old, m.fresh).Key) }

// when ranks mismatches. A write that the copy has left out moves every later one, so the earliest is the cause.
func (m mismatch) when() int64 { return cmp.Or(m.old.GetModRevision(), math.MaxInt64) }

func (m mismatch) err() error {
	describe := func(kv *mvccpb.KeyValue) string {
		if kv == nil {
			return ""
		}
		return fmt.Sprintf("version %d at revision %d (%d bytes, lease %x)", kv.Version, kv.ModRevision, len(kv.Value), kv.Lease)
	}
	return differ(fmt.Sprintf("the key %.200q", m.key()), describe(m.old), describe(m.fresh))
}

// compareKeys covers the keys that have not changed since the comparison of changes began. It reads no old revision,
// so no compaction can overtake it.
func (t *attempt) compareKeys(ctx context.Context, leader oldMember) error {
	leader, err := leader.barrier(ctx)
	if err == nil {
		_, err = t.awaitCopy(ctx, leader.applied())
	}
	var found []mismatch
	c, pages := t.comparing, pager{old: leader.client, fresh: t.comparing.copy, from: []byte{0}, limit: firstPageKeys}
	for err == nil && pages.from != nil {
		var unlike []mismatch
		unlike, err = pages.next(ctx)
		unlike = slices.DeleteFunc(unlike, func(m mismatch) bool { return max(m.old.GetModRevision(), m.fresh.GetModRevision()) > c.after })
		if len(unlike) == 0 {
			continue
		}
		if len(found) == 0 { // one may have been deleted between the two reads
			waiting, cancel := context.WithTimeout(ctx, feedTimeout)
			err = c.reach(waiting, pages.revision, pages.revision)
			cancel()
		}
		if _, differs := errors.AsType[fatal](err); differs { // the keys may yet show why
			err = nil
		}
		found = append(found, slices.DeleteFunc(unlike, func(m mismatch) bool { return c.wasDeleted(m.key()) })...)
		slices.SortFunc(found, func(a, b mismatch) int { return cmp.Compare(a.when(), b.when()) })
		found = found[:min(len(found), 1)]
	}
	if err == nil && len(found) > 0 {
		return found[0].err()
	}
	return cmp.Or(err, c.failure())
}

// pager reads the same range of both clusters, a page at a time.
type pager struct {
	old, fresh *clientv3.Client
	// from is nil after the last page.
	from  []byte
	limit int64
	// until ends the stretch that the next page is in, or is nil if that has yet to be found.
	until []byte
	// revision is the later of the two that the last page was read at.
	revision fleet.Revision
}

// stretchKeys bounds the range of a page. etcd counts every key in a range, whatever the limit, and its writes wait meanwhile.
const stretchKeys = 32 * mostPageKeys

var noEnd = []byte{0}

// stretchEnd gives no end if it can't find one, which only costs time.
func (p *pager) stretchEnd(ctx context.Context) []byte {
	names, _ := readPage(ctx, p.fresh, &pb.RangeRequest{Key: p.from, RangeEnd: noEnd, Limit: stretchKeys, KeysOnly: true})
	if !names.GetMore() {
		return noEnd
	}
	return justAfter(names)
}

func justAfter(page *pb.RangeResponse) []byte {
	return append(slices.Clip(page.Kvs[len(page.Kvs)-1].Key), 0)
}

func readPage(ctx context.Context, c *clientv3.Client, keys *pb.RangeRequest) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(readingCopy(ctx), stallAfter)
	defer cancel()
	page, err := pb.NewKVClient(c.ActiveConnection()).Range(ctx, keys, grpc.MaxCallRecvMsgSize(mostPageBytes))
	if err == nil && (page.Header == nil || page.More && len(page.Kvs) == 0) {
		return nil, errOddReply
	}
	return page, err
}

func (p *pager) next(ctx context.Context) ([]mismatch, error) {
	if p.until == nil || bytes.Equal(p.from, p.until) {
		p.until = p.stretchEnd(ctx)
	}
	// Each read ends the range at its last key, if it has more.
	keys, more := &pb.RangeRequest{Key: p.from, RangeEnd: p.until, Limit: p.limit}, !bytes.Equal(p.until, noEnd)
	var pages [2]*pb.RangeResponse
	for i, c := range []*clientv3.Client{p.fresh, p.old} {
		page, err := readPage(ctx, c, keys)
		if status.Code(err) == codes.ResourceExhausted && p.limit > 1 {
			p.limit = max(1, p.limit/8)
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		pages[i] = page
		if page.More {
			keys.RangeEnd, more = justAfter(page), true
		}
	}
	is, was := pages[0], pages[1]
	p.from, p.revision = nil, fleet.Revision(max(is.Header.Revision, was.Header.Revision))
	p.limit = max(1, min(2*p.limit, mostPageKeys, p.limit*pageBytes/int64(proto.Size(is))))
	if more {
		p.from = keys.RangeEnd
		is.Kvs = slices.DeleteFunc(is.Kvs, func(kv *mvccpb.KeyValue) bool { return bytes.Compare(kv.Key, p.from) >= 0 })
	}
	return mismatches(was.Kvs, is.Kvs), nil
}

// mismatches takes two lists in the order of their keys.
func mismatches(was, is []*mvccpb.KeyValue) (unlike []mismatch) {
	for len(was)+len(is) > 0 {
		m := mismatch{head(was), head(is)}
		if order := bytes.Compare(m.old.GetKey(), m.fresh.GetKey()); m.old != nil && order < 0 {
			m.fresh = nil
		} else if m.fresh != nil && order > 0 {
			m.old = nil
		}
		if m.old != nil {
			was = was[1:]
		}
		if m.fresh != nil {
			is = is[1:]
		}
		if !proto.Equal(m.old, m.fresh) {
			unlike = append(unlike, m)
		}
	}
	return unlike
}

func head(all []*mvccpb.KeyValue) *mvccpb.KeyValue {
	if len(all) == 0 {
		return nil
	}
	return all[0]
}
