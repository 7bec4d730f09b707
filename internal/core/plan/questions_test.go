package plan

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A method of the planner is a question or an action. An action changes the planner: its next record, its steps or
// its timers. It is called in a statement of its own, so that no change hangs on the order in which a condition is
// evaluated. If it reports what it did with a bool, it names that result.
func TestQuestionsChangeNothing(t *testing.T) {
	files := token.NewFileSet()
	methods := plannerMethods(t, files)
	actions := actionsAmong(methods)
	require.True(t, actions["close"] && actions["evict"] && !actions["serving"], "the analysis has lost its way")
	for name, method := range methods {
		if results := method.Type.Results; actions[name] && results.NumFields() == 1 && results.List[0].Names == nil && isName(results.List[0].Type, "bool") {
			t.Errorf("%s: %s reads as a question, and changes the planner", files.Position(method.Pos()), name)
		}
		for _, use := range hiddenActions(method, actions) {
			t.Errorf("%s: %s changes the planner, and needs a statement of its own", files.Position(use.Pos()), use.Sel.Name)
		}
	}
}

func TestNoIfHeaderChangesAnything(t *testing.T) {
	files := token.NewFileSet()
	for _, method := range plannerMethods(t, files) {
		for node := range ast.Preorder(method) {
			header, ok := node.(*ast.IfStmt)
			if !ok || header.Init == nil {
				continue
			}
			if declaration, ok := header.Init.(*ast.AssignStmt); !ok || declaration.Tok != token.DEFINE {
				t.Errorf("%s: an if header may only declare", files.Position(header.Pos()))
			}
		}
	}
}

func plannerMethods(t *testing.T, files *token.FileSet) map[string]*ast.FuncDecl {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	methods := map[string]*ast.FuncDecl{}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil && isName(root(f.Recv.List[0].Type), "planner") {
				methods[f.Name.Name] = f
			}
		}
	}
	return methods
}

// actionsAmong finds the methods that change the planner themselves, and then those that use one.
func actionsAmong(methods map[string]*ast.FuncDecl) map[string]bool {
	actions := map[string]bool{}
	for found := -1; found != len(actions); {
		found = len(actions)
		for name, method := range methods {
			if writes(method) || len(usesOf(method, actions)) > 0 {
				actions[name] = true
			}
		}
	}
	return actions
}

// writes reports whether a method assigns through p or a pointer into it, or calls a field of p for its effect.
func writes(method *ast.FuncDecl) bool {
	inside := map[string]bool{"p": true}
	within := func(e ast.Expr) bool {
		from, ok := root(e).(*ast.Ident)
		return ok && from != e && inside[from.Name]
	}
	for _, param := range method.Type.Params.List {
		if _, pointer := param.Type.(*ast.StarExpr); pointer && len(param.Names) > 0 {
			inside[param.Names[0].Name] = true
		}
	}
	for node := range ast.Preorder(method.Body) {
		switch s := node.(type) {
		case *ast.AssignStmt:
			if slices.ContainsFunc(s.Lhs, within) {
				return true
			}
			for i, value := range s.Rhs {
				if name, ok := s.Lhs[i].(*ast.Ident); ok && within(value) && isPointer(value) {
					inside[name.Name] = true
				}
			}
		case *ast.IncDecStmt:
			if within(s.X) {
				return true
			}
		case *ast.ExprStmt:
			if within(s.X) {
				return true
			}
		}
	}
	return false
}

// isPointer knows the ways in which the planner points into its record.
func isPointer(e ast.Expr) bool {
	if call, ok := e.(*ast.CallExpr); ok {
		method, ok := call.Fun.(*ast.SelectorExpr)
		return ok && (method.Sel.Name == "Member" || method.Sel.Name == "Mirror")
	}
	address, ok := e.(*ast.UnaryExpr)
	return ok && address.Op == token.AND
}

func usesOf(method *ast.FuncDecl, actions map[string]bool) (uses []*ast.SelectorExpr) {
	for node := range ast.Preorder(method.Body) {
		if use, ok := node.(*ast.SelectorExpr); ok && isName(use.X, "p") && actions[use.Sel.Name] {
			uses = append(uses, use)
		}
	}
	return uses
}

// hiddenActions are those in a condition, a larger expression, or a function that returns an answer.
func hiddenActions(method *ast.FuncDecl, actions map[string]bool) []*ast.SelectorExpr {
	plain := map[ast.Expr]bool{}
	ast.Inspect(method.Body, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.FuncLit:
			return n.Type.Results == nil
		case *ast.BlockStmt:
			notePlainCalls(n.List, plain)
		case *ast.CaseClause:
			notePlainCalls(n.Body, plain)
		}
		return true
	})
	return slices.DeleteFunc(usesOf(method, actions), func(use *ast.SelectorExpr) bool { return plain[use] })
}

func notePlainCalls(statements []ast.Stmt, plain map[ast.Expr]bool) {
	for _, statement := range statements {
		var values []ast.Expr
		switch s := statement.(type) {
		case *ast.ExprStmt:
			values = []ast.Expr{s.X}
		case *ast.DeferStmt:
			values = []ast.Expr{s.Call}
		case *ast.AssignStmt:
			values = s.Rhs
		case *ast.ReturnStmt:
			values = s.Results
		}
		if len(values) != 1 {
			continue
		}
		if call, ok := values[0].(*ast.CallExpr); ok {
			plain[call.Fun] = true
		}
	}
}

// root is what an expression such as p.next.Member(v).Evict starts from.
func root(e ast.Expr) ast.Expr {
	switch outer := e.(type) {
	case *ast.SelectorExpr:
		return root(outer.X)
	case *ast.IndexExpr:
		return root(outer.X)
	case *ast.StarExpr:
		return root(outer.X)
	case *ast.UnaryExpr:
		return root(outer.X)
	case *ast.CallExpr:
		return root(outer.Fun)
	}
	return e
}

func isName(e ast.Expr, name string) bool {
	ident, ok := e.(*ast.Ident)
	return ok && ident.Name == name
}
