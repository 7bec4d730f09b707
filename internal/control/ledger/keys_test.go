package ledger

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
)

func TestEveryKeySaysWhatARebuildDoesToIt(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	isKey, inStore := regexp.MustCompile(`(Key|Prefix|Head)$`), []string{chainPrefix}
	var declared []string
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			spec, _ := node.(*ast.ValueSpec)
			for i := 0; spec != nil && i < len(spec.Values); i++ {
				if text, is := spec.Values[i].(*ast.BasicLit); is && text.Kind == token.STRING {
					key, err := strconv.Unquote(text.Value)
					require.NoError(t, err)
					if (isKey.MatchString(spec.Names[i].Name) || strings.HasSuffix(key, "/")) && !slices.Contains(inStore, key) {
						declared = append(declared, key)
					}
				}
			}
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(fates)), declared, "decide what a rebuild does to an old value of each key, and list it in keys.go")
}

func TestAnOverrideThatARebuildLetLapseIsListedOnce(t *testing.T) {
	opened := time.Unix(1000, 0)
	c := fleet.NewCluster("u", fleet.Spec{Name: "shop"})
	c.Generation, c.Opened, c.Lapsed = 2, 1, fleet.Gaps{{After: 1, Before: 3}}
	c.Openings = []fleet.OpenedAt{{Generation: 1, At: opened}}
	writes, err := withRestated(fleet.RecordCopy{Record: fleet.NewCluster("u", c.Spec)}, c, restate.Findings{}, restate.Survey{})
	require.NoError(t, err)
	require.Len(t, writes, 1)
	require.Contains(t, writes[0].String(), overridePrefix)

	found, given := standIn(c, time.Now()), fleet.Override{Cluster: "shop", Plan: "p", Generation: 1, At: opened.Add(time.Hour)}
	namesakes := given
	namesakes.At = opened.Add(-time.Hour)
	require.True(t, c.Withdrew(given))
	require.False(t, c.Withdrew(namesakes))
	require.Len(t, WithoutStandIns([]fleet.Override{namesakes, found}), 2)
	require.Equal(t, []fleet.Override{given.AsLapsed()}, WithoutStandIns([]fleet.Override{given.AsLapsed(), found}))
}
