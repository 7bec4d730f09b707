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

	"requorum/internal/core/fleet"
)

// maxValues bounds the values read, which aliases could otherwise multiply without end.
const maxValues = 2_000_000

// A reader turns YAML nodes into values. It keeps the first mistake, and reads nothing after it.
type reader struct {
	name    string
	text    string
	anchors map[string]ast.Node
	// stated has the path of each field that was read.
	stated map[string]bool
	// change is set for a file that is applied to a fleet which has its machines already.
	change bool
	values int
	err    error
}

// A Value is a node with the key and line to blame for it. A file that embeds a fleet, such as a
// scenario, reads its own fields with these methods too.
type Value struct {
	r   *reader
	key string
	// prefix is what the paths of its fields begin with.
	prefix string
	line   int
	node   ast.Node
}

// Fields has a function for each field of a mapping.
type Fields map[string]func(Value)

// Fail records a mistake, unless there is an earlier one.
func (v Value) Fail(format string, args ...any) {
	if v.r.err != nil {
		return
	}
	cause := fmt.Sprintf(format, args...)
	// Text pasted from a web page has them, and no editor shows them.
	if lines := strings.Split(v.r.text, "\n"); v.line >= 1 && v.line <= len(lines) && strings.Contains(lines[v.line-1], "\u00a0") {
		cause += " (the line has a no-break space, which YAML does not take for a space)"
	}
	v.r.err = fleet.Refuse(fleet.Invalid, "%s: line %d: %s", v.r.name, v.line, cause)
}

// at looks through anchors and aliases.
func (r *reader) at(key string, line int, node ast.Node) Value {
	v := Value{r: r, key: key, line: line, node: node}
	r.values++
	if r.values > maxValues {
		v.Fail("the file has over %d values", maxValues)
	}
	switch n := node.(type) {
	case *ast.AnchorNode:
		v.node, r.anchors[n.Name.GetToken().Value] = n.Value, n.Value
	case *ast.AliasNode:
		v.node = r.anchors[n.Value.GetToken().Value]
		if v.node == nil {
			v.Fail("there is no anchor for %s", n)
		}
	}
	return v
}

func (v Value) empty() bool { return v.r.err != nil || v.node == nil || v.node.Type() == ast.NullType }

// Mapping reads each field, whatever its letter case, with the function of its name.
func (v Value) Mapping(known Fields) {
	if v.empty() {
		return
	}
	m, ok := v.node.(*ast.MappingNode)
	if !ok {
		v.Fail("%s must be a mapping of fields to values", v.key)
		return
	}
	names, seen := slices.Sorted(maps.Keys(known)), map[int]bool{}
	for _, pair := range m.Values {
		key := pair.Key.GetToken()
		field := v.r.at(key.Value, key.Position.Line, pair.Value)
		switch i := slices.IndexFunc(names, func(n string) bool { return strings.EqualFold(n, key.Value) }); {
		case i < 0:
			field.Fail("%s has no field %.60q; it has %s", v.key, key.Value, strings.Join(names, ", "))
		case seen[i]:
			field.Fail("%s is given twice", names[i])
		case v.r.err == nil:
			seen[i], v.r.stated[v.prefix+names[i]], field.prefix = true, true, v.prefix+names[i]+"."
			known[names[i]](field)
		}
	}
}

// List reads each item.
func (v Value) List(each func(Value)) {
	if v.empty() {
		return
	}
	items, ok := v.node.(*ast.SequenceNode)
	if !ok {
		v.Fail("%s must be a list", v.key)
		return
	}
	for _, item := range items.Values {
		if v.r.err == nil {
			entry := v.r.at("an entry of "+v.key, item.GetToken().Position.Line, item)
			entry.prefix = v.prefix
			each(entry)
		}
	}
}

// Text returns a scalar as it was typed, so that YAML's guess at its type changes nothing.
func (v Value) Text() string {
	switch v.node.(type) {
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.InfinityNode, *ast.NanNode, *ast.BoolNode:
		return strings.TrimSpace(v.node.GetToken().Value)
	}
	v.Fail("%s needs one plain value", v.key)
	return ""
}

// Word reads a scalar in lower case.
func (v Value) Word() string { return strings.ToLower(v.Text()) }

// OneOf reads one of the given words.
func (v Value) OneOf(choices ...string) string {
	if !slices.Contains(choices, v.Word()) {
		v.Fail("%s must be %s, not %.60q", v.key, strings.Join(choices, " or "), v.Text())
	}
	return v.Word()
}

// Boolean reads true or false.
func (v Value) Boolean() bool {
	switch v.Word() {
	case "yes", "on":
		return true
	case "no", "off":
		return false
	}
	return v.OneOf("true", "false") == "true"
}

// Integer reads a whole number in a range.
func (v Value) Integer(least, most int) int {
	n, err := strconv.Atoi(v.Text())
	if err != nil || n < least || n > most {
		v.Fail("%s must be a whole number from %d to %d, not %.60q", v.key, least, most, v.Text())
		return least
	}
	return n
}

// Number reads a number in a range.
func (v Value) Number(least, most float64) float64 {
	n, err := strconv.ParseFloat(v.Text(), 64)
	if err != nil || math.IsNaN(n) || n < least || n > most {
		v.Fail("%s must be a number from %g to %g, not %.60q", v.key, least, most, v.Text())
	}
	return n
}

// Duration reads a time with its unit. It refuses M, by which many mean months.
func (v Value) Duration(least, most time.Duration) time.Duration {
	d := v.AnyCaseDuration(least, most)
	if strings.Contains(strings.ReplaceAll(v.Text(), "MS", "ms"), "M") {
		v.Fail("%s is %.60q, and M could be months or minutes: write hours, such as 720h for 30 days, or m for minutes", v.key, v.Text())
	}
	return d
}

// AnyCaseDuration takes M for minutes. It is only for the fields in which a release did so.
func (v Value) AnyCaseDuration(least, most time.Duration) time.Duration {
	d, err := time.ParseDuration(strings.ReplaceAll(v.Word(), " ", ""))
	if err != nil || d < least || d > most {
		v.Fail("%s must be a time with its unit, such as 90s or 5m, from %s to %s, not %.60q", v.key, least, most, v.Text())
	}
	return d
}

// Size reads a number of bytes with its unit.
func (v Value) Size(least, most uint64) int64 {
	n, err := humanize.ParseBytes(v.Text())
	if err != nil || n < least || n > most || strings.Contains(v.Text(), ",") { // 1,5GB could be 1.5 or 15
		v.Fail("%s must be a size such as 8GiB or 1.5GB, from %s to %s, not %.60q", v.key, humanize.IBytes(least), humanize.IBytes(most), v.Text())
	}
	return int64(n)
}

// Source returns the value as YAML.
func (v Value) Source() string {
	if v.empty() {
		return ""
	}
	return v.node.String() + "\n"
}
