package walfile

import (
	"encoding/json"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

// fields is a flat protobuf message with field numbers up to 4, read without copying. It fits an
// entry, a hard state and the metadata.
type fields struct {
	Number [5]uint64
	bytes  []byte // field 4
}

// ParseFields reports false for any other message.
func ParseFields(b []byte) (f fields, ok bool) {
	for len(b) > 0 {
		num, kind, n := protowire.ConsumeTag(b)
		switch b = b[max(n, 0):]; {
		case n > 0 && num < 4 && kind == protowire.VarintType:
			f.Number[num], n = protowire.ConsumeVarint(b)
		case n > 0 && num == 4 && kind == protowire.BytesType:
			f.bytes, n = protowire.ConsumeBytes(b)
		default:
			return f, false
		}
		if n < 0 {
			return f, false
		}
		b = b[n:]
	}
	return f, true
}

// Entry is a Raft entry whose payload still lies in the reader's buffer.
type Entry struct {
	fleet.Position
	Kind    raftpb.EntryType
	Payload []byte
}

// ParseEntry reads an entry's record.
func ParseEntry(b []byte) (Entry, error) {
	f, ok := ParseFields(b)
	e := Entry{fleet.Position{Term: fleet.Term(f.Number[2]), Index: fleet.Index(f.Number[3])}, raftpb.EntryType(f.Number[1]), f.bytes}
	if !ok || e.Term == 0 || e.Index == 0 || f.Number[1] > uint64(raftpb.EntryConfChange) {
		return e, fleet.Damage("the log has a malformed entry")
	}
	return e, nil
}

// Metadata heads every segment. etcd reads fields 1 and 2, and copies the rest unread, so a rewrite
// adds the member's name as field 4. It ties the log to a database, which holds no cluster ID.
type Metadata struct {
	IDs
	Name string
}

func parseMetadata(b []byte) (Metadata, error) {
	f, ok := ParseFields(b)
	if !ok || f.Number[1] == 0 {
		return Metadata{}, fleet.Damage("the log has malformed metadata")
	}
	return Metadata{IDs{Member: fleet.MemberID(f.Number[1]), Cluster: fleet.EtcdClusterID(f.Number[2])}, string(f.bytes)}, nil
}

// Marshal returns the record's data.
func (m Metadata) Marshal() []byte {
	b := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(m.Member))
	b = protowire.AppendVarint(protowire.AppendTag(b, 2, protowire.VarintType), uint64(m.Cluster))
	if m.Name == "" {
		return b
	}
	return protowire.AppendString(protowire.AppendTag(b, 4, protowire.BytesType), m.Name)
}

var changeKinds = map[raftpb.ConfChangeType]fleet.ChangeKind{
	raftpb.ConfChangeAddNode:        fleet.AddVoter,
	raftpb.ConfChangeAddLearnerNode: fleet.AddLearner,
	raftpb.ConfChangeRemoveNode:     fleet.Remove,
	raftpb.ConfChangeUpdateNode:     fleet.UpdateURL,
}

// ParseChange reads an entry that changes the membership.
func ParseChange(e Entry) (fleet.LoggedChange, error) {
	var cc raftpb.ConfChange
	var context membership.ConfigChangeContext
	err := proto.Unmarshal(e.Payload, &cc)
	kind := changeKinds[cc.GetType()]
	if err == nil && kind != fleet.Remove {
		err = json.Unmarshal(cc.Context, &context)
	}
	if err != nil || kind == "" {
		return fleet.LoggedChange{}, fleet.Damage("entry %s is a malformed membership change", e.Position)
	}
	if context.IsPromote {
		kind = fleet.Promote
	}
	return fleet.LoggedChange{Index: e.Index, Change: fleet.Change{Kind: kind, Member: fleet.MemberID(cc.GetNodeId()), URLs: context.PeerURLs}}, nil
}
