package fleetfile

import "time"

// Value is a part of a YAML file that embeds a fleet, such as a scenario. Its methods read it with
// the fleet file's own tolerance, and blame its line for a mistake.
type Value = value

// Fields has a function for each field of a mapping.
type Fields = fields

// Fleet reads a whole fleet.
func (v value) Fleet() *File { return v.r.file(v) }

// Source returns the value as YAML.
func (v value) Source() string {
	if v.empty() {
		return ""
	}
	return v.node.String() + "\n"
}

// Fail records a mistake, unless there is an earlier one.
func (v value) Fail(format string, args ...any) { v.fail(format, args...) }

// Mapping reads each field with the function of its name.
func (v value) Mapping(known Fields) { v.mapping(known) }

// List reads each item.
func (v value) List(each func(Value)) { v.list(each) }

// Text reads a scalar as it was typed.
func (v value) Text() string { return v.text() }

// Word reads a scalar in lower case.
func (v value) Word() string { return v.word() }

// OneOf reads one of the given words.
func (v value) OneOf(choices ...string) string { return v.oneOf(choices...) }

// Boolean reads true or false.
func (v value) Boolean() bool { return v.boolean() }

// Integer reads a whole number in a range.
func (v value) Integer(least, most int) int { return v.integer(least, most) }

// Number reads a number in a range.
func (v value) Number(least, most float64) float64 { return v.number(least, most) }

// Duration reads a time with its unit.
func (v value) Duration(least, most time.Duration) time.Duration { return v.duration(least, most) }

// Size reads a number of bytes with its unit.
func (v value) Size(least, most uint64) int64 { return v.size(least, most) }
