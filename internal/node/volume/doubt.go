package volume

import (
	"os"
	"path/filepath"
)

const doubtName = "doubted"

// Doubt notes that the member found damage, so that whichever agent next reads the volume reads all
// of it. The note is only a short cut: if it is lost, the member's next boot finds the damage again.
func Doubt(dir string, why error) error {
	return os.WriteFile(filepath.Join(dir, doubtName), []byte(why.Error()+"\n"), 0o600)
}

// Doubted reports whether the volume has that note.
func Doubted(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, doubtName))
	return err == nil
}

// ClearDoubt removes the note. If it can't, that costs only another full read.
func ClearDoubt(dir string) { _ = os.Remove(filepath.Join(dir, doubtName)) }
