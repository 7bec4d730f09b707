package fleet

import (
	"encoding/json"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fill gives every field a value, so that all of them are encoded. A type that contains itself is left empty there.
func fill(v reflect.Value, within ...reflect.Type) {
	if !v.CanSet() || slices.Contains(within, v.Type()) {
		return
	}
	within = append(within, v.Type())
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1, 0)))
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(1)
	case v.CanFloat():
		v.SetFloat(1)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("1")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), within...)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), within...)
	case v.Kind() == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value, within...)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), within...)
		}
	}
}

func filled[T any]() (value T) {
	fill(reflect.ValueOf(&value).Elem())
	return value
}

// encodedFields returns the path of each field in the values' JSON.
func encodedFields(t *testing.T, values map[string]any) []string {
	text, err := json.Marshal(values)
	require.NoError(t, err)
	var tree any
	require.NoError(t, json.Unmarshal(text, &tree))
	paths := map[string]bool{}
	var walk func(path string, node any)
	walk = func(path string, node any) {
		switch node := node.(type) {
		case map[string]any:
			for name, child := range node {
				paths[path+"."+name] = true
				walk(path+"."+name, child)
			}
		case []any:
			for _, child := range node {
				walk(path, child)
			}
		}
	}
	walk("", tree)
	return slices.Sorted(maps.Keys(paths))
}

// The list in testdata was made from the types of release 0.1, and never changes. If this test names a field of yours,
// have oldForm leave it out, and use it only once the fleet's version allows.
func TestTheOldFormHasOnlyTheFieldsOfRelease01(t *testing.T) {
	text, err := os.ReadFile("testdata/fields-of-0.1.txt")
	require.NoError(t, err)
	known := strings.Fields(string(text))
	settings, copied := filled[Settings](), filled[RecordCopy]()
	settings.Version, copied.FleetVersion = Version01, Version01
	written := encodedFields(t, map[string]any{
		"record": Version01.Form(filled[Cluster]()), "certificate": Version01.Form(filled[Certificate]()),
		"settings": Version01.Form(settings), "override": Version01.Form(filled[Override]()),
		"event": Version01.Form(filled[Event]()), "copy": copied,
	})
	require.Empty(t, slices.DeleteFunc(written, func(path string) bool { return slices.Contains(known, path) }))
}

func TestAVersionIsWrittenAsPeopleKnowIt(t *testing.T) {
	text, err := json.Marshal([]Settings{{Version: Version01}, {Version: Version02}})
	require.NoError(t, err)
	require.JSONEq(t, `[{}, {"version": "0.2"}]`, string(text))

	var later Version
	require.NoError(t, later.UnmarshalText([]byte("0.10")))
	require.Greater(t, later, NewestVersion)
	require.Equal(t, "0.10", later.String())
	for _, bad := range []string{"", "2", "0.", "0.0", "0.-1", "v0.2", "0.2.1"} {
		require.Equal(t, Invalid, ReasonOf(later.UnmarshalText([]byte(bad))), bad)
	}
}

func TestADeletionOwesItsLastWritesInBothForms(t *testing.T) {
	owing := Cluster{State: State{Deletion: Deletion{Deleting: true, LastWritesOwed: true}}}
	for version, stored := range map[Version]string{Version01: `"baseless":4294967295`, Version02: `"lastWritesOwed":true`} {
		text, err := RecordCopy{Record: owing, FleetVersion: version}.Encode()
		require.NoError(t, err)
		require.Contains(t, string(text), stored)
		require.Equal(t, version == Version01, strings.HasPrefix(string(text), `{"format":1,`), "release 0.1 must refuse the new form")
		read, err := ParseRecordCopy(text)
		require.NoError(t, err)
		require.Equal(t, owing, read.Record)
	}
}

func TestTheIDOfAStartIsWrittenAsItWasRead(t *testing.T) {
	for text, want := range map[string]StartID{
		"": {}, "A": {Name: "A"}, "0:A": {Name: "0:A"}, "7:A": {7, 0, "A"}, "A+2": {0, 2, "A"}, "0:A+2": {0, 2, "0:A"}, "7:A+2": {7, 2, "A"},
		"07:A+02": {Name: "07:A+02"}, ":A+": {Name: ":A+"}, "99999999999:A+99999": {Name: "99999999999:A+99999"},
	} {
		var id StartID
		require.NoError(t, id.UnmarshalText([]byte(text)))
		require.Equal(t, want, id)
		require.Equal(t, text, id.String())
	}
}
