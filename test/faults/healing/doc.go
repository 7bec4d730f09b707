// Package healing has only tests. They run fleets of real processes under load, make members sick
// without taking a quorum, and put every client's history through the checker.
package healing
