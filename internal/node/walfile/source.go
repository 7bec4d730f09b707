package walfile

import (
	"bufio"
	"io"

	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/saves"
)

// EachOfTail visits the entries of a tail, which must lead from after exactly to last.
func EachOfTail(r io.Reader, after, last fleet.Position, visit func(Entry) error) error {
	for save, err := range saves.ReadTail(bufio.NewReader(r), after, last) {
		if err != nil {
			return err
		}
		for i, e := range save.Entries {
			at := fleet.Position{Term: e.Term, Index: save.After.Index + fleet.Index(i) + 1}
			if err := visit(Entry{at, raftpb.EntryType(e.Kind), e.Data}); err != nil {
				return err
			}
		}
	}
	return nil
}

// TailFile is a stored tail. The zero value is none.
type TailFile struct {
	Path        string
	After, Last fleet.Position
}

// Each visits the entries in order.
func (t TailFile) Each(visit func(Entry) error) error {
	f, _, err := OpenRegular(t.Path)
	if err != nil {
		return err
	}
	defer Release(f)
	return EachOfTail(f, t.After, t.Last, visit)
}

// Source is where a new log's entries come from: a directory's log, and after that a tail (rule 14).
type Source struct {
	Dir  Dir
	Tail TailFile
}

// Entries is as for a directory.
func (s Source) Entries(l fleet.Log, visit func(e Entry, raw []byte) error) error {
	if s.Tail.Path == "" {
		return s.Dir.Entries(l, visit)
	}
	if err := s.Dir.Entries(l.Through(s.Tail.After.Index), visit); err != nil {
		return err
	}
	return s.Tail.Each(func(e Entry) error {
		if e.Index <= l.Base.Index {
			return nil
		}
		return visit(e, e.Marshal())
	})
}

// Marshal returns the entry as a log stores it.
func (e Entry) Marshal() []byte {
	return pbutil.MustMarshalMessage(&raftpb.Entry{Term: new(uint64(e.Term)), Index: new(uint64(e.Index)), Type: e.Kind.Enum(), Data: e.Payload})
}
