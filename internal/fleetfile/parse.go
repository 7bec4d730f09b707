package fleetfile

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"requorum/internal/fleet"
)

// maxDepth bounds nesting, for which the parser's cost is quadratic. A fleet file needs 4.
const maxDepth = 16

var clusterName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?$`)

// Load reads and parses the file at path.
func Load(path string) (*File, error) {
	text, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// ReadFile returns a file's text, or enough of it to show that it is over the limit.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fleet.Refuse(fleet.Invalid, "%v", err)
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, MaxBytes+1))
	if err != nil {
		return nil, fleet.Refuse(fleet.Invalid, "%v", err)
	}
	return text, nil
}

// Parse reads a fleet file. A wrong one is refused with fleet.Invalid, its name, the line and the cause.
func Parse(name string, text []byte) (f *File, err error) {
	if err := Decode(name, text, func(root Value) { f = root.Fleet() }); err != nil {
		return nil, err
	}
	return f, nil
}

// Decode hands a YAML file's root to read, and returns the first mistake that was found in it.
func Decode(name string, text []byte, read func(root Value)) error {
	if len(text) > MaxBytes {
		return fleet.Refuse(fleet.Invalid, "%s is over the limit of %d MiB", name, MaxBytes>>20)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), text)
	if err != nil {
		return fleet.Refuse(fleet.Invalid, "%s: %v", name, err)
	}
	r := &reader{name: name, anchors: map[string]ast.Node{}}
	read(r.document(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))))
	return r.err
}

// document returns the text's only YAML document.
func (r *reader) document(text string) value {
	root, tokens, depth := r.at("the file", 1, nil), lexer.Tokenize(text), 0
	for _, t := range tokens {
		switch t.Type {
		case token.SequenceStartType, token.MappingStartType:
			depth++
		case token.SequenceEndType, token.MappingEndType:
			depth--
		}
		if depth > maxDepth || t.Type == token.SequenceEntryType && t.Position.Column > 8*maxDepth {
			r.at("", t.Position.Line, nil).fail("the file is nested too deeply")
			return root
		}
	}
	parsed, err := parser.Parse(tokens, 0)
	if syntax, ok := errors.AsType[yaml.Error](err); ok && syntax.GetToken() != nil {
		r.at("", syntax.GetToken().Position.Line, nil).fail("%.200s", syntax.GetMessage())
		return root
	} else if err != nil {
		root.fail("%v", err)
		return root
	}
	for _, doc := range parsed.Docs {
		if doc.Body == nil || doc.Body.Type() == ast.DirectiveType {
			continue
		}
		next := r.at("the file", doc.Body.GetToken().Position.Line, doc.Body)
		if root.node != nil {
			next.fail("a second YAML document begins; a fleet file has one")
		}
		root = next
	}
	if root.empty() {
		root.fail("the file is empty")
	}
	return root
}

func (r *reader) file(root value) *File {
	f, topology, entries := Default(), root, []entry(nil)
	root.mapping(fields{
		"seed": func(v value) {
			var err error
			if f.Seed, err = strconv.ParseUint(v.text(), 10, 64); err != nil {
				v.fail("seed must be a whole number, 0 or more, not %.60q", v.text())
			}
		},
		"world":     f.World.read,
		"topology":  func(v value) { topology = v; f.Topology.read(v) },
		"lease":     func(v value) { f.Lease = v.duration(time.Second, time.Hour) },
		"rebalance": func(v value) { f.Rebalance = v.boolean() },
		"backups":   f.Backups.read,
		"clusters":  func(v value) { v.list(func(v value) { entries = append(entries, readEntry(v)) }) },
	})
	if t := f.Topology; t.Zones*t.RacksPerZone*t.MachinesPerRack > MaxMachines {
		topology.fail("the topology has over %d machines", MaxMachines)
	}
	if r.err == nil {
		f.expand(entries)
	}
	return &f
}

func (w *World) read(v value) {
	v.mapping(fields{
		"preset":       func(v value) { w.Preset = v.oneOf(Instant, Reference) },
		"opsPerSecond": func(v value) { w.OpsPerSecond = v.number(0.1, 100_000) },
		"burst":        func(v value) { w.Burst = v.integer(1, 1_000_000) },
		"volumes":      func(v value) { w.Volumes = v.oneOf(Regional, Zonal) },
	})
}

func (t *Topology) read(v value) {
	v.mapping(fields{
		"zones":             func(v value) { t.Zones = v.integer(1, 100) },
		"racksPerZone":      func(v value) { t.RacksPerZone = v.integer(1, 1000) },
		"machinesPerRack":   func(v value) { t.MachinesPerRack = v.integer(1, 1000) },
		"operators":         func(v value) { v.oneOf("1", "3", "5"); t.Operators = v.integer(1, 5) },
		"volumesPerMachine": func(v value) { t.VolumesPerMachine = v.integer(1, MaxVolumesPerMachine) },
	})
}

func (b *Backups) read(v value) {
	v.mapping(fields{
		"url": func(v value) {
			b.URL = v.text()
			if u, err := url.Parse(b.URL); err != nil || u.Scheme != "file" && u.Scheme != "s3" {
				v.fail("url must look like file:///path or s3://bucket")
			}
		},
		"every": func(v value) { b.Every = v.duration(time.Second, 30*24*time.Hour) },
		"keep":  func(v value) { b.Keep = v.integer(1, 1000) },
	})
}

// An entry is one item of the list of clusters.
type entry struct {
	value
	spec   fleet.Spec
	count  int // zero for a cluster with no suffix
	layout value
}

func readEntry(v value) entry {
	e := entry{value: v, layout: v, spec: fleet.Spec{Members: 3}}
	v.mapping(fields{
		"name": func(v value) {
			if !clusterName.MatchString(v.word()) || len(v.word()) > MaxNameLength {
				v.fail("name must be up to %d letters, digits and inner hyphens, not %.60q", MaxNameLength, v.text())
			}
			e.spec.Name = fleet.ClusterName(v.word())
		},
		"count":    func(v value) { e.count = v.integer(1, MaxClusters) },
		"members":  func(v value) { v.oneOf("3", "5"); e.spec.Members = v.integer(3, 5) },
		"priority": func(v value) { e.spec.Priority = v.integer(-1_000_000, 1_000_000) },
		"layout": func(v value) {
			e.layout = v
			v.list(func(v value) { e.spec.Layout = append(e.spec.Layout, v.word()) })
		},
		"quota":      func(v value) { e.spec.Tuning.QuotaBytes = v.size(1<<20, 128<<30) },
		"compaction": func(v value) { e.spec.Tuning.Compaction = v.duration(time.Second, 365*24*time.Hour) },
	})
	if e.spec.Name == "" {
		v.fail("a cluster needs a name")
	}
	return e
}

// expand makes the entries into clusters, and checks that they fit the topology.
func (f *File) expand(entries []entry) {
	room, lines := newRoom(f.Topology), map[fleet.ClusterName]int{}
	for _, e := range entries {
		n := max(e.count, 1)
		if len(f.Clusters)+n > MaxClusters {
			e.fail("the file has over %d clusters", MaxClusters)
		} else if err := room.take(e.spec, n); err != nil {
			e.layout.fail("%s: %v", e.spec.Name, err)
		}
		for i := 0; i < n && e.r.err == nil; i++ {
			spec := e.spec
			if spec.Layout = slices.Clone(spec.Layout); e.count > 0 {
				spec.Name = fleet.ClusterName(fmt.Sprint(spec.Name, "-", i))
			}
			if line, taken := lines[spec.Name]; taken {
				e.fail("there is already a cluster called %s, on line %d", spec.Name, line)
			}
			lines[spec.Name], f.Clusters = e.line, append(f.Clusters, spec)
		}
	}
}
