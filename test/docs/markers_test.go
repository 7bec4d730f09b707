package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"testing"
)

var mergeMarker = regexp.MustCompile(`(?m)^(<{7}|>{7}) .*$`)

// No compiler reads a page, so an unresolved merge would otherwise pass every check.
func TestNoPageHasAMergesMarkers(t *testing.T) {
	files := os.DirFS("../..")
	err := fs.WalkDir(files, ".", func(page string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		text, err := fs.ReadFile(files, page)
		if marker := mergeMarker.Find(text); marker != nil {
			t.Errorf("%s has the line %q", page, marker)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
