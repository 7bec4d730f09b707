package fleetfile

import (
	"errors"
	"fmt"
	"io"
	"maps"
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
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/storeurl"
)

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
	r := &reader{name: name, text: strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), anchors: map[string]ast.Node{}, stated: map[string]bool{}}
	read(r.document())
	return r.err
}

// document returns the text's only YAML document.
func (r *reader) document() Value {
	root, tokens := r.at("the file", 1, nil), lexer.Tokenize(r.text)
	if line, excess := checkShape(tokens); excess != "" {
		r.at("", line, nil).Fail("%s", excess)
		return root
	}
	documents := documentsOf(tokens)
	if len(documents) > 1 {
		r.at("", documents[1][0].Position.Line, nil).Fail("a second YAML document begins; a fleet file has one")
		return root
	}
	parsed, err := parser.Parse(slices.Concat(documents...), 0)
	if syntax, ok := errors.AsType[yaml.Error](err); ok && syntax.GetToken() != nil {
		r.at("", syntax.GetToken().Position.Line, nil).Fail("%.200s", syntax.GetMessage())
		return root
	} else if err != nil {
		root.Fail("%v", err)
		return root
	}
	for _, doc := range parsed.Docs {
		if doc.Body == nil {
			continue
		}
		next := r.at("the file", doc.Body.GetToken().Position.Line, doc.Body)
		if root.node != nil {
			next.Fail("a second YAML document begins; a fleet file has one")
		}
		root = next
	}
	if root.empty() {
		root.Fail("the file is empty")
	}
	return root
}

// Fleet reads a whole fleet.
func (v Value) Fleet() *File {
	f, topology, entries := Default(), v, []entry(nil)
	v.Mapping(Fields{
		"seed": func(v Value) {
			var err error
			if f.Seed, err = strconv.ParseUint(v.Text(), 10, 64); err != nil {
				v.Fail("seed must be a whole number, 0 or more, not %.60q", v.Text())
			}
		},
		"world":        f.World.read,
		"topology":     func(v Value) { topology = v; f.Topology.read(v) },
		"lease":        func(v Value) { f.Lease = v.AnyCaseDuration(time.Second, time.Hour) },
		"clocks":       func(v Value) { f.Clocks = fleet.Clocks(v.OneOf(string(fleet.ClocksRun), string(fleet.ClocksMayStop))) },
		"mirror":       func(v Value) { f.Mirror = v.mirror() },
		"rebalance":    func(v Value) { f.Rebalance = new(v.Boolean()) },
		"suspectAfter": func(v Value) { f.SuspectAfter = v.Duration(fleet.LeastSuspectAfter, fleet.MostSuspectAfter) },
		"backups":      f.Backups.read,
		"clusters":     func(v Value) { v.List(func(v Value) { entries = append(entries, readEntry(v, "")) }) },
	})
	if t := f.Topology; t.Zones*t.RacksPerZone*t.MachinesPerRack > MaxMachines {
		topology.Fail("the topology has over %d machines", MaxMachines)
	}
	if zone := string(f.World.GatewayZone); v.r.err == nil && zone != "" && newRoom(f.Topology).parent[zone] != anywhere {
		topology.Fail("world.gatewayZone is %.60q, and the last zone is z%d", zone, f.Topology.Zones-1)
	}
	if v.r.err == nil {
		f.expand(entries)
	}
	return &f
}

func (v Value) mirror() fleet.MirrorPolicy {
	return fleet.MirrorPolicy(v.OneOf(string(fleet.MirrorExposed), string(fleet.MirrorAll), string(fleet.MirrorNone)))
}

func (v Value) limits() (l fleet.Limits) {
	v.Mapping(Fields{
		"writesPerSecond": func(v Value) { l.WritesPerSecond = int64(v.Integer(1, fleet.MaxWritesPerSecond)) },
		"bytesPerSecond":  func(v Value) { l.BytesPerSecond = v.Size(fleet.MinBytesPerSecond, fleet.MaxBytesPerSecond) },
		"connections":     func(v Value) { l.Connections = int64(v.Integer(1, fleet.MaxConnections)) },
		"watches":         func(v Value) { l.Watches = int64(v.Integer(1, fleet.MaxWatches)) },
	})
	return l
}

func (w *World) read(v Value) {
	v.Mapping(Fields{
		"preset":         func(v Value) { w.Preset = v.OneOf(Instant, Reference) },
		"opsPerSecond":   func(v Value) { w.OpsPerSecond = v.Number(0.1, 100_000) },
		"burst":          func(v Value) { w.Burst = v.Integer(1, 1_000_000) },
		"volumes":        func(v Value) { w.Volumes = v.OneOf(Regional, Zonal, Local) },
		"gatewayZone":    func(v Value) { w.GatewayZone = fleet.Zone(v.Word()) },
		"passiveGateway": func(v Value) { w.PassiveGateway = v.Boolean() },
	})
}

func (t *Topology) read(v Value) {
	v.Mapping(Fields{
		"zones":             func(v Value) { t.Zones = v.Integer(1, 100) },
		"racksPerZone":      func(v Value) { t.RacksPerZone = v.Integer(1, 1000) },
		"machinesPerRack":   func(v Value) { t.MachinesPerRack = v.Integer(1, 1000) },
		"operators":         func(v Value) { v.OneOf("1", "3", "5"); t.Operators = v.Integer(1, 5) },
		"operatorZones":     func(v Value) { t.OperatorZones = v.Integer(1, 100) },
		"volumesPerMachine": func(v Value) { t.VolumesPerMachine = v.Integer(1, MaxVolumesPerMachine) },
	})
}

func (b *Backups) read(v Value) {
	v.Mapping(Fields{
		"url": func(v Value) {
			b.URL = v.Text()
			if !storeurl.IsURL(b.URL) {
				v.Fail("url must look like %s", storeurl.Forms)
			} else if err := storeurl.CheckKey(b.URL); err != nil {
				v.Fail("%v", err)
			}
		},
		"every": func(v Value) { b.Every = v.AnyCaseDuration(time.Second, 30*24*time.Hour) },
		"keep":  func(v Value) { b.Keep = v.Integer(1, 1000) },
	})
}

// An entry is one item of the list of clusters.
type entry struct {
	Value
	spec   fleet.Spec
	count  int // zero for a cluster with no suffix
	layout Value
}

// ParseCluster reads the fields of one cluster, whose name is known.
func ParseCluster(name fleet.ClusterName, text []byte) (spec fleet.Spec, _ error) {
	if !clusterName.MatchString(string(name)) || len(name) > maxStoredName {
		return spec, fleet.Refuse(fleet.Invalid, "a cluster's name is up to %d lower-case letters, digits and inner hyphens, not %.60q", MaxNameLength, name)
	}
	err := Decode("the request", text, func(root Value) {
		root.r.change, root.key = true, "a cluster"
		e := readEntry(root, name)
		if e.count != 0 || e.spec.Name != name {
			root.Fail("it is for the one cluster %s, so it takes no count and no other name", name)
		}
		new(File).expand([]entry{e})
		spec = e.spec
	})
	return spec, err
}

func readEntry(v Value, name fleet.ClusterName) entry { return readEntryWith(v, name, Fields{}) }

// readEntryWith reads an entry that has some fields besides a cluster's own.
func readEntryWith(v Value, name fleet.ClusterName, fields Fields) entry {
	e := entry{Value: v, layout: v, spec: fleet.Spec{Name: name, Members: 3}}
	maps.Copy(fields, Fields{
		"name": func(v Value) {
			if !clusterName.MatchString(v.Word()) || len(v.Word()) > v.r.longestName() {
				v.Fail("name must be up to %d letters, digits and inner hyphens, not %.60q", MaxNameLength, v.Text())
			}
			e.spec.Name = fleet.ClusterName(v.Word())
		},
		"count":    func(v Value) { e.count = v.Integer(1, MaxClusters) },
		"members":  func(v Value) { v.OneOf("3", "5"); e.spec.Members = v.Integer(3, 5) },
		"priority": func(v Value) { e.spec.Priority = v.Integer(-MaxPriority, MaxPriority) },
		"labels":   func(v Value) { e.spec.Labels = v.labels() },
		"layout": func(v Value) {
			e.layout = v
			v.List(func(v Value) { e.spec.Layout = append(e.spec.Layout, v.Word()) })
		},
		"pool": func(v Value) {
			if e.spec.Pool = fleet.Pool(v.Word()); e.spec.Pool.Check() != nil {
				v.Fail("must have up to %d letters, digits and inner hyphens", fleet.MaxPoolLength)
			}
		},
		"mirror":        func(v Value) { e.spec.Mirror = v.mirror() },
		"quota":         func(v Value) { e.spec.Tuning.QuotaBytes = v.Size(leastQuota, mostQuota) },
		"maxRequest":    func(v Value) { e.spec.Tuning.RequestBytes = v.Size(leastRequest, fleet.MaxRequestBytes) },
		"maxTxnOps":     func(v Value) { e.spec.Tuning.TxnOps = int64(v.Integer(1, fleet.MaxTxnOps)) },
		"watchProgress": func(v Value) { e.spec.Tuning.WatchProgress = v.Duration(leastProgress, mostProgress) },
		"logLevel":      func(v Value) { e.spec.Tuning.LogLevel = v.OneOf(fleet.LogLevels...) },
		"limits":        func(v Value) { e.spec.Limits = v.limits() },
		"gateway":       func(v Value) { e.spec.Tuning.Retry = v.OneOf(fleet.Gateways...) == fleet.GatewayRetry },
		"clientCA":      func(v Value) { e.spec.ClientCA = v.clientCA() },
		"retention":     func(v Value) { e.spec.Retention = v.Duration(leastKept, mostKept) },
		"compaction":    func(v Value) { e.spec.Tuning.Compaction = v.AnyCaseDuration(leastKept, mostKept) },
	})
	v.Mapping(fields)
	if e.spec.Name == "" {
		v.Fail("a cluster needs a name")
	}
	return e
}

// expand makes the entries into clusters, and checks that they fit the topology.
func (f *File) expand(entries []entry) {
	room, lines := newRoom(f.Topology), map[fleet.ClusterName]int{}
	for _, e := range entries {
		n := max(e.count, 1)
		if len(f.Clusters)+n > MaxClusters {
			e.Fail("the file has over %d clusters", MaxClusters)
		} else if e.r.change && !e.r.stated["topology"] { // the operators know what places there are
			if places := len(e.spec.Layout); places != 0 && places != e.spec.Members {
				e.layout.Fail("%s: the layout has %d places for %d members", e.spec.Name, places, e.spec.Members)
			}
		} else if err := room.take(e.spec, n); err != nil {
			e.layout.Fail("%s: %v", e.spec.Name, err)
		}
		for i := 0; i < n && e.r.err == nil; i++ {
			spec := e.spec
			spec.Layout = slices.Clone(spec.Layout)
			if e.count > 0 {
				spec.Name = fleet.ClusterName(fmt.Sprint(spec.Name, "-", i))
			}
			if line, taken := lines[spec.Name]; taken {
				e.Fail("there is already a cluster called %s, on line %d", spec.Name, line)
			}
			lines[spec.Name], f.Clusters = e.line, append(f.Clusters, spec)
		}
	}
}
