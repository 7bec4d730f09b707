package fleet

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpeningEndsTheRecovery(t *testing.T) {
	c := NewCluster("uid", Spec{Name: "a"})
	c.Begin()
	c.Members = []Member{{Volume: "a.1", Findings: Findings{Short: true, Failed: 1}}}
	c.Retired = []Retired{{Volume: "a.2", Failed: 1}}
	c.Guessed, c.DownSince = true, time.Unix(1, 0)
	c.Open(time.Unix(2, 0))
	text, err := json.Marshal(c)
	require.NoError(t, err)
	for _, field := range []string{"short", "failed", "guessed", "downSince"} {
		require.NotContains(t, string(text), field)
	}
	require.Equal(t, Generation(1), c.Opened)
}

func TestOnlyTransitionsAssignAPhase(t *testing.T) {
	files, allowed := token.NewFileSet(), 0
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			assignment, ok := node.(*ast.AssignStmt)
			if !ok {
				continue
			}
			for _, target := range assignment.Lhs {
				if field, ok := target.(*ast.SelectorExpr); ok && field.Sel.Name == "Phase" {
					require.Equal(t, "../../core/fleet/transitions.go", filepath.ToSlash(path), "%s assigns a phase", files.Position(target.Pos()))
					allowed++
				}
			}
		}
		return nil
	}))
	require.Positive(t, allowed)
}
