package fleetfile

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Fixed has the fields that a running fleet can't change, by their paths, such as "backups.every".
type Fixed map[string]string

// changeable are the fields that the operators take from a file while they run.
var changeable = []string{"clusters", "rebalance", "mirror", "suspectAfter"}

// Fixed returns them all, those left to their defaults too.
func (f File) Fixed() Fixed {
	f.Topology.OperatorZones = f.Topology.zonesOfOperators()
	f.Clocks = f.SimulatedClocks()
	fixed := Fixed{}
	fixed.add("", reflect.ValueOf(f))
	return fixed
}

func (fixed Fixed) add(prefix string, mapping reflect.Value) {
	for i := range mapping.NumField() {
		name, _, _ := strings.Cut(mapping.Type().Field(i).Tag.Get("json"), ",")
		switch path, value := prefix+name, mapping.Field(i); {
		case slices.Contains(changeable, path):
		case value.Kind() == reflect.Struct:
			fixed.add(path+".", value)
		default:
			fixed[path] = fmt.Sprint(value.Interface())
		}
	}
}

// Against says how the fields differ from a fleet's, and lists those that are not known of the fleet.
func (fixed Fixed) Against(fleet Fixed) (differences, unknown []string) {
	for _, path := range slices.Sorted(maps.Keys(fixed)) {
		if has, known := fleet[path]; !known {
			unknown = append(unknown, path)
		} else if has != fixed[path] {
			differences = append(differences, fmt.Sprintf("%s is %q, not %q", path, has, fixed[path]))
		}
	}
	return differences, unknown
}

// ParseChange reads a file that is meant for a running fleet. It also returns the fixed fields that
// the file states: one that it leaves out asks for nothing.
func ParseChange(name string, text []byte) (f *File, stated Fixed, _ error) {
	err := Decode(name, text, func(root Value) {
		root.r.change = true
		f = root.Fleet()
		stated = f.Fixed()
		maps.DeleteFunc(stated, func(path, _ string) bool { return !root.r.stated[path] })
	})
	return f, stated, err
}
