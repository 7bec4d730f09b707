//go:build mutants

package seeded

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A build of the simulation costs a thousand times as much as a seed. So the mutants that change only the
// bodies of functions share one build, in which this variable of the environment chooses between the bodies.
const mutantVariable = "REQUORUM_MUTANT"

// sources holds the text that replaces each file, by its path.
type sources map[string]string

// build compiles the package's tests with the sources in place of the files, and returns the binary.
func (s sources) build(dir string) (string, error) {
	replace := map[string]string{}
	for path, text := range s {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "seeded.test")
	if err := os.WriteFile(overlay, text, 0o600); err != nil {
		return "", err
	}
	if out, err := exec.Command("go", "test", "-c", "-o", binary, "-overlay="+overlay, "-vet=off", "-ldflags=-s -w", ".").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return binary, nil
}

// outline is a Go file, cut at the bodies of its outermost functions.
type outline struct {
	pkg string
	// around has the text before each body, and then that after the last.
	around, bodies, results []string
}

func outlineOf(text string) (o outline, _ error) {
	file, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution)
	if err != nil {
		return o, err
	}
	between := func(from, to token.Pos) string { return text[from-file.FileStart : to-file.FileStart] }
	last := file.FileStart
	cut := func(signature *ast.FuncType, body *ast.BlockStmt) {
		o.around = append(o.around, between(last, body.Pos()))
		o.bodies = append(o.bodies, between(body.Pos(), body.End()))
		o.results = append(o.results, strings.TrimSpace(between(signature.Params.End(), body.Pos())))
		last = body.End()
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch f := node.(type) {
		case *ast.FuncDecl:
			cut(f.Type, f.Body)
		case *ast.FuncLit:
			cut(f.Type, f.Body)
		default:
			return true
		}
		return false
	})
	o.pkg, o.around = file.Name.Name, append(o.around, between(last, file.FileEnd))
	return o, nil
}

// shared collects the mutants that can share a build.
type shared struct {
	holds map[string]bool
	files map[string]outline
	// detours has, for each body of each file, the statements that run a mutant's body in its place.
	detours map[string][]string
}

func newShared() shared {
	return shared{holds: map[string]bool{}, files: map[string]outline{}, detours: map[string][]string{}}
}

// add leaves out a mutant that changes anything outside a function, such as a constant.
func (s shared) add(name string, before, after sources) error {
	weakened := map[string]outline{}
	for path := range after {
		var err error
		if s.files[path], err = outlineOf(before[path]); err != nil {
			return err
		}
		if weakened[path], err = outlineOf(after[path]); err != nil {
			return err
		}
		if !slices.Equal(s.files[path].around, weakened[path].around) {
			return nil
		}
	}
	for path, o := range weakened {
		if s.detours[path] == nil {
			s.detours[path] = make([]string, len(o.bodies))
		}
		for i, body := range o.bodies {
			switch {
			case body == s.files[path].bodies[i]:
			case o.results[i] == "":
				s.detours[path][i] += fmt.Sprintf("if chosenMutant == %q { func() %s(); return }\n", name, body)
			default:
				s.detours[path][i] += fmt.Sprintf("if chosenMutant == %q { return func() %s %s() }\n", name, o.results[i], body)
			}
		}
	}
	s.holds[name] = true
	return nil
}

func (s shared) sources() sources {
	all := sources{}
	for path, detours := range s.detours {
		o := s.files[path]
		var text strings.Builder
		for i, body := range o.bodies {
			text.WriteString(o.around[i] + "{" + detours[i] + body[1:])
		}
		all[path] = text.String() + o.around[len(o.bodies)]
		all[filepath.Join(filepath.Dir(path), "chosenmutant.go")] = fmt.Sprintf("package %s; import \"os\"; var chosenMutant = os.Getenv(%q)", o.pkg, mutantVariable)
	}
	return all
}
