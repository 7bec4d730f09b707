package sums

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/node/boltfile"
)

// Export is a Snapshot for use outside the cluster, in which no lease has a checkpoint. Stock etcd would
// renew a lease only as far as that, and the entry that cleared it may come after the snapshot.
func (b *Backend) Export() backend.Snapshot { return export{b.snapshot()} }

type export struct{ snapshot }

// FileOf reads the commit of a snapshot from Export.
func FileOf(s backend.Snapshot) *boltfile.File { return s.(export).file() }

// WriteTo changes rows on their way out, and keeps the length of each.
func (e export) WriteTo(w io.Writer) (int64, error) {
	patches, err := e.patches()
	if err != nil {
		e.b.fail(err)
		return 0, err
	}
	return e.snapshot.WriteTo(&patcher{w: w, patches: patches})
}

// patch is what stands at a place in the file.
type patch struct {
	at    int64
	bytes []byte
}

// patches returns the rows of the leases that have a checkpoint and the digest that goes with them, in the file's order.
func (e export) patches() (all []patch, _ error) {
	var stored, sent total
	err := e.file().Locate(leaseName, func(key, value []byte, at int64) error {
		row := withoutCheckpoint(value)
		stored.add(checksumOf(key, value))
		sent.add(checksumOf(key, row))
		if !bytes.Equal(row, value) {
			all = append(all, patch{at, row})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = e.file().Locate(ownName, func(key, value []byte, at int64) error {
		d, err := parseDigest(key, value)
		if err != nil {
			return err
		}
		if err := d.expect(leaseName, stored); err != nil || sent == stored { // so that no damage is summed in
			return err
		}
		d.Buckets[leaseName] = sent
		row := d.encode()
		if len(row) != len(value) {
			return damaged("the database's digest is not the one that its last commit wrote")
		}
		all = append(all, patch{at, row})
		return nil
	})
	slices.SortFunc(all, func(a, b patch) int { return cmp.Compare(a.at, b.at) })
	return all, err
}

// withoutCheckpoint returns a lease's row with zero for the time left. A varint may be longer than it needs to be.
func withoutCheckpoint(lease []byte) []byte {
	const remainingTTL, more = 3, 0x80 // a field of leasepb.Lease, and a varint's bit
	row := slices.Clone(lease)
	for rest := row; len(rest) > 0; {
		field, kind, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if field == remainingTTL && kind == protowire.VarintType {
			for i := protowire.SizeTag(field); i < size; i++ {
				rest[i] &= more
			}
		}
		rest = rest[size:]
	}
	return row
}

// patcher passes a file on, with the patches that it has yet to get past.
type patcher struct {
	w       io.Writer
	patches []patch
	at      int64
}

func (p *patcher) Write(chunk []byte) (int, error) {
	start, end := p.at, p.at+int64(len(chunk))
	if len(p.patches) > 0 && p.patches[0].at < end {
		chunk = slices.Clone(chunk)
	}
	for ; len(p.patches) > 0 && p.patches[0].at < end; p.patches = p.patches[1:] {
		next := p.patches[0]
		copy(chunk[max(next.at-start, 0):], next.bytes[max(start-next.at, 0):])
		if next.at+int64(len(next.bytes)) > end {
			break
		}
	}
	p.at = end
	return p.w.Write(chunk)
}
