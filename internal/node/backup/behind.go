package backup

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"requorum/internal/core/fleet"
)

// The block of a cluster that is behind the store must outlive the ledger. Its note names the installation, since it
// says nothing against another's cluster, and the generation, since a later one opens only once the block has ended.

const behindName = "%x-%x-%x"

func (s *Store) behindPrefix(ctx context.Context, c Cluster) string {
	return c.keyWith(".behind-" + url.PathEscape(s.writersMark(ctx)) + "-")
}

func behindKey(prefix string, g fleet.Generation, end fleet.Position) string {
	return prefix + fmt.Sprintf(behindName, uint64(g), uint64(end.Term), uint64(end.Index))
}

// NoteBehind says that a generation of this installation's cluster is blocked for lacking an entry, unless that has been said.
func (s *Store) NoteBehind(ctx context.Context, c Cluster, g fleet.Generation, end fleet.Position) error {
	key := behindKey(s.behindPrefix(ctx, c), g, end)
	if noted, err := s.objects(ctx, key); err != nil || noted[key] != nil {
		return err
	}
	return s.writeIfMarked(ctx, key, []byte("That installation's cluster lacks the entry in this file's name.\n"))
}

// behind returns the earliest such entry for each generation.
func (s *Store) behind(ctx context.Context, c Cluster, objects listing) map[fleet.Generation]fleet.Position {
	var lacked map[fleet.Generation]fleet.Position
	prefix := s.behindPrefix(ctx, c)
	for key := range objects {
		var g fleet.Generation
		var end fleet.Position
		if !strings.HasPrefix(key, prefix) {
			continue
		} else if _, err := fmt.Sscanf(key[len(prefix):], behindName, &g, &end.Term, &end.Index); err != nil || key != behindKey(prefix, g, end) {
			continue
		} else if lacked == nil {
			lacked = map[fleet.Generation]fleet.Position{}
		}
		if known, noted := lacked[g]; !noted || end.Compare(known) < 0 {
			lacked[g] = end
		}
	}
	return lacked
}

// WasBehind reports whether NoteBehind was ever given a generation. Its block may have ended since.
func (s *Store) WasBehind(ctx context.Context, c Cluster, g fleet.Generation) (bool, error) {
	notes, err := s.objects(ctx, s.behindPrefix(ctx, c))
	_, noted := s.behind(ctx, c, notes)[g]
	return noted, err
}
