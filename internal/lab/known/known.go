// Package known marks the tests that show an open bug or a limit. docs/reference/known-issues.md lists the bugs, and docs/reference/limits.md the limits.
package known

import "strings"

// T is the part of testing.TB that a verdict needs.
type T interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Bug is an open bug. Symptom is a part of the error that it causes, and of no other.
type Bug struct{ Name, Symptom string }

// Always judges the result of a check that the bug fails every time, so a pass fails the test.
func (b Bug) Always(t T, result error) {
	t.Helper()
	if result == nil {
		t.Errorf("%s no longer shows: make this a plain test, and take it out of docs/reference/known-issues.md", b.Name)
	}
	b.Sometimes(t, result)
}

// Sometimes judges the result of a check that the bug fails now and then.
func (b Bug) Sometimes(t T, result error) {
	t.Helper()
	switch {
	case result == nil:
	case b.Symptom != "" && strings.Contains(result.Error(), b.Symptom):
		t.Logf("expected failure, %s: %v", b.Name, result)
	default:
		t.Errorf("not the symptom of %s: %v", b.Name, result)
	}
}
