package ledger

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/usage"
)

// usagePrefix has the accounts of what tenants have used. Each page of them has a book, and the hours and days that are over.
// The values are compressed, since a day of 4,000 clusters would otherwise take a megabyte.
const usagePrefix = "usage/"

// UsagePage is a share of the clusters. The pages keep each write small.
type UsagePage uint32

// UsagePages is how many there are. It is part of the stored format.
const UsagePages UsagePage = 8

// UsagePageOf returns a cluster's.
func UsagePageOf(uid fleet.ClusterUID) UsagePage {
	return UsagePage(crc32.ChecksumIEEE([]byte(uid))) % UsagePages
}

func (p UsagePage) book() string { return fmt.Sprintf("%s%d/book", usagePrefix, p) }

func (p UsagePage) periods(unit time.Duration) string {
	return fmt.Sprintf("%s%d/%dh/", usagePrefix, p, unit/time.Hour)
}

func (p UsagePage) period(unit time.Duration, from time.Time) string {
	return p.periods(unit) + from.UTC().Truncate(unit).Format(time.RFC3339)
}

// UpdateUsage changes a page's book, unless enter says that there is nothing to write. It keeps any hour that this closes
// in the same write. It is refused with Mismatch if another operator has written the book meanwhile.
func (s *Store) UpdateUsage(ctx context.Context, p UsagePage, enter func(*usage.Book) (closed *usage.Period, changed bool, _ error)) error {
	book, version, err := getPacked[usage.Book](ctx, s, p.book())
	if err != nil {
		return err
	}
	closed, changed, err := enter(&book)
	if err != nil || !changed {
		return err
	}
	txn := new(pb.TxnRequest)
	if closed != nil {
		if txn.Success, err = s.closeHour(ctx, p, *closed); err != nil {
			return err
		}
	}
	packed, err := pack(book)
	if err == nil {
		_, err = s.swap(ctx, p.book(), version, packed, txn)
	}
	return err
}

// closeHour returns the writes that keep an hour, add it to its day, and drop the oldest of each. Those are
// found by counting and not by the date, so that a wrong clock can't wipe the accounts.
func (s *Store) closeHour(ctx context.Context, p UsagePage, hour usage.Period) (writes []*pb.RequestOp, _ error) {
	day, _, err := getPacked[usage.Period](ctx, s, p.period(usage.Day, hour.From))
	if err != nil {
		return nil, err
	}
	day.From = hour.From.Truncate(usage.Day)
	day.Add(hour)
	for _, each := range []struct {
		usage.Period
		unit time.Duration
		kept int
	}{{hour, time.Hour, usage.KeptHours}, {day, usage.Day, usage.KeptDays}} {
		packed, unpackable := pack(each.Period)
		value, unencodable := encode(packed, "")
		names := under(p.periods(each.unit))
		names.KeysOnly = true
		kept, err := s.read(ctx, names)
		if err := errors.Join(unpackable, unencodable, err); err != nil {
			return nil, err
		}
		if spare := len(kept) - each.kept; spare > 0 {
			writes = append(writes, deleteOp(&pb.RangeRequest{Key: names.Key, RangeEnd: kept[spare].Key}))
		}
		writes = append(writes, putOp(p.period(each.unit, each.From), value))
	}
	return writes, nil
}

// Accounts are a page's book and some of its closed periods, as they were at one moment.
type Accounts struct {
	Book    usage.Book
	Periods []usage.Period
	// Oldest is when the first day began that is still kept, if any is.
	Oldest time.Time
}

// Usage returns a page's accounts from some time on, in hours or in days.
func (s *Store) Usage(ctx context.Context, p UsagePage, unit time.Duration, since time.Time) (a Accounts, _ error) {
	periods, oldest := under(p.periods(unit)), under(p.periods(usage.Day))
	periods.Key, oldest.Limit, oldest.KeysOnly = []byte(p.period(unit, since)), 1, true
	found, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{rangeOp(oneKey(p.book())), rangeOp(periods), rangeOp(oldest)}})
	if err != nil {
		return a, err
	}
	for _, kv := range found.Responses[2].GetResponseRange().Kvs {
		if a.Oldest, err = time.Parse(time.RFC3339, string(kv.Key[len(oldest.Key):])); err != nil {
			return a, err
		}
	}
	for _, kv := range found.Responses[1].GetResponseRange().Kvs {
		period, _, err := unpack[usage.Period](s, []*mvccpb.KeyValue{kv})
		if err != nil {
			return a, err
		}
		a.Periods = append(a.Periods, period)
	}
	a.Book, _, err = unpack[usage.Book](s, found.Responses[0].GetResponseRange().Kvs)
	return a, err
}

func pack(value any) ([]byte, error) {
	var packed bytes.Buffer
	out := gzip.NewWriter(&packed)
	err := errors.Join(json.NewEncoder(out).Encode(value), out.Close())
	return packed.Bytes(), err
}

func getPacked[T any](ctx context.Context, s *Store, key string) (none T, _ Version, _ error) {
	kvs, err := s.read(ctx, oneKey(key))
	if err != nil {
		return none, 0, err
	}
	return unpack[T](s, kvs)
}

// unpack returns the zero value for a key that is absent.
func unpack[T any](s *Store, kvs []*mvccpb.KeyValue) (value T, _ Version, _ error) {
	packed, version, err := firstOf[[]byte](s, kvs)
	if err != nil || version == 0 {
		return value, 0, err
	}
	in, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		err = json.NewDecoder(in).Decode(&value)
	}
	return value, version, err
}
