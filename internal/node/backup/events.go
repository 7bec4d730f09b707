package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"requorum/internal/core/fleet"
)

// PutEvents adds an object to the fleet's audit trail, with a line of JSON for each event. Its name has a hash of
// them, so it never replaces one that has others. Nothing reads the trail but people, and nothing deletes from it.
func (s *Store) PutEvents(ctx context.Context, id fleet.ID, events []fleet.StoredEvent) error {
	var lines bytes.Buffer
	for _, e := range events {
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	sum := sha256.Sum256(lines.Bytes())
	return s.writeIfMarked(ctx, fmt.Sprintf("%sevents/%s-%x.jsonl", operatorsPrefix(id), events[0].At.UTC().Format("2006-01-02/150405"), sum[:8]), lines.Bytes())
}
