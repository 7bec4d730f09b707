// Package agedfile writes a database as it lies on a disk after days of writes and compactions.
//
// Ageing a database by its own writes takes minutes for each GB. This writes what that leads to, at the disk's speed:
// three rows to a page, the pages in no order, and some free ones among them.
package agedfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/sums"
)

// FirstRevision is that of the first row, and of the last compaction. Earlier ones are left for the keys' creation.
const FirstRevision = 1 << 24

const (
	pageBytes                = 4096
	leafRows, branchChildren = 3, 100
	freePercent              = 7
	// These are of bbolt's format.
	branchPage, leafPage       = 1, 2
	headerBytes, elementBytes  = 16, 16
	metaPagesAt, metaSummedEnd = 40, 56
)

var little = binary.LittleEndian

// Row returns the nth row, whose key and value may have 1,300 bytes together. Its ModRevision is set for it.
type Row func(n int) *mvccpb.KeyValue

// Write gives so many rows to the database of a stopped member. It refuses one that has ever had a key.
func Write(path string, count int, row Row) error {
	head, root, err := readEmpty(path)
	if err != nil {
		return err
	}
	t := newTree(count, uint64(len(head)/pageBytes))
	t.graft(head, root)
	file, err := os.Create(path + ".aged")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	out := bufio.NewWriterSize(file, 1<<20)
	_, _ = out.Write(head) // Flush has any error
	if err := errors.Join(t.write(out, row), out.Flush(), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := sums.Resum(file.Name()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// readEmpty returns the pages of a database like this one, whose bucket of keys has a page of its own, and that page.
func readEmpty(path string) (pages []byte, root uint64, _ error) {
	original, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil, 0, fmt.Errorf("%s, whose member must be stopped: %w", path, err)
	}
	draft := path + ".draft"
	defer os.Remove(draft)
	err = original.View(func(tx *bbolt.Tx) error {
		if keys := tx.Bucket(schema.Key.Name()); keys == nil || keys.Stats().KeyN > 0 {
			return fleet.Refuse(fleet.Invalid, "%s is not the database of a cluster that has never had a key", path)
		}
		return tx.CopyFile(draft, 0o600)
	})
	if err = errors.Join(err, original.Close()); err != nil {
		return nil, 0, err
	}
	db, err := bbolt.Open(draft, 0, &bbolt.Options{NoFreelistSync: true, NoSync: true})
	if err != nil {
		return nil, 0, err
	}
	defer db.Close()
	var size int64
	if err := errors.Join(
		db.Update(func(tx *bbolt.Tx) error {
			// A member takes a file that has never been compacted to lie in order.
			meta := tx.Bucket(schema.Meta.Name())
			return errors.Join(meta.Put(schema.ScheduledCompactKeyName, nameOf(0)), meta.Put(schema.FinishedCompactKeyName, nameOf(0)),
				tx.Bucket(schema.Key.Name()).Put(nameOf(0), make([]byte, pageBytes/2)))
		}),
		db.View(func(tx *bbolt.Tx) error {
			root, size = uint64(tx.Bucket(schema.Key.Name()).Root()), tx.Size()
			return nil
		}),
	); err != nil {
		return nil, 0, err
	}
	if pages, err = os.ReadFile(draft); err != nil {
		return nil, 0, err
	}
	return pages[:size], root, nil
}

func nameOf(row int32) []byte {
	return index.Name(rows.Place{Revision: FirstRevision + fleet.Revision(row)}, false)
}

// node is a leaf, or a branch of the nodes from first up to end. row is its first row.
type node struct{ row, first, end int32 }

type tree struct {
	rows int
	// nodes ends with the root.
	nodes []node
	// nodeAt has an entry for each page from firstPage on. One that names no node is a free page.
	nodeAt    []int
	firstPage uint64
	pageOf    []uint64
}

func newTree(count int, firstPage uint64) *tree {
	t := &tree{rows: count, firstPage: firstPage}
	for row := 0; row < count; row += leafRows {
		t.nodes = append(t.nodes, node{row: int32(row)})
	}
	for first, end := 0, len(t.nodes); end-first > 1; first, end = end, len(t.nodes) {
		for child := first; child < end; child += branchChildren {
			t.nodes = append(t.nodes, node{t.nodes[child].row, int32(child), int32(min(child+branchChildren, end))})
		}
	}
	t.nodeAt, t.pageOf = rand.Perm(len(t.nodes)*100/(100-freePercent)), make([]uint64, len(t.nodes))
	for slot, n := range t.nodeAt {
		if n < len(t.nodes) {
			t.pageOf[n] = firstPage + uint64(slot)
		}
	}
	return t
}

// graft makes a file's first pages lead to the tree, in place of an old root.
func (t *tree) graft(head []byte, oldRoot uint64) {
	bucket := func(root uint64) []byte { return little.AppendUint64(bytes.Clone(schema.Key.Name()), root) }
	copy(head, bytes.ReplaceAll(head, bucket(oldRoot), bucket(t.pageOf[len(t.nodes)-1])))
	for _, meta := range [][]byte{head[headerBytes:], head[pageBytes+headerBytes:]} {
		little.PutUint64(meta[metaPagesAt:], t.firstPage+uint64(len(t.nodeAt)))
		sum := fnv.New64a()
		sum.Write(meta[:metaSummedEnd])
		little.PutUint64(meta[metaSummedEnd:], sum.Sum64())
	}
}

func (t *tree) write(out io.Writer, row Row) error {
	page := make([]byte, pageBytes)
	for _, n := range t.nodeAt {
		clear(page)
		switch {
		case n >= len(t.nodes):
		case t.nodes[n].end > 0:
			t.fillBranch(page, n)
		default:
			if err := t.fillLeaf(page, n, row); err != nil {
				return err
			}
		}
		if _, err := out.Write(page); err != nil {
			return err
		}
	}
	return nil
}

// begin writes a page's header, and returns where its keys start.
func (t *tree) begin(page []byte, n, kind, count int) int {
	little.PutUint64(page, t.pageOf[n])
	little.PutUint32(page[8:], uint32(kind|count<<16))
	return headerBytes + elementBytes*count
}

func (t *tree) fillBranch(page []byte, n int) {
	first, count := int(t.nodes[n].first), int(t.nodes[n].end-t.nodes[n].first)
	at := t.begin(page, n, branchPage, count)
	for i := range count {
		element, name := headerBytes+elementBytes*i, nameOf(t.nodes[first+i].row)
		little.PutUint64(page[element:], uint64(at-element|len(name)<<32))
		little.PutUint64(page[element+8:], t.pageOf[first+i])
		at += copy(page[at:], name)
	}
}

func (t *tree) fillLeaf(page []byte, n int, row Row) error {
	first := int(t.nodes[n].row)
	count := min(leafRows, t.rows-first)
	at := t.begin(page, n, leafPage, count)
	for i := range count {
		element, name, kv := headerBytes+elementBytes*i, nameOf(int32(first+i)), row(first+i)
		kv.ModRevision = FirstRevision + int64(first+i)
		value, err := proto.Marshal(kv)
		if err != nil {
			return err
		}
		little.PutUint64(page[element:], uint64(at-element)<<32)
		little.PutUint64(page[element+8:], uint64(len(name)|len(value)<<32))
		at += copy(page[at:], append(name, value...))
	}
	return nil
}
