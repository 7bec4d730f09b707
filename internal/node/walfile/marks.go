package walfile

import (
	"fmt"
	"os"

	"requorum/internal/core/fleet"
)

// A large database keeps a long log for others to catch up from, of up to an eighth of its size. Its own start needs only
// the entries after the last snapshot that etcd has marked in the log.

// LastMark is the entry of that snapshot, or zero. It goes by the file that etcd writes just before each mark, so after
// a crash the log may lack it.
func (m Dir) LastMark() (last fleet.Index) {
	files, _ := os.ReadDir(m.Snap()) // whoever needs the directory meets the same error
	for _, f := range files {
		var term, index uint64
		if _, err := fmt.Sscanf(f.Name(), markFormat, &term, &index); err == nil && f.Name() == fmt.Sprintf(markFormat, term, index) {
			last = max(last, fleet.Index(index))
		}
	}
	return last
}

const markFormat = "%016x-%016x.snap"
