// Package open runs the independent scripts that show open bugs, as expected failures.
//
// docs/reference/known-issues.md names each script, as in `TestScript/outages/some-name`. A script exits 1 only when
// it has seen its own fault. Its row goes when the bug has a fix and a test of its own.
package open
