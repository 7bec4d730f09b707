package member

import (
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/durable"
	"requorum/internal/node/etcdhooks"
)

// recordBytes is more than the log adds to an entry, or takes for a hard state.
const recordBytes = 64

// zeros keeps the log written ahead of its end, so that a small save's sync is one request. Raft's loop alone uses it.
type zeros struct {
	ahead  durable.Ahead
	writer etcdhooks.Zeros
	// room is about how much is left of what has been written ahead. If it is wrong, some syncs only cost more.
	room int64
}

// before is told of each save that is about to be made.
func (z *zeros) before(log storage.Storage, entries []*raftpb.Entry) {
	bytes := dataBytes(entries) + recordBytes*int64(len(entries)+1)
	pays := len(entries) > 0 && z.ahead.Pays(bytes)
	if pays && z.room < bytes {
		z.room = z.writer.WriteAhead(log, durable.AheadBytes)
	}
	z.room -= bytes
}
