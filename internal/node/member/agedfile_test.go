package member

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/sums"
)

// Ageing a database by its own writes takes minutes for each GB. This writes what that leads to: each key's second version,
// three to a page, with the pages in no order and some free ones among them.
const (
	agedPage, agedValue        = 4096, 1024
	leafRows, branchChildren   = 3, 100
	freePercent, firstRevision = 7, 1 << 24
)

func agedKey(n int) string { return fmt.Sprintf("/aged/%016x/key", uint64(n)*0x9e3779b97f4a7c15) }

// agedNode is a leaf, or a branch of the nodes from first up to end. row is its first row.
type agedNode struct{ row, first, end int32 }

// ageFile gives a stopped member's database so many keys in place of its own, of which it must have more than a page.
func ageFile(t testing.TB, path string, keys int) {
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	var oldRoot, size uint64
	require.NoError(t, db.View(func(tx *bbolt.Tx) error {
		oldRoot, size = uint64(tx.Bucket([]byte("key")).Root()), uint64(tx.Size())
		return nil
	}))
	require.NoError(t, db.Close())
	head, err := os.ReadFile(path)
	require.NoError(t, err)

	var nodes []agedNode
	for row := 0; row < keys; row += leafRows {
		nodes = append(nodes, agedNode{row: int32(row)})
	}
	for first, end := 0, len(nodes); end-first > 1; first, end = end, len(nodes) {
		for child := first; child < end; child += branchChildren {
			nodes = append(nodes, agedNode{nodes[child].row, int32(child), int32(min(child+branchChildren, end))})
		}
	}
	nodeAt, pageOf := rand.Perm(len(nodes)*100/(100-freePercent)), make([]uint64, len(nodes))
	for slot, n := range nodeAt {
		if n < len(nodes) {
			pageOf[n] = size/agedPage + uint64(slot)
		}
	}

	little := binary.LittleEndian
	head = bytes.ReplaceAll(head[:size], little.AppendUint64([]byte("key"), oldRoot), little.AppendUint64([]byte("key"), pageOf[len(nodes)-1]))
	for _, meta := range [][]byte{head[16:], head[agedPage+16:]} {
		little.PutUint64(meta[40:], size/agedPage+uint64(len(nodeAt)))
		sum := fnv.New64a()
		sum.Write(meta[:56])
		little.PutUint64(meta[56:], sum.Sum64())
	}
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	out, random, value := bufio.NewWriterSize(file, 1<<20), rand.NewChaCha8([32]byte{}), make([]byte, agedValue)
	_, _ = out.Write(head) // Flush has any error
	name := func(row int32) []byte {
		return index.Name(rows.Place{Revision: firstRevision + fleet.Revision(row)}, false)
	}
	page := make([]byte, agedPage)
	for _, n := range nodeAt {
		if clear(page); n < len(nodes) {
			node, kind, count := nodes[n], 1, int(nodes[n].end-nodes[n].first)
			if count == 0 {
				kind, count = 2, min(leafRows, keys-int(node.row))
			}
			little.PutUint64(page, pageOf[n])
			little.PutUint32(page[8:], uint32(kind|count<<16))
			for i, at := 0, 16+16*count; i < count; i++ {
				element, offset := page[16+16*i:], uint64(at-16-16*i)
				if kind == 1 {
					child := node.first + int32(i)
					little.PutUint64(element, offset|17<<32)
					little.PutUint64(element[8:], pageOf[child])
					at += copy(page[at:], name(nodes[child].row))
					continue
				}
				row := node.row + int32(i)
				_, _ = random.Read(value) // it never fails
				kv, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte(agedKey(int(row))), Value: value, CreateRevision: 2 + int64(row), ModRevision: firstRevision + int64(row), Version: 2})
				require.NoError(t, err)
				little.PutUint64(element, offset<<32)
				little.PutUint64(element[8:], 17|uint64(len(kv))<<32)
				at += copy(page[at:], append(name(row), kv...))
			}
		}
		_, _ = out.Write(page)
	}
	require.NoError(t, out.Flush())
	require.NoError(t, sums.Resum(path))
}
