package fleetfile

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"requorum/internal/core/fleet"
)

const everything = `seed: 7
world:
  preset: reference # a comment
  opsPerSecond: 6.5
  burst: 12
  volumes: zonal
  gatewayZone: z1
  passiveGateway: true
topology: {zones: 3, racksPerZone: 3, machinesPerRack: 4, operators: 5, operatorZones: 4, volumesPerMachine: 10}
lease: 30s
clocks: may-stop
rebalance: false
mirror: none
backups: {every: 5m, keep: 3}
clusters:
  - name: billing
    members: 5
    priority: 10
    mirror: all
    quota: 8GiB
    compaction: 1h
  - name: shop
    count: 2
    layout: &near [z0, z0r1m2, z1r2]
  - {name: "007", count: 1, layout: *near}
`

func TestEveryFieldHoweverTheFileWasSaved(t *testing.T) {
	near := []string{"z0", "z0r1m2", "z1r2"}
	want := &File{
		Seed: 7, World: World{Reference, 6.5, 12, Zonal, "z1", true}, Topology: Topology{3, 3, 4, 5, 10, 4}, Lease: 30 * time.Second, Clocks: fleet.ClocksMayStop,
		Mirror: fleet.MirrorNone, Rebalance: new(false), Backups: Backups{Every: 5 * time.Minute, Keep: 3},
		Clusters: []fleet.Spec{
			{Name: "billing", Members: 5, Priority: 10, Mirror: fleet.MirrorAll, Tuning: fleet.Tuning{QuotaBytes: 8 << 30, Compaction: time.Hour}},
			{Name: "shop-0", Members: 3, Layout: near}, {Name: "shop-1", Members: 3, Layout: near}, {Name: "007-0", Members: 3, Layout: near},
		},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(everything)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain": everything, "CRLF": strings.ReplaceAll(everything, "\n", "\r\n"), "BOM": "\ufeff" + everything, "UTF-16": utf16,
		"upper case": strings.ToUpper(everything), "document marks": "---\n" + everything + "...\n",
		"unquoted digits": strings.ReplaceAll(everything, `"`, ""),
	} {
		got, err := Parse("fleet.yaml", []byte(text))
		require.NoError(t, err, name)
		require.Equal(t, want, got, name)
	}
}

func TestDefaults(t *testing.T) {
	got, err := Parse("fleet.yaml", []byte(`{"clusters": [{"name": "a"}]}`))
	require.NoError(t, err)
	require.Equal(t, &File{
		Seed: 1, World: World{Preset: Instant, Volumes: Regional}, Topology: Topology{3, 1, 3, 3, 39, 0},
		Lease: time.Minute, Clusters: []fleet.Spec{{Name: "a", Members: 3}},
	}, got)
}

func TestAWrongFileGetsItsLineAndCause(t *testing.T) {
	const cluster = "clusters:\n  - name: a\n    "
	for text, want := range map[string]string{
		"# nothing\n":                                     "line 1: the file is empty",
		"- a":                                             "line 1: the file must be a mapping",
		"seed: 1\nclusterz: []":                           `line 2: the file has no field "clusterz"`,
		"seed: 1\nSeed: 2":                                "line 2: seed is given twice",
		"seed: 1\n---\nseed: 2":                           "line 3: a second YAML document",
		"seed: 1\nlease: [60s":                            "line 2: ",
		"seed: -1":                                        "line 1: seed must be a whole number",
		"seed: 1\nlease:\u00a060s":                        "no-break space",
		"lease: 60":                                       "line 1: lease must be a time with its unit",
		"world:\n  preset: fast":                          "line 2: preset must be instant or reference",
		"world: {opsPerSecond: .nan}":                     "line 1: opsPerSecond must be a number from 0.1 to 100000",
		"world: {gatewayZone: z3}":                        `line 1: world.gatewayZone is "z3", and the last zone is z2`,
		"topology:\n  zones: 3.7":                         `line 2: zones must be a whole number from 1 to 100, not "3.7"`,
		"topology: {operators: 2}":                        "line 1: operators must be 1 or 3 or 5",
		"topology: {zones: 99, racksPerZone: 999}":        "line 1: the topology has over 10000 machines",
		"backups: {url: 'ftp://x'}":                       "line 1: url must look like",
		"clusters: {name: a}":                             "line 1: clusters must be a list",
		"clusters:\n  - members: 3":                       "line 2: a cluster needs a name",
		"clusters:\n  - name: ../a":                       "line 2: name must be",
		"clusters:\n  - *a":                               "line 2: there is no anchor",
		cluster + "members: 4":                            "line 3: members must be 3 or 5",
		cluster + "count: 0":                              "line 3: count must be a whole number from 1",
		cluster + "count:":                                "line 3: count needs one plain value",
		cluster + "quota: 1,5GB":                          "line 3: quota must be a size",
		cluster + "count: 2\n  - name: A-1":               "line 4: there is already a cluster called a-1, on line 2",
		cluster + "count: 118":                            "line 2: a: the topology has room for only 351 volumes",
		cluster + "layout: [z0, z1]":                      "line 3: a: the layout has 2 places for 3 members",
		cluster + "layout: [z0, z1, z3]":                  `line 3: a: "z3" is no zone, rack or machine`,
		cluster + "layout: [z0r0m0, z0r0m0, z1]":          "line 3: a: each member needs a machine of its own, and z0r0m0 has only 1",
		cluster + "count: 59\n    layout: [z0, z0r0, z1]": "line 4: a: z0 has room for only 117 volumes",
		strings.Repeat("k: 1\n", 160_000):                 "line 257: a mapping has over 256 fields",
		strings.Repeat("k:\n- a: 1\n", 160_000):           "line 513: a mapping has over 256 fields",
		strings.Repeat("- k:\n", 160_000):                 "too many fields with no value",
		"{" + strings.Repeat("k,", 160_000) + "}":         "too many fields with no value",
		strings.Repeat("---\n", 160_000):                  "line 17: the file has many YAML documents",
		"seed: " + strings.Repeat("[", 100_000):           "line 1: the file is nested too deeply",
		strings.Repeat(" ", MaxBytes+1):                   "over the limit",
	} {
		_, err := Parse("fleet.yaml", []byte(text))
		require.ErrorContains(t, err, want)
		require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(everything))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := Parse("fleet.yaml", text); err != nil {
			require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
		}
	})
}

func TestMonthsAreNotTakenForMinutes(t *testing.T) {
	parse := func(field string) error {
		_, err := Parse("f.yaml", []byte("clusters: [{name: a, "+field+"}]"))
		return err
	}
	for _, field := range []string{"retention: 6M", "retention: 6 M", "watchProgress: 1M"} {
		require.ErrorContains(t, parse(field), "months or minutes", field)
	}
	for _, field := range []string{"retention: 6m", "retention: 48H", "watchProgress: 500MS", "compaction: 5M"} {
		require.NoError(t, parse(field), field)
	}
}

func TestAnEmptyDocumentHidesNothing(t *testing.T) {
	for _, empty := range []string{"---\n---\n", "---\n# nothing yet\n---\n", "...\n---\n---\n", "---\n...\n"} {
		_, err := Parse("f", []byte("seed: 1\n"+empty+"seed: 2\n"))
		require.ErrorContains(t, err, "a second YAML document", empty)
		for _, text := range []string{empty + "seed: 2\n" + empty, "%YAML 1.2\n---\nseed: 2\n" + empty} {
			f, err := Parse("f", []byte(text))
			require.NoError(t, err, text)
			require.EqualValues(t, 2, f.Seed, text)
		}
	}
}
