package etcddir

import (
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// stampField holds a request's time, in microseconds. Protobuf lets no message declare this number, so
// every version of etcd skips it.
const stampField = protowire.FirstReservedNumber

// Stamp returns a request that bears a time, in place of any that it had.
func Stamp(request []byte, at time.Time) []byte {
	tagged := protowire.AppendTag(slices.Clip(request), stampField, protowire.Fixed64Type)
	return protowire.AppendFixed64(tagged, uint64(at.UnixMicro()))
}

// stampOf is zero for an entry that bears no time.
func stampOf(e walfile.Entry) (at time.Time) {
	for rest := e.Payload; e.Kind == raftpb.EntryNormal && len(rest) > 0; {
		field, kind, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if field == stampField && kind == protowire.Fixed64Type {
			micros, _ := protowire.ConsumeFixed64(rest[size-protowire.SizeFixed64():])
			at = time.UnixMicro(int64(micros)).UTC()
		}
		rest = rest[size:]
	}
	return at
}

// Times gives the time of each entry that bears one, and the zero time for each other that a client could notice.
func (x Excerpt) Times() iter.Seq2[fleet.Index, time.Time] {
	return func(yield func(fleet.Index, time.Time) bool) {
		for _, raw := range x.Entries {
			e, _ := walfile.ParseEntry(raw) // it was parsed when it was read
			if at := stampOf(e); (!at.IsZero() || !idle(e)) && !yield(e.Index, at) {
				return
			}
		}
	}
}
