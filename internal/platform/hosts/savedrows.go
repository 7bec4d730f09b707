package hosts

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"

	"requorum/internal/durable"
	"requorum/internal/platform/orchestrator"
)

// savedRows is the registry's file. It is in no durable.Envelope, which release 0.1 could not read here.
type savedRows struct {
	Format int             `json:"format"`
	Rows   json.RawMessage `json:"rows"`
	// Sum is missing from files that were written before that release.
	Sum *uint32 `json:"sum"`
}

const savedFormat = 1

func (s savedRows) sum() uint32 { return crc32.Update(uint32(s.Format), crc32.IEEETable, s.Rows) }

// readRows returns none of a file that is damaged. A wrong row would be given to the ledger as one that it had lost.
func readRows(path string) (rows []orchestrator.Row, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var saved savedRows
	if json.Unmarshal(text, &saved) == nil && (saved.Sum == nil || *saved.Sum == saved.sum()) {
		if saved.Format > savedFormat {
			return nil, fmt.Errorf("%s is from a later release. It is only a copy of part of the ledger, so it can be removed", path)
		}
		if saved.Format == savedFormat && json.Unmarshal(saved.Rows, &rows) == nil {
			return rows, nil
		}
	}
	slog.Warn("this operator's copy of the machines and volumes is damaged, and will be made again from the ledger", "keptAs", path+".damaged")
	return nil, os.Rename(path, path+".damaged")
}

func writeRows(path string, rows []orchestrator.Row) (err error) {
	saved := savedRows{Format: savedFormat}
	if saved.Rows, err = json.Marshal(rows); err != nil {
		return err
	}
	saved.Sum = new(saved.sum())
	text, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}
