package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
)

// Every floor of a busy fleet is rewritten at each checkpoint, on every replica, so floors are stored
// packed, many clusters to a key. Each operator has pages of its own, so that two never race for one.
// A cluster's floors are the highest in any of them.
const (
	pagePrefix = "floorpage/"
	// pages is part of the format: a cluster is looked for only on the page that it hashes to.
	pages = 256
	// pageFormat is a page's first byte. Then each cluster has the length of its UID, the UID, the number
	// of its floors and five numbers for each, all as varints.
	pageFormat = 1
)

// pagesOf is the prefix of every operator's page for a cluster.
func pagesOf(uid fleet.ClusterUID) string {
	return fmt.Sprintf("%s%02x/", pagePrefix, crc32.ChecksumIEEE([]byte(uid))%pages)
}

type page map[fleet.ClusterUID]fleet.Floors

func (p page) encode() []byte {
	data := []byte{pageFormat}
	for _, uid := range slices.Sorted(maps.Keys(p)) {
		data = append(binary.AppendUvarint(data, uint64(len(uid))), uid...)
		data = binary.AppendUvarint(data, uint64(len(p[uid])))
		for key, f := range p[uid] {
			for _, n := range [...]uint64{uint64(key), uint64(f.Starts), uint64(f.Commit.Term), uint64(f.Commit.Index), uint64(f.Revision)} {
				data = binary.AppendUvarint(data, n)
			}
		}
	}
	return data
}

// decodePage returns one cluster's part of a page, or all of it if only is empty.
func decodePage(kv *mvccpb.KeyValue, only fleet.ClusterUID) (page, error) {
	data, whole := kv.Value, true
	number := func() uint64 {
		n, size := binary.Uvarint(data)
		whole, data = whole && size > 0, data[max(size, 0):]
		return n
	}
	format := number()
	if format > pageFormat {
		return nil, fmt.Errorf("%w: %w", fleet.Refuse(fleet.Invalid, "the ledger's %s has format %d, and this version of Requorum reads up to %d", kv.Key, format, pageFormat), errNewer)
	}
	p := page{}
	for whole = format == pageFormat; whole && len(data) > 0; {
		uid := data[:0]
		if size := number(); size <= uint64(len(data)) {
			uid, data = data[:size], data[size:]
		} else {
			whole = false
		}
		var floors fleet.Floors
		if only == "" || string(only) == string(uid) {
			floors = fleet.Floors{}
			p[fleet.ClusterUID(uid)] = floors
		}
		for left := number(); left > 0 && whole; left-- {
			key, starts, term, index, revision := number(), number(), number(), number(), number()
			if floors != nil {
				floors[fleet.FloorKey(key)] = fleet.Floor{Starts: fleet.Starts(starts), Commit: fleet.Position{Term: fleet.Term(term), Index: fleet.Index(index)}, Revision: fleet.Revision(revision)}
			}
		}
	}
	if !whole {
		return nil, fleet.Refuse(fleet.Damaged, "the ledger's %s is no whole page of floors", kv.Key)
	}
	return p, nil
}
