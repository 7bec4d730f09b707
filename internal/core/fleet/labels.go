package fleet

import (
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The limits of a cluster's labels. They are part of its record, which each step of a recovery writes.
const MaxLabels, MaxLabelLength = 16, 63

// Labels are a platform's own notes on a cluster. No decision reads them, and they are never changed in place.
type Labels map[string]string

// Check refuses labels that a selector could not name, or too many.
func (l Labels) Check() error {
	if len(l) > MaxLabels {
		return Refuse(Invalid, "a cluster has at most %d labels, not %d", MaxLabels, len(l))
	}
	wrong := func(text string) bool {
		return utf8.RuneCountInString(text) > MaxLabelLength || strings.ContainsFunc(text, func(r rune) bool {
			return !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Number) && !strings.ContainsRune("._-/@:", r)
		})
	}
	for _, key := range slices.Sorted(maps.Keys(l)) {
		if key == "" || wrong(key) || wrong(l[key]) {
			return Refuse(Invalid, "the label %.140q needs a key and a value of up to %d letters, digits and . _ - / @ :", key+"="+l[key], MaxLabelLength)
		}
	}
	return nil
}

// Match reports whether there is a label for each selector, which is KEY=VALUE, or KEY for any value.
func (l Labels) Match(selectors []string) bool {
	return !slices.ContainsFunc(selectors, func(selector string) bool {
		key, want, exact := strings.Cut(selector, "=")
		value, has := l[key]
		return !has || exact && value != want
	})
}

// CheckSelectors refuses one that no label could match, such as KEY!=VALUE.
func CheckSelectors(selectors []string) error {
	for _, selector := range selectors {
		if key, value, _ := strings.Cut(selector, "="); (Labels{key: value}).Check() != nil {
			return Refuse(Invalid, "%.140q selects no label: write KEY=VALUE, or KEY for any value", selector)
		}
	}
	return nil
}

func (l Labels) String() string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(l)) {
		pairs = append(pairs, key+"="+l[key])
	}
	return strings.Join(pairs, ",")
}
