// Package disks holds the tests of bad volumes, pauses and overrides. Each runs real processes under
// load, and ends in the history checker.
package disks
