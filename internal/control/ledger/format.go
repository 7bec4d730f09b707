package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
)

// format is the version of everything that this package stores. A new field needs no new format: an
// operator refuses a value with a field that it does not know, so it never drops one. Removing a field
// does, since only values of earlier formats may have fields to spare. Format 1 had no such rule.
const format = 2

// errNewer marks a value that only a later version of Requorum can be trusted with.
var errNewer = errors.New("upgrade this operator")

const (
	clusterPrefix     = "cluster/"
	certificatePrefix = "certificate/"
	overridePrefix    = "override/"
	floorsPrefix      = "floors/"
	settingsKey       = "settings"
)

func clusterKey(name fleet.ClusterName) string { return clusterPrefix + string(name) }
func floorsKey(uid fleet.ClusterUID) string    { return floorsPrefix + string(uid) }

func certificatesOf(name fleet.ClusterName) string { return certificatePrefix + string(name) + "/" }

func certificateKey(name fleet.ClusterName, g fleet.Generation) string {
	return fmt.Sprintf("%s%010d", certificatesOf(name), g)
}

// overrideKey sorts by time, and is the same however often a record that carries o is written.
func overrideKey(o fleet.Override) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q %q %t", o.Cluster, o.Generation, o.Plan, o.By, o.Reason, o.ConfirmedStopped))
	return fmt.Sprintf("%s%s/%x", overridePrefix, o.At.UTC().Format("20060102T150405.000000000"), sum[:8])
}

// stored wraps every value and file.
type stored[T any] struct {
	Format int `json:"format"`
	// Write lets a writer that had to try again recognise its own earlier attempt.
	Write string `json:"write,omitempty"`
	// Sum is the CRC-32 of Data's bytes in a file. The database has sums of its own.
	Sum  *uint32 `json:"sum,omitempty"`
	Data T       `json:"data"`
}

func encode[T any](data T, write string) ([]byte, error) {
	return json.Marshal(stored[T]{Format: format, Write: write, Data: data})
}

func encodeFile(data any) ([]byte, error) {
	text, err := json.Marshal(data)
	if err != nil {
		return nil, err
	}
	return json.Marshal(stored[json.RawMessage]{Format: format, Sum: new(crc32.ChecksumIEEE(text)), Data: text})
}

// decodeFile checks the sum first, so that a damaged name is not taken for a later version's field.
// Format 1 had no sum.
func decodeFile[T any](name string, text []byte) (data T, _ error) {
	var raw stored[json.RawMessage]
	if json.Unmarshal(text, &raw) == nil && raw.Format <= format && (raw.Format > 1 || raw.Sum != nil) &&
		(raw.Sum == nil || *raw.Sum != crc32.ChecksumIEEE(raw.Data)) {
		return data, fleet.Refuse(fleet.Damaged, "the ledger's %s does not match its checksum", name)
	}
	s, err := decode[T](name, text)
	if raw.Format > format {
		err = fmt.Errorf("%w. If no later version has run here, the file is damaged: remove it, and the replica rejoins", err)
	}
	return s.Data, err
}

func decode[T any](name string, text []byte) (stored[T], error) {
	var s stored[T]
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	unknown := strict.Decode(&s)
	var err error
	if unknown != nil || len(bytes.TrimSpace(text[strict.InputOffset():])) > 0 {
		s = stored[T]{}
		err = json.Unmarshal(text, &s)
	}
	switch {
	case s.Format > format:
		return stored[T]{}, fmt.Errorf("%w: %w", fleet.Refuse(fleet.Invalid, "the ledger's %s has format %d, and this version of Requorum reads up to %d", name, s.Format, format), errNewer)
	case err != nil:
		return stored[T]{}, fleet.Refuse(fleet.Damaged, "the ledger's %s: %v", name, err)
	case s.Format == 0:
		return stored[T]{}, fleet.Refuse(fleet.Damaged, "the ledger's %s has no format", name)
	case s.Format == format && unknown != nil:
		return stored[T]{}, fmt.Errorf("%w: %w", fleet.Refuse(fleet.Invalid, "a later version of Requorum wrote the ledger's %s (%v)", name, unknown), errNewer)
	}
	return s, nil
}

func valueOf[T any](kv *mvccpb.KeyValue) (T, error) {
	s, err := decode[T](string(kv.Key), kv.Value)
	if old, converts := any(&s.Data).(interface{ Convert() }); converts {
		old.Convert()
	}
	return s.Data, err
}

func recordOf(kv *mvccpb.KeyValue) (Record, error) {
	c, err := valueOf[fleet.Cluster](kv)
	return Record{Cluster: c, Version: Version(kv.ModRevision)}, err
}

func oneKey(key string) *pb.RangeRequest { return &pb.RangeRequest{Key: []byte(key)} }

func under(prefix string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))}
}

// isAt holds if the key was last written at v, or if it is absent and v is 0.
func isAt(key string, v Version) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(v)}}
}

func putOp(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

// putIfAt is a compare-and-swap whose failure does not fail the transaction around it.
func putIfAt(key string, v Version, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{
		Compare: []*pb.Compare{isAt(key, v)}, Success: []*pb.RequestOp{putOp(key, value)},
	}}}
}

func deleteOp(keys *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: keys.Key, RangeEnd: keys.RangeEnd}}}
}

func rangeOp(keys *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: keys}}
}
