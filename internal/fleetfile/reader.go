package fleetfile

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/goccy/go-yaml/ast"

	"requorum/internal/fleet"
)

// maxValues bounds the values read, which aliases could otherwise multiply without end.
const maxValues = 2_000_000

// A reader turns YAML nodes into values. It keeps the first mistake, and reads nothing after it.
type reader struct {
	name    string
	anchors map[string]ast.Node
	values  int
	err     error
}

// A value is a node with the key and line to blame for it.
type value struct {
	r    *reader
	key  string
	line int
	node ast.Node
}

type fields map[string]func(value)

func (v value) fail(format string, args ...any) {
	if v.r.err == nil {
		v.r.err = fleet.Refuse(fleet.Invalid, "%s: line %d: %s", v.r.name, v.line, fmt.Sprintf(format, args...))
	}
}

// at looks through anchors and aliases.
func (r *reader) at(key string, line int, node ast.Node) value {
	v := value{r, key, line, node}
	if r.values++; r.values > maxValues {
		v.fail("the file has over %d values", maxValues)
	}
	switch n := node.(type) {
	case *ast.AnchorNode:
		v.node, r.anchors[n.Name.GetToken().Value] = n.Value, n.Value
	case *ast.AliasNode:
		if v.node = r.anchors[n.Value.GetToken().Value]; v.node == nil {
			v.fail("there is no anchor for %s", n)
		}
	}
	return v
}

func (v value) empty() bool { return v.r.err != nil || v.node == nil || v.node.Type() == ast.NullType }

// mapping reads each field, whatever its letter case, with the function of its name.
func (v value) mapping(known fields) {
	if v.empty() {
		return
	}
	m, ok := v.node.(*ast.MappingNode)
	if !ok {
		v.fail("%s must be a mapping of fields to values", v.key)
		return
	}
	names, seen := slices.Sorted(maps.Keys(known)), map[int]bool{}
	for _, pair := range m.Values {
		key := pair.Key.GetToken()
		field := v.r.at(key.Value, key.Position.Line, pair.Value)
		switch i := slices.IndexFunc(names, func(n string) bool { return strings.EqualFold(n, key.Value) }); {
		case i < 0:
			field.fail("%s has no field %.60q; it has %s", v.key, key.Value, strings.Join(names, ", "))
		case seen[i]:
			field.fail("%s is given twice", names[i])
		case v.r.err == nil:
			seen[i] = true
			known[names[i]](field)
		}
	}
}

func (v value) list(each func(value)) {
	if v.empty() {
		return
	}
	items, ok := v.node.(*ast.SequenceNode)
	if !ok {
		v.fail("%s must be a list", v.key)
		return
	}
	for _, item := range items.Values {
		if v.r.err == nil {
			each(v.r.at("an entry of "+v.key, item.GetToken().Position.Line, item))
		}
	}
}

// text returns a scalar as it was typed, so that YAML's guess at its type changes nothing.
func (v value) text() string {
	switch v.node.(type) {
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode:
		return strings.TrimSpace(v.node.GetToken().Value)
	}
	v.fail("%s needs one plain value", v.key)
	return ""
}

func (v value) word() string { return strings.ToLower(v.text()) }

func (v value) oneOf(choices ...string) string {
	if !slices.Contains(choices, v.word()) {
		v.fail("%s must be %s, not %.60q", v.key, strings.Join(choices, " or "), v.text())
	}
	return v.word()
}

func (v value) boolean() bool {
	switch v.word() {
	case "yes", "on":
		return true
	case "no", "off":
		return false
	}
	return v.oneOf("true", "false") == "true"
}

func (v value) integer(least, most int) int {
	n, err := strconv.Atoi(v.text())
	if err != nil || n < least || n > most {
		v.fail("%s must be a whole number from %d to %d, not %.60q", v.key, least, most, v.text())
		return least
	}
	return n
}

func (v value) number(least, most float64) float64 {
	n, err := strconv.ParseFloat(v.text(), 64)
	if err != nil || math.IsNaN(n) || n < least || n > most {
		v.fail("%s must be a number from %g to %g, not %.60q", v.key, least, most, v.text())
	}
	return n
}

func (v value) duration(least, most time.Duration) time.Duration {
	d, err := time.ParseDuration(strings.ReplaceAll(v.word(), " ", ""))
	if err != nil || d < least || d > most {
		v.fail("%s must be a time with its unit, such as 90s or 5m, from %s to %s, not %.60q", v.key, least, most, v.text())
	}
	return d
}

func (v value) size(least, most uint64) int64 {
	n, err := humanize.ParseBytes(v.text())
	if err != nil || n < least || n > most || strings.Contains(v.text(), ",") { // 1,5GB could be 1.5 or 15
		v.fail("%s must be a size such as 8GiB or 1.5GB, from %s to %s, not %.60q", v.key, humanize.IBytes(least), humanize.IBytes(most), v.text())
	}
	return int64(n)
}
