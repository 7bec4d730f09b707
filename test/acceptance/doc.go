// Package acceptance has only tests. They use the requorum binary as people do, on real processes,
// with clients that this project did not write.
package acceptance
