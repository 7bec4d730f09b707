package ledger

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A decision that is written from anywhere but a reconciler is one that no seed runs. To put something new on a cluster's
// record, give the planner a plan.Finding. A person's orders go through Store.Carry, and a rebuild is this package's own.
func TestOnlyTheReconcilerAndPeoplesOrdersWriteARecord(t *testing.T) {
	writers := map[string][]string{}
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(filepath.ToSlash(path), "../../")
		for node := range ast.Preorder(file) {
			if method := recordWrite(node); method != "" && strings.HasPrefix(name, "control/") && !slices.Contains(writers[method], name) {
				writers[method] = append(writers[method], name)
			}
		}
		return nil
	}))
	require.Equal(t, map[string][]string{
		"Put":          {"control/admin/admintest/admintest.go"},
		"PutWithFound": {"control/operator/perform.go"},
		"Carry":        {"control/admin/apply.go", "control/admin/ticket.go"},
	}, writers)
}

// recordWrite returns the method of Store that a node calls to write a record, or "". With no types to go by, it knows
// them by their names and numbers of arguments. The backup store's Put has four, and an rpc's Carry is not called itself.
func recordWrite(node ast.Node) string {
	if call, isCall := node.(*ast.CallExpr); isCall {
		if method, isMethod := call.Fun.(*ast.SelectorExpr); isMethod && len(call.Args) == map[string]int{"Put": 3, "PutWithFound": 4, "Carry": 4}[method.Sel.Name] && len(call.Args) > 0 {
			return method.Sel.Name
		}
	}
	return ""
}
