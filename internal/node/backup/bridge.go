package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// An override's source changes its database outside any log, so no chain leads into the new history. A bridge does,
// until that has a snapshot. It is a segment of the archive under another suffix, which no chain takes: its entries
// were not all committed, and it is stored before anyone knows that the override will open. Its Last is the entry
// that the new log begins after.

// Where no entries lead into the new history, the bridge is the source's whole database. Its suffix keeps it from being
// listed as a snapshot, since its generation may never open.

const bridgeSuffix, wholeSuffix = ".v1.bridge", ".bridge"

// Crossing is what a bridge has beside its entries.
type Crossing struct {
	fleet.Beginning
	// Kept is the last of them, and Committed the last that kept its revisions.
	Kept      fleet.Position
	Committed fleet.Index
}

// PutBridge stores one durably.
func (s *Store) PutBridge(ctx context.Context, c Cluster, g Segment, entries [][]byte, crossing Crossing) error {
	g.bridge = true
	return s.PutSegment(ctx, c, &g, Contents{Entries: entries, Crossing: &crossing})
}

// PutWholeBridge checks a snapshot file, and stores it durably as a bridge.
func (s *Store) PutWholeBridge(ctx context.Context, c Cluster, path string) error {
	_, err := s.putFile(ctx, c, path, record{Backup: fleet.Backup{At: time.Now().UTC()}, Bridge: true}, 0)
	return err
}

// BridgeOf returns the bridge that a base stands for, if it is one.
func BridgeOf(base fleet.Backup) (c Cluster, g Segment, is bool) {
	c, is = ClusterOf(base.Key)
	if !is || !strings.HasSuffix(base.Key, bridgeSuffix) {
		return c, g, false
	}
	g, is = parseSegment(c, base.Key)
	return c, g, is
}

// Approach reads the shortest chain that leads to a bridge. It refuses with Empty if there is none.
func (s *Store) Approach(ctx context.Context, c Cluster, bridge Segment) (Chain, error) {
	history, err := s.History(ctx, c, nil)
	if err != nil && !errors.Is(err, ErrSomeUnread) {
		return Chain{}, err
	}
	if chain, none := slices.Insert(history, 0, Chain{}).Through(bridge.After); none == nil {
		return chain, nil
	}
	if err != nil { // an unread snapshot may be the base
		return Chain{}, err
	}
	return Chain{}, fleet.Refuse(fleet.Empty, "no snapshot and archive lead to entry %s, from which generation %d began", bridge.After, bridge.Last.Term.Generation())
}

// bridged returns the base that a bridge makes for the history which the last override began, or nil. With no override, that is its first.
func (s *Store) bridged(ctx context.Context, record fleet.Cluster) (*fleet.Backup, error) {
	c := Cluster{record.Spec.Name, record.UID}
	began, found := record.LastOverride()
	if !found {
		return s.firstDatabase(ctx, c, record)
	}
	objects, err := s.listArchive(ctx, c, fleet.Position{Term: began.Generation.FirstTerm()})
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		g, ok := parseSegment(c, key)
		if !ok || !g.bridge || g.Last.Term != began.Generation.FirstTerm() || objects[key+damagedSuffix] != nil {
			continue
		}
		chain, err := s.Approach(ctx, c, g)
		if fleet.ReasonOf(err) == fleet.Empty {
			continue
		} else if err != nil {
			return nil, err
		}
		base := &fleet.Backup{Key: key, Bytes: chain.Base.Bytes + objects[key].Size, Applied: g.Last, Revision: g.Revision, At: began.At}
		base.Became.Generation = began.Generation
		return base, nil
	}
	if err != nil {
		return nil, err
	}
	return s.wholeBridge(ctx, c, began)
}

// firstDatabase returns the whole bridge of a cluster that reuses a name, and so begins on a later revision than the empty cluster's.
func (s *Store) firstDatabase(ctx context.Context, c Cluster, record fleet.Cluster) (*fleet.Backup, error) {
	if record.History == 0 || record.Spec.Seed != nil || len(record.Openings) == 0 {
		return nil, nil
	}
	base, err := s.wholeBridge(ctx, c, record.Openings[0])
	if base != nil && base.Revision != record.History { // a later history has begun, or it was copied after the opening
		return nil, nil
	}
	return base, err
}

// wholeBridge returns the database that a generation stored before it opened, or nil.
func (s *Store) wholeBridge(ctx context.Context, c Cluster, began fleet.OpenedAt) (*fleet.Backup, error) {
	objects, err := s.list(ctx, c)
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if !objects.isWhole(key, wholeSuffix) || c.appliedIn(key).Term.Generation() != began.Generation {
			continue
		}
		if b, err := s.readRecord(ctx, objects[key], objects[key+recordSuffix]); err != nil {
			return nil, err
		} else if b != nil {
			b.At = began.At
			return &b.Backup, nil
		}
	}
	return nil, err
}
